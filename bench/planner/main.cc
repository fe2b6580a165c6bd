// Times the planner's rounds on one thread, in a cell of 60 file servers in two zones.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "location/database/operations.h"
#include "location/database/standby_rules.h"
#include "location/planner/health_tracker.h"
#include "location/planner/planner.h"

namespace cellfs::location {
namespace {

constexpr size_t kServerCount = 60;

std::string get_server_name(size_t index) { return fmt::format("file-{}", index); }

class Benchmark {
 public:
  explicit Benchmark(size_t volume_count) {
    command_.set_rule_version(kRuleVersion);
    database_.counters.set_enforces_standbys(true);
    for (size_t index = 0; index < kServerCount; ++index) {
      pb::ServerEntry& server = database_.servers[get_server_name(index)];
      server.set_name(get_server_name(index));
      server.set_zone(index % 2 == 0 ? "north" : "south");
      server.add_stores()->set_store_id(index + 1);
      server.mutable_stores(0)->set_capacity_bytes(uint64_t{1} << 44);
    }
    for (uint64_t id = 1; id <= volume_count; ++id) {
      pb::VolumeEntry entry;
      entry.set_id(id);
      entry.set_name(fmt::format("user.{}", id));
      entry.set_server(get_server_name(id % kServerCount));
      entry.set_store_id(id % kServerCount + 1);
      store_volume(database_, std::move(entry));
    }
  }

  // Plans until nothing is left to do. Between two rounds, every possible fill ends.
  void run_phase(std::string_view name, std::function<bool(size_t)> is_silent) {
    const auto is_server_silent = [&](const std::string& server) {
      return is_silent(database_.get_server(server).stores(0).store_id() - 1);
    };
    const auto observe_cell = [&] {
      return health_.observe_cell({database_, loads_, is_server_silent, now_ += 1s});
    };
    for (Duration time{}; time <= kLossTimeout; time += 1s) observe_cell();
    for (const auto& [id, entry] : database_.volumes.get_entries())
      fail_over(entry, is_server_silent);
    std::vector<Duration> plan_times;
    Duration max_commit_time{};
    size_t step_count = 0;
    for (bool has_steps = true; has_steps;) {
      const TimePoint start_time = Clock::now();
      const CellView cell = observe_cell();
      const Plan plan =
          plan_steps(database_, cell, deviations_.list_deviations(database_, cell), {}, now_);
      const TimePoint plan_time = Clock::now();
      pb::ApplyPlan::Request request;
      request.mutable_steps()->Assign(plan.steps.begin(), plan.steps.end());
      CHECK(execute({database_, command_}, request));
      plan_times.push_back(plan_time - start_time);
      max_commit_time = std::max(max_commit_time, Clock::now() - plan_time);
      for (const pb::PlanStep& step : plan.steps) finish_fill(step);
      step_count += plan.steps.size();
      has_steps = !plan.steps.empty();
    }
    std::ranges::sort(plan_times);
    fmt::print("{:16} {:7} {:7} {:10.2f} {:9.2f} {:10.2f}\n", name, step_count,
               plan_times.size() - 1, 1e3 * to_seconds(plan_times[plan_times.size() / 2]),
               1e3 * to_seconds(plan_times.back()), 1e3 * to_seconds(max_commit_time));
  }

 private:
  void fail_over(const pb::VolumeEntry& stored, const auto& is_silent) {
    if (!stored.has_standby()) return;
    pb::StandbyProposal proposal;
    if (is_silent(stored.server())) {
      proposal.set_change(pb::STANDBY_CHANGE_PROMOTE);
    } else if (is_silent(stored.standby().server())) {
      proposal.set_change(pb::STANDBY_CHANGE_EVICT);
    } else {
      return;
    }
    pb::VolumeEntry entry = stored;
    apply_proposal(entry, proposal, database_.allocate_generation());
    store_volume(database_, std::move(entry));
  }

  void finish_fill(const pb::PlanStep& step) {
    pb::VolumeEntry entry = *database_.volumes.find_by_id(step.volume_id());
    assign_standby(database_, entry, step.server());
    pb::StandbyProposal proposal;
    proposal.set_change(pb::STANDBY_CHANGE_IN_SYNC);
    *proposal.mutable_standby_store() = database_.get_server(step.server()).stores(0);
    apply_proposal(entry, proposal, 0);
    store_volume(database_, std::move(entry));
  }

  Database database_ = create_database({});
  pb::Command command_;
  LoadTable loads_;
  HealthTracker health_;
  DeviationIndex deviations_;
  TimePoint now_{};
};

}  // namespace
}  // namespace cellfs::location

int main(int argc, char** argv) {
  CLI::App parser("Times the planner's rounds", "cellfs-planner-bench");
  size_t volume_count = 300'000;
  parser.add_option("VOLUME_COUNT", volume_count);
  CLI11_PARSE(parser, argc, argv);
  cellfs::location::Benchmark benchmark(volume_count);
  fmt::print("phase              steps commits  median_ms    max_ms   apply_ms\n");
  const auto is_never_silent = [](size_t) { return false; };
  benchmark.run_phase("policy on", is_never_silent);
  benchmark.run_phase("healthy", is_never_silent);
  benchmark.run_phase("server lost", [](size_t index) { return index == 0; });
  benchmark.run_phase("zone lost", [](size_t index) { return index % 2 == 0; });
  benchmark.run_phase("zone returned", is_never_silent);
}
