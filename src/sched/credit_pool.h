#pragma once

#include <atomic>
#include <map>
#include <string>

#include "base/ids.h"
#include "sched/credits.h"
#include "sched/fair_queue.h"
#include "sched/sole_user.h"

namespace cellfs::sched {

// Bounds what all connections of a server have in flight, in both directions, and divides it by
// class, then user, then connection. The backlog therefore waits in the clients and in the server,
// not in the network. Not thread-safe, except where noted.
class CreditPool {
  struct User;
  struct Route;

 public:
  // One connection. It must leave the pool before it is destroyed.
  class Member : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // These may run beside any method for other members.
    Credits get_allowance() const;  // The speculative credit.
    bool has_spare_capacity() const { return !was_delayed_ && get_allowance().call_count > 0; }
    bool is_over_share() const { return user_->is_over_share; }
    void record_activity(TimePoint now) const { pool_->sole_user_.record_activity(route_, now); }
    // Returns the new total of the member's user. See CpuGate::record_usage.
    Duration add_contended_cpu_time(Duration time) const {
      return Duration(route_->user_queue.user->contended_cpu_time_ns += time / 1ns);
    }

   private:
    friend class CreditPool;

    CreditPool* pool_ = nullptr;
    User* user_ = nullptr;  // That of route_, or maintenance.
    Route* route_ = nullptr;
    Credits demand_;
    int64_t announced_bytes_ = 0;
    int64_t output_bytes_ = 0;
    int64_t mean_reply_bytes_ = 0;
    bool was_delayed_ = false;     // Whether its last report had to wait for the link.
    bool awaits_replies_ = false;  // See must_await_replies.
    Grant granted_;
  };

  struct MemberGrant {
    Member* member;
    Grant grant;
  };

  // `address` is that of the client's machine.
  void add_member(Member& member, PrincipalId user, const std::string& address);
  void remove_member(Member& member, TimePoint now);

  // Returns a grant for which the member need not wait.
  std::optional<Grant> apply_report(Member& member, const CreditReport& report, TimePoint now);
  // Call it until it is empty after every change, and each kProbeInterval while has_waiters.
  std::optional<MemberGrant> take_grant(TimePoint now);

  bool has_waiters() const { return queue_.has_next() || !blocked_queues_.empty(); }
  // Those who wait for the link. Maintenance counts as one.
  size_t get_waiting_user_count() const { return queue_.get_waiting_flow_count(); }
  const LinkWindow& get_link_window() const { return link_window_; }

 private:
  using MemberList = boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>>;
  using WaitQueueHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // The waiting members of one route and class.
  struct WaitQueue : FairQueue::Entry {
    Route* route = nullptr;
    User* user = nullptr;
    MemberList transfers;  // They finish calls that have begun, before any new call begins.
    MemberList callers;
    WaitQueueHook blocked_hook;
    WaitQueueHook transfer_hook;
  };

  // One user's connections from one machine, whose path may have a queue of its own.
  struct Route {
    PrincipalId user{};
    std::string address;
    size_t member_count = 0;
    LinkWindow window{LinkWindow::Scope::kRoute};
    TimePoint unanswered_probe_time = TimePoint::max();  // The first since a confirmation.
    WaitQueue user_queue;
    WaitQueue maintenance_queue;
  };

  struct User {
    FairQueue::Flow flow;
    std::atomic<int64_t> member_count = 0;
    std::atomic<bool> is_over_share = false;
    std::atomic<int64_t> contended_cpu_time_ns = 0;
    int transfer_queue_count = 0;
    std::map<std::string, Route> routes;
  };

  static WaitQueue& get_wait_queue(const Member& member);
  void assign_user(Member& member, User* user, TimePoint now);
  void update_member(Member& member, TimePoint now);
  void update_wait_queue(WaitQueue& wait_queue, TimePoint now);
  void set_transferring(WaitQueue& wait_queue, bool is_transferring);
  // Whether new calls of `member` would add to too many waiting replies.
  bool must_await_replies(const Member& member) const;
  void apply_confirmation(Route& route, const Confirmation& confirmation, TimePoint now);
  void update_sole_user(Route& route, TimePoint now);
  bool can_bypass_queue(const Member& member, TimePoint now) const;
  Grant issue_grant(Member& member, LinkWindow& window, TimePoint now);
  Probe start_probe(Route& route, TimePoint now);
  static bool has_transfer(const Member& member);
  // Whether the speculative calls of `member` could delay any other member.
  bool is_contended(const Member& member) const;

  std::map<PrincipalId, User> users_;
  User maintenance_{.flow = FairQueue::Flow(kMaintenanceLinkShare)};
  FairQueue queue_{kLinkBurstBytes};
  // Those with waiters whose route's window is full.
  boost::intrusive::list<
      WaitQueue, boost::intrusive::member_hook<WaitQueue, WaitQueueHook, &WaitQueue::blocked_hook>,
      boost::intrusive::constant_time_size<false>>
      blocked_queues_;
  TimePoint next_unblock_time_;
  // The scheduled wait queues that have transfers, oldest first.
  boost::intrusive::list<
      WaitQueue, boost::intrusive::member_hook<WaitQueue, WaitQueueHook, &WaitQueue::transfer_hook>,
      boost::intrusive::constant_time_size<false>>
      transfer_queues_;
  int transferring_user_count_ = 0;
  int64_t waiting_output_bytes_ = 0;

  LinkWindow link_window_{LinkWindow::Scope::kLink};
  LinkWindow light_window_{&link_window_};
  TimePoint next_extra_probe_time_;

  alignas(64) std::atomic<int64_t> member_count_ = 0;
  std::atomic<bool> is_link_slow_ = false;
  std::atomic<bool> is_congested_ = false;
  SoleUserDetector sole_user_;
};

}  // namespace cellfs::sched
