#include "mount/size_probes.h"

#include <fuse_lowlevel.h>

#include "base/random.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr std::string_view kNodePrefix = "node-";
constexpr Duration kEntryTimeout = std::chrono::years(1);
constexpr Duration kProgressCheckInterval = 2ms;

std::optional<uint64_t> find_kernel_size(const Path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) return {};
  return status.stx_size;
}

// Also ends when the name stops existing.
void poll_kernel_size(const Path& path, uint64_t size) {
  while (const std::optional<uint64_t> kernel_size = find_kernel_size(path)) {
    if (kernel_size == size) return;
  }
}

}  // namespace

const std::string& get_probe_directory_name() {
  static const std::string name = fmt::format(".cellfs-probes-{:016x}", generate_random_id());
  return name;
}

Path make_node_path(const Path& mount_directory, NodeId node) {
  return mount_directory / get_probe_directory_name() / fmt::format("{}{}", kNodePrefix, node);
}

void SizeProbes::cache_directory() {
  threads_.post(
      [path = mount_.root.get_path() / get_probe_directory_name()] { poll_kernel_size(path, 0); });
}

Task<std::expected<void, int>> SizeProbes::set_size(OpenState& file, TimePoint deadline,
                                                    bool locks_pages) {
  Probe probe{file, file.kernel.get_probe_size(file.get_queued_writes())};
  const uint64_t size_change_count = file.kernel.start_size_probe(probe.size);
  const uint64_t root_release_count = mount_.root.get_release_count();
  const Completion<bool> done;
  Timer timer(mount_.loop);
  timer.start_at(deadline, [done] { done.set_value(false); });
  const auto finish_thread = [weak_file = file.weak_from_this(), size_change_count, done] {
    if (const auto open_file = weak_file.lock())
      open_file->kernel.finish_probe_thread(size_change_count);
    done.set_value(true);
  };
  // The lookup that changes the size then waits for locked pages, so a second one reports.
  std::vector<std::string> names(file.kernel.has_requests() ? 2 : 1);
  for (std::string& name : names) {
    name = std::to_string(++name_count_);
    probes_by_name_.emplace(name, &probe);
    file.kernel.start_probe_thread();
    threads_.post([this, path = mount_.root.get_path() / get_probe_directory_name() / name,
                   size = probe.size, finish_thread] {
      poll_kernel_size(path, size);
      mount_.loop.post(finish_thread);
    });
  }
  Timer progress_timer(mount_.loop);
  const std::function<void()> check_progress = [&] {
    const auto is_blocked = [](pid_t thread) {
      return ProgressCheck().read_progress(thread) == ThreadProgress::kBlocked;
    };
    if (std::ranges::count_if(probe.threads, is_blocked) == std::ssize(names)) {
      timer.start_at(Clock::now(), [done] { done.set_value(false); });
    } else {
      progress_timer.start_at(Clock::now() + kProgressCheckInterval, check_progress);
    }
  };
  if (locks_pages) check_progress();
  // In a detached mount no lookup arrives. Descriptors then rely on GETATTR alone.
  const bool is_done = co_await done;
  probe.is_obsolete |= root_release_count != mount_.root.get_release_count();
  if (is_done && !probe.is_obsolete) file.kernel.finish_size_probe(size_change_count);
  mount_.inode_locks.start_barrier(file);
  for (const std::string& name : names) probes_by_name_.erase(name);
  if (is_done) co_return {};
  co_return std::unexpected(std::max<int>(probe.lookup_count - std::ssize(names), 0));
}

Task<std::optional<uint64_t>> SizeProbes::read_kernel_size(NodeId node, TimePoint deadline) {
  const Completion<std::optional<uint64_t>> done;
  Timer timer(mount_.loop);
  timer.start_at(deadline, [done] { done.set_value(std::nullopt); });
  threads_.post([this, path = make_node_path(mount_.root.get_path(), node), done] {
    mount_.loop.post([done, size = find_kernel_size(path)] { done.set_value(size); });
  });
  co_return co_await done;
}

Task<> SizeProbes::query_size(OpenState& file, TimePoint deadline) {
  const uint64_t size_change_count =
      file.kernel.start_size_probe(file.kernel.get_probe_size(file.get_queued_writes()));
  if (!mount_.kernel_cache.try_invalidate_attributes(*file.node)) co_return;
  const std::optional<uint64_t> size = co_await read_kernel_size(file.node->id, deadline);
  mount_.file_coherence.observe_watchdog();
  if (size) file.kernel.finish_size_query(size_change_count, *size);
  mount_.inode_locks.start_barrier(file);
}

fuse_entry_param SizeProbes::look_up_node(NodeId id) {
  const NodePointer node = mount_.nodes.find_node(id);
  if (!node || !find_mutable_file(*node)) return {};
  if (!mount_.kernel_cache.try_invalidate_attributes(*node))
    node->kernel_file.record_offered_size(node->attributes.st_size);
  mount_.nodes.add_lookup(node->key);
  return {.ino = id, .attr = node->attributes, .entry_timeout = to_seconds(kEntryTimeout)};
}

std::optional<fuse_entry_param> SizeProbes::look_up_probe(const Node& directory,
                                                          const std::string& name, pid_t thread) {
  if (directory.id == kRootNodeId && name == get_probe_directory_name()) {
    const NodePointer node = mount_.nodes.add_lookup({.kind = NodeKind::kProbeDirectory});
    node->attributes.st_mode = S_IFDIR | S_IXUSR | S_IXGRP | S_IXOTH;
    node->attributes.st_nlink = 1;
    const double timeout = to_seconds(kEntryTimeout);
    return fuse_entry_param{.ino = node->id,
                            .attr = node->attributes,
                            .attr_timeout = timeout,
                            .entry_timeout = timeout};
  }
  if (directory.key.kind != NodeKind::kProbeDirectory) return std::nullopt;
  if (name.starts_with(kNodePrefix))
    return look_up_node(std::strtoull(name.c_str() + kNodePrefix.size(), nullptr, 10));
  const auto entry = probes_by_name_.find(name);
  if (entry == probes_by_name_.end()) return fuse_entry_param{};
  auto& [file, size, is_obsolete, lookup_count, threads] = *entry->second;
  threads.insert(thread);
  ++lookup_count;
  is_obsolete |= file.plan_update() != KernelFile::Step::kSetSize ||
                 file.kernel.get_probe_size(file.get_queued_writes()) != size ||
                 file.node->lookup_count == 0;
  if (is_obsolete) return fuse_entry_param{};
  const NodePointer node = mount_.nodes.add_lookup(file.node->key);
  node->attributes.st_size = size;
  file.kernel.record_offered_size(size);
  return fuse_entry_param{.ino = node->id, .attr = node->attributes};
}

}  // namespace cellfs::mount
