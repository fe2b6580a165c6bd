#include "mount/dependent_changes.h"

#include <csignal>

namespace cellfs::mount {
namespace {

Task<> drain_file(std::shared_ptr<OpenState> file) {
  std::ignore = co_await file->write_back.drain_writes(file->mount.get_persistent_options());
}

// Signal 0 is never delivered. Both IDs are 0 for a caller in an outer PID namespace.
bool is_thread_of_process(pid_t thread_id, pid_t process_id) {
  return thread_id == process_id || tgkill(process_id, thread_id, 0) == 0 || errno == EPERM;
}

}  // namespace

Task<> drain_files(const std::vector<std::weak_ptr<OpenState>>& files) {
  std::vector<Task<>> drains;
  for (const auto& weak_file : files) {
    if (auto file = weak_file.lock()) drains.push_back(drain_file(std::move(file)));
  }
  return wait_for_all(std::move(drains));
}

void record_write_dependencies(OpenState& file, uint64_t lock_owner) {
  const pb::FileLock whole_file =
      make_lock(pb::LOCK_KIND_RANGE, pb::LOCK_MODE_UNLOCKED, lock_owner);
  for (OpenState* locked_file : file.mount.locked_files) {
    if (locked_file == &file || locked_file->node->view != file.node->view ||
        !locked_file->locks.held.ends_exclusive_lock(whole_file) ||
        file.required_lock_tokens.size() == kMaxRequiredLockCount) {
      continue;
    }
    const uint64_t token = client::Client::get_lock_grant(locked_file->file).token;
    if (!file.required_lock_tokens.emplace(locked_file->node->inode, token).second) continue;
    std::erase_if(locked_file->dependent_files, [](const auto& other) { return other.expired(); });
    locked_file->dependent_files.push_back(file.weak_from_this());
  }
}

// The token must outlast the calls that name it, which include those that start during the first
// wait. The file gets no new lock meanwhile, because its changes of locks are serial.
Task<> end_write_dependencies(OpenState& locked_file) {
  if (locked_file.dependent_files.empty()) co_return;
  co_await drain_files(locked_file.dependent_files);
  const auto files = std::exchange(locked_file.dependent_files, {});
  for (const auto& weak_file : files) {
    if (const auto file = weak_file.lock())
      file->required_lock_tokens.erase(locked_file.node->inode);
  }
  co_await drain_files(files);
}

std::map<uint64_t, uint64_t> list_required_lock_tokens(const Request& request,
                                                       const client::View& view) {
  // An open file description lock ends only after its close has returned.
  const auto is_held_by_caller = [&](const LockChange& held) {
    return request.mount.file_handles.contains(held.handle_id) &&
           is_thread_of_process(request.get_caller().pid,
                                static_cast<pid_t>(held.lock.process_id()));
  };
  std::map<uint64_t, uint64_t> lock_tokens;
  for (const OpenState* file : request.mount.locked_files) {
    if (file->node != request.node && file->node->view == view &&
        lock_tokens.size() < kMaxRequiredLockCount &&
        file->locks.held.has_exclusive_range(is_held_by_caller)) {
      lock_tokens.emplace(std::to_underlying(file->node->inode),
                          client::Client::get_lock_grant(file->file).token);
    }
  }
  return lock_tokens;
}

}  // namespace cellfs::mount
