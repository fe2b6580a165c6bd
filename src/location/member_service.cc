#include "location/member_service.h"

#include <fmt/format.h>

#include "base/log.h"
#include "base/random.h"
#include "base/repeated_field.h"
#include "location/database/commands.h"
#include "location/database/operations.h"

namespace cellfs::location {
namespace {

constexpr Duration kMaxLeaderContactAge = 2s;
constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kRetryDelay = 10ms;

void add_enrolment_problems(const Database& database, pb::ServerStatus& status) {
  const pb::Principal* user = database.directory.find_by_id(std::to_underlying(auth::kServerUser));
  if (user == nullptr) return;
  for (const pb::ServerEpoch& epoch : user->server_epochs()) {
    if (epoch.lost_token_epoch() <= epoch.token_epoch()) continue;
    add_problem(
        status, fmt::format("a rollback has made revoked tokens of {} valid again", epoch.server()),
        fmt::format("run `cellfs server invite` and `cellfs server enrol` for it, or `cellfs "
                    "server revoke {}` if it is gone",
                    epoch.server()));
  }
}

void add_takeover_problems(const Database& database, pb::ServerStatus& status) {
  for (const std::string& server : database.counters.unconfirmed_servers()) {
    const auto is_waiting = [&](const auto& item) {
      const pb::VolumeEntry* entry = database.volumes.find_by_id(item.second);
      return entry && entry->server() == server && has_unconfirmed_primary(database, *entry);
    };
    if (std::ranges::none_of(database.volumes.get_feed(server).ids_by_generation, is_waiting))
      continue;
    add_problem(status,
                fmt::format("the standbys of {} cannot take over, because it has been down since "
                            "a location server rebooted",
                            server),
                fmt::format("start it; if its disks are lost for good, find them with `cellfs "
                            "partition list {}`, and run `cellfs partition retire`",
                            server));
  }
}

}  // namespace

void MemberService::add_handlers(rpc::Server& server) {
  server.add_handler<pb::DeliverRaftMessages>([this](rpc::Call call, auto request) {
    if (std::ranges::any_of(request.messages(), &pb::RaftMessage::has_recovery_request) &&
        consensus_.get_leader_contact_age() >= kMaxLeaderContactAge) {
      state_machine_.get_loop().post([this, name = call.get_identity().name] {
        database_service_.get_rollback_guard().record_recovering_member(name);
      });
    }
    consensus_.deliver_messages(call.get_identity().name, std::move(request));
    call.send_reply(pb::DeliverRaftMessages::Reply());
  });
  server.add_handler<pb::ForwardCommand>([this](rpc::Call call, auto request) {
    if (request.has_command() && request.command().rule_version() < kMinMemberRuleVersion)
      return call.send_error(make_old_release_error(call.get_identity()));
    const TimePoint deadline = call.get_deadline();
    consensus_.submit(std::move(request), /*may_forward=*/false, deadline,
                      [call = std::move(call)](const Result<uint64_t>& index) mutable {
                        if (!index) return call.send_error(index.error());
                        pb::ForwardCommand::Reply reply;
                        reply.set_commit_index(*index);
                        call.send_reply(reply);
                      });
  });
  server.add_handler<pb::ReadSnapshot>([this](rpc::Call call, const auto& request) {
    snapshot_reader_.post([this, call = std::move(call), offset = request.offset()]() mutable {
      call.send_result(read_snapshot(offset));
    });
  });
  server.add_handler<pb::VouchForDisk>([this](rpc::Call call, const auto& request) {
    if (!request.member().empty()) {
      return state_machine_.get_loop().post([this, call = std::move(call), request]() mutable {
        spawn_task(forward_vouch(std::move(call), request.member()));
      });
    }
    if (request.lost_members().empty()) {
      vouch_for_disk(call.get_identity());
    } else {
      abandon_members(call.get_identity(),
                      {request.lost_members().begin(), request.lost_members().end()});
    }
    call.send_reply(pb::VouchForDisk::Reply());
  });
  server.add_handler<pb::ForwardVouch>([this](rpc::Call call, const auto& request) {
    vouch_for_disk({.user = PrincipalId{request.user()},
                    .name = request.user_name(),
                    .role_mask = 1U << pb::ROLE_ADMINISTRATOR});
    call.send_reply(pb::ForwardVouch::Reply());
  });
}

template <typename Method>
pb::Command MemberService::make_command(const auth::Identity& administrator,
                                        const Method::Request& request) const {
  pb::Command command;
  command.set_method_id(rpc::get_declaration<Method>().id());
  command.set_request(request.SerializeAsString());
  command.mutable_request_id()->set_client_id(generate_random_id());
  command.set_user(std::to_underlying(administrator.user));
  command.set_user_name(administrator.name);
  command.set_role_mask(administrator.role_mask);
  command.set_rule_version(state_machine_.read_database(choose_rule_version));
  command.set_new_database_id(generate_random_id());
  return command;
}

void MemberService::abandon_members(const auth::Identity& administrator,
                                    std::set<std::string> names) {
  log_warning("{} declares the members {} lost", administrator.name, fmt::join(names, ", "));
  std::vector commands = {make_command<pb::SkipLostNumbers>(administrator, {})};
  for (const std::string& name : names) {
    pb::ChangeMember::Request removal;
    removal.set_name(name);
    removal.set_records_removal(true);
    commands.push_back(make_command<pb::ChangeMember>(administrator, removal));
  }
  consensus_.abandon_members(std::move(names), std::move(commands));
}

void MemberService::vouch_for_disk(const auth::Identity& administrator) {
  log_warning("{} vouches for this member's disk", administrator.name);
  pb::Command command = make_command<pb::SkipLostNumbers>(administrator, {});
  if (consensus_.get_status().disk_state != raft::DiskState::kCurrent &&
      !is_skip_pending_.exchange(true)) {
    state_machine_.get_loop().post([this, administrator, request_id = command.request_id()] {
      spawn_task(skip_lost_numbers(administrator, request_id));
    });
  }
  consensus_.vouch_for_disk(std::move(command));
}

// A member with an empty disk has no user directory.
Task<> MemberService::forward_vouch(rpc::Call call, std::string member) {
  const auto* peer = find_element(state_machine_.get_database().applied.configuration().members(),
                                  member, &pb::RaftMember::name);
  if (!peer) {
    co_return call.send_error(
        make_error(ErrorCode::kNotFound, "{} knows no member {}", name_, member).error());
  }
  rpc::Channel channel(state_machine_.get_loop(), credentials_, {member, peer->address()},
                       SessionId{generate_random_id()});
  pb::ForwardVouch::Request request;
  request.set_user(std::to_underlying(call.get_identity().user));
  request.set_user_name(call.get_identity().name);
  const auto reply = co_await channel.call_until_admitted<pb::ForwardVouch>(
      request, Clock::now() + kAttemptTimeout);
  if (!reply) co_return call.send_error(reply.error());
  call.send_reply(pb::VouchForDisk::Reply());
}

// Waits for the vouch's command, and submits it if the sync site did not need this member's vote.
Task<> MemberService::skip_lost_numbers(auth::Identity administrator, pb::RequestId request_id) {
  pb::SkipLostNumbers::Request request;
  *request.mutable_request_id() = std::move(request_id);
  while (!co_await database_service_.write<pb::SkipLostNumbers>(administrator, request,
                                                                Clock::now() + kAttemptTimeout)) {
    co_await state_machine_.get_loop().sleep_for(kRetryDelay);
  }
  is_skip_pending_ = false;
}

Result<pb::ReadSnapshot::Reply> MemberService::read_snapshot(uint64_t offset) const {
  pb::ReadSnapshot::Reply reply;
  TRY_ASSIGN(*reply.mutable_data(), directory_.read_snapshot(offset, kMiB));
  return reply;
}

void MemberService::collect_status(pb::ServerStatus& status) const {
  const ConsensusStatus consensus = consensus_.get_status();
  const bool has_leader = consensus_.get_leader_contact_age() < kMaxLeaderContactAge;
  const bool is_current = consensus.disk_state == raft::DiskState::kCurrent;
  status.set_is_ready(has_leader && is_current && !is_skip_pending_ &&
                      state_machine_.check_is_serving());
  status.set_is_sync_site(consensus.role == raft::Role::kLeader && has_leader);
  add_metric(status, "cellfs_location_has_sync_site", has_leader ? 1 : 0);
  add_metric(status, "cellfs_location_sync_site_changes_total", consensus.leader_change_count);
  add_metric(status, "cellfs_location_term", consensus.term);
  add_metric(status, "cellfs_location_commit_index", consensus.commit_index);
  add_metric(status, "cellfs_location_last_index", consensus.last_index);
  state_machine_.collect_status(status);
  state_machine_.read_database([&](const Database& database) {
    add_enrolment_problems(database, status);
    if (consensus.role == raft::Role::kLeader) add_takeover_problems(database, status);
  });

  if (!is_current) {
    add_problem(
        status,
        consensus.disk_state == raft::DiskState::kStale
            ? "its disk is empty or old, so it neither votes nor answers"
            : "it has restarted without proof that its disk is current, so it does not vote",
        fmt::format("start the other members; if they are lost for good, run `cellfs "
                    "location vouch {}`{}",
                    name_,
                    consensus.last_index == 0 ? "; if every member's disk is empty, initialize "
                                                "them and run `cellfs backup restore-cell` instead"
                                              : ""));
  } else if (!consensus.is_member) {
    add_problem(status, "it is not a member of the location database",
                "stop it, or add it with `cellfs location add`");
  } else if (!has_leader) {
    add_problem(status, "it reaches no sync site, so it refuses changes",
                "start or reconnect a majority of the location servers");
  }
  for (const std::string& follower : consensus.unresponsive_followers) {
    add_problem(status, fmt::format("member {} does not answer the sync site", follower),
                "start it, or replace it with `cellfs location replace`");
  }
}

}  // namespace cellfs::location
