#include "cli/standby_calls.h"

#include <algorithm>

#include "cli/volume_calls.h"
#include "proto/maintenance.pb.h"
#include "proto/placement.pb.h"
#include "proto/standby.pb.h"

namespace cellfs::cli {
namespace {

using client::Consistency;

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kProbeTimeout = 10s;
constexpr Duration kAssignmentTimeout = 5s;

Task<bool> are_servers_responsive(Context& context, const pb::VolumeEntry& entry) {
  const auto reply = co_await context.location.list_servers(Consistency::kLinearizable,
                                                            Clock::now() + kMaxPollInterval);
  co_return reply&& std::ranges::none_of(reply->servers(), [&](const pb::ServerEntry& server) {
    return server.is_unresponsive() &&
           (server.name() == entry.server() || server.name() == entry.standby().server());
  });
}

// A replaced standby cannot take over, and the database notices a failed primary only after
// seconds.
Task<Result<>> check_primary_answers(Context& context, const pb::VolumeEntry& entry) {
  CO_TRY_ASSIGN(const pb::ServerEntry primary, co_await context.find_server(entry.server()));
  const auto channel = context.open_channel({primary.name(), primary.address()});
  pb::ListStoredCopies::Request request;
  request.set_volume_id(entry.id());
  const auto reply = co_await channel->call_until_admitted<pb::ListStoredCopies>(
      request, Clock::now() + kProbeTimeout);
  if (reply) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "the standby of volume {} stays on {}, because {} does not answer: {}",
                       entry.name(), entry.standby().server(), entry.server(),
                       reply.error().message);
}

}  // namespace

Task<Result<>> wait_for_assigned_standbys(Context& context) {
  uint64_t min_count = UINT64_MAX;
  TimePoint advance_time = Clock::now();
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    const auto reply = co_await context.location.read<pb::GetProtectionStatus>(
        {}, Clock::now() + kServerOutageTimeout);
    if (!reply && reply.error().code != ErrorCode::kUnsupported) {
      co_return make_error(ErrorCode::kOutcomeUnknown, "the default is on, but {}",
                           reply.error().message);
    }
    if (!reply || !reply->status().enforces_standbys()) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "only new volumes get a standby: upgrade every location server, and "
                           "repeat the command");
    }
    const pb::VolumeSample& volumes = reply->status().without_standby();
    if (volumes.count() == 0) co_return {};
    if (volumes.count() < min_count) advance_time = Clock::now();
    min_count = std::min(min_count, volumes.count());
    if (Clock::now() >= advance_time + kAssignmentTimeout) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "the default is on, but not every volume has a standby: no other "
                           "running file server can take one of {} volumes yet, such as {}",
                           volumes.count(), volumes.names(0));
    }
    co_await context.loop.sleep_for(interval);
  }
}

Task<Result<std::string>> add_standby(Context& context, pb::VolumeEntry entry, std::string server) {
  const auto get_deadline = [&](TimePoint advance_time) {
    return context.get_deadline(advance_time - context.start_time + kServerOutageTimeout);
  };
  if (entry.standby().is_in_sync() && server != entry.standby().server())
    CO_TRY(co_await check_primary_answers(context, entry));
  TimePoint advance_time = Clock::now();
  pb::SetStandby::Request request;
  set_request_volume(request, entry);
  request.set_server(server);
  CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::SetStandby>(
                                      request, get_deadline(advance_time)));
  entry = reply.volume();
  // Lookups omit a removed volume.
  for (Duration interval = kMinPollInterval;
       !entry.standby().is_in_sync() && entry.purge_time_ns() == 0;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    if (!entry.has_standby())
      co_return make_error(ErrorCode::kConflict, "the standby of volume {} was removed",
                           entry.name());
    if (Clock::now() >= get_deadline(advance_time)) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "the standby of volume {} on {} is not in sync yet; see `cellfs status`",
                           entry.name(), entry.standby().server());
    }
    co_await context.loop.sleep_for(interval);
    const auto lookup = co_await context.location.lookup_volume(
        VolumeId{entry.id()}, Consistency::kLinearizable, get_deadline(advance_time));
    if (lookup) entry = lookup->volume();
    if (!lookup && lookup.error().code == ErrorCode::kNoSuchVolume) CO_TRY(lookup);
    if (interval == kMaxPollInterval && co_await are_servers_responsive(context, entry))
      advance_time = Clock::now();
  }
  co_return entry.standby().server();
}

}  // namespace cellfs::cli
