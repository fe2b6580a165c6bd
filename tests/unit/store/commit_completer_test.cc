#include "store/commit_completer.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

namespace cellfs::store {
namespace {

TEST(CommitCompleterTest, LightCommitsOvertakeHeavyOnesWhichKeepTheirOrder) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  std::vector<int> heavy_order;
  int light_count = 0;
  std::vector<PendingCommit> commits;
  const auto add_heavy_commit = [&](int index) {
    commits.push_back({.callback =
                           [&, index](const auto&) {
                             released.wait();
                             heavy_order.push_back(index);
                           },
                       .is_heavy = true});
  };
  const auto add_light_commit = [&] {
    commits.push_back({.callback = [&](const auto&) { ++light_count; }});
  };

  CommitCompleter completer;
  constexpr int kCount = CommitCompleter::kMinOffloadedCount;
  for (int index = 0; index < kCount; ++index) add_heavy_commit(index);
  add_light_commit();
  completer.complete_commits(commits, 1);
  add_heavy_commit(kCount);
  add_light_commit();
  completer.complete_commits(commits, 2);
  EXPECT_EQ(light_count, 2);
  EXPECT_TRUE(heavy_order.empty());

  release.set_value();
  completer.wait_for_callbacks();
  std::vector<int> expected_order(kCount + 1);
  std::iota(expected_order.begin(), expected_order.end(), 0);
  EXPECT_EQ(heavy_order, expected_order);
}

}  // namespace
}  // namespace cellfs::store
