#include "cli/replica_replacement.h"

#include "base/repeated_field.h"
#include "cli/volume_calls.h"

namespace cellfs::cli {
namespace {

using maintenance::Tool;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kCallTimeout = 5s;

// Fails once `target` has been unreachable, or unable to fetch the release, for too long.
Task<Result<>> wait_for_release(Tool& tool, const pb::VolumeEntry& entry, std::string target) {
  pb::GetReplicaState::Request request;
  request.set_volume_id(entry.id());
  TimePoint advance_time = Clock::now();
  while (true) {
    co_await tool.get_loop().sleep_for(kPollInterval);
    const auto state = co_await tool.call<pb::GetReplicaState>(target, request, kCallTimeout);
    if (state && state->release() >= entry.release()) co_return {};
    if (state && state->is_pending() && state->problem().empty()) advance_time = Clock::now();
    if (Clock::now() >= std::min(tool.get_deadline(), advance_time + kServerOutageTimeout)) {
      const std::string& cause = state ? state->problem() : state.error().message;
      co_return make_error(ErrorCode::kOutcomeUnknown, "the new copy on {} lacks release {}{}{}",
                           target, entry.release(), cause.empty() ? "" : ": ", cause);
    }
  }
}

}  // namespace

Task<Result<std::string>> replace_replica(Tool& tool, pb::VolumeEntry entry, std::string server) {
  pb::UpdateVolume::Request request;
  request.set_volume_id(entry.id());
  request.set_replaced_replica_server(server);
  std::string target;
  while (true) {
    CO_TRY_ASSIGN(const auto reply, co_await tool.get_location().write<pb::UpdateVolume>(
                                        request, tool.get_deadline()));
    for (const pb::ReplicaEntry& replica : reply.volume().replicas()) {
      const auto* previous =
          find_element(entry.replicas(), replica.server(), &pb::ReplicaEntry::server);
      const bool is_new = !replica.is_temporary() && (!previous || previous->is_temporary());
      if ((is_new && target.empty()) || (previous && previous->replaced_server() == server))
        target = replica.server();
    }
    entry = reply.volume();
    const auto* replacement =
        find_element(entry.replicas(), server, &pb::ReplicaEntry::replaced_server);
    if (!replacement || !find_element(entry.replicas(), server, &pb::ReplicaEntry::server))
      co_return target;
    CO_TRY(co_await wait_for_release(tool, entry, replacement->server()));
  }
}

}  // namespace cellfs::cli
