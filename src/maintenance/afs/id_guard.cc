#include "maintenance/afs/id_guard.h"

#include <future>

#include "location_client/identity_calls.h"

namespace cellfs::maintenance::afs {

Task<Result<std::optional<pb::Principal>>> reserve_id(Tool& tool, int32_t id) {
  pb::LookupPrincipals::Request request;
  request.add_ids(id);
  request.set_requires_linearizable(true);
  pb::NewPrincipal reservation;
  reservation.set_id(id);
  reservation.set_origin(pb::ID_ORIGIN_RESERVED);
  while (true) {
    CO_TRY_ASSIGN(const auto reply, co_await tool.get_location().read<pb::LookupPrincipals>(
                                        request, tool.get_deadline()));
    if (reply.principals(0).id() != 0) co_return reply.principals(0);
    CO_TRY_ASSIGN(const auto results, co_await client::create_principals(
                                          tool.get_location(), {reservation}, tool.get_deadline()));
    if (!results.front().has_error()) co_return std::nullopt;
    const Error error = from_proto(results.front().error());
    if (error.code != ErrorCode::kConflict) co_return std::unexpected(error);
  }
}

Result<bool> IdGuard::claim_id(int32_t id) {
  if (const auto known = results_.find(id); known != results_.end()) return known->second;
  using Holder = Result<std::optional<pb::Principal>>;
  const auto promise = std::make_shared<std::promise<Holder>>();
  std::future<Holder> result = promise->get_future();
  tool_.get_loop().post([&tool = tool_, id, promise] {
    spawn_task(reserve_id(tool, id),
               [promise](Holder holder) { promise->set_value(std::move(holder)); });
  });
  TRY_ASSIGN(const auto holder, result.get());
  return results_[id] = !holder || holder->origin() != pb::ID_ORIGIN_LOCAL;
}

}  // namespace cellfs::maintenance::afs
