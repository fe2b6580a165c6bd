// The calls that read and change the database.
#pragma once

#include "auth/record_authenticator.h"
#include "location/database/commands.h"
#include "location/load/load_table.h"
#include "location/read_budget.h"
#include "location/reported_positions.h"
#include "location/rollback_guard.h"
#include "location/server_statements.h"
#include "location/state_machine.h"
#include "rpc/server/server.h"

namespace cellfs::location {

// For a server whose request shows that it runs a release before 0.4.
Error make_old_release_error(const auth::Identity& server);

// Its coroutines run on the state machine's loop.
class DatabaseService {
 public:
  DatabaseService(Consensus& consensus, StateMachine& state_machine, ServerActivity& activity,
                  auth::RecordAuthenticator record_authenticator, raft::DiskState disk_state)
      : consensus_(consensus),
        state_machine_(state_machine),
        activity_(activity),
        record_authenticator_(std::move(record_authenticator)),
        rollback_guard_(state_machine, positions_, disk_state) {}

  // Adds every read and write except those that CredentialService wraps.
  void add_handlers(rpc::Server& server);
  // Publishes the member's addresses, exposes a rollback and purges removed volumes. Never returns.
  // `claims` are those of the member's own token.
  Task<> run_periodic_work(NodeConfig node, auth::Identity identity, pb::TokenClaims claims);
  RollbackGuard& get_rollback_guard() { return rollback_guard_; }
  const LoadTable& get_loads() const { return loads_; }

  template <typename Method>
  Task<Reply<Method>> write(const auth::Identity& caller, Method::Request request,
                            TimePoint deadline) {
    if constexpr (std::is_same_v<Method, pb::RecoverPrincipals>) {
      pb::Freshness position;
      state_machine_.fill_freshness(position);
      record_authenticator_.remove_invalid_records(position, request);
      if (request.principals().empty() && !request.has_token_keys()) co_return {};
    }
    if constexpr (std::is_same_v<Method, pb::ProposeStandbyChanges>) {
      if (auto reply = rollback_guard_.refuse_unconfirmed_takeovers(caller, request))
        co_return add_entry_macs(state_machine_.get_database(), *std::move(reply));
    }
    if constexpr (std::is_same_v<Method, pb::RegisterServer>)
      CO_TRY(check_registration(state_machine_.get_database(), caller, *request.mutable_server()));
    // Unknown fields would be stored with their message, outside every limit on its size.
    request.DiscardUnknownFields();
    if constexpr (std::is_same_v<Method, pb::ReportProgress>) {
      if (!request.completions().empty()) {
        CO_TRY(co_await rollback_guard_.check_completions(caller, request.vouch_generation(),
                                                          deadline));
      }
      request.clear_vouch_generation();
      discard_forged_entries(state_machine_.get_database(), record_authenticator_, caller, request);
    }
    pb::Command command;
    command.set_method_id(rpc::get_declaration<Method>().id());
    *command.mutable_request_id() = request.request_id();
    request.clear_request_id();
    command.set_request(request.SerializeAsString());
    CO_TRY_ASSIGN(const std::string reply,
                  co_await execute_command(caller, std::move(command), deadline));
    CO_TRY_ASSIGN(auto parsed, rpc::Channel::parse_payload<typename Method::Reply>(reply));
    co_return add_entry_macs(state_machine_.get_database(), std::move(parsed));
  }

  // Moves `call` to the state machine's loop, and answers it with the result of the coroutine
  // serve(call, request). A user's waiting calls are limited in number and size.
  template <typename Request, typename Serve>
  void dispatch_call(rpc::Call call, Request request, Serve serve) {
    state_machine_.get_loop().post(
        [this, call = std::move(call), request = std::move(request), serve]() mutable {
          spawn_task(serve_call(std::move(call), std::move(request), serve));
        });
  }

 private:
  // File servers cache the entries of these replies.
  template <typename Message>
  Message add_entry_macs(const Database& database, Message reply) const {
    if constexpr (std::is_same_v<Message, pb::ReportProgress::Reply>) {
      for (pb::VolumeResult& result : *reply.mutable_results()) {
        if (result.has_volume())
          add_entry_mac(database, record_authenticator_, *result.mutable_volume());
      }
    } else if constexpr (std::is_same_v<Message, pb::FollowVolumes::Reply> ||
                         std::is_same_v<Message, pb::ProposeStandbyChanges::Reply>) {
      for (pb::VolumeEntry& entry : *reply.mutable_volumes())
        add_entry_mac(database, record_authenticator_, entry);
    }
    return reply;
  }

  template <typename Request, typename Serve>
  Task<> serve_call(rpc::Call call, Request request, Serve serve) {
    const PrincipalId user = call.get_identity().user;
    const size_t byte_count = request.ByteSizeLong();
    if (const Result<> admitted = admit_call(user, byte_count); !admitted) {
      co_return call.send_error(admitted.error());
    }
    call.send_result(co_await serve(call, std::move(request)));
    release_call(user, byte_count);
  }

  template <typename Method>
  void handle_read(rpc::Call call, Method::Request request);
  template <typename Method>
  Task<Reply<Method>> wait_and_answer(rpc::Call& call, Method::Request request);
  template <typename Method>
  Reply<Method> answer_now(const auth::Identity& caller, const Method::Request& request);

  Result<> admit_call(PrincipalId user, size_t request_bytes);
  void release_call(PrincipalId user, size_t request_bytes);
  Task<Result<std::string>> execute_command(const auth::Identity& caller, pb::Command command,
                                            TimePoint deadline);
  std::vector<std::string> list_unresponsive_servers();
  Task<> revoke_former_tokens(const auth::Identity& identity, const pb::TokenClaims& claims);
  Task<> publish_addresses(const NodeConfig& node, const auth::Identity& identity);

  Consensus& consensus_;
  StateMachine& state_machine_;
  ServerActivity& activity_;
  LoadTable loads_;
  ReportedPositions positions_;
  const auth::RecordAuthenticator record_authenticator_;
  RollbackGuard rollback_guard_;
  ReadBudget read_budget_;
  std::map<PrincipalId, size_t> waiting_bytes_by_user_;
};

}  // namespace cellfs::location
