#include "volume/reclaim/reclaim_thread.h"

#include "base/log.h"
#include "base/periodic_thread.h"
#include "store/background_work.h"

namespace cellfs::volume {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

void ReclaimThread::start(std::string name, Step step, std::function<bool()> is_urgent) {
  thread_ = start_periodic_thread(
      std::move(name), kPollInterval,
      [this, step = std::move(step),
       is_urgent = std::move(is_urgent)](const std::stop_token& stop_token) {
        Result<bool> has_more = true;
        while (has_more.value_or(false) && !stop_token.stop_requested() && store_.check_health()) {
          store::yield_to_users();
          const std::lock_guard lock(step_mutex_);
          update_account(is_urgent);
          has_more = step();
        }
        if (!has_more)
          log_warning("reclaiming space will be retried: {}", has_more.error().message);
      });
}

Result<> ReclaimThread::run_steps(const Step& step) {
  ++waiting_caller_count_;
  Result<bool> has_more = true;
  while (has_more.value_or(false)) {
    const std::lock_guard lock(step_mutex_);
    has_more = step();
  }
  --waiting_caller_count_;
  TRY(has_more);
  return {};
}

void ReclaimThread::update_account(const std::function<bool()>& is_urgent) const {
  const store::SpaceUsage space = store_.get_space_usage();
  const bool is_awaited = waiting_caller_count_ > 0 ||
                          space.available_bytes < space.capacity_bytes / 100 ||
                          store_.get_disk_space().needs_cleaning();
  store::set_background_account(&store_.get_disk_queue(), is_awaited || (is_urgent && is_urgent())
                                                              ? sched::kUrgentAccount
                                                              : sched::kMaintenanceAccount);
}

}  // namespace cellfs::volume
