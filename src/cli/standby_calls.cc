#include "cli/standby_calls.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/bulk_outcome.h"
#include "cli/volume_calls.h"
#include "proto/maintenance.pb.h"
#include "proto/standby.pb.h"

namespace cellfs::cli {
namespace {

using client::Consistency;

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kProbeTimeout = 10s;
constexpr size_t kChangeConcurrency = 64;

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

Task<> assign_standby(Context& context, const pb::VolumeEntry& entry, BulkOutcome& outcome) {
  pb::SetStandby::Request request;
  request.set_volume_id(entry.id());
  const auto reply =
      co_await context.location.write<pb::SetStandby>(request, Clock::now() + kServerOutageTimeout);
  if (reply) outcome.add_success(entry.name());
  if (!reply && reply.error().code != ErrorCode::kNoSuchVolume) outcome.add_failure(reply.error());
}

}  // namespace

Task<Result<>> add_missing_standbys(Context& context) {
  CO_TRY_ASSIGN(auto entries, co_await context.location.list_volumes("", Consistency::kLinearizable,
                                                                     context.get_deadline()));
  std::erase_if(entries, [](const pb::VolumeEntry& entry) { return entry.has_standby(); });
  BulkOutcome outcome;
  co_await run_concurrently(entries.size(), kChangeConcurrency, [&](size_t index) {
    return assign_standby(context, entries[index], outcome);
  });
  const Result<> result = outcome.report_failures();
  if (result) co_return {};
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "the default is on, but not every volume has a standby: {}",
                       result.error().message);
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
