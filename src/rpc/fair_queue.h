#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "base/clock.h"

namespace cellfs::rpc {

// Start-time fair queueing by cost, with an expiry time for each entry. The next entry comes from
// the flow that has been charged least. Costs are charged afterwards, so they can be measured.
// No I/O, clock or allocation: the caller owns the flows and entries, which must outlive their time
// in the queue. Not thread-safe.
class FairQueue {
 public:
  class Flow;

  // A cost that decays while the queue serves others.
  struct RecentCost {
    Duration cost{0};
    Duration position{0};  // The queue's total cost when `cost` was current.
  };

  class Entry : public boost::intrusive::list_base_hook<>,
                public boost::intrusive::set_base_hook<> {
   public:
    bool is_queued() const { return flow_ != nullptr; }
    TimePoint get_expiry_time() const { return expiry_time_; }
    bool operator<(const Entry& other) const { return expiry_time_ < other.expiry_time_; }

   private:
    friend class FairQueue;

    Flow* flow_ = nullptr;
    TimePoint expiry_time_;
  };

  class Flow : public boost::intrusive::set_base_hook<> {
   public:
    Flow() = default;
    // Ordinary flows get equal shares. This one gets the fraction `share` of the total under
    // contention, however many or few others there are.
    explicit Flow(double share) : share_(share) {}

    size_t get_entry_count() const { return entries_.size(); }
    bool operator<(const Flow& other) const { return virtual_time_ < other.virtual_time_; }

   private:
    friend class FairQueue;

    boost::intrusive::list<Entry> entries_;
    Duration virtual_time_ = Duration::min();
    RecentCost recent_;
    double share_ = 0;
    bool is_suspended_ = false;
  };

  // A flow that uses less than its share saves up to `burst` of cost, for which it precedes every
  // backlogged flow.
  explicit FairQueue(Duration burst) : burst_(burst) {}

  // Entries of one flow leave in the order in which they were pushed, except that one that expires
  // before the flow's first entry precedes it.
  void push(Flow& flow, Entry& entry, TimePoint expiry_time);
  // Does nothing if `entry` is not queued.
  void remove(Entry& entry);
  void charge(Flow& flow, Duration cost);
  // For a flow that is served without queueing, so that use of an idle resource leaves no debt.
  void record_service(const Flow& flow) {
    virtual_time_ = std::max(virtual_time_, flow.virtual_time_);
  }
  // Unused capacity counts as service. Otherwise the steady users of a quiet resource would have no
  // burst left, and would wait behind the bursts of all newcomers when an overload starts.
  void record_idle_time(Duration duration) {
    virtual_time_ += duration;
    total_cost_ += duration;
  }

  // The entries of a suspended flow leave only by expiry.
  void set_suspended(Flow& flow, bool is_suspended);

  bool is_empty() const { return entries_.empty(); }
  size_t get_entry_count() const { return entries_.size(); }
  bool has_next() const { return !flows_.empty(); }
  // Whether the recent cost of `flow` is negligible, or well under both an equal share among the
  // backlogged flows and the cost of the heaviest flow.
  bool is_light(const Flow& flow) const;
  // Whether `flow` has recently used a tenth of the capacity.
  bool is_dominant(const Flow& flow) const;
  bool is_next_light() const { return has_next() && is_light(*flows_.begin()); }
  bool is_next_dominant() const { return has_next() && is_dominant(*flows_.begin()); }
  // These two need has_next.
  Entry& peek_next();
  Entry& pop_next();
  // Takes the first entry of `flow` out of turn. Null if it has none.
  Entry* pop_from_flow(Flow& flow);
  TimePoint get_next_expiry_time() const {
    return is_empty() ? TimePoint::max() : entries_.begin()->expiry_time_;
  }
  // Null if no entry has expired.
  Entry* pop_expired(TimePoint now);

 private:
  void update_flow(Flow& flow);
  Duration get_recent_cost(const RecentCost& recent) const;
  Duration get_start_time(const Flow& flow) const;

  Duration burst_;
  Duration virtual_time_{0};
  Duration total_cost_{0};
  // A moving average, over charges, of the recent cost of the flows that are not heavy.
  Duration typical_cost_{0};
  RecentCost heaviest_;                     // Over all flows.
  boost::intrusive::multiset<Flow> flows_;  // Those that have entries and are not suspended.
  boost::intrusive::multiset<Entry> entries_;
};

// Maintenance yields to users, and keeps this share of every contended resource.
inline constexpr double kMaintenanceShare = 0.1;

}  // namespace cellfs::rpc
