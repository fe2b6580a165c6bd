#include "maintenance/released_mount_points.h"

#include "base/log.h"
#include "tree_copy/transfer.h"
#include "tree_copy/tree_builder.h"

namespace cellfs::maintenance {
namespace {

using client::InodeAddress;
using client::TreeEntry;

constexpr size_t kConcurrency = 32;
constexpr Duration kCallTimeout = 30s;

// A mount point of the release, or a directory with one below it.
struct ReleasedNode {
  TreeEntry entry;
  std::vector<ReleasedNode> children;
};

void append_entries(const ReleasedNode& node, std::vector<TreeEntry>& entries) {
  entries.push_back(node.entry);
  for (const ReleasedNode& child : node.children) append_entries(child, entries);
}

class MountPointCopier {
 public:
  explicit MountPointCopier(client::Client& client) : client_(client) {}

  // Returns the number of mount points that it has added.
  Task<Result<uint64_t>> run(VolumeId volume, client::EntryAddress top) {
    CO_TRY_ASSIGN(const client::Status root,
                  co_await client_.get_status({volume, pb::VIEW_KIND_RELEASE}, kRootInode));
    release_ = root.view;
    std::vector<ReleasedNode> nodes;
    if (top.name.empty()) {
      CO_TRY(co_await read_directory(kRootInode, nodes));
    } else {
      CO_TRY(co_await read_subtree(top, nodes));
    }
    co_await merge_directory({{volume}, top.directory.inode}, "", nodes);
    CO_TRY(status_);
    co_return added_count_;
  }

 private:
  Task<Result<>> read_subtree(client::EntryAddress top, std::vector<ReleasedNode>& nodes) {
    top.directory.view = release_;
    const auto status = co_await client::get_entry_status(client_, top, {});
    // kStale: the release lacks the parent too.
    if (!status && status.error().code != ErrorCode::kNotFound &&
        status.error().code != ErrorCode::kStale)
      co_return std::unexpected(status.error());
    if (!status || status->attributes.type() != pb::FILE_TYPE_DIRECTORY) co_return {};
    ReleasedNode node{.entry = {std::to_underlying(top.directory.inode), top.name, {}}};
    CO_TRY(co_await read_directory(status->get_inode(), node.children));
    CO_TRY(co_await read_inode(status->get_inode(), node.entry));
    if (!node.children.empty()) nodes.push_back(std::move(node));
    co_return {};
  }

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
  client::View release_;
  uint64_t added_count_ = 0;
  Result<> status_;  // The first failure.
};

}  // namespace

VolumePosition get_position(const pb::StreamHeader& dump, uint64_t volume_id) {
  if (dump.volume_id() != volume_id) return {};
  return {.incarnation = dump.volume_incarnation(), .snapshot_id = dump.snapshot().id()};
}

Task<Result<>> restore_released_mount_points(Tool& tool, pb::VolumeEntry entry,
                                             VolumePosition restored, client::EntryAddress top) {
  if (!may_have_newer_release(entry, restored)) co_return {};
  client::Client client(
      tool.get_loop(), tool.get_credentials(),
      std::make_shared<client::LocationCache>(tool.get_loop(), tool.get_credentials(),
                                              tool.get_location().get_members()),
      {.timeout = tool.get_deadline(kCallTimeout) - Clock::now(), .cache_bytes = 0});
  MountPointCopier copier(client);
  const Result<uint64_t> added_count = co_await copier.run(VolumeId{entry.id()}, std::move(top));
  // Leaves the callback of the last reply, so that its channel can be destroyed.
  co_await tool.get_loop().sleep_for(0s);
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

}  // namespace cellfs::maintenance
