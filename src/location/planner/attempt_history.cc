#include "location/planner/attempt_history.h"

#include <algorithm>

namespace cellfs::location {
namespace {

constexpr Duration kFirstFillDelay = 5s;
constexpr Duration kFirstHandoverDelay = 500ms;
constexpr Duration kMaxDelay = 5min;
constexpr Duration kRetention = 2 * kMaxDelay;
constexpr Duration kExpiryInterval = 10s;

}  // namespace

void AttemptHistory::Attempts::add_attempt(TimePoint now) {
  ++count;
  last_time = now;
}

bool AttemptHistory::Attempts::is_due(Duration first_delay, TimePoint now) const {
  return now >= last_time + std::min(kMaxDelay, first_delay * (1 << std::min(count - 1, 16)));
}

void AttemptHistory::record_failed_fill(uint64_t volume_id, const std::string& server,
                                        TimePoint now) {
  Attempts& attempts = fills_[volume_id];
  std::erase(attempts.servers, server);
  attempts.servers.push_back(server);
  attempts.add_attempt(now);
}

void AttemptHistory::record_handover(uint64_t volume_id, const std::string& source, TimePoint now) {
  Attempts& attempts = handovers_[volume_id];
  if (attempts.count == 0 || attempts.servers.front() != source) attempts = {.servers = {source}};
  attempts.add_attempt(now);
}

void AttemptHistory::drop_expired(TimePoint now) {
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kExpiryInterval;
  const auto is_expired = [&](const auto& item) {
    return now >= item.second.last_time + kRetention;
  };
  erase_if(fills_, is_expired);
  erase_if(handovers_, is_expired);
}

size_t AttemptHistory::get_failure_rank(uint64_t volume_id, const std::string& server) const {
  const auto attempts = fills_.find(volume_id);
  if (attempts == fills_.end()) return 0;
  const std::vector<std::string>& servers = attempts->second.servers;
  const auto position = std::ranges::find(servers, server);
  return position == servers.end() ? 0 : 1 + (position - servers.begin());
}

bool AttemptHistory::may_retry_fill(uint64_t volume_id, TimePoint now) const {
  const auto attempts = fills_.find(volume_id);
  return attempts == fills_.end() || attempts->second.is_due(kFirstFillDelay, now);
}

bool AttemptHistory::may_hand_over(uint64_t volume_id, const std::string& source,
                                   TimePoint now) const {
  const auto attempts = handovers_.find(volume_id);
  return attempts == handovers_.end() || attempts->second.servers.front() != source ||
         attempts->second.is_due(kFirstHandoverDelay, now);
}

}  // namespace cellfs::location
