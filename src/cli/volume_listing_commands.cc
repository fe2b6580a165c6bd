// The commands that show volumes.
#include <nlohmann/json.hpp>

#include "base/repeated_field.h"
#include "base/units.h"
#include "cli/output.h"
#include "cli/volume_calls.h"
#include "client/identity_calls.h"
#include "proto/maintenance.pb.h"

namespace cellfs::cli {
namespace {

using client::Consistency;

constexpr Duration kFileServerTimeout = 2s;

const char* get_state_name(const Result<pb::LocalVolume>& volume) {
  if (!volume) {
    const ErrorCode code = volume.error().code;
    const bool is_denied = code == ErrorCode::kAccessDenied || code == ErrorCode::kUnauthenticated;
    return is_denied ? "unknown" : "unreachable";
  }
  switch (volume->state()) {
    case pb::VOLUME_STATE_ONLINE:
      return "online";
    case pb::VOLUME_STATE_CLAIMED:
    case pb::VOLUME_STATE_HANDED_OFF:
      return "claimed";
    case pb::VOLUME_STATE_NEEDS_REPAIR:
      return "needs_repair";
    default:
      return "offline";
  }
}

Task<Result<pb::LocalVolume>> get_local_volume(Context& context,
                                               const pb::LookupVolume::Reply& location) {
  const auto* server =
      find_element(location.servers(), location.volume().server(), &pb::ServerEntry::name);
  const auto channel = context.open_channel({server->name(), server->address()});
  pb::ListLocalVolumes::Request request;
  request.add_volume_ids(location.volume().id());
  CO_TRY_ASSIGN(const auto reply, co_await channel->call_until_admitted<pb::ListLocalVolumes>(
                                      request, Clock::now() + kFileServerTimeout));
  if (const auto* volume = find_element(reply.volumes(), false, &pb::LocalVolume::is_replica)) {
    co_return *volume;
  }
  pb::LocalVolume missing;
  missing.set_state(pb::VOLUME_STATE_OFFLINE);
  co_return missing;
}

Json describe_entry(const pb::VolumeEntry& entry) {
  return {{"id", entry.id()},
          {"name", entry.name()},
          {"server", entry.server()},
          {"release", entry.release()}};
}

class ShowVolume : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "The volume");
  }

  Task<Result<>> run(Context& context) override {
    // The fallback starts at once, so that its timeouts overlap with the wait for a majority.
    const auto fallback_task = start_task(describe_volume(context, Consistency::kAnyMember));
    Result<Json> description = co_await describe_volume(context, Consistency::kLinearizable);
    Result<Json> fallback = co_await fallback_task;
    if (!description && description.error().code == ErrorCode::kNoMajority) {
      warn_of_stale_read(description.error());
      description = std::move(fallback);
    }
    CO_TRY_ASSIGN(const Json result, std::move(description));
    print_result(result, context.options.prints_json);
    co_return {};
  }

  Task<Result<Json>> describe_volume(Context& context, Consistency consistency) const {
    const TimePoint deadline = context.get_deadline();
    CO_TRY_ASSIGN(const auto location,
                  co_await context.location.lookup_volume(name_, consistency, deadline));
    const pb::VolumeEntry& entry = location.volume();
    const Result<pb::LocalVolume> local = co_await get_local_volume(context, location);
    std::vector<int32_t> ids(entry.maintainers().begin(), entry.maintainers().end());
    ids.push_back(entry.settings().owner());
    auto names = co_await client::get_principal_names(context.location, ids, deadline);

    Json result = describe_entry(entry);
    result["state"] = get_state_name(local);
    result["incarnation"] = entry.incarnation();
    result["owner"] = names.back();
    names.pop_back();
    result["maintainers"] = names;
    result["quota_bytes"] = entry.settings().quota_bytes();
    result["quota_files"] = entry.settings().quota_files();
    result["used_bytes"] = local ? Json(local->used_bytes()) : Json();
    result["file_count"] = local ? Json(local->file_count()) : Json();
    result["job"] = entry.has_job() ? Json(entry.job().id()) : Json();
    result["is_linearizable"] = location.freshness().is_linearizable();
    Json& replicas = result["replicas"] = Json::array();
    for (const pb::ReplicaEntry& replica : entry.replicas()) {
      replicas.push_back({{"server", replica.server()}, {"release", replica.release()}});
    }
    co_return result;
  }

  std::string name_;
};

class ListVolumes : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--server", server_, "Only those with data on this file server");
    arguments.add_flag("--removed", selects_removed_,
                       "Those that `volume undelete` can bring back");
  }

  Task<Result<>> run(Context& context) override {
    pb::ListVolumes::Request request;
    request.set_server(server_);
    request.set_selects_removed(selects_removed_);
    CO_TRY_ASSIGN(const auto entries, co_await read_with_fallback([&](Consistency consistency) {
                    request.set_requires_linearizable(consistency == Consistency::kLinearizable);
                    return context.location.list_volumes(request, context.get_deadline(5min));
                  }));
    Json result = Json::array();
    for (const pb::VolumeEntry& entry : entries) {
      Json& row = result.emplace_back(describe_entry(entry));
      row["replica_count"] = entry.replicas_size();
      if (selects_removed_) row["retained_until"] = format_wall_time(entry.purge_time_ns());
    }
    print_result(result, context.options.prints_json);
    co_return {};
  }

  std::string server_;
  bool selects_removed_ = false;
};

const Registration<ShowVolume> kShow("volume show", "Show a volume's servers, state and usage",
                                     "cellfs volume show user.alice");
const Registration<ListVolumes> kList("volume list", "List volumes",
                                      "cellfs volume list --server file-0");

}  // namespace
}  // namespace cellfs::cli
