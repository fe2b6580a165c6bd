#include "fileserver/standby/commit_shipper.h"

#include "unit/rpc/rpc_fixture.h"

namespace cellfs::fileserver {
namespace {

template <typename Method>
pb::MethodDeclaration declare_for_anyone() {
  pb::MethodDeclaration method = rpc::get_declaration<Method>();
  *method.mutable_roles() = rpc::kEcho.roles();
  return method;
}

// The test answers for a standby of release 0.5.0. The light send queue runs on the test's thread,
// inside wait_until.
class CommitShipperTest : public rpc::RpcTest {
 protected:
  struct Batch {
    rpc::Call call;
    pb::ShipCommits::Request request;
  };

  CommitShipperTest() {
    const pb::MethodDeclaration method = declare_for_anyone<pb::ShipCommits>();
    server_->add_raw_handler(method, [this](rpc::Call call, std::string_view payload) {
      auto request = get_value(rpc::Channel::parse_payload<pb::ShipCommits::Request>(payload));
      if (request.runs().empty()) return call.send_reply(pb::ShipCommits::Reply());
      call.mark_parked();
      const std::scoped_lock lock(mutex_);
      batches_.emplace_back(std::move(call), std::move(request));
    });
  }

  void SetUp() override { start_server(); }

  // With one commit, whose local sync has ended.
  ReplicationStreamPtr start_stream(uint64_t volume, bool is_heavy, size_t byte_count = 100) {
    ReplicationStreamPtr stream = shipper_.create_stream(VolumeId{volume}, 1, endpoint_);
    stream->mirror->make_synchronous();
    add_commit(*stream, is_heavy, byte_count);
    shipper_.start_stream(stream);
    return stream;
  }

  void add_commit(ReplicationStream& stream, bool is_heavy, size_t byte_count = 100) {
    stream.mirror->add_commit(
        std::string(byte_count, 'x'), [this](const auto&) { ++completed_count_; }, is_heavy)(1);
  }

  Batch take_batch() {
    std::optional<Batch> batch;
    wait_until([&] {
      const std::scoped_lock lock(mutex_);
      if (batches_.empty()) return false;
      batch = std::move(batches_.front());
      batches_.pop_front();
      return true;
    });
    return *std::move(batch);
  }

  // `repeated_count` of its commits are already confirmed.
  void confirm_batch(Batch batch, int repeated_count = 0) {
    pb::ShipCommits::Reply reply;
    int expected_count = completed_count_ - repeated_count;
    for (const auto& run : batch.request.runs()) {
      reply.add_errors();
      expected_count += run.commits_size();
    }
    batch.call.send_reply(reply);
    wait_until([&] { return completed_count_ == expected_count; });
  }

  std::deque<Batch> batches_;
  std::atomic<int> completed_count_ = 0;
  CommitShipper shipper_{loop_, {tls_, "7"}, [](VolumeId) {}};
};

TEST_F(CommitShipperTest, LightCommitPassesUnconfirmedHeavyOnes) {
  std::vector<ReplicationStreamPtr> streams;
  std::vector<Batch> heavy_batches;
  for (uint64_t volume = 1; volume <= 16; ++volume) {
    streams.push_back(start_stream(volume, /*is_heavy=*/true));
    EXPECT_TRUE(heavy_batches.emplace_back(take_batch()).request.is_heavy());
  }
  streams.push_back(start_stream(17, /*is_heavy=*/true));
  streams.push_back(start_stream(18, /*is_heavy=*/false));
  Batch light = take_batch();
  EXPECT_FALSE(light.request.is_heavy());
  ASSERT_EQ(light.request.runs_size(), 1);
  EXPECT_EQ(light.request.runs(0).volume_id(), 18);
  confirm_batch(std::move(light));
  EXPECT_EQ(completed_count_, 1);

  for (Batch& batch : heavy_batches) confirm_batch(std::move(batch));
  confirm_batch(take_batch());
  EXPECT_EQ(completed_count_, 18);
}

TEST_F(CommitShipperTest, VolumeKeepsItsOrderAcrossQueues) {
  const ReplicationStreamPtr stream = start_stream(1, /*is_heavy=*/false);
  Batch first = take_batch();
  add_commit(*stream, /*is_heavy=*/true);
  add_commit(*stream, /*is_heavy=*/false);
  confirm_batch(std::move(first));

  Batch second = take_batch();
  EXPECT_TRUE(second.request.is_heavy());
  EXPECT_EQ(second.request.runs(0).first_sequence(), 2);
  EXPECT_EQ(second.request.runs(0).commits_size(), 2);
  add_commit(*stream, /*is_heavy=*/false);
  confirm_batch(std::move(second));

  Batch third = take_batch();
  EXPECT_FALSE(third.request.is_heavy());
  EXPECT_EQ(third.request.runs(0).first_sequence(), 4);
  confirm_batch(std::move(third));
}

TEST_F(CommitShipperTest, SecondLightRunOverlapsTheFirstAndRepeatsIt) {
  const ReplicationStreamPtr stream = start_stream(1, /*is_heavy=*/false);
  Batch first = take_batch();
  add_commit(*stream, /*is_heavy=*/false);
  Batch second = take_batch();
  EXPECT_EQ(second.request.runs(0).first_sequence(), 1);
  EXPECT_EQ(second.request.runs(0).commits_size(), 2);

  // The third waits for either reply, and the second's confirms both commits.
  add_commit(*stream, /*is_heavy=*/false);
  confirm_batch(std::move(second));
  Batch third = take_batch();
  EXPECT_EQ(third.request.runs(0).first_sequence(), 3);
  confirm_batch(std::move(first), /*repeated_count=*/1);
  wait_until([&] { return stream->run_count == 1; });
  EXPECT_EQ(completed_count_, 2);
  confirm_batch(std::move(third));
}

TEST_F(CommitShipperTest, LargeBacklogOfLightUsersIsHeavy) {
  const ReplicationStreamPtr stream = start_stream(1, /*is_heavy=*/false, kMiB);
  Batch batch = take_batch();
  EXPECT_TRUE(batch.request.is_heavy());
  confirm_batch(std::move(batch));
}

class CreditShipperTest : public CommitShipperTest {
 protected:
  CreditShipperTest() {
    server_->add_raw_handler(declare_for_anyone<pb::ShipCommitsWithCredit>(),
                             [this](rpc::Call call, std::string_view) {
                               const std::scoped_lock lock(mutex_);
                               held_calls_.push_back(std::move(call));
                             });
  }
};

TEST_F(CreditShipperTest, SmallHeavyBatchAsksForNoCredit) {
  const ReplicationStreamPtr stream = start_stream(1, /*is_heavy=*/true, 200 * kKiB);
  confirm_batch(take_batch());
  EXPECT_EQ(get_held_count(), 0);
}

TEST_F(CreditShipperTest, UnansweredHeavyBatchIsRepeatedWithoutCredit) {
  // A loaded machine can refuse the credit, and the batch then goes without it at once.
  for (uint64_t volume = 1; get_held_count() == 0; ++volume) {
    ASSERT_LT(volume, 100);
    const ReplicationStreamPtr stream = start_stream(volume, /*is_heavy=*/true, 300 * kKiB);
    confirm_batch(take_batch());
    EXPECT_FALSE(stream->mirror->has_failed());
  }
}

}  // namespace
}  // namespace cellfs::fileserver
