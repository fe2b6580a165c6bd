#include "load/clients/group_meter.h"
#include "load/report/event_verdict.h"
#include "load/report/result.h"
#include "support/testing.h"

namespace cellfs::load {
namespace {

// The current time is second 100 of the run.
class VerdictTest : public ::testing::Test {
 protected:
  void add_event(Event event) {
    plan_.workload.events.push_back(std::move(event));
    plan_.faults = FaultSchedule(plan_.workload, {});
  }

  void add_operation(double time_s, std::string_view server, std::string_view failure = "") {
    meter_.add_outcome({.scheduled_time = plan_.to_time_point(time_s),
                        .trace = {.server = server},
                        .failure = failure});
  }

  void add_call(double time_s, std::string_view server, Duration wait,
                std::optional<Counter> refusal) {
    Statistics method_statistics;
    meter_.add_call({.method_statistics = &method_statistics,
                     .server = server,
                     .submit_time = plan_.to_time_point(time_s),
                     .first_response_time = plan_.to_time_point(time_s) + wait,
                     .refusal = refusal});
  }

  // The event fails for volume 0 from second 50 to 51.
  void add_failed_event(Action action) {
    auto& failure = *(*report_.mutable_events())[plan_.workload.events.size()].add_failures();
    failure.set_begin_s(50);
    failure.set_end_s(51);
    failure.set_volume(0);
    add_event({.at_s = 50, .action = action, .count = 1});
  }

  Json get_result() const {
    pb::RunReport report = report_;
    judge_events(plan_.workload, plan_.faults, report);
    return build_result(plan_.workload, 1, report);
  }

  RunPlan plan_{.workload = {.duration_s = 1000,
                             .file_server_count = 2,
                             .location_server_count = 3,
                             .volume_groups = {{.name = "data", .count = 2, .replica_count = 2}},
                             .client_groups = {{.name = "users"}}},
                .start_time = Clock::now() - 100s};
  ClientGroup& group_ = plan_.workload.client_groups.front();
  pb::RunReport report_;
  GroupMeter meter_{plan_, group_, report_};
};

TEST_F(VerdictTest, OnlyAFaultOfItsServerExplainsAFailedOperation) {
  add_event({.at_s = 90, .action = Action::kPause, .node = "file-0"});
  add_operation(95, "file-0", "ETIMEDOUT");
  EXPECT_TRUE(is_valid_run(get_result()));
  add_operation(95, "file-1", "ETIMEDOUT");
  EXPECT_FALSE(is_valid_run(get_result()));
}

TEST_F(VerdictTest, AFaultThatEndedLongAgoExplainsNothing) {
  add_event({.at_s = 10, .action = Action::kKill, .node = "file-0"});
  add_event({.at_s = 20, .action = Action::kStart, .node = "file-0"});
  add_operation(95, "file-0", "ETIMEDOUT");
  EXPECT_FALSE(is_valid_run(get_result()));
}

TEST_F(VerdictTest, AReaderMustSurviveTheLossOfOneCopy) {
  group_.is_read_only = true;
  add_event({.at_s = 90, .action = Action::kPause, .node = "file-0"});
  add_operation(95, "file-0", "ETIMEDOUT");
  EXPECT_FALSE(is_valid_run(get_result()));
}

TEST_F(VerdictTest, AHeavyUserMayFailOnlyFromOverload) {
  group_.is_heavy = true;
  add_operation(95, "", "backlog_full");
  EXPECT_TRUE(is_valid_run(get_result()));
  add_operation(95, "file-0", "EACCES");
  EXPECT_FALSE(is_valid_run(get_result()));
}

TEST_F(VerdictTest, AFailedBackupNeedsAFaultedFileServer) {
  add_failed_event(Action::kBackup);
  add_event({.at_s = 40, .action = Action::kPause, .node = "location-0"});
  EXPECT_FALSE(is_valid_run(get_result()));
  add_event({.at_s = 40, .action = Action::kKill, .node = "file-0"});
  EXPECT_TRUE(is_valid_run(get_result()));
}

TEST_F(VerdictTest, DamageExplainsAFailedMove) {
  add_failed_event(Action::kMove);
  EXPECT_FALSE(is_valid_run(get_result()));
  (*report_.mutable_events())[1].set_started_s(10);
  add_event({.at_s = 10, .action = Action::kCorrupt, .count = 1});
  EXPECT_TRUE(is_valid_run(get_result()));
}

TEST_F(VerdictTest, LateArrivalsCountInTheLatency) {
  meter_.add_late_arrival(Operation::kRead, plan_.to_time_point(5));
  EXPECT_EQ(get_result()["ordinary_users"]["read"]["p99_ms"], 60'000);
}

TEST_F(VerdictTest, TheWorstSecondShowsWhatTheRunsPercentileHides) {
  for (int count = 0; count < 1000; ++count) add_operation(99.5, "file-0");
  add_operation(12.5, "file-0");
  const Json server = get_result()["ordinary_users"]["by_server"]["file-0"];
  EXPECT_LT(server["read"]["p99_ms"], 87'500);
  EXPECT_GE(server["read"]["worst_second_p99_ms"], 87'500);
  EXPECT_EQ(server["by_window"][1]["operation_count"], 1);
  EXPECT_EQ(server["by_window"][9]["operation_count"], 1000);
}

TEST_F(VerdictTest, FirstResponsesIncludeLocalRefusalsButNoStoppedServer) {
  add_event({.at_s = 90, .action = Action::kPause, .node = "file-0"});
  add_call(91, "file-0", 5s, std::nullopt);
  add_call(91, "file-1", 300ms, Counter::kLocalRefusals);
  const Json group = get_result()["groups"]["users"];
  EXPECT_EQ(group["first_response_max_ms"], 300);
  EXPECT_EQ(group["local_refusal_count"], 1);
  EXPECT_EQ(group["server_refusal_count"], 0);
}

}  // namespace
}  // namespace cellfs::load
