#include "base/snapshot_labels.h"
#include "proto/maintenance.pb.h"
#include "protocol/fixture.h"

namespace cellfs {
namespace {

using SnapshotTest = ProtocolTest;

TEST_F(SnapshotTest, ManualBackupKeepsMoreNightlySnapshotsThanTheDefault) {
  RawClient admin(issue_token("admin"), view_);
  for (int day = 1; day <= 20; ++day) {
    admin.call<pb::CloneVolumes>("volume_ids: {} labels: '{}2000-01-{:02}'", view_.volume_id(),
                                 kNightlyLabelPrefix, day);
  }
  const TemporaryDirectory repository;
  run_cellfs({"backup", "run", "--repository", repository.get_path(), "--volume", volume_name_});
  for (int day = 1; day <= 20; ++day) {
    const std::string name = fmt::format("nightly-2000-01-{:02}", day);
    EXPECT_NO_THROW(run_cellfs({"volume", "delete-snapshot", volume_name_, name})) << name;
  }
  EXPECT_ANY_THROW(run_cellfs({"volume", "delete-snapshot", volume_name_, "nightly-2000-01-01"}));
}

TEST_F(SnapshotTest, VolumeWithTheMostNamedSnapshotsCanBeReleasedAndBackedUp) {
  RawClient admin(issue_token("admin"), view_);
  for (int index = 1; index <= 1025; ++index) {
    owner_.create_file(kRoot, std::to_string(index));
    const auto reply = admin.call<pb::CloneVolumes>("volume_ids: {} labels: '{}{}'",
                                                    view_.volume_id(), kUserLabelPrefix, index);
    ASSERT_EQ(reply.results(0).has_error(), index == 1025) << index;
  }
  EXPECT_NO_THROW(run_cellfs({"volume", "release", volume_name_}));
  owner_.create_file(kRoot, "later");
  const TemporaryDirectory repository;
  EXPECT_NO_THROW(run_cellfs(
      {"backup", "run", "--repository", repository.get_path(), "--volume", volume_name_}));
}

TEST_F(SnapshotTest, BackupRoleCannotBlockReleases) {
  run_cellfs({"user", "create", volume_name_});
  run_cellfs({"group", "add", "system:backup", volume_name_});
  RawClient host(issue_token(volume_name_), view_);
  const auto set_label = [&](uint64_t snapshot_id) {
    return host.get_error<pb::SetSnapshotLabels>(
        "labels {{ volume_id: {} label: '{}' snapshot_id: {} }}", view_.volume_id(),
        kUnfinishedRestoreLabel, snapshot_id);
  };
  // The role reaches the file server after the command has returned.
  while (set_label(0).has_value()) run_loop_for(10ms);
  EXPECT_EQ(set_label(take_snapshot().number()), ErrorCode::kAccessDenied);
  EXPECT_EQ(
      host.get_error<pb::CloneVolumes>("volume_ids: {} labels: '{}' requires_new_labels: true",
                                       view_.volume_id(), kUnfinishedRestoreLabel),
      ErrorCode::kAccessDenied);
  EXPECT_NO_THROW(run_cellfs({"volume", "release", volume_name_}));
}

}  // namespace
}  // namespace cellfs
