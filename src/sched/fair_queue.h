#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <vector>

#include "base/clock.h"

namespace cellfs::sched {

// Start-time fair queueing by cost, with an expiry time for each entry. The unit of cost belongs to
// the resource. Costs are charged afterwards, so they can be measured. The caller owns the flows
// and entries, which must outlive their time in the queue. Not thread-safe.
class FairQueue {
 public:
  class Flow;

  class Entry : public boost::intrusive::list_base_hook<>,
                public boost::intrusive::set_base_hook<> {
   public:
    bool is_queued() const { return flow_ != nullptr; }
    Flow* get_flow() const { return flow_; }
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
    // Flows get equal shares, but this one at least the fraction `minimum_share` of the total.
    explicit Flow(double minimum_share) : minimum_share_(minimum_share) {}

    // Only for a flow that has one already.
    void set_minimum_share(double share) { minimum_share_ = share; }
    size_t get_entry_count() const { return entries_.size(); }
    bool is_suspended() const { return is_suspended_; }
    bool operator<(const Flow& other) const { return start_time_ < other.start_time_; }

   private:
    friend class FairQueue;

    boost::intrusive::list<Entry> entries_;
    int64_t start_time_ = 0;  // In virtual time, like finish_time_.
    int64_t finish_time_ = 0;
    int64_t due_cost_ = 0;  // The queue's total cost at which the flow falls under minimum_share_.
    double minimum_share_ = 0;
    bool is_suspended_ = false;
  };

  // Among the flows with savings.
  enum class Order {
    kArrival,  // Light ones first.
    kUsage,    // The largest savings first.
  };

  // A flow that uses less than its share saves up to `burst`, and precedes those without savings.
  explicit FairQueue(int64_t burst, Order order = Order::kArrival) : burst_(burst), order_(order) {}

  void push(Flow& flow, Entry& entry, TimePoint expiry_time = TimePoint::max());
  // Lets the queued `entry` precede the others of its flow.
  static void move_to_front(Entry& entry);
  // Does nothing if `entry` is not queued.
  void remove(Entry& entry);
  void charge(Flow& flow, int64_t cost);
  // For a `cost` that `flow` has incurred outside this queue, at any time since its last charge.
  void charge_external_cost(Flow& flow, int64_t cost);
  // Makes `flow` follow the light ones, whatever it has saved.
  void mark_heavy(Flow& flow);
  // Unused capacity repays every flow's debt.
  void record_idle_capacity(int64_t cost) { virtual_time_ += cost; }
  // The entries of a suspended flow leave only by expiry.
  void set_suspended(Flow& flow, bool is_suspended);

  bool is_empty() const { return entry_count_ == 0; }
  size_t get_entry_count() const { return entry_count_; }
  size_t get_waiting_flow_count() const { return flows_.size(); }
  // Whether `flow` has at least half of its burst left.
  bool is_light(const Flow& flow) const { return flow.finish_time_ < virtual_time_ + burst_ / 2; }
  bool is_under_minimum_share(const Flow& flow) const {
    return flow.minimum_share_ > 0 && flow.due_cost_ <= total_cost_;
  }

  bool has_next() const { return !flows_.empty(); }
  // These three need has_next.
  bool is_next_light() { return is_light(get_next_flow()); }
  Entry& peek_next() { return get_next_flow().entries_.front(); }
  Entry& pop_next();

  TimePoint get_next_expiry_time() const {
    return expiring_entries_.empty() ? TimePoint::max() : expiring_entries_.begin()->expiry_time_;
  }
  // Null if no entry has expired.
  Entry* pop_expired(TimePoint now);

 private:
  Flow& get_next_flow();
  void update_flow(Flow& flow);
  void insert_flow(Flow& flow);
  void set_finish_time(Flow& flow, int64_t time);

  int64_t burst_;
  Order order_;
  int64_t virtual_time_ = 0;
  int64_t total_cost_ = 0;
  int64_t undivided_cost_ = 0;  // The part of it that has not advanced the virtual time yet.
  size_t entry_count_ = 0;
  boost::intrusive::multiset<Flow> flows_;  // Those that have entries and are not suspended.
  std::vector<Flow*> reserved_flows_;       // Those of flows_ that have a minimum share.
  boost::intrusive::multiset<Entry> expiring_entries_;
};

}  // namespace cellfs::sched
