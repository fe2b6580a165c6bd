#include "location/database/placement.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/limits.h"
#include "location/database/operations.h"
#include "location_client/copy_space.h"

namespace cellfs::location {
namespace {

// Lower is better.
struct Score {
  bool is_unresponsive = false;
  bool is_slow = false;
  size_t failure_rank = 0;  // Highest for the server that failed last.
  bool is_nearly_full = false;
  size_t zone_replica_count = 0;
  bool is_busy = false;
  bool is_in_source_zone = false;
  bool is_source = false;
  uint64_t volumes_per_pebibyte = 0;

  auto operator<=>(const Score&) const = default;
};

// The capacity and the used bytes.
std::pair<uint64_t, uint64_t> sum_space(const pb::ServerEntry& server) {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  for (const pb::StoreEntry& store : server.stores()) {
    if (store.is_retired()) continue;
    capacity_bytes += std::max<uint64_t>(1, store.capacity_bytes());
    used_bytes += store.used_bytes();
  }
  return {capacity_bytes, used_bytes};
}

// Whether it has a slow link, or no disk with free space besides slow ones.
bool is_slow_server(const pb::ServerEntry& server) {
  const auto is_preferred = [](const pb::StoreEntry& store) {
    return !store.is_slow() && !store.is_retired() && store.used_bytes() < store.capacity_bytes();
  };
  return server.has_slow_link() ||
         (std::ranges::any_of(server.stores(), &pb::StoreEntry::is_slow) &&
          std::ranges::none_of(server.stores(), is_preferred));
}

std::optional<Score> score_server(const Transaction& transaction, const pb::VolumeEntry& entry,
                                  const pb::ServerEntry& server) {
  const Database& database = transaction.database;
  const auto [capacity_bytes, used_bytes] = sum_space(server);
  if (server.is_draining() || capacity_bytes == 0) return std::nullopt;

  const auto& unresponsive = transaction.command.unresponsive_servers();
  const uint64_t volume_count = database.volumes.get_feed(server.name()).get_volume_count();
  Score score{
      .is_unresponsive = std::count(unresponsive.begin(), unresponsive.end(), server.name()) > 0 ||
                         (server.is_stopping() && transaction.has_planner()),
      .is_slow = is_slow_server(server),
      .is_nearly_full = used_bytes > capacity_bytes / 100 * client::kNearlyFullPercent,
      .is_busy = std::ranges::count(transaction.command.busy_servers(), server.name()) > 0,
      .is_in_source_zone =
          !entry.server().empty() && database.get_server(entry.server()).zone() == server.zone(),
      .is_source = entry.server() == server.name(),
      .volumes_per_pebibyte = volume_count * kMiB / (capacity_bytes / kGiB + 1),
  };
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary()) continue;
    if (replica.server() == server.name()) return std::nullopt;
    if (database.get_server(replica.server()).zone() == server.zone()) ++score.zone_replica_count;
  }
  return score;
}

}  // namespace

bool can_store_copy(const pb::ServerEntry& server, uint64_t byte_count) {
  const auto [capacity_bytes, used_bytes] = sum_space(server);
  return !server.is_draining() && !is_slow_server(server) &&
         client::has_space_for_copy(capacity_bytes, used_bytes, byte_count);
}

Result<std::string> choose_server(const Transaction& transaction, const pb::VolumeEntry& entry) {
  std::optional<std::pair<Score, std::string_view>> best;
  for (const auto& [name, server] : transaction.database.servers) {
    const std::optional<Score> score = score_server(transaction, entry, server);
    if (score && (!best || *score < best->first)) best.emplace(*score, name);
  }
  if (best) return std::string(best->second);
  return make_error(ErrorCode::kNoSpace, "no file server can take {}volume {}",
                    entry.server().empty() ? "" : "a further copy of ", entry.name());
}

// Always taking the emptiest server would pair servers up, and a failure would double the load of
// one. So the choice is between two pseudo-random ones.
Result<std::string> choose_standby_server(const Transaction& transaction,
                                          const pb::VolumeEntry& entry,
                                          const StandbyRequirements& requirements) {
  struct Candidate {
    Score score;  // Without the load.
    uint64_t hash = 0;
    uint64_t load = 0;
    std::string_view name;

    auto operator<=>(const Candidate&) const = default;
  };
  pb::VolumeEntry without_replicas;
  without_replicas.set_server(entry.server());
  std::vector<Candidate> candidates;
  for (const auto& [name, server] : transaction.database.servers) {
    std::optional<Score> score = score_server(transaction, without_replicas, server);
    if (!score || score->is_source || name == entry.standby().server()) continue;
    if (requirements.byte_count && !can_store_copy(server, *requirements.byte_count)) continue;
    const auto& failed_servers = requirements.failed_servers;
    if (const auto failed = std::ranges::find(failed_servers, name); failed != failed_servers.end())
      score->failure_rank = 1 + (failed - failed_servers.begin());
    const uint64_t load = std::exchange(score->volumes_per_pebibyte, 0);
    candidates.push_back(
        {*score, compute_checksum(fmt::format("{} {}", entry.id(), name)), load, name});
  }
  if (candidates.empty()) {
    return make_error(ErrorCode::kNoSpace, "no other file server can take a standby of volume {}",
                      entry.name());
  }
  std::ranges::sort(candidates);
  const bool prefers_second = candidates.size() > 1 && candidates[1].score == candidates[0].score &&
                              candidates[1].load < candidates[0].load - candidates[0].load / 8;
  return std::string(candidates[prefers_second ? 1 : 0].name);
}

std::optional<std::string> choose_standby_in_other_zone(const Transaction& transaction,
                                                        const pb::VolumeEntry& entry) {
  const auto is_in_volume_zone = [&](const std::string& server) {
    return transaction.database.get_server(server).zone() ==
           transaction.database.get_server(entry.server()).zone();
  };
  if (!entry.has_standby() || !is_in_volume_zone(entry.standby().server())) return std::nullopt;
  const Result<std::string> server = choose_standby_server(transaction, entry, {.byte_count = 0});
  if (!server || is_in_volume_zone(*server) || is_unresponsive(transaction, *server))
    return std::nullopt;
  return *server;
}

}  // namespace cellfs::location
