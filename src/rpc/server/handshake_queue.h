#pragma once

#include <deque>
#include <memory>

#include "base/clock.h"

namespace cellfs::rpc {

// Limits the number of concurrent handshakes, and orders the connections that wait for a slot.
// Connection::begin_handshake takes the slot, or returns false if it no longer needs one.
// Connection::promote_key_exchange gives it the next turn, or returns false if it has had its
// first.
template <typename Connection>
class HandshakeQueue {
 public:
  // Once the oldest has waited this long, the newest gets the next slot, so that a backlog of
  // clients that never finish their handshakes cannot lock others out.
  static constexpr Duration kMaxFifoWait = 3s;

  explicit HandshakeQueue(size_t slot_count) : free_slot_count_(slot_count) {}

  void request_slot(std::weak_ptr<Connection> connection, TimePoint now) {
    waiters_.push_back({std::move(connection), now});
    assign_slots(now);
  }

  // Lets `connection` precede all that are not expedited, if necessary beyond the limit of slots.
  void expedite_connection(std::weak_ptr<Connection> connection) {
    expedited_.push_back(std::move(connection));
    promote_expedited_connection();
  }

  // Call it after each turn of a handshake. Only the oldest is promoted: each client that connects
  // can cause further ones to be expedited, which would overtake it for the whole storm.
  void promote_expedited_connection() {
    for (; !expedited_.empty(); expedited_.pop_front()) {
      const auto connection = expedited_.front().lock();
      if (!connection) continue;
      if (connection->begin_handshake()) --free_slot_count_;
      if (connection->promote_key_exchange()) return;
    }
  }

  void release_slot(TimePoint now) {
    ++free_slot_count_;
    promote_expedited_connection();
    assign_slots(now);
  }

  bool has_waiters() const { return !waiters_.empty(); }

 private:
  struct Waiter {
    std::weak_ptr<Connection> connection;
    TimePoint request_time;
  };

  void assign_slots(TimePoint now) {
    while (free_slot_count_ > 0 && has_waiters()) {
      auto connection = waiters_.front().connection.lock();
      if (connection && now - waiters_.front().request_time > kMaxFifoWait) {
        connection = waiters_.back().connection.lock();
        waiters_.pop_back();
      } else {
        waiters_.pop_front();
      }
      if (connection && connection->begin_handshake()) --free_slot_count_;
    }
  }

  int64_t free_slot_count_;
  std::deque<Waiter> waiters_;
  std::deque<std::weak_ptr<Connection>> expedited_;
};

}  // namespace cellfs::rpc
