#include "base/checksum.h"
#include "fileserver/calls/service_state.h"
#include "fileserver/maintenance/handlers.h"
#include "fileserver/volumes/labels.h"
#include "store/encoding.h"

namespace cellfs::fileserver {
namespace {

constexpr int kMaxChangeCount = 20'000;
constexpr size_t kMaxPathBytes = 4 * kMiB;  // Of all changes.
constexpr size_t kPageSize = 4096;

// Compares two snapshots by path. It descends only into directories that lead to a change. Blocks.
class TreeComparison {
 public:
  // Unless `maintainer` is null, directories that it cannot list are left out.
  TreeComparison(const ServedCopy& copy, SnapshotId base, SnapshotId snapshot,
                 const auth::Identity* maintainer)
      : copy_(copy), base_(base), snapshot_(snapshot), maintainer_(maintainer) {}

  Result<pb::DiffVolume::Reply> compare_trees() {
    if (base_ != SnapshotId{}) TRY(find_changed_inodes());
    pending_.push_back({"", base_ != SnapshotId{} ? kRootInode : InodeId{}, kRootInode});
    bool has_omissions = false;
    while (!pending_.empty() && !is_full()) {
      const DirectoryPair directories = std::move(pending_.back());
      pending_.pop_back();
      TRY_ASSIGN(const bool is_listable, can_list(directories));
      if (is_listable) TRY(compare_directories(directories));
      has_omissions |= !is_listable;
    }
    reply_.set_is_complete(!is_full() && !has_omissions);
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

  Result<bool> can_list(const DirectoryPair& directories) const {
    if (maintainer_ == nullptr) return true;
    ReaderSource current_source(copy_, volume::ReadMode::kBlocking, snapshot_);
    ReaderSource base_source(copy_, volume::ReadMode::kBlocking, base_);
    for (const auto& [source, directory] : {std::pair(&base_source, directories.before),
                                            std::pair(&current_source, directories.after)}) {
      if (directory == InodeId{}) continue;
      TRY_ASSIGN(const volume::InodePtr inode, source->get_inode(directory));
      TRY_ASSIGN(const auth::Rights rights,
                 AccessChecker(*maintainer_, *source).get_rights(*inode));
      if ((rights & auth::kLookupRight) == 0) return false;
    }
    return true;
  }

  Result<> find_changed_inodes() {
    const volume::Reader reader = copy_.volume->get_reader(volume::ReadMode::kBlocking, snapshot_);
    TRY_ASSIGN(const auto inodes,
               copy_.volume->list_changed_inodes(base_, snapshot_, {}, SIZE_MAX));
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
    const volume::Reader reader = copy_.volume->get_reader(volume::ReadMode::kBlocking, snapshot);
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
      const int change_count = reply_.changes_size();
      compare_entries(directories.path + "/" + name, sides.first, sides.second);
      if (base_ == SnapshotId{} && reply_.changes_size() > change_count)
        TRY(set_fingerprint(*reply_.mutable_changes(change_count), sides.second.inode));
    }
    return {};
  }

  // Versions are comparable only within an incarnation, whereas a restore keeps these.
  Result<> set_fingerprint(pb::PathChange& change, InodeId id) const {
    TRY_ASSIGN(const volume::InodePtr inode,
               copy_.volume->get_reader(volume::ReadMode::kBlocking, snapshot_).get_inode(id));
    const pb::Attributes& attributes = inode->attributes();
    const std::array fields{attributes.inode(), attributes.size(),
                            static_cast<uint64_t>(attributes.change_time_ns())};
    change.set_fingerprint(compute_checksum(as_bytes(fields)));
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

  const ServedCopy& copy_;
  SnapshotId base_;
  SnapshotId snapshot_;
  const auth::Identity* maintainer_;
  std::set<InodeId> changed_;
  std::set<InodeId> leads_to_change_;
  bool visits_all_ = false;
  std::vector<DirectoryPair> pending_;
  pb::DiffVolume::Reply reply_;
  size_t path_bytes_ = 0;
};

// A named snapshot is the owner's, so a maintainer compares only with releases.
Result<> check_maintainer(Context& context, const auth::Identity& caller,
                          const pb::DiffVolume::Request& request) {
  TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(request.volume_id()));
  const auto is_caller = [&](int32_t id) { return caller.matches_principal(PrincipalId{id}); };
  const std::string& label = request.base_label();
  if (local->entry && caller.delegation != auth::Delegation::kGateway &&
      std::any_of(local->entry->maintainers().begin(), local->entry->maintainers().end(),
                  is_caller) &&
      (label.empty() || label.starts_with(kReleaseLabelPrefix))) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied,
                    "only an operator can compare volume {} with a snapshot, and only an operator "
                    "or maintainer with a release",
                    local->get_name());
}

// The snapshot of `release` on this server's read-only copy or, failing that, on the volume.
Result<std::pair<StoredCopy, volume::SnapshotPin>> pin_former_release(Context& context,
                                                                      uint64_t volume_id,
                                                                      uint64_t release) {
  for (const bool is_replica : {true, false}) {
    const Result<StoredCopy> copy = find_online_copy(context, volume_id, is_replica);
    if (!copy) continue;
    const std::string label = is_replica ? make_release_label(release) : kFormerReleaseLabel;
    if (auto pin = copy->volume->pin_snapshot(get_labelled_snapshot(*copy->get_metadata(), label)))
      return std::pair(*copy, *std::move(pin));
  }
  return make_error(ErrorCode::kReleaseMissing, "{} does not have release {}", context.self.name,
                    release);
}

ReplyTask<pb::DiffVolume> compare_snapshots(Context& context, StoredCopy copy, SnapshotId base,
                                            volume::SnapshotPin target,
                                            const auth::Identity* maintainer) {
  const ServedCopy served{.volume = copy.volume,
                          .owner = PrincipalId{copy.get_metadata()->settings().owner()}};
  co_return co_await context.workers.run_work(*copy.partition, WorkKind::kDump, [&] {
    return TreeComparison(served, base, SnapshotId{target->id()}, maintainer).compare_trees();
  });
}

ReplyTask<pb::DiffVolume> diff_volume(Context& context, rpc::Call& call,
                                      pb::DiffVolume::Request request) {
  const auth::Identity& caller = call.get_identity();
  const bool is_privileged = caller.has_role(pb::ROLE_OPERATOR) || caller.has_role(pb::ROLE_BACKUP);
  if (!is_privileged) CO_TRY(check_maintainer(context, caller, request));
  const auth::Identity* const maintainer = is_privileged ? nullptr : &caller;
  if (request.listed_release() != 0) {
    CO_TRY_ASSIGN(const auto release,
                  pin_former_release(context, request.volume_id(), request.listed_release()));
    CO_TRY_ASSIGN(auto reply, co_await compare_snapshots(context, release.first, {}, release.second,
                                                         maintainer));
    reply.set_listed_release(request.listed_release());
    co_return reply;
  }
  CO_TRY_ASSIGN(const StoredCopy copy, find_online_copy(context, request.volume_id()));
  const SnapshotId base = get_labelled_snapshot(*copy.get_metadata(), request.base_label());
  const auto base_pin = copy.volume->pin_snapshot(base);
  if (!request.base_label().empty() && !base_pin) {
    co_return make_error(ErrorCode::kNotFound, "the volume has no snapshot '{}'",
                         request.base_label());
  }
  CO_TRY_ASSIGN(const volume::SnapshotPin pin, co_await context.volumes.take_snapshot(copy));
  co_return co_await compare_snapshots(context, copy, base, pin, maintainer);
}

}  // namespace

void add_diff_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::DiffVolume>(server, context, diff_volume);
}

}  // namespace cellfs::fileserver
