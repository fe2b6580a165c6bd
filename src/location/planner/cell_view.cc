#include "location/planner/cell_view.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <set>
#include <tuple>

#include "base/repeated_field.h"
#include "location_client/copy_space.h"

namespace cellfs::location {

bool PartitionView::is_out_of_space() const {
  return client::is_out_of_space(capacity_bytes, capacity_bytes - used_bytes);
}

const PartitionView* ServerView::find_partition(uint64_t store_id) const {
  return find_element(partitions, store_id, &PartitionView::store_id);
}

bool ServerView::is_slow(uint64_t store_id) const {
  const PartitionView* partition = find_partition(store_id);
  return has_slow_link || (partition != nullptr && partition->is_slow);
}

bool ServerView::is_full(uint64_t store_id) const {
  const PartitionView* partition = find_partition(store_id);
  return partition != nullptr && partition->is_full;
}

bool ServerView::is_nearly_full() const {
  return std::ranges::all_of(partitions, [](const PartitionView& partition) {
    return partition.used_bytes > partition.capacity_bytes / 100 * client::kNearlyFullPercent;
  });
}

bool ServerView::accepts_copies() const {
  return is_running() && !is_draining && !has_slow_link &&
         !std::ranges::all_of(partitions, &PartitionView::is_slow);
}

CellView::CellView(std::vector<ServerView> servers, bool enforces_standbys)
    : servers_(std::move(servers)), enforces_standbys_(enforces_standbys) {
  std::set<std::string_view> zones;
  for (ServerView& server : servers_) {
    server.index = &server - servers_.data();
    servers_by_name_[server.name] = &server;
    if (!server.is_draining) zones.insert(server.zone);
  }
  spans_zones_ = zones.size() > 1;
}

const ServerView& CellView::get_server(std::string_view name) const {
  const auto position = servers_by_name_.find(name);
  return position == servers_by_name_.end() ? unknown_server_ : *position->second;
}

uint64_t CellView::compute_fingerprint() const {
  size_t hash = enforces_standbys_ ? 1 : 0;
  for (const ServerView& server : servers_) {
    boost::hash_combine(hash, std::tuple(server.name, server.zone, server.is_running(),
                                         server.state == ServerState::kStopping, server.is_draining,
                                         server.has_slow_link));
    for (const PartitionView& partition : server.partitions) {
      boost::hash_combine(hash, std::tuple(partition.store_id, partition.is_slow, partition.is_full,
                                           partition.is_out_of_space()));
    }
  }
  return hash;
}

}  // namespace cellfs::location
