#include "fileserver/maintenance/handlers.h"
#include "fileserver/volumes/labels.h"

namespace cellfs::fileserver {
namespace {

constexpr int kMaxChangeCount = 20'000;
constexpr size_t kMaxPathBytes = 4 * kMiB;  // Of all changes.
constexpr size_t kPageSize = 4096;

// Compares two snapshots by path. It descends only into directories that lead to a change. Blocks.
class TreeComparison {
 public:
  TreeComparison(const volume::Volume& volume, SnapshotId base, SnapshotId snapshot)
      : volume_(volume), base_(base), snapshot_(snapshot) {}

  Result<pb::DiffVolume::Reply> compare_trees() {
    if (base_ != SnapshotId{}) TRY(find_changed_inodes());
    pending_.push_back({"", base_ != SnapshotId{} ? kRootInode : InodeId{}, kRootInode});
    while (!pending_.empty() && !is_full()) {
      const DirectoryPair directories = std::move(pending_.back());
      pending_.pop_back();
      TRY(compare_directories(directories));
    }
    reply_.set_is_complete(!is_full());
    return std::move(reply_);
  }

 private:
  // Inode 0: the directory does not exist on that side.
  struct DirectoryPair {
    std::string path;
    InodeId before;
    InodeId after;
  };

  bool is_full() const {
    return reply_.changes_size() >= kMaxChangeCount || path_bytes_ >= kMaxPathBytes;
  }

  Result<> find_changed_inodes() {
    const volume::Reader reader = volume_.get_reader(volume::ReadMode::kBlocking, snapshot_);
    TRY_ASSIGN(const auto inodes, volume_.list_changed_inodes(base_, snapshot_, {}, SIZE_MAX));
    changed_.insert(inodes.begin(), inodes.end());
    for (InodeId inode : inodes) {
      while (inode != InodeId{} && leads_to_change_.insert(inode).second) {
        const auto found = reader.get_inode(inode);
        if (!found && found.error().code == ErrorCode::kStale) break;
        TRY(found);
        const pb::Attributes& attributes = (*found)->attributes();
        // Its other names can be anywhere.
        visits_all_ |= attributes.type() != pb::FILE_TYPE_DIRECTORY && attributes.link_count() > 1;
        inode = InodeId{attributes.parent()};
      }
    }
    return {};
  }

  Result<> visit_entries(SnapshotId snapshot, InodeId directory, auto visit) const {
    const volume::Reader reader = volume_.get_reader(volume::ReadMode::kBlocking, snapshot);
    for (std::string after_name; directory != InodeId{};) {
      TRY_ASSIGN(const auto listing, reader.list_directory(directory, after_name, kPageSize));
      std::ranges::for_each(listing.entries, visit);
      if (listing.is_complete) break;
      after_name = listing.entries.back().name;
    }
    return {};
  }

  Result<> compare_directories(const DirectoryPair& directories) {
    std::map<std::string, std::pair<volume::Entry, volume::Entry>> entries;
    TRY(visit_entries(base_, directories.before,
                      [&](const volume::Entry& entry) { entries[entry.name].first = entry; }));
    TRY(visit_entries(snapshot_, directories.after,
                      [&](const volume::Entry& entry) { entries[entry.name].second = entry; }));
    for (const auto& [name, sides] : entries) {
      compare_entries(directories.path + "/" + name, sides.first, sides.second);
    }
    return {};
  }

  void compare_entries(const std::string& path, const volume::Entry& before,
                       const volume::Entry& after) {
    if (before.type != after.type) {
      if (before.inode != InodeId{}) add_change(pb::CHANGE_KIND_REMOVED, path, before.type);
      if (after.inode != InodeId{}) add_change(pb::CHANGE_KIND_ADDED, path, after.type);
    } else if (before.inode != after.inode || changed_.contains(after.inode)) {
      add_change(pb::CHANGE_KIND_MODIFIED, path, after.type);
    }
    const auto get_directory = [](const volume::Entry& entry) {
      return entry.type == pb::FILE_TYPE_DIRECTORY ? entry.inode : InodeId{};
    };
    const DirectoryPair children{path, get_directory(before), get_directory(after)};
    if (children.before != children.after || leads_to_change_.contains(children.after) ||
        (visits_all_ && children.after != InodeId{})) {
      pending_.push_back(children);
    }
  }

  void add_change(pb::ChangeKind kind, const std::string& path, pb::FileType type) {
    if (is_full()) return;
    pb::PathChange& change = *reply_.add_changes();
    change.set_kind(kind);
    change.set_path(path);
    change.set_type(type);
    path_bytes_ += path.size();
  }

  const volume::Volume& volume_;
  SnapshotId base_;
  SnapshotId snapshot_;
  std::set<InodeId> changed_;
  std::set<InodeId> leads_to_change_;
  bool visits_all_ = false;
  std::vector<DirectoryPair> pending_;
  pb::DiffVolume::Reply reply_;
  size_t path_bytes_ = 0;
};

ReplyTask<pb::DiffVolume> diff_volume(Context& context, rpc::Call& /*call*/,
                                      pb::DiffVolume::Request request) {
  CO_TRY_ASSIGN(const StoredCopy copy, find_online_copy(context, request.volume_id()));
  const SnapshotId base = get_labelled_snapshot(*copy.get_metadata(), request.base_label());
  const auto base_pin = copy.volume->pin_snapshot(base);
  if (!request.base_label().empty() && !base_pin) {
    co_return make_error(ErrorCode::kNotFound, "the volume has no snapshot '{}'",
                         request.base_label());
  }
  CO_TRY_ASSIGN(const volume::SnapshotPin pin, co_await context.volumes.take_snapshot(copy));
  co_return co_await context.workers.run_work(*copy.partition, WorkKind::kDump, [&] {
    return TreeComparison(*copy.volume, base, SnapshotId{pin->id()}).compare_trees();
  });
}

}  // namespace

void add_diff_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::DiffVolume>(server, context, diff_volume);
}

}  // namespace cellfs::fileserver
