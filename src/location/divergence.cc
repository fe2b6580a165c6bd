#include "location/divergence.h"

#include "base/random.h"
#include "location/database/queries.h"
#include "location/fatal_error.h"
#include "location_client/lost_principals.h"

namespace cellfs::location {
namespace {

constexpr Duration kCallTimeout = 15s;
constexpr int kReturnedEntryCount = 256;  // In one request.

template <typename Method>
Task<Reply<Method>> write_at_sync_site(rpc::Channel& channel, typename Method::Request request) {
  request.mutable_request_id()->set_client_id(generate_random_id());
  co_return co_await channel.call_until_admitted<Method>(request, Clock::now() + kCallTimeout);
}

// Makes the database proceed as after a vouch, unless it has done so since `position`.
Task<Result<>> expose_loss(rpc::Channel& channel, pb::ServerEntry self, pb::Freshness position) {
  pb::FollowVolumes::Request query;
  query.set_server(self.name());
  pb::RegisterServer::Request registration;
  *registration.mutable_server() = std::move(self);
  *registration.mutable_last_position() = position;
  for (bool has_registered = false;; has_registered = true) {
    CO_TRY_ASSIGN(const auto reply, co_await channel.call_until_admitted<pb::FollowVolumes>(
                                        query, Clock::now() + kCallTimeout));
    const bool is_same_cell = reply.freshness().database_id() == position.database_id() &&
                              reply.freshness().cell_incarnation() == position.cell_incarnation();
    if (is_same_cell && reply.vouch_generation() > position.applied_index()) co_return {};
    if (!is_same_cell || has_registered) {
      co_return make_error(ErrorCode::kCorrupt,
                           "the data directory is from another incarnation of the cell than that "
                           "of sync site {}: move its files away to fetch the current database",
                           channel.get_endpoint().name);
    }
    CO_TRY(co_await write_at_sync_site<pb::RegisterServer>(channel, registration));
  }
}

// The database ignores the records of which it has a later state.
Task<Result<>> recover_principals(rpc::Channel& channel, const StateMachine& state_machine,
                                  const auth::RecordAuthenticator& authenticator) {
  pb::FollowPrincipals::Request query;
  query.set_cell_incarnation(state_machine.get_database().counters.cell_incarnation());
  for (bool has_more = true; has_more;) {
    CO_TRY_ASSIGN(auto page, answer({state_machine.get_database(), {}}, query));
    state_machine.fill_freshness(*page.mutable_freshness());
    authenticator.add_macs(page);
    for (auto& request : client::make_recovery_requests(page, /*database=*/{}))
      CO_TRY(co_await write_at_sync_site<pb::RecoverPrincipals>(channel, std::move(request)));
    query.set_after_index(page.freshness().applied_index());
    has_more = page.has_more();
  }
  co_return {};
}

// Likewise.
Task<Result<>> return_entries(rpc::Channel& channel, const Database& database) {
  std::vector<pb::ReportProgress::Request> requests;
  for (const auto& [id, entry] : database.volumes.get_entries()) {
    if (requests.empty() || requests.back().copies_size() == kReturnedEntryCount)
      requests.emplace_back().set_database_id(database.counters.database_id());
    pb::CopyReport& report = *requests.back().add_copies();
    report.set_is_cached_entry(true);
    *report.mutable_volume() = entry;
  }
  for (auto& request : requests)
    CO_TRY(co_await write_at_sync_site<pb::ReportProgress>(channel, std::move(request)));
  co_return {};
}

}  // namespace

// After a failure, the next process finds the same divergence.
Task<> repair_divergence(StateMachine& state_machine, const DataDirectory& directory,
                         std::string name, rpc::Credentials credentials,
                         auth::RecordAuthenticator authenticator) {
  const Endpoint sync_site = co_await state_machine.await_divergence();
  rpc::Channel channel(state_machine.get_loop(), credentials, sync_site, SessionId{0});
  const Database& database = state_machine.get_database();
  pb::Freshness position;
  state_machine.fill_freshness(position);
  exit_on_error(co_await expose_loss(channel, database.get_server(name), position));
  exit_on_error(co_await recover_principals(channel, state_machine, authenticator));
  exit_on_error(co_await return_entries(channel, database));
  exit_on_error(directory.rename_files(".diverged"));
  exit_process(make_error(ErrorCode::kStale,
                          "returned the changes up to generation {} that sync site {} had lost: "
                          "the next start fetches the current database",
                          position.applied_index(), sync_site.name));
}

}  // namespace cellfs::location
