#include "cli/name_change.h"

#include <algorithm>
#include <vector>

#include "base/repeated_field.h"
#include "proto/maintenance.pb.h"

namespace cellfs::cli {
namespace {

constexpr Duration kServerTimeout = 30s;
constexpr Duration kAttemptTimeout = 10s;  // Covers a lease.
// A server that the volume has left stays busy, so the volume is then looked up again.
constexpr Duration kBusyTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;

// Stores an error in `result`, unless that is null.
Task<> call_server(Context& context, const pb::ServerEntry& server,
                   const pb::AwaitNameChange::Request& request, TimePoint deadline,
                   Result<>* result) {
  const auto channel = context.open_channel({server.name(), server.address()});
  // The caller repeats only a call that has a `result`, so the others retry until `deadline`.
  const TimePoint retry_deadline = result != nullptr ? Clock::now() + kBusyTimeout : deadline;
  const auto reply =
      co_await channel->call_until_admitted<pb::AwaitNameChange>(request, deadline, retry_deadline);
  if (!reply && result != nullptr) *result = add_context(reply.error(), server.name());
}

// A lookup omits removed volumes.
Task<Result<pb::VolumeEntry>> fetch_entry(Context& context, uint64_t id, TimePoint deadline) {
  const auto lookup = co_await context.location.lookup_volume(
      VolumeId{id}, client::Consistency::kLinearizable, deadline);
  if (lookup) co_return lookup->volume();
  if (lookup.error().code == ErrorCode::kNoSuchVolume) {
    pb::ListVolumes::Request request;
    request.set_after_id(id - 1);
    request.set_selects_removed(true);
    request.set_requires_linearizable(true);
    const auto page = co_await context.location.read<pb::ListVolumes>(request, deadline);
    if (page && !page->volumes().empty() && page->volumes(0).id() == id) co_return page->volumes(0);
  }
  co_return std::unexpected(lookup.error());
}

// Looks the servers up anew, because a move or a failover may have ended.
Task<Result<>> await_servers(Context& context, pb::VolumeEntry volume, NameChange change,
                             TimePoint deadline) {
  const auto current = co_await fetch_entry(context, volume.id(), deadline);
  if (current) volume = *current;
  if (volume.server().empty()) CO_TRY(current);
  CO_TRY_ASSIGN(const auto reply,
                co_await context.location.list_servers(client::Consistency::kAnyMember, deadline));
  pb::AwaitNameChange::Request request;
  request.set_volume_id(volume.id());
  request.set_generation(volume.generation());
  request.set_includes_releases(change == NameChange::kNameRemoved && volume.release() > 0);
  request.set_changes_only_settings(change == NameChange::kSettingsOnly);

  Result<> result;
  std::vector<Task<>> calls;
  for (const pb::ServerEntry& server : reply.servers()) {
    const auto* store = find_element(server.stores(), volume.store_id(), &pb::StoreEntry::store_id);
    if (store != nullptr && store->is_retired()) continue;
    // A volume without contents gets its settings when it is restored.
    if (change == NameChange::kSettingsOnly && volume.store_id() == 0) continue;
    if (server.name() == volume.server() ||
        (server.name() == volume.job().target_server() &&
         (change != NameChange::kSettingsOnly || !server.is_unresponsive()))) {
      calls.push_back(call_server(context, server, request, deadline, &result));
    } else if (request.includes_releases() && !server.is_unresponsive() &&
               find_element(volume.replicas(), server.name(), &pb::ReplicaEntry::server) !=
                   nullptr) {
      // A copy that does not answer is allowed to be stale.
      calls.push_back(call_server(context, server, request, deadline, nullptr));
    }
  }
  co_await wait_for_all(std::move(calls));
  co_return result;
}

}  // namespace

Task<Result<>> await_name_change(Context& context, pb::VolumeEntry volume, NameChange change) {
  const TimePoint deadline =
      context.get_deadline(Clock::now() - context.start_time + kServerTimeout);
  std::string cause;
  while (true) {
    const Result<> result = co_await await_servers(
        context, volume, change, std::min(deadline, Clock::now() + kAttemptTimeout));
    if (result) co_return {};
    // The deadline can end the last attempt before it reaches the server that fails.
    if (cause.empty() || Clock::now() < deadline) cause = result.error().message;
    if (Clock::now() + kRetryDelay >= deadline) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "the change of volume {} is committed, but mounts may use its former "
                           "{} until its server learns of it: {}",
                           volume.id(), change == NameChange::kSettingsOnly ? "settings" : "path",
                           cause);
    }
    co_await context.loop.sleep_for(kRetryDelay);
  }
}

}  // namespace cellfs::cli
