#include "fileserver/jobs/plan.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

LocalCopyStatus make_copy(bool is_replica, uint64_t last_release) {
  auto metadata = std::make_shared<pb::VolumeMetadata>();
  metadata->mutable_volume()->set_is_replica(is_replica);
  metadata->mutable_volume()->set_incarnation(1);
  for (uint64_t release = 1; release <= last_release; ++release) {
    pb::Snapshot& snapshot = *metadata->add_snapshots();
    snapshot.set_id(release);
    snapshot.add_labels(make_release_label(release));
  }
  return {.metadata = metadata};
}

pb::VolumeEntry make_entry(uint64_t incarnation, uint64_t release) {
  pb::VolumeEntry entry;
  entry.set_server("a");
  entry.add_replicas()->set_server("b");
  entry.set_incarnation(incarnation);
  entry.set_release_incarnation(incarnation);
  entry.set_release(release);
  return entry;
}

TEST(PlanTest, CopyCatchesUpToALowerReleaseOfANewIncarnation) {
  const LocalVolumeStatus local_status{.replica = make_copy(true, 3)};
  const pb::VolumeEntry lagging = make_entry(1, 1);
  const pb::VolumeEntry restored = make_entry(2, 1);
  EXPECT_EQ(plan_replica_step("b", &lagging, local_status), Step::kNone);
  EXPECT_EQ(plan_replica_step("b", &restored, local_status), Step::kCatchUp);
}

TEST(PlanTest, VolumeThatWasNeverHandedOffIsNotDeleted) {
  EXPECT_EQ(plan_volume_step("a", nullptr, {.read_write = make_copy(false, 0)}),
            Step::kMarkUnassigned);
}

TEST(PlanTest, VolumeThatAnImportLacksIsNeverDeleted) {
  LocalVolumeStatus local_status{.read_write = make_copy(false, 0), .is_unlisted = true};
  EXPECT_EQ(plan_volume_step("a", nullptr, local_status), Step::kOfferCopy);
  local_status.read_write->state.set_is_rolled_back(true);
  EXPECT_EQ(plan_volume_step("a", nullptr, local_status), Step::kMarkUnassigned);
}

TEST(PlanTest, CopyOfAnEarlierIncarnationGoesOffline) {
  const pb::VolumeEntry entry = make_entry(2, 0);
  EXPECT_EQ(plan_volume_step("a", &entry, {.read_write = make_copy(false, 0)}),
            Step::kMarkRolledBack);
}

TEST(PlanTest, SourceRetainsReleasesOfReadersAndLaggingCopies) {
  pb::VolumeEntry entry = make_entry(1, 3 + kRetainedReleaseCount);
  entry.mutable_replicas(0)->set_release(1);
  LocalCopyStatus copy = make_copy(false, entry.release());
  copy.releases_in_use = {3};
  EXPECT_EQ(plan_label_changes(entry, copy), (LabelChanges{{"release/2", SnapshotId{}}}));
}

}  // namespace
}  // namespace cellfs::fileserver
