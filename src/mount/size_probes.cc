#include "mount/size_probes.h"

#include <fuse_lowlevel.h>

#include "base/random.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr size_t kThreadCount = 4;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kDirectoryTimeout = std::chrono::years(1);

// Also ends when the name stops existing.
void poll_kernel_size(const Path& path, uint64_t min_size, uint64_t max_size) {
  struct statx status = {};
  while (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &status) == 0) {
    if (status.stx_size >= min_size && status.stx_size <= max_size) return;
  }
}

}  // namespace

SizeProbes::SizeProbes(MountState& mount)
    : mount_(mount),
      directory_name_(fmt::format(".cellfs-probes-{:016x}", generate_random_id())),
      lowering_threads_("lower-size", kThreadCount),
      raising_threads_("raise-size", kThreadCount) {}

void SizeProbes::cache_directory() {
  raising_threads_.post(
      [path = mount_.options.directory / directory_name_] { poll_kernel_size(path, 0, 0); });
}

Task<bool> SizeProbes::run_probe(Probe probe) {
  const Completion<bool> done;
  rpc::Timer timer(mount_.loop);
  timer.start_at(Clock::now() + kProbeTimeout, [done] { done.set_value(false); });
  // The lookup that lowers the size then waits for the READ's page lock, so a second one reports.
  const bool is_lowering = probe.max_size != UINT64_MAX;
  ThreadPool& threads = is_lowering ? lowering_threads_ : raising_threads_;
  std::vector<std::string> names(is_lowering ? 2 : 1);
  for (std::string& name : names) {
    name = std::to_string(++name_count_);
    probes_by_name_.emplace(name, probe);
    threads.post([this, path = mount_.options.directory / directory_name_ / name, probe, done] {
      poll_kernel_size(path, probe.min_size, probe.max_size);
      mount_.loop.post([done] { done.set_value(true); });
    });
  }
  const bool is_done = co_await done;
  for (const std::string& name : names) probes_by_name_.erase(name);
  co_return is_done;
}

Task<> SizeProbes::lower_size(OpenState& file, uint64_t size) {
  const bool is_done = co_await run_probe({.file = file, .max_size = size});
  if (is_done && std::cmp_less_equal(file.node->attributes.st_size, size) &&
      file.writes.is_empty()) {
    file.node->max_kernel_size = size;
  }
}

Task<bool> SizeProbes::raise_size(OpenState& file) {
  while (true) {
    const uint64_t size = file.get_visible_size();
    if (size > 0 && !co_await run_probe({.file = file, .min_size = size})) co_return false;
    if (file.get_visible_size() < size) continue;
    file.node->min_kernel_size = std::min<uint64_t>(size, file.node->attributes.st_size);
    co_return true;
  }
}

// Empty if the probe is obsolete.
std::optional<uint64_t> SizeProbes::choose_size(const Probe& probe) {
  const OpenState& file = probe.file;
  const bool is_lowering = probe.max_size != UINT64_MAX;
  if (!is_lowering && file.node->page_version >= file.purged_version) return std::nullopt;
  const uint64_t size = std::max(is_lowering ? probe.max_size : file.get_visible_size(),
                                 file.writes.get_end_offset());
  if (size < probe.min_size || size > probe.max_size) return std::nullopt;
  return size;
}

std::optional<fuse_entry_param> SizeProbes::look_up_probe(const Node& directory,
                                                          const std::string& name) {
  if (directory.id == kRootNodeId && name == directory_name_) {
    const NodePointer node = mount_.nodes.add_lookup({.kind = NodeKind::kProbeDirectory});
    node->attributes.st_mode = S_IFDIR | S_IXUSR | S_IXGRP | S_IXOTH;
    node->attributes.st_nlink = 1;
    const double timeout = to_seconds(kDirectoryTimeout);
    return fuse_entry_param{.ino = node->id,
                            .attr = node->attributes,
                            .attr_timeout = timeout,
                            .entry_timeout = timeout};
  }
  if (directory.key.kind != NodeKind::kProbeDirectory) return std::nullopt;
  const auto probe = probes_by_name_.find(name);
  const auto size = probe == probes_by_name_.end() ? std::nullopt : choose_size(probe->second);
  if (!size || !has_cached_handles(*probe->second.file.node)) return fuse_entry_param{};
  const NodePointer node = mount_.nodes.add_lookup(probe->second.file.node->key);
  node->attributes.st_size = *size;
  node->record_reported_size(*size);
  return fuse_entry_param{.ino = node->id, .attr = node->attributes};
}

}  // namespace cellfs::mount
