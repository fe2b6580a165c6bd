// The commands that show volumes.
#include <nlohmann/json.hpp>

#include "base/quota.h"
#include "base/repeated_field.h"
#include "base/units.h"
#include "cli/file_server_calls.h"
#include "cli/volume_calls.h"
#include "location_client/identity_calls.h"
#include "proto/maintenance.pb.h"

namespace cellfs::cli {
namespace {

using client::Consistency;

constexpr Duration kFileServerTimeout = 2s;
constexpr size_t kPrintedEntryCount = 4000;  // At once. It bounds the memory of `volume list`.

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

Json describe_quota(const pb::VolumeEntry& entry, uint64_t quota) {
  return entry.is_quota_hidden() ? Json() : Json(quota);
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
    result["store"] = fmt::format("{:016x}", entry.store_id());
    result["state"] = get_state_name(local);
    result["incarnation"] = entry.incarnation();
    result["owner"] = names.back();
    names.pop_back();
    result["maintainers"] = names;
    result["quota_bytes"] = describe_quota(entry, entry.settings().quota_bytes());
    result["quota_files"] = describe_quota(entry, get_file_quota(entry.settings()));
    result["used_bytes"] = local ? Json(local->used_bytes()) : Json();
    result["file_count"] = local ? Json(local->file_count()) : Json();
    result["job"] = entry.has_job() ? Json(entry.job().id()) : Json();
    result["is_linearizable"] = location.freshness().is_linearizable();
    result["standby"] = nullptr;
    if (entry.has_standby()) {
      result["standby"] = {{"server", entry.standby().server()},
                           {"is_in_sync", entry.standby().is_in_sync()}};
      if (!entry.next_standby_server().empty())
        result["standby"]["moves_to"] = entry.next_standby_server();
    }
    Json& replicas = result["replicas"] = Json::array();
    for (const pb::ReplicaEntry& replica : entry.replicas()) {
      replicas.push_back({{"server", replica.server()},
                          {"release", replica.release()},
                          {"is_temporary", replica.is_temporary()}});
    }
    co_return result;
  }

  std::string name_;
};

// The reader of the output may pause between two pages for any time.
TimePoint get_page_deadline(const Context& context) {
  return context.get_deadline(Clock::now() - context.start_time + 5min);
}

Task<Result<pb::ListVolumes::Reply>> read_volumes(Context& context,
                                                  pb::ListVolumes::Request& request) {
  return read_with_fallback([&](Consistency consistency) {
    if (consistency == Consistency::kAnyMember) request.set_requires_linearizable(false);
    return context.location.read<pb::ListVolumes>(request, get_page_deadline(context));
  });
}

// Adds columns to rows that describe entries. Those of an unreachable server stay empty.
class UsageColumns {
 public:
  explicit UsageColumns(Context& context)
      : context_(context),
        tool_("list", context.location, context.credentials,
              context.options.timeout ? context.get_deadline() : TimePoint::max()) {}

  Task<Result<>> load_servers() { return tool_.load_servers(); }

  Task<> add_columns(const std::vector<pb::VolumeEntry>& entries, Json& rows) {
    std::map<std::string, std::vector<uint64_t>> ids_by_server;
    for (const pb::VolumeEntry& entry : entries) {
      ids_by_server[entry.server()].push_back(entry.id());
      for (const pb::ReplicaEntry& replica : entry.replicas())
        ids_by_server[replica.server()].push_back(entry.id());
    }
    volumes_.clear();
    use_times_ns_.clear();
    std::vector<Task<>> tasks;
    for (auto& [server, ids] : ids_by_server) {
      if (!errors_.contains(server)) tasks.push_back(read_server(server, std::move(ids)));
    }
    co_await wait_for_all(std::move(tasks));
    std::vector<int32_t> owners;
    owners.reserve(entries.size());
    for (const pb::VolumeEntry& entry : entries) owners.push_back(entry.settings().owner());
    const auto names = co_await client::get_principal_names(context_.location, owners,
                                                            get_page_deadline(context_));
    for (size_t index = 0; index < entries.size(); ++index) {
      const pb::VolumeEntry& entry = entries[index];
      const auto local = volumes_.find({entry.id(), entry.server()});
      const bool is_known = local != volumes_.end();
      const int64_t use_time_ns = use_times_ns_[entry.id()];
      rows[index].update(
          {{"owner", names[index]},
           {"used_bytes", is_known ? Json(local->second.used_bytes()) : Json()},
           {"quota_bytes", describe_quota(entry, entry.settings().quota_bytes())},
           {"file_count", is_known ? Json(local->second.file_count()) : Json()},
           {"quota_files", describe_quota(entry, get_file_quota(entry.settings()))},
           {"last_use",
            is_known && use_time_ns != 0 ? Json(format_wall_time(use_time_ns)) : Json()}});
    }
  }

  // kOutcomeUnknown if some servers were unreachable.
  Task<Result<>> report_failures() {
    return visit_file_servers(tool_, "", std::bind_front(&UsageColumns::get_outcome, this));
  }

 private:
  Task<Result<>> get_outcome(std::string server) const {
    if (errors_.contains(server)) co_return std::unexpected(errors_.at(server));
    co_return {};
  }

  Task<> read_server(std::string server, std::vector<uint64_t> ids) {
    auto volumes = co_await tool_.list_volumes(
        server, std::move(ids), context_.options.timeout.value_or(3 * kListingTimeout));
    if (!volumes) {
      errors_.emplace(server, volumes.error());
      co_return;
    }
    for (pb::LocalVolume& volume : *volumes) {
      int64_t& use_time_ns = use_times_ns_[volume.id()];
      use_time_ns = std::max(use_time_ns, volume.last_use_time_ns());
      if (volume.is_replica() || volume.state() == pb::VOLUME_STATE_OFFLINE) continue;
      volume.clear_snapshots();
      volumes_[{volume.id(), server}] = volume;
    }
  }

  Context& context_;
  maintenance::Tool tool_;
  std::map<std::pair<uint64_t, std::string>, pb::LocalVolume> volumes_;  // By ID and server.
  std::map<uint64_t, int64_t> use_times_ns_;                             // Of any copy.
  std::map<std::string, Error> errors_;  // By server. Those are not asked again.
};

class ListVolumes : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--server", server_, "Only those with data on this file server");
    arguments.add_flag("--removed", selects_removed_,
                       "Those that `volume undelete` can bring back");
    arguments.add_flag("--usage", shows_usage_, "Also show owner, size, quota and last use");
  }

  Task<Result<>> run(Context& context) override {
    pb::ListVolumes::Request request;
    request.set_server(server_);
    request.set_selects_removed(selects_removed_);
    request.set_requires_linearizable(true);
    std::optional<UsageColumns> usage;
    if (shows_usage_) CO_TRY(co_await usage.emplace(context).load_servers());
    ArrayPrinter printer(context.options.prints_json);
    for (bool is_complete = false; !is_complete;) {
      std::vector<pb::VolumeEntry> entries;
      while (!is_complete && entries.size() < kPrintedEntryCount) {
        CO_TRY_ASSIGN(auto page, co_await read_volumes(context, request));
        std::ranges::move(*page.mutable_volumes(), std::back_inserter(entries));
        request.set_after_id(page.last_scanned_id());
        is_complete = page.is_complete();
      }
      Json rows = describe_entries(entries);
      if (usage) co_await usage->add_columns(entries, rows);
      printer.print_objects(rows);
    }
    printer.finish_array();
    if (usage) co_return co_await usage->report_failures();
    co_return {};
  }

  Json describe_entries(const std::vector<pb::VolumeEntry>& entries) const {
    Json result = Json::array();
    for (const pb::VolumeEntry& entry : entries) {
      Json& row = result.emplace_back(describe_entry(entry));
      row["replica_count"] =
          std::ranges::count(entry.replicas(), false, &pb::ReplicaEntry::is_temporary);
      row["standby_state"] = nullptr;
      if (entry.has_standby())
        row["standby_state"] = entry.standby().is_in_sync() ? "in_sync" : "out_of_sync";
      if (selects_removed_) row["retained_until"] = format_wall_time(entry.purge_time_ns());
    }
    return result;
  }

  std::string server_;
  bool selects_removed_ = false;
  bool shows_usage_ = false;
};

const Registration<ShowVolume> kShow("volume show", "Show a volume's servers, state and usage",
                                     "cellfs volume show user.alice");
const Registration<ListVolumes> kList("volume list", "List volumes",
                                      "cellfs volume list --server file-0");

}  // namespace
}  // namespace cellfs::cli
