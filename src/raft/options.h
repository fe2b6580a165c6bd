#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/limits.h"

namespace cellfs::raft {

struct Options {
  std::string name;
  // Members that a recovering node asks in addition to those in its log, which may be empty.
  std::vector<std::string> seed_members;
  Duration heartbeat_interval = 100ms;
  Duration election_timeout = 500ms;  // Each wait is 1 to 1.5 times this.
  // How long a recovery that relies on unproven disks waits for Node::set_known_commit.
  Duration evidence_wait{};
  size_t max_append_bytes = kMiB;            // A message stops at the entry that exceeds this.
  size_t max_unconfirmed_entry_count = 256;  // Sent to one follower and not yet on its disk.
};

}  // namespace cellfs::raft
