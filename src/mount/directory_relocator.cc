#include "mount/directory_relocator.h"

#include <algorithm>

#include "base/descriptor_limit.h"
#include "base/random.h"
#include "mount/directory_users.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr char kPlaceholderName[] = "_";
constexpr size_t kPlaceholderDepth = 32;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 1s;
// After it, a lookup that finds the old parent locked gives way to a rename.
constexpr Duration kLookupRetryDuration = 20ms;
constexpr Duration kRestartTimeout = 2s;  // For the kernel to repeat a path walk after ESTALE.
// A concurrent rename can make a path seem inaccessible.
constexpr int kMaxFailureCount = 3;

// It is random, so that no stored entry has it.
const std::string& get_first_placeholder_name() {
  static const std::string name = fmt::format(".cellfs-unreachable-{:016x}", generate_random_id());
  return name;
}

// With a node ID, it is the source name of the daemon's rename.
std::string get_source_name_prefix() { return get_first_placeholder_name() + "-"; }

// kBusy if the kernel cannot move a directory now: it only tries the locks that it needs for that.
Result<FileDescriptor> open_path(const FileDescriptor& root,
                                 std::span<const DirectoryRelocator::Component> path) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor directory(fcntl(root.get(), F_DUPFD_CLOEXEC, 0));
  for (const auto& [name, key, inode_number] : path) {
    const int child = openat(directory.get(), name.c_str(), kFlags | O_NOFOLLOW);
    if (child < 0) {
      return make_error(errno == ESTALE ? ErrorCode::kBusy : ErrorCode::kNotFound,
                        "cannot open directory '{}'", name);
    }
    directory = FileDescriptor(child);
  }
  struct statx status = {};
  statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  if (path.empty() || status.stx_ino == path.back().inode_number) return directory;
  return make_error(ErrorCode::kNotFound, "the path leads to inode {}", status.stx_ino);
}

Task<Result<std::string>> find_name(client::Client& client, client::Status child,
                                    std::string likely_name, client::CallOptions options) {
  const InodeId parent{child.attributes.parent()};
  if (!likely_name.empty()) {
    CO_TRY_ASSIGN(const client::LookupResult result,
                  co_await client.lookup_name(child.view, parent, likely_name, options));
    if (result.child && result.child->get_inode() == child.get_inode()) co_return likely_name;
  }
  CO_TRY_ASSIGN(const client::Listing listing,
                co_await client.list_directory(child.view, parent, options));
  const auto entry =
      std::ranges::find(*listing.entries, child.get_inode(), &client::DirectoryEntry::inode);
  if (entry != listing.entries->end()) co_return entry->name;
  co_return make_error(ErrorCode::kBusy, "inode {} has moved again", child.attributes.inode());
}

void finish_lookup_attempts(const DirectoryLink& link) {
  const client::SharedResult attempts = link.lookup_attempts;  // A waiter may replace the member.
  if (!attempts.has_result()) attempts.set_result({});
}

}  // namespace

std::string get_source_name(const Node& directory) {
  return get_source_name_prefix() + std::to_string(directory.id);
}

client::View get_link_view(const Node& directory) {
  const NodeKey& key = directory.key;
  return {key.volume, key.view_kind, key.snapshot, key.incarnation};
}

void DirectoryRelocator::start_relocation(Node& directory, bool has_moved) {
  directory.link->has_moved |= has_moved;
  set_link_expiry(directory, {});
  directory.link->version = 0;
  if (directory.link->relocation || mount_.shutdown.is_cancelled()) return;
  directory.link->relocation.emplace();
  directory.link->lookup_attempts = {};
  directory.link->first_lookup_time = TimePoint::max();
  mount_.spawn(run_relocation(directory.shared_from_this()));
}

Task<> DirectoryRelocator::run_relocation(NodePointer directory) {
  DirectoryLink& link = *directory->link;
  int failure_count = 0;
  for (Duration delay = kMinRetryDelay;; delay = std::min(delay * 9 / 8, kMaxRetryDelay)) {
    // The first delay lets the other invalidations of the same rename arrive.
    co_await client::sleep_until(mount_.loop, Clock::now() + delay, &mount_.shutdown);
    if (mount_.shutdown.is_cancelled() || link.pin_count == 0 || directory->lookup_count == 0)
      break;
    link.version = UINT64_MAX;  // Until start_relocation is called again.
    Result<> result = co_await move_to_current_path(directory);
    // A removed directory keeps its last parent, as on a local file system.
    if (!result && result.error().code == ErrorCode::kStale) break;
    if (!result && result.error().code != ErrorCode::kBusy && ++failure_count >= kMaxFailureCount)
      result = co_await move_below_placeholders(directory);
    link.is_relocation_failing = !result && result.error().code != ErrorCode::kBusy;
    if (result && link.version != 0) break;
    if (result) delay = kMinRetryDelay;
  }
  link.has_moved = link.is_relocation_failing = false;
  if (!is_movable(*directory)) set_link_expiry(*directory, TimePoint::max());
  const client::SharedResult relocation = *std::exchange(link.relocation, std::nullopt);
  finish_lookup_attempts(link);
  relocation.set_result({});
}

Task<Result<>> DirectoryRelocator::move_to_current_path(NodePointer directory) {
  CO_TRY_ASSIGN(const std::vector<Component> path, co_await find_current_path(directory));
  CO_TRY(co_await move_to_path(directory, path));
  NodePointer parent = mount_.nodes.find_node(kRootNodeId);
  for (const Component& component : path) {
    NodePointer child = mount_.nodes.find_node(component.key);
    if (!child) co_return make_error(ErrorCode::kBusy, "'{}' was replaced", component.name);
    set_link(*child, parent.get(), component.name);
    child->link->is_uncertain = false;
    parent = std::move(child);
  }
  co_return {};
}

Task<Result<>> DirectoryRelocator::move_below_placeholders(NodePointer directory) {
  if (!directory->link->has_moved) co_return {};
  const NodeKey key{.kind = NodeKind::kPlaceholder};
  std::vector<Component> path(kPlaceholderDepth,
                              {kPlaceholderName, key, mount_.nodes.get_inode_number(key)});
  path.front().name = get_first_placeholder_name();
  path.push_back({std::to_string(directory->id), directory->key, directory->inode_number});
  CO_TRY(co_await move_to_path(directory, path));
  set_link(*directory, nullptr, path.back().name);
  co_return {};
}

Task<Result<std::vector<DirectoryRelocator::Component>>> DirectoryRelocator::find_current_path(
    NodePointer directory) {
  const client::CallOptions options{.cancellation = &mount_.shutdown};
  const client::View view = get_link_view(*directory);
  std::vector<Component> path;
  std::set<InodeId> visited_inodes;
  for (InodeId inode = directory->key.inode; inode != kRootInode;) {
    if (!visited_inodes.insert(inode).second)
      co_return make_error(ErrorCode::kBusy, "an ancestor has moved meanwhile");
    CO_TRY_ASSIGN(const client::Status status,
                  co_await mount_.client->get_status(view, inode, options));
    const NodeKey key = make_node_key(status.view, status.attributes, directory->key.scope);
    std::string name;
    if (const NodePointer node = mount_.nodes.find_node(key)) name = node->name;
    CO_TRY_ASSIGN(name, co_await find_name(*mount_.client, status, name, options));
    path.push_back({std::move(name), key, mount_.nodes.get_inode_number(key)});
    inode = InodeId{status.attributes.parent()};
  }
  std::vector<Component> full_path = get_kernel_path(mount_.nodes.find_node(directory->key.scope));
  full_path.insert(full_path.end(), path.rbegin(), path.rend());
  co_return full_path;
}

std::vector<DirectoryRelocator::Component> DirectoryRelocator::get_kernel_path(
    NodePointer directory) const {
  std::vector<Component> path;
  for (; directory && directory->id != kRootNodeId; directory = directory->link->parent)
    path.push_back({directory->link->name, directory->key, directory->inode_number});
  std::ranges::reverse(path);
  return path;
}

Task<Result<>> DirectoryRelocator::move_to_path(NodePointer directory,
                                                std::vector<Component> path) {
  DirectoryLink& link = *directory->link;
  link.first_lookup_time = std::min(link.first_lookup_time, Clock::now());
  const NodePointer old_parent = link.parent;
  Result<> result = co_await walk_path(path);
  if (!result && result.error().code == ErrorCode::kBusy && link.parent &&
      Clock::now() >= link.first_lookup_time + kLookupRetryDuration) {
    finish_lookup_attempts(link);
    if (co_await rename_to_path(directory, path)) result = co_await walk_path(path);
  }
  if (result && link.parent == old_parent) check_queued_calls(directory);
  co_return result;
}

// Call it when the kernel has moved `directory`, before its link gets the new parent.
void DirectoryRelocator::check_queued_calls(const NodePointer& directory) {
  const DirectoryLink& link = *directory->link;
  if (link.parent && link.lookup_attempts.has_result() && Clock::now() >= link.grace_end)
    mount_.spawn(mount_.working_directories.refuse_queued_calls(link.parent, directory));
}

void DirectoryRelocator::record_own_rename(const std::string& source_name, Node& parent,
                                           const std::string& name) {
  const NodePointer directory = mount_.nodes.find_node(
      std::strtoull(source_name.substr(source_name.rfind('-') + 1).c_str(), nullptr, 10));
  if (!directory || !directory->link || !parent.link || directory->link->parent.get() == &parent)
    return;
  check_queued_calls(directory);
  set_link(*directory, &parent, name);
  directory->link->has_moved = false;  // check_link decides that for the new parent.
}

Task<Result<>> DirectoryRelocator::walk_path(std::vector<Component> path) {
  return run_in_mount([path = std::move(path)](const FileDescriptor& root) -> Result<> {
    TRY(open_path(root, path));
    return {};
  });
}

Task<Result<>> DirectoryRelocator::rename_to_path(NodePointer directory,
                                                  std::vector<Component> path) {
  const std::vector<Component> source_path = get_kernel_path(directory->link->parent);
  const std::string source_name = get_source_name(*directory);
  directory->name = path.back().name;
  pid_t thread_id = 0;
  const auto rename_directory = [&](const FileDescriptor& root) -> Result<> {
    TRY_ASSIGN(const FileDescriptor source, open_path(root, source_path));
    TRY_ASSIGN(const FileDescriptor target,
               open_path(root, std::span(path).first(path.size() - 1)));
    const bool is_renamed =
        renameat(source.get(), source_name.c_str(), target.get(), path.back().name.c_str()) == 0;
    thread_id = gettid();
    if (is_renamed) return {};
    return make_error(ErrorCode::kBusy, "cannot rename a directory to '{}'", path.back().name);
  };
  const Result<> result = co_await run_in_mount(rename_directory);
  renaming_thread_ids_.erase(thread_id);
  co_return result;
}

Task<Result<>> DirectoryRelocator::run_in_mount(
    std::function<Result<>(const FileDescriptor&)> work) {
  const client::SharedResult done;
  threads_.post([this, root = mount_.root.get_path(), device = mount_.root.get_device(),
                 thread_ids = mount_.working_directories.list_thread_ids(), work = std::move(work),
                 done] {
    const Result<> result = retry_at_descriptor_limit([&]() -> Result<> {
      TRY(check_free_descriptors(4));  // The root, two directories and a child.
      return work(open_mount_root(root, device, thread_ids));
    });
    mount_.loop.post([done, result] { done.set_result(result); });
  });
  // A shutdown waits too, because only the loop can answer the thread's requests.
  return done.wait(mount_.loop, {.deadline = Clock::now() + client::kNoTimeout});
}

bool DirectoryRelocator::is_placeholder(const Node& node) {
  return node.key.kind == NodeKind::kPlaceholder;
}

fuse_entry_param DirectoryRelocator::make_substitute_entry(const Node& directory,
                                                           const pb::Attributes& attributes) {
  const NodePointer node = mount_.nodes.add_lookup(
      {.kind = NodeKind::kPlaceholder, .version = ++substitute_count_, .scope = directory.id});
  node->attributes = make_stat(attributes, directory.inode_number, mount_.owners);
  return {.ino = node->id, .attr = node->attributes};
}

Result<> DirectoryRelocator::refuse_placeholder(const Node& placeholder) {
  const bool is_substitute = placeholder.key.version != 0;
  if (!is_substitute)
    return make_error(ErrorCode::kAccessDenied, "the parent directory is unreachable");
  if (const NodePointer directory = mount_.nodes.find_node(placeholder.key.scope))
    directory->link->next_substitution_time = Clock::now() + kRestartTimeout;
  return make_error(ErrorCode::kStale, "a path walk has entered the substitute of node {}",
                    placeholder.key.scope);
}

std::optional<fuse_entry_param> DirectoryRelocator::look_up_placeholder(const Node& directory,
                                                                        const std::string& name,
                                                                        pid_t thread_id) {
  const bool is_synthetic = name.starts_with(get_first_placeholder_name()) ||
                            is_placeholder(directory) || is_own_rename(thread_id);
  if (!is_synthetic || !is_own_thread(thread_id)) return std::nullopt;
  if (const std::string prefix = get_source_name_prefix(); name.starts_with(prefix)) {
    renaming_thread_ids_.insert(thread_id);
    return look_up_node(name.substr(prefix.size()));
  }
  if (is_own_rename(thread_id)) return fuse_entry_param{};  // The target must not exist.
  if (is_placeholder(directory) && name != kPlaceholderName) return look_up_node(name);
  const NodePointer node =
      mount_.nodes.add_lookup({.kind = NodeKind::kPlaceholder, .scope = directory.id});
  node->attributes.st_ino = node->inode_number;
  node->attributes.st_mode = S_IFDIR | S_IXUSR | S_IXGRP | S_IXOTH;
  node->attributes.st_nlink = 1;
  return fuse_entry_param{.ino = node->id, .attr = node->attributes};
}

fuse_entry_param DirectoryRelocator::look_up_node(const std::string& id) {
  const NodePointer node = mount_.nodes.find_node(std::strtoull(id.c_str(), nullptr, 10));
  if (!node) return {};
  mount_.nodes.add_lookup(node->key);
  return {.ino = node->id, .attr = node->attributes};
}

}  // namespace cellfs::mount
