// What readers see between a commit's sync and its completion.
#include <future>
#include <latch>
#include <thread>

#include "runtime/event_loop.h"
#include "unit/volume/volume_fixture.h"
#include "volume/mirrored_commit.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

class CompletionTest : public VolumeFixture {
 protected:
  std::future<void> overwrite_file(InodeId file, const std::string& data, EventLoop* loop) {
    return run_until_synced(
        [=](Transaction& transaction) { return transaction.write_file(file, 0, data); }, loop);
  }

  // The future is ready once the mutation has completed.
  std::future<void> run_until_synced(const TransactionHook& body, EventLoop* loop) {
    store::Store& store = volume_->get_state().get_store();
    std::promise<void> promise;
    std::future<void> completion = promise.get_future();
    volume_->get_state().mutate(
        {.body = [=, this](Transaction& transaction) -> Result<std::string> {
           TRY(body(transaction));
           has_run_ = true;
           return {};
         },
         .on_done =
             [promise = std::move(promise)](const Result<Commit>& commit) mutable {
               EXPECT_OK(commit);
               promise.set_value();
             },
         .completion_loop = loop},
        ReadMode::kBlocking);
    while (!has_run_.exchange(false)) std::this_thread::yield();
    // A second commit of the store follows the write, even if a worker was still submitting that.
    for (int count = 0; count < 2; ++count) EXPECT_OK(store.commit_and_wait({}));
    return completion;
  }

  std::string read_file(InodeId file) { return get_value(read_whole_file(get_reader(), file)); }

  std::atomic<bool> has_run_ = false;
};

TEST_F(CompletionTest, CommitsFromDifferentLoopsArePublishedInOrder) {
  const InodeId file = create_file("file", "0");
  EventLoop first_loop;
  LoopThread second_loop("second");
  std::future<void> first = overwrite_file(file, "1", &first_loop);
  std::future<void> second = overwrite_file(file, "2", &second_loop.get_loop());
  std::future<void> third = overwrite_file(file, "3", nullptr);
  EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(read_file(file), "0");

  std::jthread thread([&] { first_loop.run(); });
  first.get();
  third.get();
  EXPECT_EQ(read_file(file), "3");
  first_loop.stop();
  thread.join();

  // Without pending commits, the volume no longer depends on the first loop.
  overwrite_file(file, "4", &second_loop.get_loop()).get();
  EXPECT_EQ(read_file(file), "4");
}

TEST_F(CompletionTest, CommitsArePublishedInOrderAcrossTheEndOfAMirror) {
  const InodeId file = create_file("file", "0");
  const auto mirror = std::make_shared<CommitMirror>([] {}, /*id=*/1);
  mutate([&](Transaction& transaction) { return attach_mirror(transaction, mirror); });
  EventLoop first_loop;
  LoopThread second_loop("second");

  // The first loop stalls between a commit and a mutation without changes, which is in the mirror.
  std::future<void> first = overwrite_file(file, "1", &first_loop);
  std::latch has_stalled(1);
  std::latch may_resume(1);
  first_loop.post([&] {
    has_stalled.count_down();
    may_resume.wait();
  });
  std::future<void> unchanged =
      run_until_synced([](Transaction&) { return Result<>(); }, &first_loop);
  const std::jthread thread([&] { first_loop.run(); });
  has_stalled.wait();

  std::future<void> second = overwrite_file(file, "2", &second_loop.get_loop());
  run_blocking(second_loop.get_loop(), second_loop.get_loop().sleep_for(0s));
  mirror->detach(/*is_acknowledgeable=*/true);
  std::future<void> third = overwrite_file(file, "3", &second_loop.get_loop());
  run_blocking(second_loop.get_loop(), second_loop.get_loop().sleep_for(0s));
  may_resume.count_down();
  for (std::future<void>* completion : {&first, &unchanged, &second, &third}) completion->get();
  EXPECT_EQ(read_file(file), "3");
  first_loop.stop();
}

TEST_F(CompletionTest, CleanerKeepsDataUntilTheStandbyConfirmsItsReplacement) {
  const std::string old_data = make_random_data(200 * kKiB);
  const InodeId file = create_file("file", old_data);
  ASSERT_OK(partition_->reclaim_space());
  const auto mirror = std::make_shared<CommitMirror>([] {}, /*id=*/1);
  mutate([&](Transaction& transaction) { return attach_mirror(transaction, mirror); });
  ASSERT_OK(partition_->reclaim_space());
  mirror->make_synchronous();

  const std::string new_data = make_random_data(old_data.size());
  std::future<void> write = overwrite_file(file, new_data, nullptr);
  auto cleaning = std::async(std::launch::async, [this] { return partition_->reclaim_space(); });
  cleaning.wait_for(1s);
  const Result<std::string> data = read_whole_file(get_reader(), file);
  mirror->detach(/*is_acknowledgeable=*/true);
  EXPECT_OK(cleaning.get());
  write.get();
  ASSERT_OK(data);
  EXPECT_TRUE(*data == old_data);
  EXPECT_TRUE(read_file(file) == new_data);
}

}  // namespace
}  // namespace cellfs::volume
