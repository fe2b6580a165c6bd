#include "mount/lmdb_readers.h"

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "mount/locks.h"

namespace cellfs::mount {
namespace {

constexpr std::string_view kLockFileMagic = "\xDE\xC0\xEF\xBE";
constexpr std::string_view kLockFileSuffix = "-lock";  // With MDB_NOSUBDIR.

std::optional<std::string> get_data_file_name(const std::string& lock_file_name) {
  if (lock_file_name == "lock.mdb") return "data.mdb";
  if (!lock_file_name.ends_with(kLockFileSuffix)) return std::nullopt;
  return lock_file_name.substr(0, lock_file_name.size() - kLockFileSuffix.size());
}

// A reader opens the data file just before the lock file. 0 if the caller has not.
uint64_t find_data_handle(const Request& request, const Node& lock_file) {
  const std::optional<std::string> name = get_data_file_name(lock_file.name);
  if (!name) return 0;
  uint64_t newest_id = 0;
  for (const auto& [id, handle] : request.mount.file_handles) {
    const Node& node = *handle.state->node;
    if (handle.opener == request.get_caller().pid && !handle.mode.is_writable &&
        node.name == name && node.parent_inode_number == lock_file.parent_inode_number) {
      newest_id = std::max(newest_id, id);
    }
  }
  return newest_id;
}

}  // namespace

Task<Result<>> refuse_lmdb_lock_file(Request& request, NodePointer node) {
  const uint64_t handle_id = find_data_handle(request, *node);
  if (handle_id == 0) co_return {};
  CO_TRY_ASSIGN(const client::ReadResult header,
                co_await request.client.read_file(node->view, node->inode, 0, kLockFileMagic.size(),
                                                  request.get_call_options()));
  // The first machine's stores to a new lock file may not have been written yet.
  const bool is_lock_file = header.data == kLockFileMagic || node->name == "lock.mdb";
  if (!is_lock_file || !request.mount.file_handles.contains(handle_id)) co_return {};
  CO_TRY_ASSIGN(const bool excludes_writers,
                co_await acquire_shared_mapping_lock(request, handle_id));
  if (!excludes_writers) co_return {};
  co_return make_error(ErrorCode::kReadOnly, "another machine uses the lock file");
}

}  // namespace cellfs::mount
