// The roles that a server can have for a volume. Each owns the state that exists only in it. A
// restart loses that state, and continues from the copies and the entry.
//
//   Solo -> Filling -> Primary -> Resigning -> Standby -> Promoting -> Solo
//     ^--------'----------'  ^--------'           ^-----------'
#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "fileserver/standby/protocol.h"

namespace cellfs::fileserver {

// Has no mirror, and no copy that is paired or a standby. It serves alone, or has nothing to serve.
struct Solo {};

// Serves alone while it brings the standby up to date.
struct Filling {
  uint64_t term = 0;
  bool has_mirror = false;  // The fill has ended, and commits queue in an asynchronous mirror.
  pb::StoreEntry peer_store = {};
};

// A read-write copy that is paired in `term`.
struct Pairing {
  uint64_t term = 0;
  bool is_own =
      false;  // By this process. Otherwise the copy does not serve, and the term must end.
  SyncState comparison = SyncState::kUnknown;
  pb::StoreEntry peer_store = {};
};

// Serves under the standby's lease, until the term ends.
struct Primary {
  Pairing pairing;
  TimePoint base_time{};           // When the base of the next catch-up last advanced.
  std::string filled_server = {};  // The next standby, once it has that base.
};

// Hands the volume to the standby, or has lost it. It serves until the promotion is committed.
struct Resigning {
  Pairing pairing;
  TimePoint start_time{};
  bool has_stopped_serving = false;  // The standby has announced its promotion.
};

// Keeps a hidden copy: as the standby, the former one or the next one.
struct Standby {
  uint64_t term = 0;  // In which the copy is paired, or 0.
  SyncState comparison = SyncState::kUnknown;
  // As the primary of `term` has said.
  bool has_primary_stopped = false;
  bool has_primary_ended_callbacks = false;
};

// Takes the volume over, from the first attempt until the copy is the read-write one.
struct Promoting {
  Standby standby;
  TimePoint start_time{};
  bool has_announced = false;  // The promotion, successfully or not.
};

using Role = std::variant<Solo, Filling, Primary, Resigning, Standby, Promoting>;

}  // namespace cellfs::fileserver
