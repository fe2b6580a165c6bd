#include "mount/lmdb_files.h"

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "mount/file_handles.h"
#include "mount/locks.h"

namespace cellfs::mount {
namespace {

constexpr std::string_view kLockFileMagic = "\xDE\xC0\xEF\xBE";
constexpr std::string_view kLockFileName = "lock.mdb";
constexpr std::string_view kLockFileSuffix = "-lock";  // With MDB_NOSUBDIR.

std::optional<std::string> get_data_file_name(const std::string& lock_file_name) {
  if (lock_file_name == kLockFileName) return "data.mdb";
  if (!lock_file_name.ends_with(kLockFileSuffix)) return std::nullopt;
  return lock_file_name.substr(0, lock_file_name.size() - kLockFileSuffix.size());
}

bool is_data_file(const Node& node, const Node& lock_file) {
  return node.parent_inode_number == lock_file.parent_inode_number &&
         node.name == get_data_file_name(lock_file.name);
}

// Its errno is ENODEV, as for any file that cannot be mapped.
Result<> make_refusal(const Node& node) {
  return make_error(ErrorCode::kNoSuchVolume, "another machine uses the LMDB database of {:?}",
                    node.name);
}

// A reader opens the data file just before the lock file. False if none has, or there is a writer.
Task<Result<bool>> exclude_writers(Request& request, const Node& lock_file) {
  std::vector<uint64_t> handle_ids;
  for (const auto& [id, handle] : request.mount.file_handles) {
    if (!handle.mode.is_writable && is_data_file(*handle.state->node, lock_file))
      handle_ids.push_back(id);
  }
  for (const uint64_t id : handle_ids) {
    if (!request.mount.file_handles.contains(id)) continue;
    CO_TRY_ASSIGN(const bool is_locked,
                  co_await acquire_mapping_lock(request, id, pb::LOCK_MODE_SHARED));
    if (!is_locked) co_return false;
  }
  co_return !handle_ids.empty();
}

Task<Result<>> open_lock_file(Request& request, uint64_t handle_id, const Node& node) {
  CO_TRY_ASSIGN(const bool is_locked,
                co_await acquire_mapping_lock(request, handle_id, pb::LOCK_MODE_EXCLUSIVE));
  if (is_locked) co_return {};
  CO_TRY_ASSIGN(const client::ReadResult header,
                co_await request.client.read_file(node.view, node.inode, 0, kLockFileMagic.size(),
                                                  request.get_call_options()));
  if (header.data != kLockFileMagic && node.name != kLockFileName) co_return {};
  CO_TRY_ASSIGN(const bool is_read_only, co_await exclude_writers(request, node));
  if (!is_read_only) co_return make_refusal(node);
  co_return make_error(ErrorCode::kReadOnly, "another machine uses the lock file");
}

Task<Result<>> lock_file(Request& request, uint64_t handle_id) {
  const FileHandle& handle = get_file_handle(request.mount, handle_id);
  const NodePointer node = handle.state->node;
  if (!handle.mode.is_readable || !handle.mode.is_writable) co_return {};
  if (get_data_file_name(node->name)) co_return co_await open_lock_file(request, handle_id, *node);
  // A writer maps the lock file before it opens the data file.
  const auto is_mapped_lock_file = [&](const OpenState* file) {
    return file->lease.was_granted() && is_data_file(*node, *file->node);
  };
  if (std::ranges::none_of(request.mount.locked_files, is_mapped_lock_file)) co_return {};
  CO_TRY_ASSIGN(const bool is_locked,
                co_await acquire_mapping_lock(request, handle_id, pb::LOCK_MODE_EXCLUSIVE));
  co_return is_locked ? Result<>() : make_refusal(*node);
}

}  // namespace

Task<Result<>> lock_lmdb_file(Request& request, uint64_t handle_id) {
  const Result<> result = co_await lock_file(request, handle_id);
  if (!result) request.mount.spawn(close_file_handle(request.mount, handle_id));
  co_return result;
}

}  // namespace cellfs::mount
