#include "rpc/server/handshake_queue.h"

#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr TimePoint kStart(1h);

struct FakeConnection {
  bool begin_handshake() {
    if (std::ranges::count(started_indexes, index) > 0) return false;
    started_indexes.push_back(index);
    return true;
  }
  bool promote_key_exchange() const { return !has_had_turn; }

  int index;
  std::vector<int>& started_indexes;
  bool has_had_turn = false;
};

// Connection i arrives at i seconds, and connection 0 takes the only slot.
class HandshakeQueueTest : public ::testing::Test {
 protected:
  HandshakeQueueTest() {
    for (int index = 0; index < 4; ++index) {
      connections_.push_back(std::make_shared<FakeConnection>(index, started_indexes_));
      queue_.request_slot(connections_.back(), kStart + index * 1s);
    }
  }

  void finish_handshakes(int count, Duration time) {
    for (int index = 0; index < count; ++index) queue_.release_slot(kStart + time);
  }

  HandshakeQueue<FakeConnection> queue_{1};
  std::vector<int> started_indexes_;
  std::vector<std::shared_ptr<FakeConnection>> connections_;
};

TEST_F(HandshakeQueueTest, ServesInArrivalOrderWhileWaitsAreShort) {
  EXPECT_EQ(started_indexes_, std::vector{0});
  finish_handshakes(3, 4s);
  EXPECT_EQ(started_indexes_, (std::vector{0, 1, 2, 3}));
}

TEST_F(HandshakeQueueTest, ServesTheNewestFirstOnceTheOldestHasWaitedTooLong) {
  finish_handshakes(3, 4500ms);
  EXPECT_EQ(started_indexes_, (std::vector{0, 3, 2, 1}));
  EXPECT_FALSE(queue_.has_waiters());
}

TEST_F(HandshakeQueueTest, ReturnsToArrivalOrderWhenTheOldestHasClosed) {
  connections_[1].reset();
  finish_handshakes(2, 4500ms);
  EXPECT_EQ(started_indexes_, (std::vector{0, 2, 3}));
}

TEST_F(HandshakeQueueTest, ExpeditedConnectionsNeedNoSlotAndKeepTheirOrder) {
  queue_.expedite_connection(connections_[2]);
  queue_.expedite_connection(connections_[3]);
  EXPECT_EQ(started_indexes_, (std::vector{0, 2}));
  connections_[2]->has_had_turn = true;
  queue_.promote_expedited_connection();
  finish_handshakes(2, 4s);
  EXPECT_EQ(started_indexes_, (std::vector{0, 2, 3}));
  finish_handshakes(1, 4s);
  EXPECT_EQ(started_indexes_, (std::vector{0, 2, 3, 1}));
}

}  // namespace
}  // namespace cellfs::rpc
