#include "maintenance/released_mount_points.h"

#include "base/log.h"
#include "base/snapshot_labels.h"
#include "maintenance/revocations.h"
#include "tree_copy/transfer.h"

namespace cellfs::maintenance {
namespace {

using client::InodeAddress;
using client::TreeEntry;

constexpr size_t kConcurrency = 32;
constexpr Duration kCallTimeout = 30s;

void append_entries(const ReleasedNode& node, std::vector<TreeEntry>& entries) {
  entries.push_back(node.entry);
  for (const ReleasedNode& child : node.children) append_entries(child, entries);
}

void add_directories(const ReleasedNode& directory, uint64_t key, DumpTree& tree) {
  tree[key].inode = directory.entry.inode;
  for (const ReleasedNode& child : directory.children) {
    if (!child.entry.is_directory()) continue;
    const uint64_t inode = child.entry.get_attributes().inode();
    tree[key].children[child.entry.name] = inode;
    add_directories(child, inode, tree);
  }
}

void restrict_nodes(const Restrictions& restrictions, ReleasedNode& node) {
  apply_restrictions(restrictions, node.entry.inode);
  for (ReleasedNode& child : node.children) restrict_nodes(restrictions, child);
}

// Calls `method` of a Worker that has its own client.
template <typename Worker, typename Value, typename... Parameters>
Task<Value> run_with_client(Tool& tool, Task<Value> (Worker::*method)(Parameters...),
                            std::type_identity_t<Parameters>... arguments) {
  client::Client client(
      tool.get_loop(), tool.get_credentials(),
      std::make_shared<client::LocationCache>(tool.get_loop(), tool.get_credentials(),
                                              tool.get_location().get_members()),
      {.timeout = tool.get_deadline(kCallTimeout) - Clock::now(), .cache_bytes = 0});
  Worker worker(client);
  Value result = co_await (worker.*method)(std::move(arguments)...);
  // Leaves the callback of the last reply, so that its channel can be destroyed.
  co_await tool.get_loop().sleep_for(0s);
  co_return result;
}

class ReleaseReader {
 public:
  explicit ReleaseReader(client::Client& client) : client_(client) {}

  Task<Result<ReleasedNode>> read_tree(VolumeId volume, client::EntryAddress top) {
    CO_TRY_ASSIGN(const client::Status root,
                  co_await client_.get_status({volume, pb::VIEW_KIND_RELEASE}, kRootInode));
    release_ = top.directory.view = root.view;
    Result<client::Status> status = root;
    if (!top.name.empty()) status = co_await client::get_entry_status(client_, top, {});
    // kStale: the release lacks the parent too.
    if (!status && status.error().code != ErrorCode::kNotFound &&
        status.error().code != ErrorCode::kStale)
      co_return std::unexpected(status.error());
    ReleasedNode node{.entry = {std::to_underlying(top.directory.inode), top.name, {}}};
    if (!status || status->attributes.type() != pb::FILE_TYPE_DIRECTORY) co_return node;
    CO_TRY(co_await read_directory(status->get_inode(), node.children));
    if (!node.children.empty()) CO_TRY(co_await read_inode(status->get_inode(), node.entry));
    co_return node;
  }

 private:
  Task<Result<>> read_directory(InodeId directory, std::vector<ReleasedNode>& nodes) {
    CO_TRY_ASSIGN(const client::Listing listing,
                  co_await client_.list_directory(release_, directory));
    std::vector<InodeId> inodes;
    for (const client::DirectoryEntry& entry : *listing.entries) {
      ReleasedNode node{.entry = {std::to_underlying(directory), entry.name, {}}};
      if (entry.type == pb::FILE_TYPE_DIRECTORY)
        CO_TRY(co_await read_directory(entry.inode, node.children));
      if (entry.type != pb::FILE_TYPE_MOUNT_POINT && node.children.empty()) continue;
      nodes.push_back(std::move(node));
      inodes.push_back(entry.inode);
    }
    co_return co_await client::run_until_error(nodes.size(), kConcurrency, [&](size_t index) {
      return read_inode(inodes[index], nodes[index].entry);
    });
  }

  Task<Result<>> read_inode(InodeId inode, TreeEntry& entry) {
    CO_TRY_ASSIGN(const client::Status status, co_await client_.get_status(release_, inode));
    *entry.inode.mutable_attributes() = status.attributes;
    if (!entry.is_directory()) co_return {};
    pb::GetAcl::Request request;
    request.set_directory(std::to_underlying(inode));
    CO_TRY_ASSIGN(const auto reply, co_await client_.read<pb::GetAcl>(release_, request));
    *entry.inode.mutable_acl() = reply.acl();
    co_return {};
  }

  client::Client& client_;
  client::View release_;
};

class MountPointWriter {
 public:
  explicit MountPointWriter(client::Client& client) : client_(client) {}

  // Returns the number of mount points that it has added.
  Task<Result<uint64_t>> merge_nodes(InodeAddress directory, std::vector<ReleasedNode> nodes) {
    co_await merge_directory(directory, "", nodes);
    CO_TRY(status_);
    co_return added_count_;
  }

 private:
  Task<> merge_directory(InodeAddress directory, std::string path,
                         const std::vector<ReleasedNode>& nodes) {
    // Concurrency at every level would multiply with the depth.
    const bool has_directory =
        std::ranges::any_of(nodes, &TreeEntry::is_directory, &ReleasedNode::entry);
    co_await run_concurrently(nodes.size(), has_directory ? 1 : kConcurrency, [&](size_t index) {
      return merge_child(directory, path + "/" + nodes[index].entry.name, nodes[index]);
    });
  }

  // Only records a failure, so that one taken name costs no other mount point.
  Task<> merge_child(InodeAddress directory, std::string path, const ReleasedNode& node) {
    const Result<> merged = co_await merge_node(directory, path, node);
    if (!merged && status_) status_ = add_context(merged.error(), path);
  }

  Task<Result<>> merge_node(InodeAddress directory, std::string path, const ReleasedNode& node) {
    const client::EntryAddress address{directory, node.entry.name};
    const pb::Attributes& released = node.entry.get_attributes();
    const auto existing = co_await client::get_entry_status(client_, address, {});
    if (!existing && existing.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(existing.error());
    if (existing) {
      if (existing->attributes.type() != released.type())
        co_return make_error(ErrorCode::kExists, "the release has another kind of file there");
      if (node.entry.is_directory()) {
        co_await merge_directory(get_address(*existing), path, node.children);
        co_return {};
      }
      if (existing->attributes.target() == released.target()) co_return {};
      CO_TRY(co_await client::remove_entry(client_, address, released.type(), {},
                                           {.inode = existing->get_inode()}));
    }
    std::vector<TreeEntry> entries;
    append_entries(node, entries);
    added_count_ += std::ranges::count(entries, false, &TreeEntry::is_directory);
    client::TreeBuilder builder(client_, std::move(entries), address, {});
    co_return co_await builder.create_entries();
  }

  client::Client& client_;
  uint64_t added_count_ = 0;
  Result<> status_;  // The first failure.
};

Task<Result<>> send_label_removal(Tool& tool, VolumeId id) {
  CO_TRY_ASSIGN(const auto lookup,
                co_await tool.get_location().lookup_volume(id, client::Consistency::kLinearizable,
                                                           tool.get_deadline()));
  pb::SetSnapshotLabels::Request request;
  pb::SnapshotLabel& label = *request.add_labels();
  label.set_volume_id(std::to_underlying(id));
  label.set_label(kUnfinishedRestoreLabel);
  const TimePoint deadline = tool.get_deadline(kCallTimeout);
  while (true) {
    CO_TRY_ASSIGN(const auto reply,
                  co_await tool.call<pb::SetSnapshotLabels>(lookup.volume().server(), request));
    if (reply.errors(0).code() == 0) co_return {};
    const Error error = from_proto(reply.errors(0));
    // The server has waited for the claim before it answers kClaimed.
    if (error.code != ErrorCode::kClaimed || Clock::now() >= deadline)
      co_return std::unexpected(error);
  }
}

}  // namespace

VolumePosition get_position(const pb::StreamHeader& dump, uint64_t volume_id) {
  if (dump.volume_id() != volume_id) return {};
  return {.incarnation = dump.volume_incarnation(), .snapshot_id = dump.snapshot().id()};
}

Task<Result<>> ReleasedMountPoints::read_release(const pb::VolumeEntry& entry) {
  if (release_ == entry.release() || !may_have_newer_release(entry, restored_)) co_return {};
  CO_TRY_ASSIGN(root_, co_await run_with_client(tool_, &ReleaseReader::read_tree,
                                                VolumeId{entry.id()}, top_));
  release_ = entry.release();
  co_return {};
}

Task<Result<>> ReleasedMountPoints::apply_revocations(const pb::VolumeEntry& entry) {
  CO_TRY(co_await read_release(entry));
  if (is_empty()) co_return {};
  pb::StreamHeader origin;
  origin.set_volume_id(entry.id());
  origin.set_volume_incarnation(entry.release_incarnation());
  origin.mutable_snapshot()->set_id(entry.release_snapshot_id());
  DumpTree tree;
  add_directories(root_, std::to_underlying(kRootInode), tree);
  CO_TRY_ASSIGN(const Restrictions restrictions,
                co_await fetch_restrictions(tool_, entry, origin, tree, "/"));
  restrict_nodes(restrictions, root_);
  co_return {};
}

Task<Result<uint64_t>> ReleasedMountPoints::merge_release(const pb::VolumeEntry& entry,
                                                          std::string staging_name) {
  CO_TRY(co_await read_release(entry));
  if (is_empty()) co_return 0;
  std::vector<ReleasedNode> nodes = top_.name.empty() ? root_.children : std::vector(1, root_);
  if (!staging_name.empty()) nodes.front().entry.name = std::move(staging_name);
  const InodeAddress directory{{VolumeId{entry.id()}}, top_.directory.inode};
  co_return co_await run_with_client(tool_, &MountPointWriter::merge_nodes, directory,
                                     std::move(nodes));
}

Task<Result<>> ReleasedMountPoints::add_to_volume(const pb::VolumeEntry& entry,
                                                  std::string staging_name) {
  const Result<uint64_t> added_count = co_await merge_release(entry, std::move(staging_name));
  if (!added_count) {
    co_return make_error(ErrorCode::kOutcomeUnknown,
                         "volume {0} is restored, but may lack mount points of {0}.readonly; add "
                         "them before the next release: {1}",
                         entry.name(), added_count.error().message);
  }
  if (*added_count > 0)
    log_warning("volume {} has got {} mount points from its release", entry.name(), *added_count);
  co_return {};
}

Task<Result<>> remove_unfinished_label(Tool& tool, const pb::VolumeEntry& entry) {
  const Result<> removed = co_await send_label_removal(tool, VolumeId{entry.id()});
  if (removed) co_return {};
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "volume {0} is restored, but its next release may need `cellfs volume "
                       "delete-snapshot {0} unfinished --kind restore`: {1}",
                       entry.name(), removed.error().message);
}

}  // namespace cellfs::maintenance
