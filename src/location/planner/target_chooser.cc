#include "location/planner/target_chooser.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <optional>
#include <tuple>

#include "base/repeated_field.h"
#include "location_client/copy_space.h"

namespace cellfs::location {
namespace {

// Servers whose use differs by less than this part of their capacity share the copies evenly.
constexpr uint64_t kUseResolution = 10;

}  // namespace

TargetChooser::TargetChooser(const CellView& cell, const AttemptHistory& history)
    : cell_(cell), history_(history) {
  for (const ServerView& server : cell.get_servers()) {
    Target& target = targets_.emplace_back();
    target.name_hash = boost::hash_value(server.name);
    target.zone_index = find_element(cell.get_servers(), server.zone, &ServerView::zone)->index;
    target.accepts_copies = server.accepts_copies();
    target.is_nearly_full = server.is_nearly_full();
    for (const PartitionView& partition : server.partitions) {
      if (partition.is_slow) continue;
      target.capacity_bytes += partition.capacity_bytes;
      target.used_bytes += partition.used_bytes;
    }
  }
}

void TargetChooser::add_incoming_copy(const ServerView& server, uint64_t byte_count) {
  targets_[server.index].incoming_bytes += byte_count;
  ++targets_[server.index].incoming_count;
}

// The server puts each copy on one of its partitions. So one must have space for this copy, and all
// together for the other incoming ones too.
bool TargetChooser::has_space(const ServerView& server,
                              const CopyRequirements& requirements) const {
  const uint64_t byte_count = requirements.byte_count;
  const auto has_space_for_copy = [&](uint64_t capacity_bytes, uint64_t used_bytes) {
    return used_bytes + byte_count < capacity_bytes / 100 * requirements.max_used_percent &&
           client::has_space_for_copy(capacity_bytes, used_bytes, byte_count);
  };
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = targets_[server.index].incoming_bytes;
  for (const PartitionView& partition : server.partitions) {
    if (partition.is_slow || !has_space_for_copy(partition.capacity_bytes, partition.used_bytes))
      continue;
    capacity_bytes += partition.capacity_bytes;
    used_bytes += partition.used_bytes;
  }
  return has_space_for_copy(capacity_bytes, used_bytes);
}

// Always taking the emptiest server would send a whole rebuild there, and its failure would then
// load one peer. So the choice is between two pseudo-random ones.
const ServerView* TargetChooser::choose_server(uint64_t volume_id,
                                               const CopyRequirements& requirements,
                                               auto get_rank) {
  using Rank = std::invoke_result_t<decltype(get_rank), const ServerView&>::value_type;
  using Candidate = std::tuple<Rank, size_t, const ServerView*>;
  std::optional<Candidate> first;
  std::optional<Candidate> second;
  for (const ServerView& server : cell_.get_servers()) {
    if (!targets_[server.index].accepts_copies) continue;
    const std::optional<Rank> rank = get_rank(server);
    if (!rank) continue;
    size_t hash = targets_[server.index].name_hash;
    boost::hash_combine(hash, volume_id);
    const Candidate candidate(*rank, hash, &server);
    if ((second && *second < candidate) || !has_space(server, requirements)) continue;
    second = candidate;
    if (!first || *second < *first) std::swap(first, second);
  }
  if (!first) return nullptr;
  const auto get_load = [&](const Candidate& candidate) {
    const Target& target = targets_[std::get<2>(candidate)->index];
    return std::tuple(
        std::get<0>(candidate),
        kUseResolution * (target.used_bytes + target.incoming_bytes) / target.capacity_bytes,
        target.incoming_count);
  };
  const ServerView* server =
      std::get<2>(second && get_load(*second) < get_load(*first) ? *second : *first);
  add_incoming_copy(*server, requirements.byte_count);
  return server;
}

const ServerView* TargetChooser::choose_standby_server(const pb::VolumeEntry& entry,
                                                       const CopyRequirements& requirements) {
  const ServerView& primary = cell_.get_server(entry.server());
  const ServerView& standby = cell_.get_server(entry.standby().server());
  const ServerView& home = cell_.get_server(entry.home_server());
  using Rank = std::tuple<size_t, bool, bool, bool, bool>;
  return choose_server(entry.id(), requirements, [&](const ServerView& server) {
    const bool is_in_zone = targets_[server.index].zone_index == targets_[primary.index].zone_index;
    if (&server == &primary || &server == &standby ||
        (requirements.needs_home && &server != &home) ||
        // The first server to return would otherwise get its whole zone's share.
        (requirements.needs_other_zone && (is_in_zone || server.is_zone_booting))) {
      return std::optional<Rank>();
    }
    const size_t failure_rank = history_.get_failure_rank(entry.id(), server.name);
    const bool is_unstable = server.state != ServerState::kStable;
    if (requirements.is_elective && (failure_rank != 0 || is_unstable))
      return std::optional<Rank>();
    return std::optional(Rank(failure_rank, is_unstable, is_in_zone,
                              targets_[server.index].is_nearly_full, &server != &home));
  });
}

const ServerView* TargetChooser::choose_replica_server(const pb::VolumeEntry& entry) {
  using Rank = std::tuple<bool, size_t, bool>;
  return choose_server(entry.id(), {}, [&](const ServerView& server) {
    size_t zone_replica_count = 0;
    for (const pb::ReplicaEntry& replica : entry.replicas()) {
      if (replica.is_temporary()) continue;
      const ServerView& holder = cell_.get_server(replica.server());
      if (&holder == &server) return std::optional<Rank>();
      zone_replica_count += holder.is_running() && holder.zone == server.zone;
    }
    return std::optional(Rank(server.state != ServerState::kStable, zone_replica_count,
                              server.name == entry.server()));
  });
}

}  // namespace cellfs::location
