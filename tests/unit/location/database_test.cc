#include "location/database/operations.h"
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

using testing::ElementsAre;

TEST_F(DatabaseTest, RepeatedRequestIsExecutedOnceAcrossPruningAndClockJumps) {
  ASSERT_OK(write<pb::AllocateIds>("count: 10"));
  const pb::Command first = command_;
  for (int jump = 0; jump < 50; ++jump) {
    time_ += jump % 2 == 0 ? 24h : -24h;
    apply_command({});
  }
  apply_command(first);
  EXPECT_EQ(get_value(write<pb::AllocateIds>("count: 1")).first_id(), 11U);
  EXPECT_EQ(database_.requests.count_records(first.user()), 1U);
  apply_command(first);
  EXPECT_EQ(get_value(write<pb::AllocateIds>("count: 1")).first_id(), 12U);
  advance_time(11min);
  EXPECT_TRUE(database_.requests.get_records().empty());
}

TEST_F(DatabaseTest, InvalidVolumesOfABatchFailAlone) {
  const auto reply = get_value(write<pb::CreateVolumes>(R"(
      volumes {name: 'a'} volumes {name: 'a'} volumes {name: 'a.backup'} volumes {name: '12'}
      volumes {name: 'a:b'} volumes {name: ''} volumes {name: 'b' server: 'missing'}
      volumes {name: 'b' id: 1} volumes {name: 'b' id: 9} volumes {name: 'b' automatic_replica_count: 5}
      volumes {name: 'b'})"));
  std::vector<uint64_t> ids;
  for (const pb::VolumeResult& result : reply.results()) ids.push_back(result.volume().id());
  EXPECT_THAT(ids, ElementsAre(1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2));
}

TEST_F(DatabaseTest, PlacementSeparatesZonesAndAvoidsDrainingAndUnresponsiveServers) {
  for (uint64_t id = 1; id <= 8; ++id) {
    ASSERT_OK(write<pb::CreateVolumes>(
        fmt::format("volumes {{name: 'v{}' automatic_replica_count: 3}}", id)));
    std::set<char> zones;
    for (const pb::ReplicaEntry& replica : get_entry(id).replicas())
      zones.insert(replica.server()[0]);
    EXPECT_EQ(zones.size(), 3U);
  }
  ASSERT_OK(write<pb::UpdateServer>("server: 'a1' is_draining: true"));
  for (const char* name : {"a2", "b1"}) command_.add_unresponsive_servers(name);
  ASSERT_OK(write<pb::CreateVolumes>("volumes {name: 'last'}"));
  EXPECT_EQ(get_entry(9).server(), "c1");
}

TEST_F(DatabaseTest, ReleaseIsExclusiveAndCommitsOnceFromItsOwnServer) {
  create_volume("software");
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_RELEASE"));
  EXPECT_EQ(get_error_code(write<pb::RemoveVolume>("volume_id: 1")), ErrorCode::kConflict);
  const std::string report = "completions {volume_id: 1 job_id: 2 snapshot_id: 7}";
  for (const auto& [server, release] : {std::pair("b1", 0U), {"a1", 1U}, {"a1", 1U}}) {
    ASSERT_OK(write<pb::ReportProgress>(report, make_server(server)));
    EXPECT_EQ(get_entry(1).release(), release);
  }
  EXPECT_EQ(get_value(read<pb::WatchJobs>("job_ids: [2, 3]")).completions_size(), 1);
}

TEST_F(DatabaseTest, FailedCreationFreesTheNameAndTellsTheServer) {
  ASSERT_OK(write<pb::CreateVolumes>("volumes {name: 'home' server: 'a1'}"));
  complete_job(1, "error {code: 51}");
  EXPECT_FALSE(get_value(read<pb::LookupVolume>("name: 'home'")).has_volume());
  EXPECT_THAT(get_value(read<pb::FollowVolumes>("server: 'a1'")).dropped_volume_ids(),
              ElementsAre(1));
}

TEST_F(DatabaseTest, FollowersSeeAMoveAndItsReversal) {
  create_volume("home");
  const auto follow = [&, index = database_.counters.generation()](const char* server) {
    return get_value(read<pb::FollowVolumes>(
        fmt::format("server: '{}' cell_incarnation: 1 after_index: {}", server, index)));
  };
  EXPECT_TRUE(follow("a1").volumes().empty());
  for (const auto& [source, target] : {std::pair("a1", "b1"), {"b1", "a1"}}) {
    ASSERT_OK(write<pb::StartJob>(
        fmt::format("volume_id: 1 kind: JOB_KIND_MOVE target_server: '{}'", target)));
    EXPECT_EQ(follow(target).volumes(0).server(), source);
    complete_job(1);
    EXPECT_THAT(follow(source).dropped_volume_ids(), ElementsAre(1));
    EXPECT_TRUE(follow(target).dropped_volume_ids().empty());
  }
  EXPECT_EQ(get_error_code(read<pb::FollowVolumes>("after_index: 1000")), ErrorCode::kUnavailable);
}

TEST_F(DatabaseTest, PagesOfAFeedHoldEachVolumeOnce) {
  std::string request;
  for (int index = 0; index < 6000; ++index)
    request += fmt::format("volumes {{name: 'v{}' server: 'a1'}}", index);
  ASSERT_OK(write<pb::CreateVolumes>(request));
  const auto first = get_value(read<pb::FollowVolumes>("server: 'a1'"));
  const auto second = get_value(read<pb::FollowVolumes>(fmt::format(
      "server: 'a1' cell_incarnation: 1 after_index: {}", first.freshness().applied_index())));
  EXPECT_TRUE(first.has_more() && !second.has_more());
  EXPECT_EQ(first.volumes_size() + second.volumes_size(), 6000);
}

TEST_F(DatabaseTest, RemovalCanBeUndoneUntilItsRetentionEnds) {
  create_volume("home");
  ASSERT_OK(write<pb::RemoveVolume>("volume_id: 1 retention_s: 60"));
  create_volume("home");
  EXPECT_EQ(get_error_code(write<pb::UndeleteVolume>("volume_id: 1")), ErrorCode::kExists);
  ASSERT_OK(write<pb::UndeleteVolume>("volume_id: 1 name: 'old'"));
  ASSERT_OK(write<pb::RemoveVolume>("volume_id: 2 retention_s: 60"));
  advance_time(61s);
  EXPECT_FALSE(get_entry(1).has_job());
  EXPECT_EQ(get_entry(2).job().kind(), pb::JOB_KIND_REMOVE);
  EXPECT_EQ(get_error_code(write<pb::UndeleteVolume>("volume_id: 2")), ErrorCode::kNoSuchVolume);
}

TEST_F(DatabaseTest, JumpOfTheWallClockPurgesNothing) {
  create_volume("home");
  ASSERT_OK(write<pb::RemoveVolume>("volume_id: 1 retention_s: 60"));
  time_ += std::chrono::years(1);
  advance_time(59s);
  EXPECT_FALSE(get_entry(1).has_job());
  time_ -= std::chrono::years(2);
  advance_time(1s);
  EXPECT_EQ(get_entry(1).job().kind(), pb::JOB_KIND_REMOVE);
}

TEST_F(DatabaseTest, DisplacedCopyGetsOneRemovedVolumeThatIsPurgedLater) {
  create_volume("home");
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto reply = get_value(write<pb::ReportProgress>(
        "copies {volume {id: 1 store_id: 1} job_id: 1 is_displaced: true}", make_server("a1")));
    EXPECT_EQ(reply.results(0).volume().id(), 2U);
  }
  advance_time(std::chrono::days(6));
  EXPECT_FALSE(get_entry(2).has_job());
  advance_time(std::chrono::days(1));
  EXPECT_EQ(get_entry(2).job().kind(), pb::JOB_KIND_REMOVE);
}

TEST_F(DatabaseTest, ImportedEntryAdoptsOneCopyThatIsNoOlderThanTheExport) {
  const std::string import =
      "part {cell_incarnation: 1 volumes {id: 5 name: 'home' incarnation: 2 server: 'a1'}}";
  ASSERT_OK(write<pb::ImportDatabase>(import));
  for (const auto& [server, incarnation] : {std::pair("a2", 1), {"b1", 2}, {"c1", 2}}) {
    ASSERT_OK(write<pb::ReportProgress>(
        fmt::format("copies {{volume {{id: 5 name: 'renamed' incarnation: {}}}}}", incarnation),
        make_server(server)));
  }
  ASSERT_OK(write<pb::ImportDatabase>(import));
  EXPECT_EQ(get_entry(5).server(), "b1");
  EXPECT_EQ(get_entry(5).name(), "renamed");
}

TEST_F(DatabaseTest, RestoreOnAnotherServerNeedsARetiredStore) {
  create_volume("home");
  const std::string restore = "volume_id: 1 kind: JOB_KIND_RESTORE target_server: 'b1'";
  EXPECT_EQ(get_error_code(write<pb::StartJob>(restore)), ErrorCode::kConflict);
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_RELEASE"));
  ASSERT_OK(write<pb::RetireStore>("server: 'a1' store_id: 1"));
  ASSERT_OK(
      write<pb::RegisterServer>("server {name: 'a1' stores {store_id: 1}}", make_server("a1")));
  ASSERT_OK(write<pb::StartJob>(restore));
  const pb::VolumeEntry restored = complete_job(1, "store_id: 3").volume();
  EXPECT_EQ(restored.server(), "b1");
  EXPECT_EQ(restored.incarnation(), 2U);
}

TEST_F(DatabaseTest, JobStartsOnlyInTheStateForWhichItWasChosen) {
  create_volume("home");
  for (const std::string kind : {"RESTORE", "RELEASE", "RELEASE"}) {
    ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_" + kind));
    complete_job(1);
  }
  for (const std::string fields : {"RESTORE expected_incarnation: 1", "RELEASE expected_release: 1",
                                   "REMOVE requires_removed: true"}) {
    EXPECT_EQ(get_error_code(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_" + fields)),
              ErrorCode::kStale);
  }
}

TEST_F(DatabaseTest, RepeatedImportAddsOnlyUnknownRecordsInTheSameIncarnation) {
  const std::string prefix =
      "keeps_existing: true part {cell_incarnation: 1 volumes {id: 5 name: 'home' incarnation: 1}";
  ASSERT_OK(write<pb::ImportDatabase>(prefix + "}"));
  const uint64_t incarnation = database_.counters.cell_incarnation();
  ASSERT_OK(write<pb::RemoveVolume>("volume_id: 5"));
  ASSERT_OK(write<pb::ImportDatabase>(prefix + " volumes {id: 6 name: 'later' incarnation: 1}}"));
  EXPECT_EQ(database_.counters.cell_incarnation(), incarnation);
  EXPECT_EQ(database_.volumes.find_by_id(5), nullptr);
  EXPECT_EQ(get_entry(6).name(), "later");
}

TEST_F(DatabaseTest, ImportReusesNoNumberOfTheLostCell) {
  create_volume("root.cell");
  const std::string request = R"(part {cell_incarnation: 4 principals {id: 1500 name: 'alice'}
      volumes {id: 1 name: 'root.cell' incarnation: 1 server: 'b1'}
      volumes {id: 80 name: 'home' incarnation: 3 generation: 900000 server: 'lost' replicas {server: 'lost'}}})";
  ASSERT_OK(write<pb::ImportDatabase>(request));
  const pb::VolumeEntry imported = get_entry(80);
  EXPECT_GT(imported.incarnation(), 1000U);
  EXPECT_GT(imported.generation(), 900000U);
  EXPECT_EQ(imported.replicas_size(), 1);
  EXPECT_EQ(get_entry(1).server(), "a1");
  ASSERT_OK(write<pb::ImportDatabase>(request));
  EXPECT_EQ(get_entry(80).generation(), imported.generation());
  EXPECT_OK(write<pb::StartJob>("volume_id: 80 kind: JOB_KIND_RESTORE"));
  EXPECT_GT(get_value(write<pb::AllocateIds>("count: 1")).first_id(), 10'000U);
  EXPECT_GT(get_value(write<pb::CreatePrincipals>("principals {name: 'bob'}"))
                .results(0)
                .principal()
                .id(),
            10'000);
  EXPECT_EQ(get_error_code(write<pb::ImportDatabase>("part {volumes {id: 81 name: 'home'}}")),
            ErrorCode::kExists);
}

TEST_F(DatabaseTest, PrincipalIdIsNeverReused) {
  ASSERT_OK(write<pb::CreatePrincipals>("principals {name: 'alice' id: 1000}"));
  ASSERT_OK(write<pb::UpdatePrincipal>("name: 'alice' is_removed: true"));
  const auto reply =
      get_value(write<pb::CreatePrincipals>("principals {name: 'bob' id: 1000} principals {name: "
                                            "'bob' id: -5} principals {name: 'alice'}"));
  EXPECT_TRUE(reply.results(0).has_error() && reply.results(1).has_error());
  EXPECT_EQ(reply.results(2).principal().id(), 1001);
}

TEST_F(DatabaseTest, SnapshotOmitsChangesDuringItsEncoding) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) create_volume(name);
  const std::string expected = encode_snapshot(database_);
  SnapshotEncoder encoder(database_);
  ASSERT_TRUE(encoder.copy_volumes(2));
  for (const int id : {1, 3, 3, 5}) store_volume(database_, get_entry(id));
  for (const int id : {2, 5, 6}) database_.volumes.erase(id, database_.allocate_generation());
  store_volume(database_, parse_text<pb::VolumeEntry>("id: 7 name: 'later' server: 'a1'"));
  while (encoder.copy_volumes(1)) encoder.encode_copies();
  Database decoded = get_value(decode_snapshot(encoder.finish_encoding()));
  EXPECT_TRUE(encode_snapshot(decoded) == expected);
}

TEST_F(DatabaseTest, UnknownMethodStopsTheMember) {
  pb::LogEntry entry;
  entry.set_command(parse_text<pb::Command>("method_id: 399").SerializeAsString());
  EXPECT_EQ(get_error_code(apply_entry(database_, entry)), ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace cellfs::location
