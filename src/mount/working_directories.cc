#include "mount/working_directories.h"

#include <algorithm>

#include "client/calls.h"
#include "mount/caller_calls.h"
#include "mount/directory_users.h"
#include "mount/request.h"

namespace cellfs::mount {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kRefusedCheckInterval = 10s;
// A relocation needs kernel locks, whose holder may wait for the waiter. This outlasts an entry.
constexpr Duration kRelocationTimeout = 1200ms;
// The daemon's rename certainly needs a lock that the waiter may hold.
constexpr Duration kRenameTimeout = 20ms;
constexpr Duration kDeadlockCheckInterval = 5ms;
constexpr Duration kMaxWakeupDelay = 1s;
constexpr Duration kStalledRequestAge = 1s;
// One scan can miss a process that is still in chdir, or that forks and exits.
constexpr int kMaxMissCount = 2;

bool is_checked_by_getattr(const Node& node) {
  return node.link && node.link->parent && node.key.kind == NodeKind::kInode && is_movable(node);
}

bool is_refusal(const Error& error) {
  return error.code != ErrorCode::kCancelled && error.code != ErrorCode::kTimeout &&
         (error.code == ErrorCode::kNoSuchVolume ||
          client::classify_error(error) == client::ErrorKind::kFinal);
}

std::vector<Node*> list_named_children(const Node& node, const pb::Invalidation& invalidation) {
  std::vector<Node*> children;
  if (!node.link) return children;
  for (Node* child : node.link->pinned_children) {
    if (is_movable(*child) && std::ranges::count(invalidation.names(), child->link->name) > 0)
      children.push_back(child);
  }
  return children;
}

std::vector<Node*> list_invalidated_links(Node& node, const pb::Invalidation& invalidation) {
  std::vector<Node*> directories = list_named_children(node, invalidation);
  if (node.link && is_movable(node) &&
      (!invalidation.keeps_callback() || invalidation.names().empty())) {
    directories.push_back(&node);
  }
  return directories;
}

std::vector<NodePointer> list_relocated_directories(Node& node) {
  std::vector<NodePointer> directories;
  if (!node.link || node.link->pin_count == 0) return directories;
  if (node.link->relocation) directories.push_back(node.shared_from_this());
  for (Node* child : node.link->pinned_children) {
    if (child->link->relocation) directories.push_back(child->shared_from_this());
  }
  return directories;
}

client::CallOptions make_relocation_options(MountState& mount) {
  return {.deadline = Clock::now() + kRelocationTimeout, .cancellation = &mount.shutdown};
}

bool has_name(const Node& directory, const std::set<std::string>& names) {
  return names.contains(directory.link->name) || names.contains(directory.name) ||
         names.contains(get_source_name(directory));
}

}  // namespace

WorkingDirectories::GracePeriod::GracePeriod(const std::vector<NodePointer>& nodes,
                                             const pb::Invalidation& invalidation,
                                             TimePoint lease_expiry)
    : lease_expiry_(lease_expiry) {
  for (const NodePointer& node : nodes) {
    for (Node* directory : list_invalidated_links(*node, invalidation)) {
      DirectoryLink& link = *directory->link;
      // An invalidation of the whole volume can follow moves that were not reported.
      if (invalidation.inode() == 0) {
        link.grace_end = {};
      } else if (Clock::now() < link.expiry) {
        // A mount point also stands for the root of a volume with another lease.
        const bool is_own_volume = directory->key.volume == VolumeId{invalidation.volume_id()};
        link.grace_end = is_own_volume ? lease_expiry : link.expiry;
      }
      directories_.push_back(directory->shared_from_this());
    }
  }
}

void WorkingDirectories::GracePeriod::add_directory(const NodePointer& directory) {
  directory->link->grace_end = lease_expiry_;
  directories_.push_back(directory);
}

WorkingDirectories::GracePeriod::~GracePeriod() {
  for (const NodePointer& directory : directories_) directory->link->grace_end = {};
}

WorkingDirectories::OwnMove::OwnMove(WorkingDirectories& owner, VolumeId volume)
    : volume(volume), owner_(owner) {
  owner_.own_move_ = this;
}

WorkingDirectories::OwnMove::~OwnMove() {
  owner_.own_move_ = nullptr;
  reply.set_result({});
}

void WorkingDirectories::record_entry(Node& parent, const std::string& name, Node& child,
                                      const client::Status& status) {
  if (!child.link) child.link = std::make_unique<DirectoryLink>();
  DirectoryLink& link = *child.link;
  if (link.pin_count == 0 || !is_movable(child)) {
    link.is_uncertain |=
        mount_.options.is_shared && is_checked_by_getattr(child) && link.parent.get() != &parent;
    set_link(child, &parent, name);
    set_link_expiry(child, is_movable(child) ? status.cache_expiry : TimePoint::max());
    link.version = status.attributes.version();
  } else if (link.parent.get() != &parent || link.name != name) {
    if (!link.relocation) relocator.start_relocation(child);
    if (link.parent.get() != &parent)
      mount_.spawn(track_offered_parent({parent.shared_from_this(), child.shared_from_this()}));
  }
}

Task<> WorkingDirectories::track_offered_parent(OfferedParent offer) {
  const std::optional<client::SharedResult> relocation = offer.directory->link->relocation;
  if (!relocation || !offered_parents_.insert(offer).second) co_return;
  std::ignore = co_await relocation->wait(mount_.loop, {});
  offered_parents_.erase(offer);
  const DirectoryLink& link = *offer.directory->link;
  if (link.parent == offer.parent || Clock::now() < link.grace_end) co_return;
  // A relocation also ends without a move, as when the kernel forgets the directory.
  const auto status =
      mount_.client->find_status(get_link_view(*offer.directory), offer.directory->key.inode);
  if (status && InodeId{status->attributes.parent()} == offer.parent->inode) co_return;
  if (offer.directory->lookup_count > 0 && !mount_.shutdown.is_cancelled())
    co_await refuse_queued_calls(offer.parent, offer.directory);
}

// After a second move, ".." may lead to an offered parent that is outdated too.
Task<Result<>> WorkingDirectories::check_offered_parents(Request& request, std::string name,
                                                         client::CallOptions options) {
  Node& node = *request.node;
  const pid_t thread_id = request.get_caller().pid;
  for (const auto& [parent, directory] : std::set(offered_parents_)) {
    const std::optional<size_t> distance = find_distance(*parent, node);
    if (!distance || find_distance(*directory, node) == *distance + 1 ||
        Clock::now() < directory->link->grace_end || directory->key.volume != node.view.volume ||
        is_own_thread(thread_id)) {
      continue;
    }
    const auto status = co_await mount_.client->get_status(get_link_view(*directory),
                                                           directory->key.inode, options);
    if (!status && !is_refusal(status.error())) CO_TRY(status);
    if (status ? InodeId{status->attributes.parent()} == parent->inode
               : status.error().code == ErrorCode::kStale) {
      continue;
    }
    KernelCache::mark_contended(node);
    const auto names = list_open_names(thread_id);
    if ((!names || has_name(*directory, *names)) && !co_await has_only_absolute_paths(request))
      co_return refuse_request(node, name, thread_id);
  }
  co_return {};
}

WorkingDirectories::Use& WorkingDirectories::add_use(const NodePointer& directory) {
  const auto [entry, is_new] = uses_.try_emplace(directory);
  if (is_new) pin_directory(*directory);
  return entry->second;
}

void WorkingDirectories::remove_if_unused(const NodePointer& directory) {
  if (const Use& use = uses_.at(directory); use.handle_count > 0 || use.thread_id) return;
  unpin_directory(*directory);
  uses_.erase(directory);
}

void WorkingDirectories::record_use(const NodePointer& directory, pid_t thread_id) {
  if (!directory->link || directory->id == kRootNodeId) return;
  Use& use = add_use(directory);
  use.thread_id = thread_id;
  use.miss_count = 0;
}

void WorkingDirectories::add_handle(const NodePointer& directory, pid_t thread_id) {
  if (!directory->link) return;
  Use& use = add_use(directory);
  ++use.handle_count;
  if (thread_id != 0) use.opener_id = thread_id;
}

void WorkingDirectories::remove_handle(const NodePointer& directory) {
  if (!directory->link) return;
  --uses_.at(directory).handle_count;
  remove_if_unused(directory);
}

std::set<pid_t> WorkingDirectories::list_thread_ids() const {
  std::set<pid_t> thread_ids;
  for (const auto& [directory, use] : uses_) {
    if (use.thread_id) thread_ids.insert(*use.thread_id);
    if (use.opener_id != 0) thread_ids.insert(use.opener_id);
  }
  return thread_ids;
}

void WorkingDirectories::expire_links(Node& node, const pb::Invalidation& invalidation) {
  for (Node* directory : list_invalidated_links(node, invalidation))
    set_link_expiry(*directory, {});
}

void WorkingDirectories::relocate_children(const Node& node, const pb::Invalidation& invalidation) {
  for (Node* child : list_named_children(node, invalidation)) relocator.start_relocation(*child);
}

std::vector<NodePointer> WorkingDirectories::list_unpinned_sources(
    Node& node, const pb::Invalidation& invalidation) const {
  std::vector<NodePointer> directories;
  if (invalidation.moves_no_directory()) return directories;
  for (const std::string& name : invalidation.names())
    directories.push_back(mount_.nodes.find_subdirectory(node, name));
  // The old parent may have no callback. Only a server that allows deferral identifies a move.
  if (invalidation.allows_deferral() && invalidation.names().empty() && node.subdirectory_entry &&
      node.key.volume == VolumeId{invalidation.volume_id()}) {
    directories.push_back(node.shared_from_this());
  }
  std::erase_if(directories, [](const NodePointer& directory) {
    return !directory || !directory->link || directory->link->pin_count > 0 ||
           !is_movable(*directory);
  });
  return directories;
}

void WorkingDirectories::relocate_if_referenced(const NodePointer& directory) {
  if (!mount_.kernel_cache.try_invalidate_attributes(*directory)) return;
  add_handle(directory, 0);
  relocator.start_relocation(*directory);
  mount_.spawn(unpin_after_relocation(directory));
}

Task<> WorkingDirectories::unpin_after_relocation(NodePointer directory) {
  if (const auto relocation = directory->link->relocation)
    std::ignore = co_await relocation->wait(mount_.loop, {});
  remove_handle(directory);
}

Task<> WorkingDirectories::check_expired_link(NodePointer node) {
  if (node->link && node->link->pin_count > 0 && Clock::now() >= node->link->expiry)
    std::ignore = co_await check_link(node, make_relocation_options(mount_));
}

bool WorkingDirectories::has_relocations(Node& node) {
  return !list_relocated_directories(node).empty();
}

Task<> WorkingDirectories::await_relocations(NodePointer node,
                                             std::optional<TimePoint> deferral_time) {
  const client::CallOptions options = make_relocation_options(mount_);
  for (const NodePointer& directory : list_relocated_directories(*node)) {
    co_await await_relocation(directory, options, deferral_time);
    if (!directory->link->relocation)
      co_await renew_expired_links(directory, make_relocation_options(mount_));
  }
  if (node->link->has_moved) stop_caching_ancestors(*node);
}

// The holder of the kernel's rename lock may be waiting for this move, or for an unreachable
// server. It sends lookups before its RENAME, so any old request in another directory may be the
// holder's.
bool WorkingDirectories::is_relocation_stalled(const DirectoryLink& link) const {
  if (link.is_relocation_failing || directory_rename_count > 0) return true;
  return std::ranges::any_of(request_start_times, [&](const auto& item) {
    return item.first->node != link.parent && Clock::now() >= item.second + kStalledRequestAge;
  });
}

// The server acknowledges a volume's moves in order. So the later one cannot release the rename
// lock before the earlier one is complete.
bool WorkingDirectories::is_relocation_deadlocked(const Node& directory,
                                                  TimePoint deferral_time) const {
  return own_move_ != nullptr && own_move_->volume == directory.key.volume &&
         own_move_->send_time >= deferral_time && directory.link->lookup_attempts.has_result();
}

// After a deferral only other moves wait, so the wait can last for the whole grace period.
Task<> WorkingDirectories::await_relocation(NodePointer directory, client::CallOptions options,
                                            std::optional<TimePoint> deferral_time) {
  const std::optional<client::SharedResult> relocation = directory->link->relocation;
  if (!relocation) co_return;
  for (TimePoint end_time = options.deadline;;) {
    if (deferral_time) options.deadline = std::min(end_time, Clock::now() + kDeadlockCheckInterval);
    if (co_await relocation->wait(mount_.loop, options) || !deferral_time ||
        is_cancelled(options)) {
      co_return;
    }
    // A path walk through a cached entry of an old ancestor would reach no check.
    if (is_relocation_deadlocked(*directory, *deferral_time) &&
        stop_caching_ancestors(*directory) <= KernelClock::now()) {
      co_return;
    }
    if (Clock::now() < end_time) continue;
    if (is_relocation_stalled(*directory->link) || Clock::now() >= directory->link->grace_end)
      co_return;
    end_time = std::min(directory->link->grace_end, Clock::now() + kRelocationTimeout);
  }
}

// The daemon's rename gets the rename lock next, and queues for the lock that the lookup holds. If
// the lookup then fails, the kernel's retry waits for that rename.
Task<> WorkingDirectories::await_own_moves(NodePointer directory, client::CallOptions options) {
  const std::optional<client::SharedResult> relocation = directory->link->relocation;
  const TimePoint end_time = Clock::now() + kRelocationTimeout;
  while (relocation && !relocation->has_result() && own_move_ != nullptr) {
    const client::SharedResult reply = own_move_->reply;
    // The relocation's own lookup of that name waits for this one.
    if (const client::SharedResult attempts = directory->link->lookup_attempts;
        !attempts.has_result()) {
      attempts.set_result({});
    }
    options.deadline = end_time;
    if (!co_await reply.wait(mount_.loop, options)) break;
    options.deadline = Clock::now() + kRenameTimeout;
    std::ignore = co_await relocation->wait(mount_.loop, options);
  }
}

// The server may have withheld the callbacks on a new path, which must report the next move.
Task<> WorkingDirectories::renew_expired_links(NodePointer directory, client::CallOptions options) {
  for (NodePointer node = directory; node && node->key.scope == directory->key.scope &&
                                     !node->link->relocation && Clock::now() < options.deadline;
       node = node->link->parent) {
    if (node->link->parent && is_movable(*node) && Clock::now() >= node->link->expiry)
      std::ignore = co_await check_link(node, options);
  }
}

// Returns the time from which each path walk through them reaches check_path_walk.
KernelTime WorkingDirectories::stop_caching_ancestors(const Node& directory) {
  KernelTime expiry;
  for (NodePointer node = directory.link->parent; node; node = node->link->parent) {
    KernelCache::mark_contended(*node);
    mount_.kernel_cache.try_invalidate_attributes(*node);
    expiry = std::max(expiry, node->entries.get_latest_expiry());
  }
  return expiry;
}

Task<> WorkingDirectories::expire_alias_ancestors(NodePointer directory) {
  if (!directory || !directory->link) co_return;
  const NodeKey& key = directory->key;
  KernelTime expiry;
  for (const NodePointer& alias : mount_.nodes.list_nodes(key.volume, key.view_kind, key.inode)) {
    if (alias != directory && alias->link && alias->link->pin_count > 0)
      expiry = std::max(expiry, stop_caching_ancestors(*alias));
  }
  if (expiry > KernelClock::now()) co_await mount_.loop.sleep_for(expiry - KernelClock::now());
}

// Renews the link's expiry, or starts a relocation.
Task<Result<>> WorkingDirectories::check_link(NodePointer directory, client::CallOptions options) {
  DirectoryLink& link = *directory->link;
  const NodePointer parent = link.parent;
  const std::string name = link.name;
  const auto is_obsolete = [&] {
    return link.has_moved || link.is_renaming || link.parent != parent || link.name != name;
  };
  if (is_obsolete() || directory->lookup_count == 0) co_return {};
  const client::View view = get_link_view(*directory);
  options.requires_callback = true;
  const auto status = co_await mount_.client->get_status(view, directory->key.inode, options);
  if (is_obsolete()) co_return {};
  if (!status && status.error().code == ErrorCode::kStale) {
    set_link_expiry(*directory, TimePoint::max());
    co_return {};
  }
  // After a move to an inaccessible directory, only the old parent shows the change.
  if (!parent || (!status && status.error().code != ErrorCode::kAccessDenied)) CO_TRY(status);
  if (status) {
    if (!parent || InodeId{status->attributes.parent()} != parent->inode) {
      relocator.start_relocation(*directory, /*has_moved=*/parent != nullptr);
      co_return {};
    }
    if (link.relocation) co_return {};
    set_link_expiry(*directory, status->cache_expiry);
    const uint64_t version = status->attributes.version();
    if (std::exchange(link.version, version) == version) co_return {};
  }
  options.requires_callback = false;
  CO_TRY_ASSIGN(const client::LookupResult entry,
                co_await mount_.client->lookup_name(view, parent->inode, name, options));
  if (!is_obsolete() && (!entry.child || entry.child->get_inode() != directory->key.inode))
    relocator.start_relocation(*directory, /*has_moved=*/!status);
  co_return {};
}

Task<Result<>> WorkingDirectories::check_path_walk(
    Request& request, std::string name, std::optional<client::CallOptions> probe_options) {
  Node& node = *request.node;
  const pid_t thread_id = request.get_caller().pid;
  if (DirectoryRelocator::is_placeholder(node)) co_return relocator.refuse_placeholder(node);
  // If the refused lookup revalidated an entry, the kernel repeats it within the same path walk.
  if (const auto refused = refused_lookups_.extract(thread_id);
      refused && refused.mapped() == std::pair(node.id, name)) {
    co_return make_error(ErrorCode::kStale, "the lookup of '{}' was just refused", name);
  }
  if (!name.empty() && may_have_queued_call(node, thread_id) &&
      !co_await has_only_absolute_paths(request)) {
    co_return refuse_request(node, name, thread_id);
  }
  client::CallOptions options = probe_options.value_or(request.get_call_options());
  if (!offered_parents_.empty()) CO_TRY(co_await check_offered_parents(request, name, options));
  if (!node.link || node.link->pinned_children.empty()) co_return {};
  std::vector<std::pair<NodePointer, std::optional<size_t>>> distances;
  for (const NodePointer& directory : list_expired_descendants(node, Clock::now())) {
    if (Clock::now() >= directory->link->grace_end)
      distances.emplace_back(directory, find_distance(*directory, node));
  }
  if (distances.empty() || is_own_thread(thread_id)) co_return {};

  for (const auto& [directory, distance] : distances) {
    // A request must not wait for the server of another volume.
    if (directory->key.volume != node.view.volume || !node.is_read_write()) continue;
    const Result<> result = co_await check_link(directory, options);
    if (!result && !is_refusal(result.error())) co_return result;
  }
  const auto is_current = [&](const auto& item) {
    return !item.first->link->has_moved && find_distance(*item.first, node) == item.second;
  };
  std::erase_if(distances, is_current);
  if (distances.empty()) co_return {};
  KernelCache::mark_contended(node);  // A cached entry would bypass this check.
  if (const auto names = list_open_names(thread_id))
    std::erase_if(distances, [&](const auto& item) { return !has_name(*item.first, *names); });
  if (distances.empty() || co_await has_only_absolute_paths(request)) co_return {};
  options.deadline = Clock::now() + kRelocationTimeout;
  for (const auto& [directory, distance] : distances) {
    const std::optional<client::SharedResult> relocation = directory->link->relocation;
    if (!relocation) continue;
    std::ignore = co_await directory->link->lookup_attempts.wait(mount_.loop, options);
    client::CallOptions rename_options = options;
    rename_options.deadline = Clock::now() + kRenameTimeout;
    std::ignore = co_await relocation->wait(mount_.loop, rename_options);
  }
  if (std::ranges::all_of(distances, is_current)) co_return {};
  co_return refuse_request(node, name, thread_id);
}

Result<> WorkingDirectories::refuse_request(const Node& node, const std::string& name,
                                            pid_t thread_id) {
  if (!name.empty()) refused_lookups_[thread_id] = {node.id, name};
  return make_error(ErrorCode::kStale, "another client has moved a directory of thread {}",
                    thread_id);
}

bool WorkingDirectories::may_have_queued_call(const Node& node, pid_t thread_id) {
  bool is_suspect = false;
  for (RecentMove& move : recent_moves_) {
    if (move.old_parent.get() != &node || !move.checked_thread_ids.insert(thread_id).second ||
        is_own_thread(thread_id)) {
      continue;
    }
    const auto names = list_open_names(thread_id);
    is_suspect |= !names || has_name(*move.directory, *names);
  }
  return is_suspect;
}

// One pass through the lock is too few, because it can overtake a waiter that has been woken.
Task<> WorkingDirectories::refuse_queued_calls(NodePointer old_parent, NodePointer directory) {
  const auto move =
      recent_moves_.insert(recent_moves_.end(), {old_parent, std::move(directory), {}});
  co_await mount_.kernel_cache.pass_through_lock(old_parent);
  co_await client::sleep_until(mount_.loop, Clock::now() + kMaxWakeupDelay, &mount_.shutdown);
  co_await mount_.kernel_cache.pass_through_lock(old_parent);
  recent_moves_.erase(move);
}

Task<bool> WorkingDirectories::update_parent(Request& request, InodeId current_parent) {
  const NodePointer& directory = request.node;
  const DirectoryLink* link = directory->link.get();
  if (!is_checked_by_getattr(*directory) ||
      (link->parent->inode == current_parent && !link->is_uncertain) || link->is_renaming ||
      is_own_thread(request.get_caller().pid)) {
    co_return false;
  }
  record_use(directory, request.get_caller().pid);
  relocator.start_relocation(*directory, /*has_moved=*/true);
  co_await await_relocations(directory);
  co_return true;
}

std::vector<NodePointer> WorkingDirectories::list_watched_directories() const {
  std::set<const Node*> visited_nodes;
  std::vector<NodePointer> directories;
  for (const auto& [directory, use] : uses_) {
    for (NodePointer node = directory; node && visited_nodes.insert(node.get()).second;
         node = node->link->parent) {
      if (is_movable(*node) && node->link->expiry != TimePoint::max()) directories.push_back(node);
    }
  }
  return directories;
}

Task<> WorkingDirectories::renew_link(NodePointer directory) {
  DirectoryLink& link = *directory->link;
  link.next_check_time = TimePoint::max();
  const client::CallOptions options{.cancellation = &mount_.shutdown};
  const Result<> result = co_await check_link(directory, options);
  const bool is_refused = result ? !link.parent : is_refusal(result.error());
  link.next_check_time = is_refused ? Clock::now() + kRefusedCheckInterval : TimePoint{};
}

Task<> WorkingDirectories::scan_processes() {
  std::vector<NodePointer> directories;
  std::vector<DirectoryUser> users;
  for (auto& [directory, use] : uses_) {
    if (!use.thread_id) continue;
    ++use.miss_count;
    directories.push_back(directory);
    users.push_back({directory->link->name, directory->inode_number, use.thread_id});
  }
  if (users.empty()) co_return;
  const Completion<> done;
  threads_.post([this, &users, done] {
    update_directory_users(users);
    mount_.loop.post([done] { done.set_value(); });
  });
  co_await done;
  for (size_t index = 0; index < users.size(); ++index) {
    Use& use = uses_.at(directories[index]);
    if (users[index].thread_id && directories[index]->lookup_count > 0) {
      record_use(directories[index], *users[index].thread_id);
    } else if (use.miss_count >= kMaxMissCount && !directories[index]->link->relocation) {
      use.thread_id.reset();
      remove_if_unused(directories[index]);
    }
  }
}

Task<> WorkingDirectories::run_checks() {
  while (!mount_.shutdown.is_cancelled()) {
    for (const NodePointer& directory : list_watched_directories()) {
      if (Clock::now() >= directory->link->next_check_time) mount_.spawn(renew_link(directory));
    }
    co_await scan_processes();
    co_await client::sleep_until(mount_.loop, Clock::now() + kCheckInterval, &mount_.shutdown);
  }
}

}  // namespace cellfs::mount
