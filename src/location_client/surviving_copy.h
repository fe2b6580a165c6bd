// The rules by which a database takes over the copies and entries that have survived a loss.
#pragma once

#include <algorithm>

#include "proto/location.pb.h"

namespace cellfs::client {

// The next incarnation of the volume must exceed it.
inline uint64_t get_highest_incarnation(const pb::VolumeEntry& entry) {
  return std::max(entry.incarnation(), entry.skipped_incarnation());
}

// The database can lack releases that the source has, as after `location vouch`.
inline uint64_t get_next_release(uint64_t entry_release, const pb::JobCompletion& completion) {
  return std::max(entry_release, completion.last_release()) + 1;
}

// Orders the states of a pb::VolumeEntry or a pb::Principal around a vouch.
uint64_t get_original_generation(const auto& entry) {
  return entry.pre_recovery_generation() != 0 ? entry.pre_recovery_generation()
                                              : entry.generation();
}

// An imported entry has a store only if the new cell created an empty root volume there.
inline bool accepts_surviving_copy(const pb::VolumeEntry& entry, uint64_t incarnation,
                                   uint64_t store_id) {
  return entry.exported_incarnation() != 0 && incarnation >= entry.exported_incarnation() &&
         (entry.store_id() == 0 || entry.store_id() != store_id) &&
         std::ranges::count(entry.superseded_store_ids(), store_id) == 0;
}

}  // namespace cellfs::client
