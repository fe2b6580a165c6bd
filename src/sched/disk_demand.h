#pragma once

#include <cstdint>

namespace cellfs::sched {

enum class DiskDirection { kRead, kWrite };

// A user's ID as an unsigned 32-bit number, or one of the two classes of background work.
using DiskAccountId = int64_t;
// Dumps, checks, transfers and the cleaner.
inline constexpr DiskAccountId kMaintenanceAccount = -1;
// Work for which users may have to wait, such as checkpoints and compactions.
inline constexpr DiskAccountId kUrgentAccount = -2;

// The server that must also store a write. 0 if there is none.
using MirrorId = uint32_t;

struct DiskDemand {
  DiskAccountId account = 0;
  DiskDirection direction = DiskDirection::kRead;
  int64_t byte_count = 0;
  bool is_heavy = false;  // The account is over its share of another resource.
  MirrorId mirror = 0;
};

}  // namespace cellfs::sched
