#include "rpc/fair_queue.h"

#include <utility>

namespace cellfs::rpc {
namespace {

// Bounds how long one very expensive call can starve its flow.
constexpr int kMaxDebtInBursts = 25;
// A flow's recent cost halves while the queue serves this much.
constexpr Duration kRecentCostWindow = 500ms;
constexpr int kSimilarCostRatio = 2;
constexpr int kTypicalCostSampleCount = 64;
constexpr int kMaxOvertakeBursts = 3;
constexpr int kMaxSkippedEntryCount = 8;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

Duration FairQueue::get_recent_cost(const RecentCost& recent) const {
  const double age = to_seconds(total_cost_ - recent.position) / to_seconds(kRecentCostWindow);
  return scale_duration(recent.cost, 1 / (1 + age));
}

bool FairQueue::is_light(const Flow& flow) const {
  const Duration equal_share = kRecentCostWindow / std::max<int64_t>(flows_.size(), 2);
  const Duration share = std::min(get_recent_cost(heaviest_), equal_share);
  return get_recent_cost(flow.recent_) < std::max(burst_, share) / 2;
}

bool FairQueue::is_dominant(const Flow& flow) const {
  return get_recent_cost(flow.recent_) > kRecentCostWindow / 10;
}

// One idle moment lets the virtual time overtake every flow. The burst shrinks with recent cost, so
// that light flows still precede heavy ones afterwards.
Duration FairQueue::get_start_time(const Flow& flow) const {
  const double burst_count = to_seconds(get_recent_cost(flow.recent_)) / to_seconds(burst_);
  return std::max(flow.virtual_time_,
                  virtual_time_ - scale_duration(burst_, 1 / (1 + burst_count)));
}

void FairQueue::push(Flow& flow, Entry& entry, TimePoint expiry_time) {
  entry.flow_ = &flow;
  entry.expiry_time_ = expiry_time;
  entries_.insert(entries_.end(), entry);
  const bool is_first = flow.entries_.empty() || entry < flow.entries_.front();
  flow.entries_.insert(is_first ? flow.entries_.begin() : flow.entries_.end(), entry);
  update_flow(flow);
}

void FairQueue::set_suspended(Flow& flow, bool is_suspended) {
  flow.is_suspended_ = is_suspended;
  update_flow(flow);
}

void FairQueue::update_flow(Flow& flow) {
  const bool is_eligible = !flow.entries_.empty() && !flow.is_suspended_;
  if (is_eligible && !flow.is_linked()) {
    flow.virtual_time_ = get_start_time(flow);
    flows_.insert(flow);
  } else if (!is_eligible && flow.is_linked()) {
    flows_.erase(flows_.iterator_to(flow));
  }
}

void FairQueue::remove(Entry& entry) {
  Flow* flow = std::exchange(entry.flow_, nullptr);
  if (flow == nullptr) return;
  entries_.erase(entries_.iterator_to(entry));
  flow->entries_.erase(flow->entries_.iterator_to(entry));
  update_flow(*flow);
}

void FairQueue::charge(Flow& flow, Duration cost) {
  const bool is_backlogged = flow.is_linked();
  if (is_backlogged) flows_.erase(flows_.iterator_to(flow));
  const double other_count = std::max<size_t>(flows_.size(), 1);
  const double weight = flow.share_ > 0 ? other_count * flow.share_ / (1 - flow.share_) : 1;
  const Duration start_time = get_start_time(flow);
  flow.virtual_time_ = std::min(start_time + scale_duration(cost, 1 / weight),
                                virtual_time_ + kMaxDebtInBursts * burst_);
  flow.recent_ = {get_recent_cost(flow.recent_) + cost, total_cost_};
  if (flow.recent_.cost > get_recent_cost(heaviest_)) heaviest_ = flow.recent_;
  if (flow.share_ == 0 && flow.recent_.cost < kSimilarCostRatio * burst_) {
    typical_cost_ += (flow.recent_.cost - typical_cost_) / kTypicalCostSampleCount;
  }
  total_cost_ += cost;
  if (is_backlogged) flows_.insert(flow);
}

// Among many similar flows, the one that was charged most by chance would wait until the queue is
// empty, which takes long near saturation. So similar flows are served nearly in order of expiry.
FairQueue::Entry& FairQueue::peek_next() {
  Flow& fair_flow = *flows_.begin();
  Entry& fair_entry = fair_flow.entries_.front();
  if (fair_entry.expiry_time_ - burst_ <= get_next_expiry_time()) return fair_entry;
  // Bounds the delay of light flows when an overload starts, and heavy ones still look similar.
  if (entries_.rbegin()->expiry_time_ - kMaxOvertakeBursts * burst_ > fair_entry.expiry_time_)
    return fair_entry;
  const Duration fair_cost = get_recent_cost(fair_flow.recent_);
  if (kSimilarCostRatio * fair_cost + burst_ / 16 < typical_cost_) return fair_entry;
  const Duration max_similar_cost = kSimilarCostRatio * fair_cost + burst_;
  auto entry = entries_.begin();
  for (int count = 0; count < kMaxSkippedEntryCount && *entry < fair_entry; ++count, ++entry) {
    Flow& flow = *entry->flow_;
    if (flow.is_linked() && flow.share_ == 0 && fair_flow.share_ == 0 &&
        flow.virtual_time_ < fair_flow.virtual_time_ + burst_ &&
        get_recent_cost(flow.recent_) < max_similar_cost) {
      return flow.entries_.front();
    }
  }
  return fair_entry;
}

FairQueue::Entry& FairQueue::pop_next() {
  record_service(*flows_.begin());
  Entry& entry = peek_next();
  remove(entry);
  return entry;
}

FairQueue::Entry* FairQueue::pop_from_flow(Flow& flow) {
  if (flow.entries_.empty()) return nullptr;
  Entry& entry = flow.entries_.front();
  remove(entry);
  return &entry;
}

FairQueue::Entry* FairQueue::pop_expired(TimePoint now) {
  if (is_empty() || get_next_expiry_time() > now) return nullptr;
  Entry& entry = *entries_.begin();
  remove(entry);
  return &entry;
}

}  // namespace cellfs::rpc
