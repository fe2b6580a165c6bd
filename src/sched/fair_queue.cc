#include "sched/fair_queue.h"

#include <algorithm>
#include <utility>

#include "sched/parameters.h"

namespace cellfs::sched {

void FairQueue::push(Flow& flow, Entry& entry, TimePoint expiry_time) {
  entry.flow_ = &flow;
  entry.expiry_time_ = expiry_time;
  ++entry_count_;
  if (expiry_time != TimePoint::max()) expiring_entries_.insert(expiring_entries_.end(), entry);
  flow.entries_.push_back(entry);
  update_flow(flow);
}

void FairQueue::move_to_front(Entry& entry) {
  auto& entries = entry.flow_->entries_;
  entries.splice(entries.begin(), entries, entries.iterator_to(entry));
}

void FairQueue::remove(Entry& entry) {
  Flow* flow = std::exchange(entry.flow_, nullptr);
  if (flow == nullptr) return;
  --entry_count_;
  if (entry.expiry_time_ != TimePoint::max())
    expiring_entries_.erase(expiring_entries_.iterator_to(entry));
  flow->entries_.erase(flow->entries_.iterator_to(entry));
  update_flow(*flow);
}

void FairQueue::set_suspended(Flow& flow, bool is_suspended) {
  flow.is_suspended_ = is_suspended;
  update_flow(flow);
}

void FairQueue::update_flow(Flow& flow) {
  const bool is_eligible = !flow.entries_.empty() && !flow.is_suspended_;
  if (is_eligible == flow.is_linked()) return;
  if (is_eligible) {
    insert_flow(flow);
    if (flow.minimum_share_ > 0) reserved_flows_.push_back(&flow);
  } else {
    flows_.erase(flows_.iterator_to(flow));
    if (flow.minimum_share_ > 0) std::erase(reserved_flows_, &flow);
  }
}

void FairQueue::insert_flow(Flow& flow) {
  flow.start_time_ = std::max(flow.finish_time_, virtual_time_) - burst_;
  if (order_ == Order::kArrival && flow.start_time_ < virtual_time_) {
    // A flow with savings precedes all that have not waited long enough to save a whole burst.
    // Thousands of backlogged flows can all have some savings, so a light one precedes those too.
    flow.start_time_ = virtual_time_ - (is_light(flow) ? 2 : 1) * burst_;
  }
  flows_.insert(flow);
}

void FairQueue::charge(Flow& flow, int64_t cost) {
  const int64_t finish_time = std::max(flow.finish_time_, virtual_time_) + cost;
  if (flow.minimum_share_ > 0) {
    const auto covering_cost = static_cast<int64_t>(cost / flow.minimum_share_);
    flow.due_cost_ =
        std::clamp(flow.due_cost_, total_cost_ - burst_, total_cost_ + burst_) + covering_cost;
  }
  total_cost_ += cost;
  // pop_next advances the virtual time only when no flow with savings waits. Among thousands of
  // equal flows that never happens, and all of them would become heavy.
  const int64_t flow_count = std::ssize(flows_) + kLightFlowCount;
  undivided_cost_ += cost;
  virtual_time_ += undivided_cost_ / flow_count;
  undivided_cost_ %= flow_count;
  set_finish_time(flow, finish_time);
}

void FairQueue::charge_external_cost(Flow& flow, int64_t cost) {
  set_finish_time(flow, std::max(flow.finish_time_ + cost, virtual_time_));
}

void FairQueue::set_finish_time(Flow& flow, int64_t time) {
  flow.finish_time_ = std::min(time, virtual_time_ + kMaxDebtInBursts * burst_);
  if (!flow.is_linked()) return;
  flows_.erase(flows_.iterator_to(flow));
  insert_flow(flow);
}

void FairQueue::mark_heavy(Flow& flow) {
  flow.finish_time_ = std::max(flow.finish_time_, virtual_time_ + burst_ / 2);
}

FairQueue::Flow& FairQueue::get_next_flow() {
  for (Flow* flow : reserved_flows_) {
    if (is_under_minimum_share(*flow)) return *flow;
  }
  return *flows_.begin();
}

FairQueue::Entry& FairQueue::pop_next() {
  virtual_time_ = std::max(virtual_time_, flows_.begin()->start_time_);
  Entry& entry = peek_next();
  remove(entry);
  return entry;
}

FairQueue::Entry* FairQueue::pop_expired(TimePoint now) {
  if (expiring_entries_.empty() || get_next_expiry_time() > now) return nullptr;
  Entry& entry = *expiring_entries_.begin();
  remove(entry);
  return &entry;
}

}  // namespace cellfs::sched
