#include "sched/cpu_gate.h"

#include <utility>

namespace cellfs::sched {

void CpuGate::add_backlog(Duration change, bool is_light) {
  total_.backlog += change;
  if (is_light) light_.backlog += change;
}

void CpuGate::record_usage(UserFlow& flow, Duration total_time) {
  if (total_time > flow.charged_time)
    queue_.charge_external_cost(flow, (total_time - flow.charged_time) / 1ns);
  // An estimate whose calls never came expires.
  flow.charged_time = std::clamp(flow.charged_time, total_time, total_time + kLoopBurst);
}

void CpuGate::record_light_wait(Duration wait, TimePoint now) {
  update_heavy_share(now);
  ++light_count_;
  if (wait > kTargetLoopDelay) ++late_count_;
}

void CpuGate::update_heavy_share(TimePoint now) {
  const Duration elapsed = now - sample_start_time_;
  if (elapsed < kLoopSampleInterval) return;
  // A reduction of a share that is not used would have no effect.
  const double used_share =
      std::min(heavy_share_, to_seconds(heavy_cpu_time_) / to_seconds(elapsed));
  heavy_share_ =
      100 * late_count_ > light_count_
          ? std::max(kHeavyShareBackoff * used_share, kMinHeavyLoopShare)
          : std::min(heavy_share_ + kHeavyShareGrowthPerSecond * to_seconds(elapsed), 1.0);
  sample_start_time_ = now;
  heavy_cpu_time_ = 0s;
  light_count_ = late_count_ = 0;
}

std::optional<CpuGate::Admission> CpuGate::pop_admission(TimePoint now) {
  if (!queue_.has_next()) {
    // Otherwise the grants for a steady user's writes would add up to a debt on an idle server.
    if (now > total_.free_time)
      queue_.record_idle_capacity((now - std::exchange(total_.free_time, now)) / 1ns);
    return std::nullopt;
  }
  FairQueue::Flow& flow = *queue_.peek_next().get_flow();
  const bool is_light = queue_.is_light(flow);
  if (!(is_light || queue_.is_under_minimum_share(flow) ? light_ : total_).is_open(now))
    return std::nullopt;
  return Admission{queue_.pop_next(), flow, is_light};
}

void CpuGate::charge_admission(const Admission& admission, Duration cpu_time, TimePoint now) {
  queue_.charge(admission.flow, cpu_time / 1ns);
  if (&admission.flow != &maintenance_flow_)
    static_cast<UserFlow&>(admission.flow).charged_time += cpu_time;
  if (admission.is_light) {
    light_.free_time = std::max(light_.free_time, now) + cpu_time;
  } else {
    update_heavy_share(now);
    heavy_cpu_time_ += cpu_time;
    cpu_time = std::chrono::duration_cast<Duration>(cpu_time / heavy_share_);
  }
  total_.free_time = std::max(total_.free_time, now) + cpu_time;
}

}  // namespace cellfs::sched
