#include "mount/size_probes.h"

#include "base/random.h"
#include "mount/directory_users.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kDirectoryTimeout = std::chrono::years(1);
// A notification can overtake a probe, and the kernel ignores all during its own truncation.
constexpr int kMaxAttemptCount = 8;

std::optional<uint64_t> find_kernel_size(const Path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) return {};
  return status.stx_size;
}

bool may_be_too_large(const OpenState& file) {
  return file.node->kernel_size.max > file.get_size();
}

}  // namespace

SizeProbes::SizeProbes(MountState& mount)
    : mount_(mount), directory_name_(fmt::format(".cellfs-probes-{:016x}", generate_random_id())) {}

void SizeProbes::cache_directory() {
  threads_.post([path = mount_.root.get_path() / directory_name_] { find_kernel_size(path); });
}

// The lookup sets the size before it locks the pages, which a pending fill may hold.
Task<> SizeProbes::lower_size(OpenState& file) {
  if (!may_be_too_large(file)) co_return;
  co_await mount_.page_cache.await_forced_offer(file);
  if (!file.size_probe || file.size_probe->has_result()) {
    file.size_probe.emplace();
    mount_.spawn(run_probe(file.shared_from_this()));
  }
  co_await mount_.page_cache.await_size_change(file, *file.size_probe, {});
}

Task<> SizeProbes::run_probe(std::shared_ptr<OpenState> file) {
  KernelSize& kernel_size = file->node->kernel_size;
  for (int count = 0; count < kMaxAttemptCount && may_be_too_large(*file); ++count) {
    const Completion<std::optional<uint64_t>> done;
    const Path path = mount_.root.get_path() / directory_name_ / std::to_string(file->node->id);
    threads_.post([this, path, done] {
      mount_.loop.post([done, size = find_kernel_size(path)] { done.set_value(size); });
    });
    const std::optional<uint64_t> size = co_await done;
    if (!size) break;  // The mount is detached, so only GETATTR can lower the size.
    if (*size <= kernel_size.max_after_probe) kernel_size.confirm_probe();
    if (*size <= file->get_size()) break;
  }
  file->size_probe->set_result({});
}

std::optional<fuse_entry_param> SizeProbes::look_up_probe(const Node& directory,
                                                          const std::string& name,
                                                          pid_t thread_id) {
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
  const NodePointer node = mount_.nodes.find_node(std::strtoull(name.c_str(), nullptr, 10));
  const auto file = node && is_own_thread(thread_id) ? find_mutable_file(*node) : nullptr;
  if (!file) return fuse_entry_param{};
  ++node->lookup_count;
  node->attributes.st_size = file->get_size();
  node->kernel_size.start_probe(node->attributes.st_size, Clock::now());
  return fuse_entry_param{.ino = node->id, .attr = node->attributes};
}

}  // namespace cellfs::mount
