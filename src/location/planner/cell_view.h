// What the planner knows about the file servers in one round.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "proto/placement.pb.h"

namespace cellfs::location {

inline constexpr size_t kNoServerIndex = UINT16_MAX;

enum class ServerState {
  kLost,       // Its copies are rebuilt elsewhere.
  kSilent,     // Silent or without a working disk, and expected back.
  kStopping,   // Hands its volumes over for a planned stop.
  kRecovered,  // Runs, but not yet for long enough to trust it with a copy that exists elsewhere.
  kStable,
};

struct PartitionView {
  bool is_out_of_space() const;

  uint64_t store_id = 0;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  bool is_slow = false;
  bool is_full = false;  // For long enough to give up standbys.
};

struct ServerView {
  bool is_running() const { return state >= ServerState::kRecovered; }
  const PartitionView* find_partition(uint64_t store_id) const;
  bool is_serving(uint64_t store_id) const {
    return is_running() && find_partition(store_id) != nullptr;
  }
  bool can_take_over(uint64_t store_id) const {
    return is_serving(store_id) && !find_partition(store_id)->is_out_of_space();
  }
  // Whether a copy on `store_id` is behind a slow disk or link.
  bool is_slow(uint64_t store_id) const;
  bool is_full(uint64_t store_id) const;
  bool is_nearly_full() const;  // Every working partition is.
  // Whether it may receive copies, space aside.
  bool accepts_copies() const;
  // False up to 0.5.0. Without a report, it assumes what gives up no copy.
  bool fills_next_standby() const { return report == nullptr || report->fills_next_standby(); }

  size_t index = kNoServerIndex;  // In CellView::get_servers.
  std::string name;
  std::string zone;
  ServerState state = ServerState::kLost;
  bool is_draining = false;
  bool has_slow_link = false;
  // Its peers have had time to retry since its last outage, so their failures are its own fault.
  bool has_settled = false;
  bool is_zone_booting = false;  // Some of its servers have just returned, and others not yet.
  std::vector<PartitionView> partitions;            // The working ones.
  const pb::ReportLoad::Request* report = nullptr;  // A recent one. Valid until the next arrives.
};

class CellView {
 public:
  CellView(std::vector<ServerView> servers, bool enforces_standbys);
  CellView(CellView&&) = default;  // The index points into the servers, so it cannot be copied.

  const std::vector<ServerView>& get_servers() const { return servers_; }
  // A lost server without partitions if `name` is not registered.
  const ServerView& get_server(std::string_view name) const;
  const ServerView& get_server(size_t index) const {
    return index == kNoServerIndex ? unknown_server_ : servers_[index];
  }
  bool enforces_standbys() const { return enforces_standbys_; }
  // Whether the servers that are meant to hold copies are in several zones.
  bool spans_zones() const { return spans_zones_; }
  // Changes whenever the AssessedVolume of an unchanged entry may.
  uint64_t compute_fingerprint() const;

 private:
  std::vector<ServerView> servers_;
  ServerView unknown_server_;
  boost::unordered_flat_map<std::string_view, const ServerView*> servers_by_name_;
  bool enforces_standbys_;
  bool spans_zones_ = false;
};

}  // namespace cellfs::location
