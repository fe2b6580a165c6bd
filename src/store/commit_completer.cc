#include "store/commit_completer.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "runtime/event_loop.h"

namespace cellfs::store {

void CommitCompleter::complete_commits(std::vector<PendingCommit>& commits,
                                       const Result<uint64_t>& position) {
  using Group = std::pair<EventLoop*, std::vector<PendingCommit>>;
  boost::container::small_vector<Group, 16> groups;
  for (PendingCommit& commit : commits) {
    if (commit.loop == nullptr) {
      commit.callback(position);
      continue;
    }
    auto group = std::ranges::find(groups, commit.loop, &Group::first);
    if (group == groups.end()) group = groups.insert(group, {commit.loop, Group::second_type()});
    group->second.push_back(std::move(commit));
  }
  commits.clear();
  std::unique_lock lock(generation_mutex_);
  const auto generation = generation_;
  lock.unlock();
  for (auto& [loop, group] : groups) {
    loop->post([generation, position, group = std::move(group)]() mutable {
      for (PendingCommit& commit : group) commit.callback(position);
      group.clear();  // Before `generation`.
    });
  }
}

void CommitCompleter::wait_for_callbacks() {
  const std::lock_guard wait_lock(wait_mutex_);
  std::unique_lock lock(generation_mutex_);
  const std::future<void> future =
      std::exchange(generation_, std::make_shared<std::promise<void>>())->get_future();
  lock.unlock();
  future.wait();
}

}  // namespace cellfs::store
