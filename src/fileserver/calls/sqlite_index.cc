#include "fileserver/calls/sqlite_index.h"

#include <array>
#include <bit>

#include "fileserver/calls/lock_record.h"

namespace cellfs::fileserver {
namespace {

// From https://sqlite.org/walformat.html.
constexpr uint64_t kIndexBlockBytes = 32 * kKiB;
constexpr uint32_t kIndexVersion = 3007000;  // At offset 0, in the byte order of its machine.
constexpr uint64_t kIsInitializedOffset = 12;
constexpr uint64_t kWriteLockOffset = 120;       // The first byte that SQLite locks.
constexpr uint64_t kConnectionLockOffset = 128;  // The last one.

// The stored locks of a delegation are those of its grant. They include the connection's lock,
// which SQLite acquires first, and exclusively if it is the only connection.
bool is_sqlite_writer(const pb::LockHolder& holder) {
  bool has_lease = false;
  bool has_write_lock = holder.is_delegated();
  bool has_connection_lock = false;
  for (const pb::FileLock& lock : holder.locks()) {
    const bool is_exclusive = lock.mode() == pb::LOCK_MODE_EXCLUSIVE;
    if (lock.kind() == pb::LOCK_KIND_LEASE) has_lease = is_exclusive;
    if (lock.kind() != pb::LOCK_KIND_RANGE) continue;
    const uint64_t last_offset = lock.offset() + lock.length() - 1;
    if (lock.length() == 0 || lock.offset() < kWriteLockOffset ||
        last_offset > kConnectionLockOffset) {
      return false;
    }
    has_write_lock |= is_exclusive && lock.offset() == kWriteLockOffset;
    has_connection_lock |=
        (!is_exclusive || holder.is_delegated()) && last_offset == kConnectionLockOffset;
  }
  return has_lease && has_write_lock && has_connection_lock;
}

}  // namespace

std::optional<SessionKey> find_sqlite_writer(const pb::LockRecord& record) {
  const auto holder = std::ranges::find_if(record.holders(), is_sqlite_writer);
  if (holder == record.holders().end()) return std::nullopt;
  return get_session_key(*holder);
}

Result<> invalidate_sqlite_index(MutationContext& context, InodeId file) {
  TRY_ASSIGN(const volume::InodePtr inode, context.transaction.get_inode(file));
  const uint64_t size = inode->attributes().size();
  if (size == 0 || size % kIndexBlockBytes != 0) return {};
  // Another program's locks can look like SQLite's.
  std::array<char, sizeof(uint32_t)> header{};
  TRY(context.transaction.read_file(file, 0, header));
  const auto version = std::bit_cast<uint32_t>(header);
  if (version != kIndexVersion && std::byteswap(version) != kIndexVersion) return {};
  context.effects.changes.Add()->set_inode(std::to_underlying(file));
  return context.transaction.write_file(file, kIsInitializedOffset, std::string_view("\0", 1));
}

}  // namespace cellfs::fileserver
