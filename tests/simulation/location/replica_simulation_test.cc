// Runs ReplicaPolicy, the load table and the database against a fluid model of 60 file servers.
#include <algorithm>
#include <array>
#include <map>
#include <random>

#include "location/database/operations.h"
#include "location/load/replica_policy.h"
#include "support/testing.h"

namespace cellfs::location {
namespace {

constexpr size_t kServerCount = 60;
constexpr size_t kConfiguredCount = 4;
constexpr size_t kPopularServerCount = 8;  // They hold all configured copies.
constexpr uint64_t kVolumeCount = 12;
constexpr double kCapacity = 125e6;
constexpr double kVolumeBytes = 100e6;
constexpr double kMaintenanceShare = 0.3;
constexpr Duration kStep = 500ms;
constexpr Duration kPeakDuration = 200s;
constexpr ReplicaPolicy::Options kOptions{.max_temporary_count = 28, .idle_timeout = 2min};

enum class Design {
  kNone,
  kDoubling,    // The product.
  kOneAtATime,  // The same, with one copy in each step.
  kSourceFill,  // The same, with all copies filled by the read-write volume's server.
  kLocal,       // Every 3 s, each saturated server copies its hottest volume to a random server.
};

struct Scenario {
  Design design = Design::kDoubling;
  double peak_demand = 16 * kCapacity;
  bool has_faults = false;  // Servers fail, and so do changes and the sync site.
};

struct Outcome {
  double unserved_gigabytes = 0;
  double first_copy_s = 0;
  double relief_s = 0;                 // The last time at which over 1% of the demand was unserved.
  double collateral_saturation_s = 0;  // Summed over the servers without a configured copy.
  double added_count = 0;
};

std::string get_server_name(size_t index) { return std::to_string(index); }

class Simulation {
 public:
  Simulation(Scenario scenario, unsigned seed) : scenario_(scenario), random_(seed) {
    for (size_t index = 0; index < kServerCount; ++index) {
      database_.servers[get_server_name(index)].add_stores()->set_capacity_bytes(1e12);
      servers_[index].home_load = std::uniform_real_distribution(0.05, 0.5)(random_) * kCapacity;
    }
    for (uint64_t id = 1; id <= kVolumeCount; ++id) {
      pb::VolumeEntry entry;
      entry.set_id(id);
      entry.set_name(std::to_string(id));
      entry.set_release(1);
      size_t index = random_() % kPopularServerCount;
      entry.set_server(get_server_name(index));
      for (size_t count = 0; count < kConfiguredCount; ++count) {
        pb::ReplicaEntry& replica = *entry.add_replicas();
        replica.set_server(get_server_name(++index % kPopularServerCount));
        replica.set_release(1);
      }
      store_volume(database_, std::move(entry));
    }
  }

  Outcome run_day() {
    for (; elapsed_ < kPeakDuration + 15min; elapsed_ += kStep) {
      if (scenario_.has_faults && elapsed_ < kPeakDuration + 10s) inject_faults();
      serve_demand(elapsed_ < kPeakDuration ? scenario_.peak_demand : kCapacity / 20);
      advance_fills();
      send_reports();
      for (const ReplicaPolicy::Change& change : plan_changes()) apply_change(change);
    }
    for (const auto& [id, entry] : database_.volumes.get_entries()) {
      EXPECT_EQ(entry.replicas_size(), kConfiguredCount);
      EXPECT_EQ(std::ranges::count(entry.replicas(), true, &pb::ReplicaEntry::is_temporary), 0);
    }
    return outcome_;
  }

 private:
  struct Server {
    double get_demand() const {
      double total = home_load;
      for (const auto& [id, demand] : demands) total += demand;
      return total;
    }

    double home_load = 0;
    bool is_down = false;
    std::map<uint64_t, double> demands;       // By volume.
    std::map<uint64_t, double> filled_bytes;  // By volume.
  };

  Server& get_server(const std::string& name) { return servers_.at(std::stoul(name)); }
  TimePoint get_time() const { return TimePoint(1h) + elapsed_; }

  void inject_faults() {
    if (random_() % 40 == 0) {
      policy_ = ReplicaPolicy(kOptions);
      policy_.adopt_replicas(database_);
    }
    if (random_() % 50 != 0) return;
    servers_[kPopularServerCount + random_() % (kServerCount - kPopularServerCount)].is_down = true;
  }

  // Clients shift towards the less loaded copies over a few steps.
  void divide_demand(const pb::VolumeEntry& entry, double demand) {
    std::map<Server*, double> weights;
    double total_weight = 0;
    for (const pb::ReplicaEntry& replica : entry.replicas()) {
      Server& server = get_server(replica.server());
      if (replica.release() == 0 || server.is_down) continue;
      total_weight += weights[&server] =
          std::max(server.demands[entry.id()], demand / 100) / server.get_demand();
    }
    for (Server& server : servers_) server.demands.erase(entry.id());
    for (const auto& [server, weight] : weights)
      server->demands[entry.id()] = demand * weight / total_weight;
  }

  void serve_demand(double total_demand) {
    constexpr double kZipfSum = 1.565;  // With the exponent 2.
    for (const auto& [id, entry] : database_.volumes.get_entries())
      divide_demand(entry, total_demand / kZipfSum / (id * id));
    double unserved = 0;
    for (size_t index = 0; index < kServerCount; ++index) {
      const double excess = servers_[index].get_demand() - kCapacity;
      if (excess <= 0) continue;
      unserved += excess;
      if (index >= kPopularServerCount) outcome_.collateral_saturation_s += to_seconds(kStep);
    }
    outcome_.unserved_gigabytes += unserved * to_seconds(kStep) / 1e9;
    if (unserved > total_demand / 100) outcome_.relief_s = to_seconds(elapsed_ + kStep);
  }

  void advance_fills() {
    std::multimap<std::string, std::pair<uint64_t, int>> fills;  // By source.
    for (const auto& [id, entry] : database_.volumes.get_entries()) {
      for (int index = 0; index < entry.replicas_size(); ++index) {
        const pb::ReplicaEntry& replica = entry.replicas(index);
        if (replica.release() != 0 || get_server(replica.server()).is_down) continue;
        const bool is_source_down = get_server(replica.fill_server()).is_down;
        fills.insert({is_source_down ? entry.server() : replica.fill_server(), {id, index}});
      }
    }
    for (const auto& [source, fill] : fills) {
      pb::VolumeEntry entry = *database_.volumes.find_by_id(fill.first);
      pb::ReplicaEntry& replica = *entry.mutable_replicas(fill.second);
      const double rate =
          std::max(kMaintenanceShare * kCapacity, kCapacity - get_server(source).get_demand());
      double& filled_bytes = get_server(replica.server()).filled_bytes[entry.id()];
      filled_bytes += rate * to_seconds(kStep) / fills.count(source);
      if (filled_bytes < kVolumeBytes) continue;
      filled_bytes = 0;
      replica.set_release(1);
      store_volume(database_, std::move(entry));
      if (outcome_.first_copy_s == 0) outcome_.first_copy_s = to_seconds(elapsed_ + kStep);
    }
  }

  void send_reports() {
    for (size_t index = 0; index < kServerCount; ++index) {
      const Server& server = servers_[index];
      if (server.is_down) continue;
      const double served_fraction = std::min(1.0, kCapacity / server.get_demand());
      pb::ReportLoad::Request report;
      report.set_load(served_fraction * server.get_demand());
      report.set_is_saturated(served_fraction < 1);
      for (const auto& [id, demand] : server.demands) {
        pb::ReleaseLoad& release = *report.add_releases();
        release.set_volume_id(id);
        release.set_load(served_fraction * demand);
        release.set_used_bytes(kVolumeBytes);
      }
      loads_.record_report(get_server_name(index), std::move(report), get_time());
    }
  }

  std::vector<ReplicaPolicy::Change> plan_local_changes() {
    std::vector<ReplicaPolicy::Change> changes;
    for (size_t index = 0; index < kServerCount && elapsed_ % 3s == 1s; ++index) {
      const Server& server = servers_[index];
      if (server.get_demand() <= kCapacity) continue;
      ReplicaPolicy::Change& change = changes.emplace_back();
      change.set_volume_id(std::ranges::max_element(server.demands, {}, [](const auto& item) {
                             return item.second;
                           })->first);
      pb::ReplicaEntry& replica = *change.add_added_replicas();
      replica.set_server(get_server_name(random_() % kServerCount));
      replica.set_fill_server(get_server_name(index));
    }
    return changes;
  }

  std::vector<ReplicaPolicy::Change> plan_changes() {
    if (scenario_.design == Design::kNone) return {};
    if (scenario_.design == Design::kLocal && elapsed_ < kPeakDuration) return plan_local_changes();
    if (scenario_.design == Design::kLocal) policy_.adopt_replicas(database_);
    auto changes = policy_.plan_changes(database_, loads_, get_time());
    for (ReplicaPolicy::Change& change : changes) {
      auto& added = *change.mutable_added_replicas();
      while (scenario_.design == Design::kOneAtATime && added.size() > 1) added.RemoveLast();
      if (scenario_.design != Design::kSourceFill) continue;
      for (pb::ReplicaEntry& replica : added)
        replica.set_fill_server(database_.volumes.find_by_id(change.volume_id())->server());
    }
    return changes;
  }

  void apply_change(const ReplicaPolicy::Change& change) {
    if (scenario_.has_faults && elapsed_ < kPeakDuration && random_() % 5 == 0) return;
    const pb::VolumeEntry& entry = *database_.volumes.find_by_id(change.volume_id());
    const int previous_count = entry.replicas_size();
    ASSERT_OK(execute({database_, pb::Command()}, change));
    outcome_.added_count += std::max(0, entry.replicas_size() - previous_count);
    if (scenario_.design == Design::kLocal) return;
    EXPECT_LE(entry.replicas_size(), kConfiguredCount + kOptions.max_temporary_count);
  }

  Scenario scenario_;
  std::mt19937 random_;
  Duration elapsed_{};
  std::array<Server, kServerCount> servers_;
  Database database_ = create_database({});
  LoadTable loads_;
  ReplicaPolicy policy_{kOptions};
  Outcome outcome_;
};

Outcome measure_mean_outcome(std::string_view name, Scenario scenario) {
  constexpr unsigned kSeedCount = 5;
  Outcome mean;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    const Outcome outcome = Simulation(scenario, seed).run_day();
    for (const auto field :
         {&Outcome::unserved_gigabytes, &Outcome::first_copy_s, &Outcome::relief_s,
          &Outcome::collateral_saturation_s, &Outcome::added_count}) {
      mean.*field += outcome.*field / kSeedCount;
    }
  }
  fmt::print(
      "{}: {:.1f} GB unserved, first copy {:.1f} s, relief {:.1f} s, collateral {:.1f} s, {:.1f} "
      "copies\n",
      name, mean.unserved_gigabytes, mean.first_copy_s, mean.relief_s, mean.collateral_saturation_s,
      mean.added_count);
  return mean;
}

TEST(ReplicaSimulationTest, DoublingServesMoreThanTheOtherCentralDesigns) {
  const Outcome doubling = measure_mean_outcome("doubling", {});
  EXPECT_GT(doubling.first_copy_s, 0);
  EXPECT_LE(doubling.first_copy_s, 10);
  EXPECT_LE(doubling.relief_s, 40);
  for (const auto& [name, design] : {std::pair("none", Design::kNone),
                                     {"one at a time", Design::kOneAtATime},
                                     {"source fill", Design::kSourceFill}}) {
    EXPECT_LT(doubling.unserved_gigabytes, measure_mean_outcome(name, {design}).unserved_gigabytes);
  }
}

TEST(ReplicaSimulationTest, MeasuredTargetsAreSaturatedLessThanRandomOnes) {
  EXPECT_LT(measure_mean_outcome("doubling", {}).collateral_saturation_s,
            measure_mean_outcome("local", {Design::kLocal}).collateral_saturation_s);
}

TEST(ReplicaSimulationTest, UnsaturatedCopiesGetNoMore) {
  EXPECT_EQ(measure_mean_outcome("low demand", {.peak_demand = kCapacity}).added_count, 0);
}

TEST(ReplicaSimulationTest, FaultsLeaveNoCopyBehind) {
  const double demand_gigabytes = Scenario().peak_demand * to_seconds(kPeakDuration) / 1e9;
  EXPECT_LT(measure_mean_outcome("faults", {.has_faults = true}).unserved_gigabytes,
            demand_gigabytes / 10);
}

TEST(ReplicaSimulationTest, CopyingStopsWhenTheWholeCellIsSaturated) {
  const Scenario scenario{.peak_demand = 3 * kServerCount * kCapacity};
  EXPECT_LT(measure_mean_outcome("overload", scenario).added_count, 2 * kServerCount);
  EXPECT_GT(
      measure_mean_outcome("overload, local", {Design::kLocal, scenario.peak_demand}).added_count,
      2 * kServerCount);
}

}  // namespace
}  // namespace cellfs::location
