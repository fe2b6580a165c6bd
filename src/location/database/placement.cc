#include "location/database/placement.h"

#include <optional>

#include "base/limits.h"

namespace cellfs::location {
namespace {

constexpr uint64_t kNearlyFullPercent = 90;

// Lower is better.
struct Score {
  bool is_unresponsive = false;
  bool is_nearly_full = false;
  size_t zone_replica_count = 0;
  bool is_in_source_zone = false;
  bool is_source = false;
  uint64_t volumes_per_pebibyte = 0;

  auto operator<=>(const Score&) const = default;
};

std::optional<Score> score_server(const Transaction& transaction, const pb::VolumeEntry& entry,
                                  const pb::ServerEntry& server) {
  const Database& database = transaction.database;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  for (const pb::StoreEntry& store : server.stores()) {
    if (store.is_retired()) continue;
    capacity_bytes += std::max<uint64_t>(1, store.capacity_bytes());
    used_bytes += store.used_bytes();
  }
  if (server.is_draining() || capacity_bytes == 0) return std::nullopt;

  const auto& unresponsive = transaction.command.unresponsive_servers();
  const uint64_t volume_count = database.volumes.get_feed(server.name()).get_volume_count();
  Score score{
      .is_unresponsive = std::count(unresponsive.begin(), unresponsive.end(), server.name()) > 0,
      .is_nearly_full = used_bytes > capacity_bytes / 100 * kNearlyFullPercent,
      .is_in_source_zone =
          !entry.server().empty() && database.servers.at(entry.server()).zone() == server.zone(),
      .is_source = entry.server() == server.name(),
      .volumes_per_pebibyte = volume_count * kMiB / (capacity_bytes / kGiB + 1),
  };
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.server() == server.name()) return std::nullopt;
    if (database.servers.at(replica.server()).zone() == server.zone()) ++score.zone_replica_count;
  }
  return score;
}

}  // namespace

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

}  // namespace cellfs::location
