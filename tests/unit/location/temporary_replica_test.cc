#include "location/load/replica_policy.h"
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

using testing::ElementsAre;

class TemporaryReplicaTest : public DatabaseTest {
 protected:
  TemporaryReplicaTest() {
    create_volume("software");
    get_value(write<pb::UpdateVolume>("volume_id: 1 added_replica_servers: 'a2'"));
    get_value(write<pb::ChangeTemporaryReplicas>(
        "volume_id: 1 added_replicas: [{server: 'a2'}, {server: 'b1'}, {server: 'c1'}]"));
  }

  // Returns the servers of the remaining copies.
  std::vector<std::string> remove_temporary_replicas() {
    get_value(
        write<pb::ChangeTemporaryReplicas>("volume_id: 1 removed_servers: ['a2', 'b1', 'c1']"));
    std::vector<std::string> servers;
    for (const auto& replica : get_entry(1).replicas()) servers.push_back(replica.server());
    return servers;
  }
};

TEST_F(TemporaryReplicaTest, ConfiguredCopyIsNeverRemoved) {
  EXPECT_EQ(get_entry(1).replicas_size(), 3);
  EXPECT_THAT(remove_temporary_replicas(), ElementsAre("a2"));
}

TEST_F(TemporaryReplicaTest, OperatorMakesACopyPermanent) {
  get_value(write<pb::UpdateVolume>("volume_id: 1 added_replica_servers: 'c1'"));
  EXPECT_THAT(remove_temporary_replicas(), ElementsAre("a2", "c1"));
}

TEST_F(TemporaryReplicaTest, AutomaticPlacementAvoidsBusyServers) {
  command_.add_busy_servers("b1");
  get_value(write<pb::UpdateVolume>("volume_id: 1 automatic_replica_count: 1"));
  EXPECT_THAT(remove_temporary_replicas(), ElementsAre("a2", "c1"));
}

TEST_F(TemporaryReplicaTest, CopyLeavesAServerThatALowLoadSaturates) {
  for (const std::string server : {"a2", "b1", "c1"})
    get_value(write<pb::ReportProgress>("replicas {volume_id: 1 release: 1}", make_server(server)));
  ReplicaPolicy policy({.max_temporary_count = 2, .idle_timeout = 2min});
  policy.adopt_replicas(database_);
  LoadTable loads;
  const auto plan_changes = [&](Duration elapsed) {
    for (const auto& [server, load] : {std::pair("a2", 100), {"b1", 20}, {"c1", 70}}) {
      loads.record_report(
          server,
          parse_text<pb::ReportLoad::Request>(fmt::format("is_saturated: true load: {}", load)),
          TimePoint(elapsed));
    }
    return policy.plan_changes(database_, loads, TimePoint(elapsed));
  };
  EXPECT_TRUE(plan_changes(0s).empty());
  const auto changes = plan_changes(4s);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_THAT(changes[0].removed_servers(), ElementsAre("b1"));
}

TEST_F(TemporaryReplicaTest, IdleCopiesStayWhileNoConfiguredCopyServesTheRelease) {
  for (const std::string server : {"a2", "b1", "c1"})
    get_value(write<pb::ReportProgress>("replicas {volume_id: 1 release: 1}", make_server(server)));
  ReplicaPolicy policy({.max_temporary_count = 2, .idle_timeout = 2min});
  policy.adopt_replicas(database_);
  LoadTable loads;
  const auto plan_changes = [&](Duration elapsed, const std::vector<std::string>& servers) {
    for (const std::string& server : servers) loads.record_report(server, {}, TimePoint(elapsed));
    return policy.plan_changes(database_, loads, TimePoint(elapsed));
  };
  for (Duration elapsed = 0s; elapsed < 10min; elapsed += 1min)
    EXPECT_TRUE(plan_changes(elapsed, {"c1"}).empty());
  const size_t change_count = plan_changes(10min, {"a2", "b1", "c1"}).size();
  EXPECT_GT(change_count + plan_changes(13min, {"a2", "b1", "c1"}).size(), 0U);
}

TEST(LoadTableTest, SaturatedAndHighlyLoadedServersAreBusyWhileTheyReport) {
  LoadTable loads;
  TimePoint now;
  for (; now < TimePoint(5min); now += 1s) {
    for (const auto& [server, text] :
         {std::pair("a", "load: 1000000"), {"b", "load: 100000000"}, {"c", "is_saturated: true"}}) {
      loads.record_report(server, parse_text<pb::ReportLoad::Request>(text), now);
    }
  }
  EXPECT_THAT(loads.list_busy_servers(now), ElementsAre("b", "c"));
  EXPECT_THAT(loads.list_busy_servers(now + 5s), ElementsAre());
}

}  // namespace
}  // namespace cellfs::location
