#include "supervisor/node_caller.h"

#include "location_client/location_client.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kPollInterval = 20ms;

std::string describe_node(const NodeConfig& node) {
  return fmt::format("{} (logs in {})", node.name, (get_node_directory(node) / "log").string());
}

}  // namespace

Path get_node_directory(const NodeConfig& node) { return node.certificate_file.parent_path(); }

Task<Result<>> NodeCaller::control_server(const NodeConfig& node, pb::ServerAction action,
                                          bool is_forced) {
  pb::ControlServer::Request request;
  request.set_action(action);
  request.set_is_forced(is_forced);
  while (true) {
    rpc::Channel channel(loop_, credentials_, {node.name, node.supervisor_address}, SessionId{0});
    const auto reply = co_await channel.call<pb::ControlServer>(request, deadline_);
    if (reply) co_return Result<>();
    if (reply.error().code != ErrorCode::kUnavailable || Clock::now() + kPollInterval > deadline_) {
      co_return add_context(reply.error(), describe_node(node));
    }
    co_await loop_.sleep_for(kPollInterval);
  }
}

Task<pb::ServerStatus> NodeCaller::get_server_status(const NodeConfig& node) {
  rpc::Channel channel(loop_, credentials_, {node.name, node.control_address}, SessionId{0});
  const auto reply = co_await channel.call<pb::GetServerStatus>({}, deadline_);
  co_return reply ? reply->status() : pb::ServerStatus();
}

Task<Result<>> NodeCaller::wait_until_ready(const NodeConfig& node) {
  while (!(co_await get_server_status(node)).is_ready()) {
    if (Clock::now() > deadline_) {
      co_return make_error(ErrorCode::kTimeout, "{} is not ready", describe_node(node));
    }
    co_await loop_.sleep_for(kPollInterval);
  }
  co_return Result<>();
}

Task<Result<>> NodeCaller::wait_for_new_cell(const CellConfig& cell, size_t node_count) {
  while (true) {
    Result<> result = co_await check_new_cell(cell, node_count);
    if (result || Clock::now() + kPollInterval > deadline_) co_return result;
    co_await loop_.sleep_for(kPollInterval);
  }
}

Task<Result<>> NodeCaller::check_new_cell(const CellConfig& cell, size_t node_count) {
  constexpr auto kLinearizable = client::Consistency::kLinearizable;
  client::LocationClient location(loop_, credentials_, cell.location_servers);
  CO_TRY_ASSIGN(const auto listing, co_await location.list_servers(kLinearizable, deadline_));
  if (std::cmp_less(listing.servers_size(), node_count)) {
    co_return make_error(ErrorCode::kUnavailable, "only {} of {} servers have registered",
                         listing.servers_size(), node_count);
  }
  CO_TRY_ASSIGN(const auto root,
                co_await location.lookup_volume(kRootVolumeName, kLinearizable, deadline_));
  if (const pb::Job& job = root.volume().job(); job.kind() == pb::JOB_KIND_CREATE) {
    CO_TRY(co_await location.wait_for_job(job.id(), deadline_));
  }
  co_return Result<>();
}

}  // namespace cellfs::supervisor
