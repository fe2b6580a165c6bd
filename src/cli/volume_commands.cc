// The commands that change a volume's entry or start its jobs.
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>
#include <ranges>

#include "auth/identity.h"
#include "base/quota.h"
#include "base/repeated_field.h"
#include "cli/backlog_recall.h"
#include "cli/bulk_outcome.h"
#include "cli/name_change.h"
#include "cli/standby_calls.h"
#include "cli/volume_calls.h"
#include "cli/volume_command.h"
#include "location_client/identity_calls.h"
#include "proto/standby.pb.h"

namespace cellfs::cli {
namespace {

class SettingsOptions {
 public:
  void add_arguments(Arguments& arguments) {
    arguments.add_size("--quota", quota_bytes_, "Size limit, such as 10G; 0 is unlimited");
    arguments.add_optional("--file-quota", quota_files_, "Limit on the number of files");
    arguments.add_optional("--owner", owner_, "The user or group that owns the volume");
  }

  bool has_values() const { return quota_bytes_ || quota_files_ || !owner_.empty(); }

  Task<Result<>> apply_to(Context& context, pb::VolumeSettings& settings) const {
    if (quota_bytes_) settings.set_quota_bytes(*quota_bytes_);
    if (quota_files_) settings.set_quota_files(*quota_files_);
    if (owner_.empty()) co_return {};
    CO_TRY_ASSIGN(const pb::Principal owner, co_await client::find_principal(
                                                 context.location, owner_, context.get_deadline()));
    settings.set_owner(owner.id());
    co_return {};
  }

 private:
  std::optional<uint64_t> quota_bytes_;
  std::optional<uint64_t> quota_files_;
  std::string owner_;
};

class CreateVolumes : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", names_, "One or more names");
    arguments.add_optional("--server", server_, "The file server; default: automatic placement");
    arguments.add_optional("--replicas", replica_count_, "Read-only copies, placed automatically");
    settings_.add_arguments(arguments);
  }

  Task<Result<>> run(Context& context) override {
    pb::NewVolume prototype;
    prototype.set_server(server_);
    prototype.set_automatic_replica_count(saturate_count(replica_count_));
    CO_TRY(co_await settings_.apply_to(context, *prototype.mutable_settings()));
    std::vector<pb::NewVolume> volumes;
    for (const std::string& name : names_) volumes.emplace_back(prototype).set_name(name);
    BulkOutcome outcome;
    for (const auto& entry :
         co_await context.location.create_volumes(std::move(volumes), context.get_deadline())) {
      entry ? outcome.add_success(
                  {{"id", entry->id()}, {"name", entry->name()}, {"server", entry->server()}})
            : outcome.add_failure(entry.error());
    }
    co_return outcome.report(context.options.prints_json);
  }

  std::vector<std::string> names_;
  std::string server_;
  uint64_t replica_count_ = 0;
  SettingsOptions settings_;
};

Task<Result<pb::VolumeEntry>> update_volume(Context& context, const pb::VolumeEntry& volume,
                                            pb::UpdateVolume::Request request) {
  set_request_volume(request, volume);
  CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::UpdateVolume>(
                                      std::move(request), context.get_deadline()));
  co_return reply.volume();
}

Task<Result<Json>> update_replicas(Context& context, const pb::VolumeEntry& volume,
                                   pb::UpdateVolume::Request request) {
  CO_TRY_ASSIGN(const auto updated, co_await update_volume(context, volume, std::move(request)));
  Json servers = Json::array();
  for (const pb::ReplicaEntry& replica : updated.replicas()) servers.push_back(replica.server());
  co_return Json{{"replicas", servers}};
}

class RenameVolume : public VolumeCommand {
  void add_volume_arguments(Arguments& arguments) override {
    arguments.add_required("NEW_NAME", new_name_, "Mount points keep the old name");
  }

  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    pb::UpdateVolume::Request request;
    request.set_name(new_name_);
    CO_TRY_ASSIGN(const pb::VolumeEntry renamed, co_await update_volume(context, volume, request));
    CO_TRY(co_await await_name_change(context, renamed, NameChange::kNameRemoved));
    co_return Json{{"name", new_name_}};
  }

  std::string new_name_;
};

class SetVolume : public VolumeCommand {
  void add_volume_arguments(Arguments& arguments) override {
    settings_.add_arguments(arguments);
    arguments.add_optional("--add-maintainer", added_, "Users or groups that may release it");
    arguments.add_optional("--remove-maintainer", removed_, "Users or groups that no longer may");
  }

  static Task<Result<>> resolve_names(Context& context, const std::vector<std::string>& names,
                                      auto& ids) {
    for (const std::string& name : names) {
      CO_TRY_ASSIGN(
          const pb::Principal principal,
          co_await client::find_principal(context.location, name, context.get_deadline()));
      ids.Add(principal.id());
    }
    co_return {};
  }

  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    pb::UpdateVolume::Request request;
    request.set_expected_generation(volume.generation());
    CO_TRY(co_await settings_.apply_to(context, *request.mutable_settings() = volume.settings()));
    const int32_t previous_owner = volume.settings().owner();
    const bool changes_owner = request.settings().owner() != previous_owner;
    if (changes_owner) {
      // A volume without an owner was created with the administrators in that role.
      request.mutable_settings()->set_former_owner(
          previous_owner != 0 ? previous_owner : std::to_underlying(auth::kAdministratorsGroup));
    }
    CO_TRY(co_await resolve_names(context, added_, *request.mutable_added_maintainers()));
    CO_TRY(co_await resolve_names(context, removed_, *request.mutable_removed_maintainers()));
    CO_TRY_ASSIGN(const pb::VolumeEntry updated, co_await update_volume(context, volume, request));
    if (settings_.has_values())
      CO_TRY(co_await await_name_change(context, updated, NameChange::kSettingsOnly));
    if (changes_owner && updated.release() != 0) {
      fmt::print(stderr,
                 "release {} keeps the former owner's rights until `cellfs volume release {}`\n",
                 updated.release(), updated.name());
    }
    co_return Json{{"quota_bytes", request.settings().quota_bytes()},
                   {"quota_files", get_file_quota(request.settings())}};
  }

  SettingsOptions settings_;
  std::vector<std::string> added_;
  std::vector<std::string> removed_;
};

class AddReplica : public VolumeCommand {
  void add_volume_arguments(Arguments& arguments) override {
    arguments.add_optional("NODE", servers_, "File servers");
    arguments.add_optional("--count", count_, "Copies to place automatically; 1 without NODE");
  }

  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    pb::UpdateVolume::Request request;
    request.mutable_added_replica_servers()->Add(servers_.begin(), servers_.end());
    request.set_automatic_replica_count(saturate_count(count_.value_or(servers_.empty() ? 1 : 0)));
    return update_replicas(context, volume, std::move(request));
  }

  std::vector<std::string> servers_;
  std::optional<uint64_t> count_;
};

class RemoveReplica : public VolumeCommand {
  void add_volume_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", servers_, "File servers");
  }

  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    pb::UpdateVolume::Request request;
    request.mutable_removed_replica_servers()->Add(servers_.begin(), servers_.end());
    return update_replicas(context, volume, std::move(request));
  }

  std::vector<std::string> servers_;
};

class AddStandby : public VolumeCommand {
  void add_volume_arguments(Arguments& arguments) override {
    arguments.add_optional("NODE", server_, "The file server; default: automatic placement");
  }

  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    CO_TRY_ASSIGN(const std::string server, co_await add_standby(context, volume, server_));
    co_return Json{{"standby", server}};
  }

  std::string server_;
};

class RemoveStandby : public VolumeCommand {
  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    pb::SetStandby::Request request;
    set_request_volume(request, volume);
    request.set_is_removal(true);
    CO_TRY(co_await context.location.write<pb::SetStandby>(request, context.get_deadline()));
    co_return Json{{"standby", nullptr}};
  }
};

// The cell's protection policy. It is off in a local or an upgraded cell, because a standby doubles
// a volume's storage. Turn it on where a server's failure must neither stop users nor lose their
// writes. See journal/standby.md.
class SetStandbyDefault : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("STATE", state_,
                           "on or off; default: show it. A standby doubles the storage");
  }

  Task<Result<>> run(Context& context) override {
    if (!state_.empty() && state_ != "on" && state_ != "off")
      co_return make_error(ErrorCode::kInvalidArgument, "STATE is '{}': expected on or off",
                           state_);
    pb::SetStandbyDefault::Request request;
    if (!state_.empty()) request.set_is_enabled(state_ == "on");
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::SetStandbyDefault>(
                                        request, context.get_deadline()));
    print_result({{"default_standby", reply.is_enabled()}}, context.options.prints_json);
    if (state_ != "on") co_return {};
    co_return co_await wait_for_assigned_standbys(context);
  }

  std::string state_;
};

class ReleaseVolume : public VolumeCommand {
  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    pb::StartJob::Request request;
    set_request_volume(request, volume);
    request.set_kind(pb::JOB_KIND_RELEASE);
    CO_TRY(co_await recall_backlog_before_release(context, volume));
    CO_TRY_ASSIGN(const pb::JobCompletion completion, co_await run_job(context, request));
    const auto& servers = completion.sealed_servers();
    co_return Json{{"release", completion.release()},
                   {"updated_replicas", std::vector(servers.begin(), servers.end())}};
  }
};

class MoveVolume : public VolumeCommand {
  void add_volume_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", server_, "The new file server");
    arguments.add_optional("--partition", partition_,
                           "A store ID or directory from `partition list`, also of the present "
                           "server; default: a partition with enough space");
  }

  Task<Result<uint64_t>> find_target_store(Context& context) const {
    if (partition_.empty()) co_return 0;
    CO_TRY_ASSIGN(const auto reply,
                  co_await context.location.list_servers(client::Consistency::kLinearizable,
                                                         context.get_deadline()));
    const auto* server = find_element(reply.servers(), server_, &pb::ServerEntry::name);
    if (server == nullptr)
      co_return make_error(ErrorCode::kNotFound, "no such file server: {}", server_);
    const auto normalize_directory = [](const Path& path) {
      return (path / "").lexically_normal();
    };
    // A replaced disk can leave an earlier store with the same directory.
    for (const pb::StoreEntry& store : server->stores() | std::views::reverse) {
      if (!store.is_retired() &&
          (boost::iequals(fmt::format("{:016x}", store.store_id()), partition_) ||
           normalize_directory(store.path()) == normalize_directory(partition_))) {
        co_return store.store_id();
      }
    }
    co_return make_error(ErrorCode::kNotFound,
                         "{} has no partition {} in use; see `cellfs partition list {}`", server_,
                         partition_, server_);
  }

  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    pb::StartJob::Request request;
    set_request_volume(request, volume);
    request.set_kind(pb::JOB_KIND_MOVE);
    request.set_target_server(server_);
    CO_TRY_ASSIGN(const uint64_t store_id, co_await find_target_store(context));
    request.set_target_store_id(store_id);
    const auto completion = co_await run_job(context, request);
    // Repeating an interrupted command finds the volume already there.
    if (!completion && completion.error().code != ErrorCode::kExists) CO_TRY(completion);
    if (!completion && partition_.empty()) {
      fmt::print(stderr, "{}; --partition moves it to another disk of that server\n",
                 escape_text(completion.error().message));
    }
    co_return Json{{"server", server_}};
  }

  std::string server_;
  std::string partition_;
};

const Registration<CreateVolumes> kCreate(
    "volume create", "Create volumes", "cellfs volume create user.alice --quota 10G --owner alice");
const Registration<RenameVolume> kRename("volume rename", "Rename a volume",
                                         "cellfs volume rename user.alice user.alice2");
const Registration<SetVolume> kSet(
    "volume set", "Change a volume's quota, owner or maintainers",
    "cellfs volume set sw.python --quota 50G --add-maintainer alice");
const Registration<AddReplica> kAddReplica("volume add-replica", "Add read-only copies",
                                           "cellfs volume add-replica sw.python file-1 file-2");
const Registration<RemoveReplica> kRemoveReplica("volume remove-replica", "Remove read-only copies",
                                                 "cellfs volume remove-replica sw.python file-2");
const Registration<AddStandby> kAddStandby(
    "volume add-standby", "Keep a synchronous second copy that takes over after a failure",
    "cellfs volume add-standby user.alice");
const Registration<RemoveStandby> kRemoveStandby("volume remove-standby",
                                                 "Remove a volume's standby",
                                                 "cellfs volume remove-standby user.alice");
const Registration<SetStandbyDefault> kDefaultStandby(
    "volume default-standby", "Give every volume a standby, or new ones none",
    "cellfs volume default-standby off");
const Registration<ReleaseVolume> kRelease("volume release",
                                           "Publish a volume to its read-only copies",
                                           "cellfs volume release sw.python");
const Registration<MoveVolume> kMove("volume move", "Move a volume while it is in use",
                                     "cellfs volume move user.alice file-3");

}  // namespace
}  // namespace cellfs::cli
