// The database's side of the planner's steps and of the protection policy.
#include "location/planner/planner.h"
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

// The volume 1 is on a1, and has a standby in sync on b1.
class PlanCommandTest : public DatabaseTest {
 protected:
  PlanCommandTest() {
    command_.set_rule_version(kRuleVersion);
    create_volume("home");
    get_value(write<pb::SetStandby>("volume_id: 1 server: 'b1'"));
    synchronize_standby(/*store_id=*/3);
  }

  void apply_step(const std::string& kind, const std::string& server = "") {
    get_value(write<pb::ApplyPlan>(fmt::format(
        "steps {{volume_id: 1 expected_generation: {} kind: PLAN_STEP_KIND_{} server: '{}'}}",
        get_entry(1).generation(), kind, server)));
  }

  void propose_change(const std::string& change, const std::string& fields = "") {
    const pb::VolumeEntry& entry = get_entry(1);
    get_value(write<pb::ProposeStandbyChanges>(
        fmt::format("proposals {{volume_id: 1 expected_term: {} expects_in_sync: {} "
                    "change: STANDBY_CHANGE_{} {}}}",
                    entry.standby_term(), entry.standby().is_in_sync(), change, fields),
        make_server(entry.server())));
  }

  void synchronize_standby(uint64_t store_id) {
    propose_change("IN_SYNC", fmt::format("standby_store {{store_id: {} capacity_bytes: 1000}} "
                                          "primary_store {{store_id: {} capacity_bytes: 1000}}",
                                          store_id, get_entry(1).store_id()));
  }

  void run_round(const CellView& cell) {
    DeviationIndex index;
    const Plan plan = plan_steps(database_, cell, index.list_deviations(database_, cell), {}, {});
    pb::ApplyPlan::Request request;
    request.mutable_steps()->Assign(plan.steps.begin(), plan.steps.end());
    get_value(write<pb::ApplyPlan>(request.ShortDebugString()));
  }

  bool lacks_standby(uint64_t id) const {
    const CellView cell({}, database_.counters.enforces_standbys());
    return assess_volume(cell, get_entry(id)).lacks_standby;
  }
};

TEST_F(PlanCommandTest, StepForAnEarlierEntryIsSkipped) {
  get_value(write<pb::ApplyPlan>(
      fmt::format("steps {{volume_id: 1 expected_generation: {} kind: PLAN_STEP_KIND_HAND_OVER}}",
                  get_entry(1).generation() - 1)));
  EXPECT_FALSE(get_entry(1).has_job());
}

TEST_F(PlanCommandTest, HandoverFailsWhenTheStandbyIsEvicted) {
  apply_step("HAND_OVER");
  const uint64_t job_id = get_entry(1).job().id();
  ASSERT_NE(job_id, 0);
  propose_change("EVICT");
  EXPECT_FALSE(get_entry(1).has_job());
  EXPECT_TRUE(database_.ended_jobs.find(job_id)->has_error());
}

TEST_F(PlanCommandTest, OnlyAPlannedStopMakesAServerTheHome) {
  propose_change("PROMOTE");
  EXPECT_EQ(get_entry(1).home_server(), "");
  synchronize_standby(/*store_id=*/1);
  get_value(write<pb::RegisterServer>("server {name: 'b1' is_stopping: true}", make_server("b1")));
  propose_change("PROMOTE");
  EXPECT_EQ(get_entry(1).home_server(), "b1");
  synchronize_standby(/*store_id=*/3);
  propose_change("PROMOTE");
  EXPECT_EQ(get_entry(1).home_server(), "");
}

TEST_F(PlanCommandTest, PlannedStopCancelsAMoveAndThenHandsOver) {
  const CellView cell({{.name = "a1", .state = ServerState::kStopping, .partitions = {{1, 1000}}},
                       {.name = "b1", .state = ServerState::kStable, .partitions = {{3, 1000}}}},
                      /*enforces_standbys=*/false);
  get_value(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_MOVE target_server: 'c1'"));
  run_round(cell);
  EXPECT_TRUE(get_entry(1).job().is_cancel_requested());
  complete_job(1, "error {message: 'cancelled'}");
  run_round(cell);
  EXPECT_TRUE(get_entry(1).job().is_handover());
}

TEST_F(PlanCommandTest, MoveToALostServerDoesNotDelayARebuild) {
  const auto make_cell = [](ServerState target_state) {
    return CellView({{.name = "a1", .state = ServerState::kStable, .partitions = {{1, 1000}}},
                     {.name = "a2", .state = ServerState::kStable, .partitions = {{2, 1000}}},
                     {.name = "b1", .state = ServerState::kLost},
                     {.name = "c1", .state = target_state}},
                    /*enforces_standbys=*/false);
  };
  get_value(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_MOVE target_server: 'c1'"));
  propose_change("EVICT");
  run_round(make_cell(ServerState::kSilent));
  EXPECT_FALSE(get_entry(1).job().is_cancel_requested());
  run_round(make_cell(ServerState::kLost));
  EXPECT_TRUE(get_entry(1).job().is_cancel_requested());
  complete_job(1, "error {message: 'cancelled'}");
  run_round(make_cell(ServerState::kLost));
  EXPECT_EQ(get_entry(1).standby().server(), "a2");
}

TEST_F(PlanCommandTest, SwitchNeedsTheCurrentNextStandbyAndRetainsTheOldCopy) {
  apply_step("SET_NEXT_STANDBY", "c1");
  propose_change("SWITCH", "next_standby_server: 'a2'");
  EXPECT_TRUE(get_entry(1).standby().is_in_sync());
  propose_change("SWITCH", "next_standby_server: 'c1'");
  EXPECT_EQ(get_entry(1).standby().server(), "c1");
  EXPECT_FALSE(get_entry(1).standby().is_in_sync());
  EXPECT_EQ(get_entry(1).former_standby().server(), "b1");
  EXPECT_EQ(get_entry(1).planned_term(), get_entry(1).standby_term());
}

TEST_F(PlanCommandTest, HandoverBeginsAPlannedTermUnlessTheFormerPrimaryStops) {
  const auto is_planned = [&] {
    return get_entry(1).planned_term() == get_entry(1).standby_term();
  };
  propose_change("PROMOTE");
  EXPECT_FALSE(is_planned());
  synchronize_standby(/*store_id=*/1);
  apply_step("HAND_OVER");
  propose_change("PROMOTE");
  EXPECT_TRUE(is_planned());
  synchronize_standby(/*store_id=*/3);
  get_value(write<pb::RegisterServer>("server {name: 'a1' is_stopping: true}", make_server("a1")));
  apply_step("HAND_OVER");
  ASSERT_TRUE(get_entry(1).has_job());
  propose_change("PROMOTE");
  EXPECT_FALSE(is_planned());
}

TEST_F(PlanCommandTest, StandbyOfASilentPrimaryStays) {
  command_.add_unresponsive_servers("a1");
  apply_step("ASSIGN_STANDBY", "c1");
  EXPECT_EQ(get_entry(1).standby().server(), "b1");
}

TEST_F(PlanCommandTest, OperatorsChoiceEndsTheClaimOfASilentStandby) {
  propose_change("EVICT");
  propose_change("REPLACE");  // Of a file server of 0.5.0.
  command_.add_unresponsive_servers("b1");
  apply_step("ASSIGN_STANDBY", "a2");
  EXPECT_TRUE(get_entry(1).former_standby().was_silent());
  get_value(write<pb::SetStandby>("volume_id: 1 server: 'c1'"));
  EXPECT_EQ(get_entry(1).former_standby().server(), "b1");
  EXPECT_FALSE(get_entry(1).former_standby().was_silent());
}

TEST_F(PlanCommandTest, NewVolumesAvoidSlowHardwareAlsoAfterItRegistersAgain) {
  get_value(
      write<pb::ApplyPlan>("speed_changes {server: 'b1' store_id: 3 is_slow: true} "
                           "speed_changes {server: 'c1' is_slow: true}"));
  for (const auto& [name, store_id] : {std::pair("b1", 3), std::pair("c1", 4)}) {
    get_value(write<pb::RegisterServer>(
        fmt::format("server {{name: '{}' stores {{store_id: {} capacity_bytes: 1000}}}}", name,
                    store_id),
        make_server(name)));
  }
  const auto reply =
      get_value(write<pb::CreateVolumes>("volumes {name: 'new' wants_standby: true}"));
  EXPECT_EQ(reply.results(0).volume().server()[0], 'a');
  EXPECT_EQ(reply.results(0).volume().standby().server()[0], 'a');
}

TEST_F(PlanCommandTest, DefaultOfAnUpgradedCellCoversExistingVolumesOnlyOnceItIsRepeated) {
  create_volume("unprotected");
  command_.set_rule_version(kPlannerRuleVersion - 1);
  get_value(write<pb::SetStandbyDefault>("is_enabled: true"));
  EXPECT_FALSE(lacks_standby(2));
  command_.set_rule_version(kRuleVersion);
  get_value(write<pb::SetStandbyDefault>("is_enabled: true"));
  EXPECT_TRUE(lacks_standby(2));
}

}  // namespace
}  // namespace cellfs::location
