#include "volume/reclaim/volume_task_queue.h"

#include "store/background_work.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

// For the steps that share a sync.
constexpr size_t kMaxStepCount = 128;
constexpr Duration kMaxStartDelay = 20ms;

struct RunningStep {
  MutationGroup commits{1};
  Result<bool> has_more;
};

}  // namespace

void VolumeTaskQueue::start(std::string name, std::function<bool()> is_urgent) {
  thread_.start(std::move(name), [this] { return run_steps(nullptr); }, std::move(is_urgent));
}

void VolumeTaskQueue::add_task(const VolumePtr& volume, VolumeTask task) {
  const std::lock_guard lock(mutex_);
  if (volumes_.insert(volume).second) waiting_entries_.emplace_back(volume, std::move(task));
}

size_t VolumeTaskQueue::get_task_count() const {
  const std::lock_guard lock(mutex_);
  return volumes_.size();
}

Result<> VolumeTaskQueue::finish_all_tasks() { return finish_task(nullptr); }

Result<> VolumeTaskQueue::finish_task(const VolumePtr& volume) {
  return thread_.run_steps([&] { return run_steps(volume); });
}

VolumeTaskQueue::Entries VolumeTaskQueue::take_entry(const VolumePtr& volume) {
  const std::lock_guard lock(mutex_);
  const auto entry = volume ? std::ranges::find(waiting_entries_, volume, &Entry::volume)
                            : waiting_entries_.begin();
  Entries entries;
  if (entry != waiting_entries_.end()) entries.splice(entries.end(), waiting_entries_, entry);
  return entries;
}

Result<bool> VolumeTaskQueue::run_steps(const VolumePtr& volume) {
  Entries entries = take_entry(volume);
  if (entries.empty()) return false;
  // A large task waits for the log here, where it holds no lock.
  store_.wait_for_log_admission(entries.front().volume->get_state().get_maintenance_account());
  std::vector<RunningStep> steps;
  Result<> status;
  {
    std::unique_lock<FifoMutex> step_lock;
    std::optional<store::NoWaitScope> no_wait;
    if (step_mutex_ != nullptr) {
      step_lock = std::unique_lock(*step_mutex_);
      no_wait.emplace();
    }
    const TimePoint deadline = Clock::now() + kMaxStartDelay;
    while (steps.size() < entries.size()) {
      RunningStep& step = steps.emplace_back();
      step.has_more = entries.back().task(step.commits);
      if (steps.size() < kMaxStepCount && Clock::now() < deadline)
        entries.splice(entries.end(), take_entry(volume));
    }
    for (RunningStep& step : steps) {
      if (Result<> committed = step.commits.wait_for_all(); !committed)
        step.has_more = std::unexpected(std::move(committed).error());
    }
  }

  const std::lock_guard lock(mutex_);
  for (const RunningStep& step : steps) {
    if (step.has_more.value_or(false)) {
      waiting_entries_.splice(waiting_entries_.end(), entries, entries.begin());
      continue;
    }
    if (status && !step.has_more && step.has_more.error().code != ErrorCode::kNoSuchVolume)
      status = std::unexpected(step.has_more.error());
    volumes_.erase(entries.front().volume);
    entries.pop_front();
  }
  TRY(status);
  return true;
}

}  // namespace cellfs::volume
