// What a command has checked in an earlier lookup is a condition of its commit.
#include "location/database/operations.h"
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

class CommitConditionsTest : public DatabaseTest {
 protected:
  CommitConditionsTest() {
    command_.set_rule_version(kRuleVersion);
    create_volume("home");
  }

  void retire_store(const std::string& server, int store_id) {
    ASSERT_OK(write<pb::RetireStore>(fmt::format("server: '{}' store_id: {}", server, store_id)));
  }

  void remove_stopped_server(const std::string& server) {
    command_.add_unresponsive_servers(server);
    ASSERT_OK(write<pb::UpdateServer>(fmt::format("server: '{}' is_removed: true", server)));
  }

  Reply<pb::ReportProgress> report_displaced_copy(const std::string& server) {
    return write<pb::ReportProgress>(
        "copies {volume {id: 1 store_id: 4} job_id: 1 is_displaced: true}", make_server(server));
  }
};

TEST_F(CommitConditionsTest, ChangeOfARenamedVolumeIsRefused) {
  const std::string volume = "volume_id: 1 expected_name: 'home' ";
  ASSERT_OK(write<pb::UpdateVolume>(volume + "name: 'kept'"));
  EXPECT_EQ(get_error_code(write<pb::UpdateVolume>(volume + "name: 'other'")), ErrorCode::kStale);
  EXPECT_EQ(get_error_code(write<pb::RemoveVolume>(volume)), ErrorCode::kStale);
  EXPECT_EQ(get_error_code(write<pb::SetStandby>(volume)), ErrorCode::kStale);
  EXPECT_EQ(get_error_code(write<pb::StartJob>(volume + "kind: JOB_KIND_REMOVE")),
            ErrorCode::kStale);
}

TEST_F(CommitConditionsTest, PlannedMoveNeedsItsSourceAndATargetThatIsNotDraining) {
  const std::string move = "volume_id: 1 kind: JOB_KIND_MOVE target_server: 'b1' expected_server: ";
  EXPECT_EQ(get_error_code(write<pb::StartJob>(move + "'a2'")), ErrorCode::kStale);
  ASSERT_OK(write<pb::UpdateServer>("server: 'b1' is_draining: true"));
  EXPECT_EQ(get_error_code(write<pb::StartJob>(move + "'a1'")), ErrorCode::kStale);
}

TEST_F(CommitConditionsTest, RetirementNeedsWhatTheCommandObserved) {
  const std::string store = "server: 'a1' store_id: 1 ";
  EXPECT_EQ(get_error_code(write<pb::RetireStore>(store + "requires_unresponsive: true")),
            ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(write<pb::RetireStore>(store + "empty_generation: 1")),
            ErrorCode::kNotEmpty);
  command_.add_unresponsive_servers("a1");
  EXPECT_OK(write<pb::RetireStore>(store + "requires_unresponsive: true"));
}

TEST_F(CommitConditionsTest, RunningServerIsNotRemoved) {
  EXPECT_EQ(get_error_code(write<pb::UpdateServer>("server: 'c1' is_removed: true")),
            ErrorCode::kConflict);
  remove_stopped_server("c1");
}

TEST_F(CommitConditionsTest, RepeatedReplacementAddsOneCopyAndKeepsTheOldUntilItIsCurrent) {
  ASSERT_OK(write<pb::UpdateVolume>("volume_id: 1 added_replica_servers: 'b1'"));
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_RELEASE"));
  complete_job(1);
  ASSERT_OK(write<pb::RemoveVolume>("volume_id: 1 retention_s: 100"));
  const std::string replacement = "volume_id: 1 replaced_replica_server: 'b1'";
  for (int attempt = 0; attempt < 2; ++attempt) ASSERT_OK(write<pb::UpdateVolume>(replacement));
  ASSERT_EQ(get_entry(1).replicas_size(), 2);
  const std::string target = get_entry(1).replicas(1).server();
  ASSERT_OK(write<pb::ReportProgress>("replicas {volume_id: 1 release: 1}", make_server(target)));
  ASSERT_OK(write<pb::UpdateVolume>(replacement));
  ASSERT_EQ(get_entry(1).replicas_size(), 1);
  EXPECT_EQ(get_entry(1).replicas(0).server(), target);
}

TEST_F(CommitConditionsTest, MoveEndsWithoutAReportOnlyWhenBothStoresAreRetired) {
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_MOVE target_server: 'b1'"));
  retire_store("a1", 1);
  ASSERT_OK(write<pb::CancelJob>("job_id: 2"));
  EXPECT_TRUE(get_entry(1).has_job());
  retire_store("b1", 3);
  EXPECT_FALSE(get_entry(1).has_job());
}

TEST_F(CommitConditionsTest, RestoreOnALostServerEndsByCancellationOrRetirement) {
  retire_store("a1", 1);
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_RESTORE"));
  ASSERT_OK(write<pb::CancelJob>("job_id: 2"));
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_RESTORE target_server: 'b1'"));
  retire_store("b1", 3);
  EXPECT_FALSE(get_entry(1).has_job());
}

TEST_F(CommitConditionsTest, ReleaseFollowsTheSourcesLastOneAndHasItsIncarnation) {
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_RELEASE"));
  complete_job(1, "last_release: 11 incarnation: 3");
  EXPECT_EQ(get_entry(1).release(), 12U);
  EXPECT_EQ(get_entry(1).release_incarnation(), 3U);
}

TEST_F(CommitConditionsTest, RemovedServerGetsNoEntry) {
  remove_stopped_server("c1");
  EXPECT_EQ(get_error_code(report_displaced_copy("c1")), ErrorCode::kNotFound);
}

TEST_F(CommitConditionsTest, EntryThatTheFirstReleaseStoredForARemovedServerIsUsable) {
  command_.clear_rule_version();
  remove_stopped_server("c1");
  ASSERT_OK(report_displaced_copy("c1"));
  ASSERT_OK(write<pb::UndeleteVolume>("volume_id: 2"));
  EXPECT_OK(read<pb::LookupVolume>("id: 2"));
  EXPECT_OK(write<pb::UpdateVolume>("volume_id: 2 automatic_replica_count: 1"));
  ASSERT_OK(write<pb::RemoveVolume>("volume_id: 2 retention_s: 1"));
  advance_time(2s);
  EXPECT_EQ(database_.volumes.find_by_id(2), nullptr);
}

}  // namespace
}  // namespace cellfs::location
