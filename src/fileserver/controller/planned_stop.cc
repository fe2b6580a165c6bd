// How a ControllerHost prepares a planned stop. The planner starts the handovers, and the primaries
// evict this server's standbys, once the database says that it is stopping.
#include "base/log.h"
#include "fileserver/controller/controller_host.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kCheckInterval = 20ms;
// For an answer of the database, of the planner or of a primary. In a stop of the whole cell, there
// may be none.
constexpr Duration kReactionTimeout = 1s;
// A handover first waits for the leases of absent clients.
constexpr Duration kHandoverTimeout = 6s;

}  // namespace

Task<> ControllerHost::prepare_stop() {
  const auto has_other_copies = [](const auto& item) {
    const auto& entry = item.second.local.entry;
    return entry && (entry->has_standby() || !entry->replicas().empty());
  };
  if (std::ranges::none_of(volumes_, has_other_copies)) co_return;
  const TimePoint start_time = Clock::now();
  const Completion<bool> registered;
  Timer timer(context_.loop);
  timer.start_at(start_time + kReactionTimeout, [registered] { registered.set_value(false); });
  spawn_task(location_.register_stop(), [registered](const auto&) { registered.set_value(true); });
  if (!co_await registered) co_return;

  StopProgress progress = measure_stop_progress();
  for (TimePoint progress_time = Clock::now(); progress.pending_count > 0;) {
    co_await context_.loop.sleep_for(kCheckInterval);
    const StopProgress previous = std::exchange(progress, measure_stop_progress());
    if (progress.pending_count < previous.pending_count) progress_time = Clock::now();
    if (Clock::now() >
        progress_time + (progress.has_handover ? kHandoverTimeout : kReactionTimeout))
      break;
  }
  log_info("prepared the stop in {} ms; {} handovers or evictions are missing",
           to_milliseconds(Clock::now() - start_time), progress.pending_count);
}

ControllerHost::StopProgress ControllerHost::measure_stop_progress() const {
  const std::set<std::string>& stopping = context_.peers.get_stopping_servers();
  StopProgress progress{.pending_count = announcement_count_,
                        .has_handover = announcement_count_ > 0};
  for (const auto& [id, volume] : volumes_) {
    const auto& entry = volume.local.entry;
    if (!entry || !entry->standby().is_in_sync()) {
      progress.pending_count +=
          volume.mirrored && !(entry && entry->server() == context_.self.name);
    } else if (entry->server() == context_.self.name) {
      progress.pending_count += volume.mirrored && !stopping.contains(entry->standby().server());
      progress.has_handover |= entry->job().is_handover();
    } else if (entry->standby().server() == context_.self.name) {
      progress.pending_count += !stopping.contains(entry->server());
    }
  }
  return progress;
}

}  // namespace cellfs::fileserver
