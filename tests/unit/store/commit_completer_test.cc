#include "store/commit_completer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <optional>

#include "runtime/event_loop.h"

namespace cellfs::store {
namespace {

using testing::ElementsAre;

class CommitCompleterTest : public testing::Test {
 protected:
  void add_commit(int index, EventLoop* loop) {
    commits_.push_back(
        {.callback = [this, index](const auto&) { order_.push_back(index); }, .loop = loop});
  }

  static void run_posted_tasks(EventLoop& loop) {
    loop.stop();
    loop.run();
  }

  CommitCompleter completer_;
  std::vector<PendingCommit> commits_;
  std::vector<int> order_;
};

TEST_F(CommitCompleterTest, StalledLoopDelaysOnlyItsOwnCommitsWhichKeepTheirOrder) {
  EventLoop stalled_loop;
  EventLoop loop;
  add_commit(1, &stalled_loop);
  add_commit(2, &loop);
  add_commit(3, nullptr);
  add_commit(4, &stalled_loop);
  completer_.complete_commits(commits_, 1);
  add_commit(5, &stalled_loop);
  add_commit(6, &loop);
  completer_.complete_commits(commits_, 2);
  EXPECT_THAT(order_, ElementsAre(3));
  run_posted_tasks(loop);
  EXPECT_THAT(order_, ElementsAre(3, 2, 6));
  run_posted_tasks(stalled_loop);
  EXPECT_THAT(order_, ElementsAre(3, 2, 6, 1, 4, 5));
}

TEST_F(CommitCompleterTest, EveryWaiterWaitsForThePostedCallbacks) {
  EventLoop loop;
  add_commit(1, &loop);
  completer_.complete_commits(commits_, 1);
  std::vector<std::future<void>> waits(2);
  for (auto& wait : waits) {
    wait = std::async(std::launch::async, [this] { completer_.wait_for_callbacks(); });
    EXPECT_EQ(wait.wait_for(50ms), std::future_status::timeout);
  }
  run_posted_tasks(loop);
  for (auto& wait : waits) wait.get();
  EXPECT_THAT(order_, ElementsAre(1));
}

TEST_F(CommitCompleterTest, DestroyedLoopEndsTheWait) {
  std::optional<EventLoop> loop(std::in_place);
  add_commit(1, &*loop);
  completer_.complete_commits(commits_, 1);
  loop.reset();
  completer_.wait_for_callbacks();
  EXPECT_TRUE(order_.empty());
}

}  // namespace
}  // namespace cellfs::store
