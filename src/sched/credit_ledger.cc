#include "sched/credit_ledger.h"

#include <ranges>
#include <utility>

namespace cellfs::sched {
namespace {

constexpr size_t kMaxProbeCount = 64;  // Bounds the memory for a client that returns none.
// With an older unreturned probe, a connection asks for no credit. A frozen process would otherwise
// block its user's other connections on that machine until its whole backlog is granted.
constexpr Duration kProbeTimeout = 1s;
// Above any real backlog, and low enough that the pool's arithmetic cannot overflow.
constexpr int64_t kMaxBacklogBytes = int64_t{1} << 50;

}  // namespace

void CreditLedger::record_call(int64_t byte_count) {
  is_active_ = true;
  admitted_call_count_ = std::max(admitted_call_count_, ++report_.used.call_count);
  countable_cpu_time_ = kLoopBurst;
  if (++recent_call_count_ == 2 * kMaxGrantCallCount) {
    recent_call_count_ /= 2;
    recent_cpu_time_ /= 2;
  }
  // Otherwise thousands of new connections could fill the link before the pool probes any.
  needs_report_ |= report_.used.call_count == 1;
  report_.announced_bytes += byte_count;
  report_.cost += kCallCostBytes;
  if (byte_count == 0) return;
  if (has_uncovered_request()) {
    record_demand(report_.demand);
  } else if (report_.announced_bytes > granted_.byte_count) {
    report_.cost += byte_count;  // Speculative bytes.
  }
}

void CreditLedger::record_reply(int64_t byte_count) {
  countable_cpu_time_ = kLoopBurst;
  report_.output_bytes += byte_count;
  needs_report_ |= byte_count > 0;
  const int64_t sample_count = std::clamp<int64_t>(report_.used.call_count, 1, kMaxGrantCallCount);
  report_.mean_reply_bytes += (byte_count - report_.mean_reply_bytes) / sample_count;
}

// Leases, pings and notifications also take CPU time. Hours of it, divided by a few calls, would
// close the loop's gate for everybody when the next call passes.
void CreditLedger::record_cpu_time(Duration time) {
  const Duration counted_time = std::min(time, countable_cpu_time_);
  countable_cpu_time_ -= counted_time;
  recent_cpu_time_ += counted_time;
}

void CreditLedger::record_demand(const Credits& demand) {
  report_.demand = {std::max<int64_t>(demand.call_count, 0),
                    std::clamp(demand.byte_count, report_.announced_bytes,
                               report_.announced_bytes + kMaxBacklogBytes)};
  needs_report_ = true;
}

void CreditLedger::record_probe_departure(TimePoint now) {
  for (auto& [probe, departure_time] : std::views::reverse(probes_)) {
    if (departure_time) return;
    departure_time = std::max(now, probe.send_time);
  }
}

bool CreditLedger::record_probe_return(TimePoint arrival_time, Duration min_round_trip) {
  if (probes_.empty()) return false;
  const auto& [probe, departure_time] = probes_.front();
  const Duration round_trip = arrival_time - departure_time.value_or(probe.send_time);
  const Duration base_round_trip =
      base_round_trip_.record_probe(round_trip, min_round_trip, probe.is_unqueued);
  const Duration delay = std::max<Duration>(round_trip - base_round_trip, 0s);
  report_.confirmations.push_back({probe, {probe.send_time, base_round_trip, delay}});
  probes_.erase(probes_.begin());
  is_silent_ = false;
  return true;
}

Duration CreditLedger::get_mean_cpu_time() const {
  return recent_call_count_ == 0 ? kTurnDuration : recent_cpu_time_ / recent_call_count_ + 1ns;
}

// Only the calls that have arrived show whether the user can take more.
int64_t CreditLedger::count_unadmitted_calls() const {
  return std::min(report_.demand.call_count, report_.used.call_count + call_window_) -
         admitted_call_count_;
}

bool CreditLedger::needs_admission(const Credits& allowance) const {
  return count_unadmitted_calls() > 0 &&
         report_.demand.exceeds(get_maximum(granted_, report_.used + allowance));
}

Duration CreditLedger::admit_calls() {
  const int64_t max_call_count =
      recent_call_count_ == 0 ? 1 : std::max<int64_t>(kSliceDuration / get_mean_cpu_time(), 1);
  const int64_t call_count = std::clamp<int64_t>(count_unadmitted_calls(), 0, max_call_count);
  admitted_call_count_ += call_count;
  needs_report_ = true;
  return call_count * get_mean_cpu_time();
}

Duration CreditLedger::get_cpu_backlog() const {
  const int64_t call_count =
      std::min(granted_.call_count, report_.demand.call_count) - report_.used.call_count;
  return call_count > 0 ? call_count * get_mean_cpu_time() : 0s;
}

bool CreditLedger::awaits_grant() const {
  return std::min(report_.demand.call_count, admitted_call_count_) >
             std::max(granted_.call_count, limit_.call_count) ||
         has_uncovered_request() || report_.output_bytes > granted_output_bytes_;
}

std::optional<CreditReport> CreditLedger::take_report() {
  if (!needs_report_ && report_.confirmations.empty() && report_.cost < kReportedCostBytes)
    return std::nullopt;
  CreditReport report = report_;
  report.demand.call_count = std::min(report.demand.call_count, admitted_call_count_);
  if (report.demand.call_count <= report.used.call_count)
    report.demand.byte_count = report.announced_bytes;
  if (is_silent_) {  // The next probe's return reports the full demand.
    report.demand = get_minimum(report.demand, granted_);
    report.announced_bytes = std::min(report.announced_bytes, granted_.byte_count);
    report.output_bytes = std::min(report.output_bytes, granted_output_bytes_);
  }
  needs_report_ = false;
  report_.cost = 0;
  report_.confirmations.clear();
  return report;
}

bool CreditLedger::apply_grant(const Grant& grant) {
  is_active_ |= grant.input.exceeds(granted_) || grant.output_bytes > granted_output_bytes_;
  granted_ = get_maximum(granted_, grant.input);
  granted_output_bytes_ = std::max(granted_output_bytes_, grant.output_bytes);
  if (grant.probe && !probes_.empty() &&
      grant.probe->send_time > probes_.front().probe.send_time + kProbeTimeout) {
    is_silent_ = needs_report_ = true;
  }
  if (!grant.probe || probes_.size() >= kMaxProbeCount) return false;
  probes_.push_back({.probe = *grant.probe});
  return true;
}

std::optional<Credits> CreditLedger::update_limit(const Credits& allowance, bool has_output) {
  // A grant beyond the demand is withdrawn, so that clients cannot save credit for a burst.
  Credits limit = get_maximum(get_minimum(granted_, report_.demand), report_.used + allowance);
  // A request that has begun within the limit was not reported, so no grant would complete it.
  limit.byte_count =
      std::max(limit.byte_count, std::min(report_.announced_bytes, limit_.byte_count));
  const bool withholds_credit = report_.demand.exceeds(limit);
  const bool is_busy = withholds_credit || allowance.call_count == 0;
  const bool is_awaited =
      get_minimum(limit, report_.demand).exceeds(limit_) || (withholds_credit && !is_busy_);
  if ((limit == limit_ && is_busy == is_busy_) || !(has_output || is_awaited)) return std::nullopt;
  is_busy_ = is_busy;
  highest_limit_ = get_maximum(highest_limit_, limit);
  return limit_ = limit;
}

}  // namespace cellfs::sched
