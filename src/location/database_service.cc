#include "location/database_service.h"

#include "base/busy_error.h"
#include "base/log.h"
#include "base/random.h"
#include "location/database/operations.h"
#include "location/database/queries.h"
#include "location/name_conflicts.h"

namespace cellfs::location {
namespace {

constexpr Duration kPeriodicWorkInterval = 1s;
constexpr Duration kMaxPollDuration = 30s;
constexpr auto kReadRetryDelay = 100ms;
constexpr size_t kCallOverheadBytes = 256;
constexpr size_t kMaxWaitingBytesPerUser = 256 * kKiB;
constexpr size_t kMaxCommandBytes = 2 * kMiB;
// Limits on callers without a role, which keep them from filling the request table.
constexpr size_t kMaxUnprivilegedCommandBytes = 16 * kKiB;
constexpr size_t kMaxUnprivilegedRecordCount = 500;

bool requires_linearizable(const auto& request) {
  if constexpr (requires { request.requires_linearizable(); }) {
    return request.requires_linearizable();
  }
  return std::is_same_v<decltype(request), const pb::ConfirmMajority::Request&>;
}

template <typename Request>
concept LongPoll = requires(Request request) { request.max_wait_ms(); };

Result<> check_command_limits(const Database& database, const auth::Identity& caller,
                              const pb::Command& command) {
  const bool is_privileged = rpc::is_privileged(caller);
  const pb::RequestId& id = command.request_id();
  if (id.client_id() == 0 || id.first_pending_sequence() > id.sequence()) {
    return make_error(ErrorCode::kInvalidArgument, "the request has no valid request_id");
  }
  // A member stops at a logged command that it does not know.
  if (command.method_id() == rpc::get_declaration<pb::SyncPrincipals>().id() &&
      command.rule_version() < 7) {
    return make_error(ErrorCode::kNotPermitted, "upgrade every location server to 0.7.0 first");
  }
  const size_t max_bytes = is_privileged ? kMaxCommandBytes : kMaxUnprivilegedCommandBytes;
  if (command.request().size() > max_bytes) {
    return make_error(ErrorCode::kTooLarge, "the request has {} bytes; the limit is {}",
                      command.request().size(), max_bytes);
  }
  if (!is_privileged &&
      database.requests.count_records(command.user()) >= kMaxUnprivilegedRecordCount) {
    return make_busy_error(
        5s, fmt::format("a user can make {} changes in 10 minutes", kMaxUnprivilegedRecordCount));
  }
  return {};
}

// These commands expose a loss of changes, so they must not wait for its repair.
bool can_start_recovery(const auth::Identity& caller, const pb::Command& command) {
  return command.method_id() == rpc::get_declaration<pb::SkipLostNumbers>().id() ||
         (command.method_id() == rpc::get_declaration<pb::RegisterServer>().id() &&
          caller.has_role(pb::ROLE_LOCATION));
}

}  // namespace

Error make_old_release_error(const auth::Identity& server) {
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} runs a release before 0.4, which this cell does not support: upgrade it",
                    server.name)
      .error();
}

void DatabaseService::add_handlers(rpc::Server& server) {
  ReadMethods::visit_each([&]<typename Method> {
    server.add_handler<Method>([this](rpc::Call call, Method::Request request) {
      handle_read<Method>(std::move(call), std::move(request));
    });
  });
  WriteMethods::visit_each([&]<typename Method> {
    server.add_handler<Method>([this](rpc::Call call, Method::Request request) {
      dispatch_call(std::move(call), std::move(request), [this](rpc::Call& call, auto request) {
        return this->write<Method>(call.get_identity(), std::move(request), call.get_deadline());
      });
    });
  });
  server.add_handler<pb::ReportLoad>([this](rpc::Call call, pb::ReportLoad::Request report) {
    state_machine_.get_loop().post(
        [this, name = call.get_identity().name, report = std::move(report)] {
          loads_.record_report(name, report, Clock::now());
        });
    call.send_reply(pb::ReportLoad::Reply());
  });
  server.add_handler<pb::ReportPositions>([this](rpc::Call call, const auto& report) {
    if (!report.has_recovered_generation())
      return call.send_error(make_old_release_error(call.get_identity()));
    positions_.record_report(call.get_identity().name, report);
    if (consensus_.get_status().disk_state != raft::DiskState::kCurrent) {
      consensus_.set_known_commit(state_machine_.read_database([&](const Database& database) {
        return positions_.find_known_commit(database.counters);
      }));
    }
    call.send_reply(pb::ReportPositions::Reply());
  });
}

template <typename Method>
void DatabaseService::handle_read(rpc::Call call, Method::Request request) {
  if (std::is_same_v<Method, pb::FollowVolumes>) {
    activity_.record_poll(call.get_identity().name, Clock::now());
  }
  if (!LongPoll<typename Method::Request> && !requires_linearizable(request)) {
    call.send_result(answer_now<Method>(call.get_identity(), request));
    return;
  }
  dispatch_call(std::move(call), std::move(request), [this](rpc::Call& call, auto request) {
    return this->wait_and_answer<Method>(call, std::move(request));
  });
}

template <typename Method>
Task<Reply<Method>> DatabaseService::wait_and_answer(rpc::Call& call, Method::Request request) {
  if (requires_linearizable(request)) {
    CO_TRY(co_await state_machine_.synchronize(call.get_deadline()));
    if (!call.get_identity().has_role(pb::ROLE_SERVER))
      CO_TRY(co_await rollback_guard_.check_call(call.get_identity(), call.get_deadline()));
  }
  if constexpr (requires { request.after_index(); })
    CO_TRY(rollback_guard_.check_follower(request.cell_incarnation(), request.after_index()));
  if constexpr (std::is_same_v<Method, pb::FollowVolumes>) {
    const pb::Freshness& stored = request.last_position();
    if (stored.database_id() == state_machine_.get_database().counters.database_id())
      CO_TRY(rollback_guard_.check_follower(stored.cell_incarnation(), stored.applied_index()));
  }
  if constexpr (LongPoll<typename Method::Request>) {
    call.mark_parked();
    const auto is_ready = [&] {
      return request.max_wait_ms() == 0 || has_event(state_machine_.get_database(), request);
    };
    co_await state_machine_.wait_until(
        [&] { return is_ready() || state_machine_.is_isolated(); },
        Clock::now() + std::min<Duration>(request.max_wait_ms() * 1ms, kMaxPollDuration));
    // No event can arrive here, so the caller must turn to another member.
    if (!is_ready() && state_machine_.is_isolated()) {
      co_return make_error(ErrorCode::kNoMajority, "the member reaches no sync site");
    }
  }
  const TimePoint start_time = Clock::now();
  const auth::Identity& caller = call.get_identity();
  if (read_budget_.is_exhausted(caller.user, start_time))
    co_return make_busy_error(kReadRetryDelay,
                              "the user's reads exceed their share of the database");
  Reply<Method> reply = answer_now<Method>(caller, request);
  const Duration cost = Clock::now() - start_time;
  call.add_cost(cost);
  if (!rpc::is_privileged(caller)) read_budget_.record_read(caller.user, cost, start_time);
  co_return reply;
}

template <typename Method>
Reply<Method> DatabaseService::answer_now(const auth::Identity& caller,
                                          const Method::Request& request) {
  TRY(state_machine_.check_is_serving());
  return state_machine_.read_database([&](const Database& database) -> Reply<Method> {
    TRY_ASSIGN(auto reply, answer({database, caller}, request));
    if constexpr (requires { reply.freshness(); }) {
      state_machine_.fill_freshness(*reply.mutable_freshness());
      reply.mutable_freshness()->set_is_linearizable(requires_linearizable(request));
    }
    if constexpr (std::is_same_v<Method, pb::FollowPrincipals>) {
      if (caller.has_role(pb::ROLE_SERVER)) record_authenticator_.add_macs(reply);
    }
    if constexpr (std::is_same_v<Method, pb::ListServers>) {
      reply.set_sync_site(consensus_.get_status().leader);
      for (pb::ServerEntry& server : *reply.mutable_servers()) {
        server.set_is_unresponsive(server.kind() == pb::SERVER_KIND_FILE &&
                                   activity_.is_unresponsive(server.name(), Clock::now()));
        positions_.raise_store_positions(server);
      }
    }
    return add_entry_macs(database, std::move(reply));
  });
}

Result<> DatabaseService::admit_call(PrincipalId user, size_t request_bytes) {
  TRY(state_machine_.check_is_serving());
  size_t& waiting_bytes = waiting_bytes_by_user_[user];
  if (waiting_bytes >= kMaxWaitingBytesPerUser && user != auth::kServerUser) {
    return make_busy_error(20ms, "too many of the user's location calls are waiting");
  }
  waiting_bytes += request_bytes + kCallOverheadBytes;
  return {};
}

void DatabaseService::release_call(PrincipalId user, size_t request_bytes) {
  size_t& waiting_bytes = waiting_bytes_by_user_.at(user);
  waiting_bytes -= request_bytes + kCallOverheadBytes;
  if (waiting_bytes == 0) waiting_bytes_by_user_.erase(user);
}

Task<Result<std::string>> DatabaseService::execute_command(const auth::Identity& caller,
                                                           pb::Command command,
                                                           TimePoint deadline) {
  // An owner of a group could otherwise pass on the group's role, and a maintainer could release.
  if (caller.delegation == auth::Delegation::kGateway) {
    co_return make_error(ErrorCode::kAccessDenied,
                         "a token from a gateway cannot change groups, tokens or volumes");
  }
  if (!can_start_recovery(caller, command))
    CO_TRY(co_await rollback_guard_.prepare_change(caller, deadline));
  command.set_user(std::to_underlying(caller.user));
  command.set_user_name(caller.name);
  command.set_rule_version(choose_rule_version(state_machine_.get_database()));
  command.set_role_mask(caller.role_mask);
  command.set_token_key_id(caller.token_key_id);
  if (state_machine_.get_database().counters.database_id() == 0)
    command.set_new_database_id(generate_random_id());
  CO_TRY(check_command_limits(state_machine_.get_database(), caller, command));
  CO_TRY(check_name_conflicts(state_machine_.get_database(), command));
  for (std::string& name : list_unresponsive_servers()) {
    command.add_unresponsive_servers(std::move(name));
  }
  for (std::string& name : loads_.list_busy_servers(Clock::now())) {
    command.add_busy_servers(std::move(name));
  }
  co_return co_await state_machine_.execute(std::move(command), deadline);
}

std::vector<std::string> DatabaseService::list_unresponsive_servers() {
  const TimePoint now = Clock::now();
  std::vector<std::string> names;
  for (const auto& [name, server] : state_machine_.get_database().servers) {
    if (server.kind() == pb::SERVER_KIND_FILE && activity_.is_unresponsive(name, now)) {
      names.push_back(name);
    }
  }
  return names;
}

Task<> DatabaseService::run_periodic_work(NodeConfig node, auth::Identity identity,
                                          pb::TokenClaims claims) {
  while (true) {
    co_await state_machine_.wait_until([this] { return !state_machine_.is_isolated(); },
                                       TimePoint::max());
    list_unresponsive_servers();  // Starts the timeouts of servers that have never polled.
    co_await publish_addresses(node, identity);
    co_await revoke_former_tokens(identity, claims);
    const Result<> may_change =
        co_await rollback_guard_.prepare_change(identity, Clock::now() + kPeriodicWorkInterval);
    co_await rollback_guard_.confirm_reporting_servers(identity,
                                                       Clock::now() + kPeriodicWorkInterval);
    const Database& database = state_machine_.get_database();
    // An estimate, because the wall clock can jump. The command carries the exact value.
    const Duration idle_time(std::abs(get_wall_time_ns() - database.counters.last_time_ns()));
    const bool has_expiring_records = !database.requests.get_records().empty() ||
                                      !database.volumes.get_retained_entries().empty();
    if (may_change && consensus_.get_status().role == raft::Role::kLeader &&
        ((has_expiring_records && idle_time > 1min) ||
         database.volumes.find_purgeable(database.counters.elapsed_ns() + idle_time.count()))) {
      pb::Command command;  // Only advances the database's time.
      command.set_rule_version(choose_rule_version(database));
      co_await state_machine_.execute(std::move(command), Clock::now());
    }
    co_await state_machine_.get_loop().sleep_for(kPeriodicWorkInterval);
  }
}

// The database takes no returned epoch of a voter, which might revoke the token that the voter has.
// The member's own token proves a lost enrolment, and stays valid.
Task<> DatabaseService::revoke_former_tokens(const auth::Identity& identity,
                                             const pb::TokenClaims& claims) {
  const Database& database = state_machine_.get_database();
  while (database.counters.vouch_generation() != 0) {
    const uint32_t stored_epoch = database.directory.get_server_epoch(identity.name);
    if (stored_epoch >= claims.epoch()) break;
    pb::RevokeServer::Request request;
    request.mutable_request_id()->set_client_id(generate_random_id());
    request.set_server(identity.name);
    request.set_expected_epoch(stored_epoch);
    request.mutable_lost_enrolment()->set_token_epoch(claims.epoch());
    request.mutable_lost_enrolment()->set_revocation_time_ns(claims.issue_time_ns());
    const auto reply =
        co_await write<pb::RevokeServer>(identity, request, Clock::now() + kPeriodicWorkInterval);
    if (!reply) break;
  }
}

Task<> DatabaseService::publish_addresses(const NodeConfig& node, const auth::Identity& identity) {
  pb::RegisterServer::Request request;
  request.mutable_request_id()->set_client_id(generate_random_id());
  pb::ServerEntry& entry = *request.mutable_server();
  entry.set_name(node.name);
  entry.set_kind(pb::SERVER_KIND_LOCATION);
  entry.set_address(node.address);
  entry.set_control_address(node.control_address);
  entry.set_supervisor_address(node.supervisor_address);
  entry.set_zone(node.zone);
  entry.set_token_key_id(identity.token_key_id);
  entry.set_rule_version(kRuleVersion);
  const Database& database = state_machine_.get_database();
  const pb::Freshness position = rollback_guard_.find_seen_position();
  if (has_lost_changes(database.counters, position) &&
      co_await state_machine_.synchronize(Clock::now() + kPeriodicWorkInterval) &&
      has_lost_changes(database.counters, position)) {
    log_warning(
        "the database was rolled back from generation {} to {}: proceeding as after a vouch",
        position.applied_index(), database.counters.generation());
    *request.mutable_last_position() = position;
  } else if (database.get_server(node.name).SerializeAsString() == entry.SerializeAsString()) {
    co_return;
  }
  co_await write<pb::RegisterServer>(identity, std::move(request),
                                     Clock::now() + kPeriodicWorkInterval);
}

}  // namespace cellfs::location
