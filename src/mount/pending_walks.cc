#include "mount/pending_walks.h"

#include "mount/state.h"
#include "mount/thread_state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kRepeatedWalkPollInterval = 1ms;
constexpr Duration kStallPollInterval = PathWalkRestarts::kMaxPathWalkDuration / 4;

// The wait for a FUSE reply is the only interruptible one in a path walk. The thread can enter or
// leave it while its state is read.
bool may_be_in_path_walk(pid_t thread_id, ProgressCheck& check) {
  if (is_awaiting_fuse_reply(thread_id)) return true;
  const ThreadProgress progress = check.read_progress(thread_id);
  return progress == ThreadProgress::kPreempted || progress == ThreadProgress::kBlocked ||
         is_awaiting_fuse_reply(thread_id);
}

}  // namespace

Task<> await_repeated_walks(MountState& mount, VolumeId volume, TimePoint deadline) {
  while (Clock::now() < deadline &&
         mount.kernel_cache.path_walk_restarts.has_repeated_walk(volume, Clock::now())) {
    co_await mount.loop.sleep_for(kRepeatedWalkPollInterval);
  }
}

Task<> watch_stalled_walks(MountState& mount) {
  PathWalkRestarts& restarts = mount.kernel_cache.path_walk_restarts;
  std::map<pid_t, ProgressCheck> checks;
  std::set<pid_t> finished_thread_ids;
  for (bool has_stalled_walk = true; has_stalled_walk && !mount.shutdown.is_cancelled();) {
    co_await client::sleep_until(mount.loop, Clock::now() + kStallPollInterval, &mount.shutdown);
    has_stalled_walk = false;
    for (const pid_t thread_id : restarts.list_spanning_threads(Clock::now())) {
      if (finished_thread_ids.contains(thread_id) ||
          !may_be_in_path_walk(thread_id, checks[thread_id])) {
        finished_thread_ids.insert(thread_id);
        continue;
      }
      restarts.record_stall(thread_id, Clock::now());
      has_stalled_walk = true;
    }
  }
}

}  // namespace cellfs::mount
