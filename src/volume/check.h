// Verification and repair of one volume. Every call blocks. `guard` runs in every commit.
#pragma once

#include <map>

#include "proto/maintenance.pb.h"
#include "volume/volume.h"

namespace cellfs::volume {

// Verifies `snapshot`, or a temporary one, while the volume serves. With `scrubs_data`, also reads
// all file data from its segments, that of older labelled snapshots too. Never changes the
// contents.
Result<pb::CheckResult> check_volume(const Volume& volume, bool scrubs_data,
                                     SnapshotPin snapshot = {});

// What an earlier step of the same repair has done.
struct RepairProgress {
  std::vector<std::string> actions;
  std::map<InodeId, std::string> names;  // Former ones, for the inodes that go to /lost+found.
};

// Rebuilds a damaged structure and returns the actions taken: none for a healthy volume. It first
// takes a snapshot labelled "repair". Unreachable inodes go to /lost+found. The caller keeps other
// mutations out.
Result<std::vector<std::string>> repair_structure(const Volume& volume,
                                                  const TransactionHook& guard = {},
                                                  RepairProgress progress = {});

// Substitutes damaged data where `replacements` restore the stored checksum, in snapshots too.
// Returns the number of replacements that were used.
Result<uint32_t> replace_damaged_data(
    const Volume& volume,
    const google::protobuf::RepeatedPtrField<pb::ReplacementData>& replacements,
    const TransactionHook& guard = {});

// Turns every damaged range of the live volume into a hole. In snapshots, the range stays
// unreadable and loses its checksum. Returns the ranges of both kinds.
Result<std::vector<pb::DamagedRange>> accept_data_loss(const Volume& volume,
                                                       const TransactionHook& guard = {});

// Flips a stored bit of one file that `seed` selects, and returns the ranges that became
// unreadable: none if the volume has no data.
Result<std::vector<pb::DamagedRange>> inject_damage(const Volume& volume, uint64_t seed);

}  // namespace cellfs::volume
