#pragma once

namespace cellfs {

// Of pb::SetLock's more_locks.
inline constexpr int kMaxMoreLockCount = 128;

}  // namespace cellfs
