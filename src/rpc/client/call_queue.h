#pragma once

#include <array>
#include <list>

#include "rpc/client/pending_call.h"
#include "rpc/frame_queue.h"
#include "sched/credit_balance.h"

namespace cellfs::rpc {

// A call that is not sent yet. Without a frame, it stands for a caller that waits for credit, and
// its callback gets an empty reply when the call can be made.
struct QueuedCall {
  bool is_reservation() const { return frame.is_empty(); }

  PendingCall call;
  FrameHeader header;
  Buffer frame;
  TimePoint queue_time;
  // Whether it is refused while the server has queued the handshake, although it needs no credit.
  bool is_client_lease_call = false;
};

// The calls of a Channel that wait for a connection or for credit. Priority calls overtake all
// others, and those with small or medium requests overtake large ones. No I/O or clock, and not
// thread-safe.
class CallQueue {
 public:
  bool is_empty() const { return size_ == 0; }
  bool is_full() const;
  // Whether callers like that of `header` have been refused, and still wait for credit.
  bool has_reservations(const FrameHeader& header) const {
    return !queues_[get_queue_index(header)].reservations.empty();
  }
  bool has_reservations() const {
    return std::ranges::any_of(queues_,
                               [](const Queue& queue) { return !queue.reservations.empty(); });
  }
  bool has_calls_before(const FrameHeader& header) const {
    return has_reservations(header) || !queues_[get_queue_index(header)].calls.empty();
  }

  // `output` is the connection's.
  bool can_send(const FrameHeader& header, const FrameQueue& output) const;
  void record_send(const FrameHeader& header);
  void push(QueuedCall queued);
  std::optional<QueuedCall> pop_sendable(const FrameQueue& output);
  // Removes the calls that have waited for credit since before `time`, if the server is busy.
  std::list<QueuedCall> pop_withheld(TimePoint time);
  // Lowers `next_deadline` to that of the remaining calls.
  std::list<QueuedCall> pop_expired(TimePoint now, TimePoint& next_deadline);
  std::list<QueuedCall> pop_all(bool keeps_reservations);
  TimePoint get_oldest_queue_time() const;  // Of those that pop_withheld removes.

  void set_limit(const sched::Credits& limit) { balance_.set_limit(limit); }
  // Only the server decides that calls are refused, so a silent one does not look busy.
  void set_server_busy(bool is_busy) { is_server_busy_ = is_busy; }
  // While the server's grant is fresh, a large request may begin without credit for all of it.
  // Otherwise thousands of uploads could begin at once, on speculative credit.
  void set_grant_fresh(bool is_fresh) { is_grant_fresh_ = is_fresh; }
  // For FrameQueue::raise_limit.
  int64_t get_byte_limit() const {
    return std::min(balance_.get_limit().byte_count, balance_.get_used().byte_count);
  }
  std::optional<sched::Credits> update_demand(bool has_output) {
    return balance_.update_demand(backlog_, has_output);
  }
  void reset_credits() {
    balance_ = {};
    is_server_busy_ = true;
  }

 private:
  struct Queue {
    std::list<QueuedCall> reservations;  // Older than `calls`.
    std::list<QueuedCall> calls;
  };

  static size_t get_queue_index(const FrameHeader& header);
  void count_call(const QueuedCall& queued, int change);

  std::array<Queue, 3> queues_;
  size_t size_ = 0;
  sched::Credits backlog_;
  sched::CreditBalance balance_;
  bool is_grant_fresh_ = false;
  bool is_server_busy_ = true;  // So is one that has queued the handshake.
};

}  // namespace cellfs::rpc
