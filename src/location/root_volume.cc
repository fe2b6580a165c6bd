#include "location/root_volume.h"

#include "base/log.h"
#include "base/random.h"

namespace cellfs::location {
namespace {

constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;

pb::CreateVolumes::Request make_request(const std::string& server) {
  pb::CreateVolumes::Request request;
  request.mutable_request_id()->set_client_id(generate_random_id());
  pb::NewVolume& volume = *request.add_volumes();
  volume.set_name(kRootVolumeName);
  volume.set_server(server);
  return request;
}

// The policy comes first, because the root volume ends the attempts.
Task<Result<>> initialize_cell(DatabaseService& service, auth::Identity owner, std::string server,
                               bool is_protected) {
  const TimePoint deadline = Clock::now() + kAttemptTimeout;
  if (is_protected) {
    pb::SetStandbyDefault::Request request;
    request.mutable_request_id()->set_client_id(generate_random_id());
    request.set_is_enabled(true);
    CO_TRY(co_await service.write<pb::SetStandbyDefault>(owner, request, deadline));
  }
  CO_TRY(co_await service.write<pb::CreateVolumes>(owner, make_request(server), deadline));
  co_return {};
}

}  // namespace

Task<> create_root_volume(Consensus& consensus, StateMachine& state_machine,
                          DatabaseService& service, std::string server, bool is_protected) {
  const auth::Identity owner{
      .user = auth::kInitialAdministrator, .name = "admin", .role_mask = 1U << pb::ROLE_OPERATOR};
  const auto is_new_cell = [&] {
    return state_machine.get_database().counters.last_volume_id() == 0;
  };
  // A server without a store has a disk that is not mounted, which may hold a lost cell's root.
  const auto can_create = [&] {
    const auto& servers = state_machine.get_database().servers;
    return servers.contains(server) && !servers.at(server).stores().empty() &&
           consensus.get_status().role == raft::Role::kLeader;
  };
  while (true) {
    co_await state_machine.wait_until([&] { return !is_new_cell() || can_create(); },
                                      TimePoint::max());
    if (!is_new_cell()) co_return;
    const auto reply = co_await initialize_cell(service, owner, server, is_protected);
    if (!reply) log_warning("cannot create {} yet: {}", kRootVolumeName, reply.error().message);
    co_await state_machine.get_loop().sleep_for(kRetryDelay);
  }
}

}  // namespace cellfs::location
