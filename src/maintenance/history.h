// Chains and retention of one volume's dumps. Pure functions.
#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "base/nightly_config.h"
#include "proto/common.pb.h"
#include "proto/repository.pb.h"

namespace cellfs::maintenance {

// All of one volume's dumps, oldest first. Several may lead to the same state.
using History = std::vector<pb::DumpEntry>;
// A full dump and the incremental dumps that follow it.
using Chain = std::vector<pb::DumpEntry>;

inline constexpr uint64_t kDatabaseVolumeId = 0;

// Identifies a stored dump. One without data shares its offset with the next.
using DumpKey = std::tuple<uint64_t, uint64_t, uint64_t, int64_t>;
DumpKey get_dump_key(const pb::DumpEntry& dump);

// The creation time keeps apart the snapshots of different cells that share a repository by
// mistake.
uint64_t compute_state_id(uint64_t volume_id, uint64_t incarnation, const pb::Snapshot& snapshot);

// The order of a History, which a wrong clock does not affect.
bool is_older(const pb::DumpEntry& left, const pb::DumpEntry& right);
// The dump that was the newest at `time_ns`, or null if there was none.
const pb::DumpEntry* find_dump_as_of(const History& history, int64_t time_ns);

// The shortest chain to `state_id` in which no dump met damage. kNotFound if there is none.
Result<Chain> find_intact_chain(const History& history, uint64_t state_id);
// That chain, or else the shortest with damage. kNotFound if a dump is missing.
Result<Chain> find_chain(const History& history, uint64_t state_id);
// That chain, or else one with dumps that verification could not read, which may have been
// temporary.
Result<Chain> find_any_chain(History history, uint64_t state_id);

// One entry for each backup run that found the volume changed, oldest first.
History list_restore_points(const History& history);

// The restore points that `policy` keeps. They include the newest, and the two between which
// damage appeared or grew.
History select_retained_points(const History& history, const RetentionPolicy& policy);

}  // namespace cellfs::maintenance
