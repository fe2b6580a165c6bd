// The snapshot labels that the file server manages itself.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/snapshot_labels.h"
#include "volume/types.h"

namespace cellfs::fileserver {

inline constexpr std::string_view kJobLabelPrefix = "job/";
// On a snapshot that the standby has too, from which it catches up after an outage.
inline constexpr char kStandbyLabel[] = "standby";
// On the contents at the standby's eviction, until it has caught up or disk space is low. It lets a
// repair prove which of that standby's files are current.
inline constexpr char kEvictionLabel[] = "standby-eviction";
// On the previous incarnation's last release, until the next release.
inline constexpr char kFormerReleaseLabel[] = "former-release";
// On the same snapshot, with that release's incarnation and number, for a database that is lost.
inline constexpr std::string_view kFormerNumberLabelPrefix = "former-release:";
// On a former backup snapshot while clients read it.
inline constexpr std::string_view kHeldLabelPrefix = "held:";
inline constexpr char kUnfinishedRestoreRemedy[] =
    "Repeat the restore, or add the mount points of NAME.readonly and run `cellfs volume "
    "delete-snapshot NAME unfinished --kind restore`.";

// Snapshot 0 removes the label.
using LabelChanges = std::map<std::string, SnapshotId>;

std::string make_release_label(uint64_t release);
std::string make_former_number_label(uint64_t incarnation, uint64_t release);
// The incarnation and number of the release that has kFormerReleaseLabel. Zeros if unknown.
std::pair<uint64_t, uint64_t> find_former_number(const pb::VolumeMetadata& metadata);
std::string make_job_label(uint64_t job_id);
bool is_reserved_label(std::string_view label);
bool moves_with_volume(std::string_view label);

LabelChanges list_labels(const pb::VolumeMetadata& metadata, std::string_view prefix = {});
std::map<uint64_t, SnapshotId> list_releases(const pb::VolumeMetadata& metadata);
// These return 0 if there is none.
uint64_t get_current_release(const pb::VolumeMetadata& metadata);
SnapshotId get_labelled_snapshot(const pb::VolumeMetadata& metadata, std::string_view label);
// A snapshot without labels can vanish at any time.
bool has_labelled_snapshot(const pb::VolumeMetadata& metadata, SnapshotId snapshot);

// kExists if the volume has `label`, or another one that OldFiles shows under the same name.
Result<> check_name_is_unused(const pb::VolumeMetadata& metadata, std::string_view label);

Result<> apply_label_changes(volume::Transaction& transaction, const LabelChanges& changes);
// For a volume that gets another ID or incarnation, which its releases do not have.
void remove_release_labels(volume::Transaction& transaction);

}  // namespace cellfs::fileserver
