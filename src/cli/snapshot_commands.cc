#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/names.h"
#include "base/snapshot_labels.h"
#include "base/units.h"
#include "cli/file_server_calls.h"
#include "cli/volume_calls.h"
#include "maintenance/release_diff.h"
#include "proto/access.pb.h"
#include "proto/file.pb.h"
#include "proto/owner.pb.h"

namespace cellfs::cli {
namespace {

using maintenance::Tool;

using Snapshots = google::protobuf::RepeatedPtrField<pb::Snapshot>;

Result<std::string> make_named_label(const std::string& name) {
  TRY(validate_snapshot_name(name));
  return fmt::format("{}{}", kUserLabelPrefix, name);
}

Result<> check_error(const pb::Error& error) {
  return error.code() == 0 ? Result<>() : std::unexpected(from_proto(error));
}

bool is_denied(const auto& result) {
  return !result && result.error().code == ErrorCode::kAccessDenied;
}

// Clones never wait for a mount with --write-behind, but this read does. So the caller's next call
// sees all changes that have returned. That call reports a denial itself, and needs no intact root.
Task<Result<>> recall_backlog(Tool& tool, const pb::VolumeEntry& entry) {
  pb::GetVolumeInfo::Request request;
  request.mutable_header()->mutable_view()->set_volume_id(entry.id());
  auto reply = co_await tool.call<pb::GetVolumeInfo>(entry.server(), request);
  if (reply || is_denied(reply) || reply.error().code == ErrorCode::kCorrupt) co_return {};
  if (reply.error().code == ErrorCode::kOutcomeUnknown)
    reply.error().code = ErrorCode::kUnavailable;
  co_return std::unexpected(reply.error());
}

// Anyone with access to a volume can ask while it serves, and an operator also while it does not.
Task<Result<Snapshots>> fetch_snapshots(Tool& tool, const pb::VolumeEntry& entry) {
  pb::GetVolumeInfo::Request request;
  request.mutable_header()->mutable_view()->set_volume_id(entry.id());
  request.mutable_header()->mutable_view()->set_kind(pb::VIEW_KIND_SNAPSHOT);
  const auto local = co_await fetch_local_volume(tool, entry.server(), entry);
  if (local && !local->has_handed_off_to()) co_return local->snapshots();
  if (!local && local.error().code != ErrorCode::kAccessDenied)
    co_return std::unexpected(local.error());
  CO_TRY_ASSIGN(const auto info, co_await tool.call<pb::GetVolumeInfo>(entry.server(), request));
  co_return info.snapshots();
}

// The label and ID of the snapshot that OldFiles shows as `name`.
Task<Result<std::pair<std::string, uint64_t>>> find_named_snapshot(Tool& tool,
                                                                   const pb::VolumeEntry& entry,
                                                                   std::string name) {
  CO_TRY(validate_snapshot_name(name));
  CO_TRY_ASSIGN(const Snapshots snapshots, co_await fetch_snapshots(tool, entry));
  for (const pb::Snapshot& snapshot : snapshots) {
    for (const std::string& label : snapshot.labels()) {
      if (label != kBackupLabel && find_visible_name(label) == name)
        co_return std::pair(label, snapshot.id());
    }
  }
  co_return make_error(ErrorCode::kNotFound, "snapshot '{}' does not exist", name);
}

Task<Result<uint64_t>> change_owner_snapshot(Tool& tool, const pb::VolumeEntry& entry,
                                             std::string name, bool is_deletion) {
  pb::ChangeOwnerSnapshot::Request request;
  request.set_volume_id(entry.id());
  request.set_name(name);
  request.set_is_deletion(is_deletion);
  CO_TRY_ASSIGN(const auto reply,
                co_await tool.call<pb::ChangeOwnerSnapshot>(entry.server(), request));
  co_return reply.snapshot_id();
}

// Works without a majority. It follows a volume that is moving, and waits for a claim to end.
class SnapshotCommand : public ToolCommand {
 public:
  SnapshotCommand() : ToolCommand("snapshot") {}

 protected:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", volume_name_, "The volume");
  }

  bool has_uncertain_attempt_ = false;  // Its commit may have reached the standby.

 private:
  virtual Task<Result<>> run_on_volume(Context& context, Tool& tool, pb::VolumeEntry entry) = 0;

  Task<Result<>> run_tool(Context& context, Tool& tool) final {
    Result<> result = co_await follow_volume(context, tool);
    if (!result && has_uncertain_attempt_) result.error().code = ErrorCode::kOutcomeUnknown;
    co_return result;
  }

  Task<Result<>> follow_volume(Context& context, Tool& tool) {
    CO_TRY_ASSIGN(auto lookup, co_await read_with_fallback([&](client::Consistency consistency) {
                    return context.location.lookup_volume(volume_name_, consistency,
                                                          context.get_deadline());
                  }));
    while (true) {
      const Result<> result = co_await run_on_volume(context, tool, lookup.volume());
      if (result || Clock::now() >= context.get_deadline()) co_return result;
      pb::Redirect redirect;
      if (result.error().code == ErrorCode::kMoved &&
          redirect.ParseFromString(result.error().detail)) {
        lookup.mutable_volume()->set_server(redirect.server());
      } else if (result.error().code == ErrorCode::kUnavailable && lookup.volume().has_standby()) {
        // A primary that has failed or resigned sends no redirect.
        CO_TRY_ASSIGN(lookup, co_await context.location.lookup_volume(
                                  VolumeId{lookup.volume().id()}, client::Consistency::kAnyMember,
                                  context.get_deadline()));
      } else if (result.error().code != ErrorCode::kClaimed) {
        co_return result;
      }
      co_await context.loop.sleep_for(20ms);
    }
  }

  std::string volume_name_;
};

class TakeSnapshot : public SnapshotCommand {
  void add_arguments(Arguments& arguments) override {
    SnapshotCommand::add_arguments(arguments);
    arguments.add_optional("SNAPSHOT", name_,
                           "A new snapshot's name; default: refresh NAME.backup");
  }

  Task<Result<>> run_on_volume(Context& context, Tool& tool, pb::VolumeEntry entry) override {
    pb::CloneVolumes::Request request;
    request.add_volume_ids(entry.id());
    CO_TRY_ASSIGN(*request.add_labels(), name_ ? make_named_label(*name_) : kBackupLabel);
    // The nightly run would delete the first, and the others name the backup snapshot.
    if (request.labels(0).starts_with(kNightlyLabelPrefix) || name_ == kBackupLabel ||
        name_ == entry.name() + ".backup") {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "snapshot names 'nightly-*', 'backup' and '{}.backup' are reserved for backups",
          entry.name());
    }
    request.set_requires_new_labels(name_.has_value());
    CO_TRY(co_await recall_backlog(tool, entry));
    const Result<uint64_t> cloned = co_await take_snapshot(tool, entry, request);
    uint64_t snapshot_id = cloned.value_or(0);
    if (!cloned && cloned.error().code == ErrorCode::kOutcomeUnknown && entry.has_standby()) {
      has_uncertain_attempt_ = true;
      co_return make_error(ErrorCode::kUnavailable, "{}", cloned.error().message);
    }
    if (!cloned && cloned.error().code == ErrorCode::kExists && has_uncertain_attempt_) {
      CO_TRY_ASSIGN(const auto snapshot, co_await find_named_snapshot(tool, entry, *name_));
      snapshot_id = snapshot.second;
    } else {
      CO_TRY(cloned);
    }
    print_result({{"volume", entry.name()},
                  {"name", name_.value_or(entry.name() + ".backup")},
                  {"id", snapshot_id}},
                 context.options.prints_json);
    co_return {};
  }

  // A caller without a role can still take one as the volume's owner.
  Task<Result<uint64_t>> take_snapshot(Tool& tool, const pb::VolumeEntry& entry,
                                       pb::CloneVolumes::Request request) const {
    const auto reply = co_await tool.call<pb::CloneVolumes>(entry.server(), request);
    if (name_ && is_denied(reply))
      co_return co_await change_owner_snapshot(tool, entry, *name_, /*is_deletion=*/false);
    if (is_denied(reply))
      co_return add_context(reply.error(), "the volume's owner must name the snapshot");
    CO_TRY(reply);
    CO_TRY(check_error(reply->results(0).error()));
    co_return reply->results(0).snapshot().id();
  }

  std::optional<std::string> name_;
};

class ListSnapshots : public SnapshotCommand {
  Task<Result<>> run_on_volume(Context& context, Tool& tool, pb::VolumeEntry entry) override {
    CO_TRY_ASSIGN(const auto snapshots, co_await fetch_snapshots(tool, entry));
    Json rows = Json::array();
    for (const pb::Snapshot& snapshot : snapshots) {
      for (const std::string& label : snapshot.labels()) {
        const size_t separator = label.find('/');
        if (separator == std::string::npos && !is_user_label(label) && label != "repair") continue;
        std::string kind = label.substr(0, separator);
        if (label.starts_with(kUserLabelPrefix)) kind = "named";
        if (label.starts_with(kHourlyLabelPrefix)) kind = "hourly";
        rows.push_back({{"name", label == kBackupLabel ? entry.name() + ".backup"
                                                       : label.substr(separator + 1)},
                        {"kind", kind},
                        {"id", snapshot.id()},
                        {"time", format_wall_time(snapshot.creation_time_ns())}});
      }
    }
    print_result(rows, context.options.prints_json);
    co_return {};
  }
};

class DeleteSnapshot : public SnapshotCommand {
  void add_arguments(Arguments& arguments) override {
    SnapshotCommand::add_arguments(arguments);
    arguments.add_required("SNAPSHOT", name_, "A name from `volume list-snapshots`");
    arguments.add_optional("--kind", kind_, "Needed for the kinds repository, repair and restore");
  }

  Task<Result<std::string>> find_label(Tool& tool, const pb::VolumeEntry& entry) const {
    if (name_ == entry.name() + ".backup" && (kind_.empty() || kind_ == kBackupLabel))
      co_return kBackupLabel;
    if (kind_ == "named") co_return make_named_label(name_);
    if (kind_ == name_ || kind_ == "hourly") co_return name_;
    if (!kind_.empty()) co_return kind_ + "/" + name_;
    CO_TRY_ASSIGN(const auto snapshot, co_await find_named_snapshot(tool, entry, name_));
    co_return snapshot.first;
  }

  Task<Result<>> run_on_volume(Context& /*context*/, Tool& tool, pb::VolumeEntry entry) override {
    pb::SetSnapshotLabels::Request request;
    pb::SnapshotLabel& label = *request.add_labels();
    label.set_volume_id(entry.id());
    label.set_must_exist(true);
    CO_TRY_ASSIGN(*label.mutable_label(), co_await find_label(tool, entry));
    const auto reply = co_await tool.call<pb::SetSnapshotLabels>(entry.server(), request);
    if (is_denied(reply) && label.label().starts_with(kOwnerLabelPrefix)) {
      CO_TRY(co_await change_owner_snapshot(tool, entry, name_, /*is_deletion=*/true));
      co_return {};
    }
    CO_TRY(reply);
    co_return check_error(reply->errors(0));
  }

  std::string name_;
  std::string kind_;
};

class DiffVolume : public SnapshotCommand {
  void add_arguments(Arguments& arguments) override {
    SnapshotCommand::add_arguments(arguments);
    arguments.add_optional("--snapshot", snapshot_, "Compare with this named snapshot instead");
  }

  Task<Result<>> run_on_volume(Context& context, Tool& tool, pb::VolumeEntry entry) override {
    static constexpr std::array kChangeNames{"modified", "added", "removed"};
    pb::DiffVolume::Request request;
    request.set_volume_id(entry.id());
    if (snapshot_) {
      CO_TRY_ASSIGN(const auto snapshot, co_await find_named_snapshot(tool, entry, *snapshot_));
      request.set_base_label(snapshot.first);
    } else if (entry.release_incarnation() == entry.incarnation()) {
      request.set_base_label(fmt::format("{}{}", kReleaseLabelPrefix, entry.release()));
    }
    CO_TRY(co_await recall_backlog(tool, entry));
    CO_TRY_ASSIGN(auto reply, co_await tool.call<pb::DiffVolume>(entry.server(), request));
    if (request.base_label().empty() && entry.release() != 0) {
      CO_TRY_ASSIGN(reply, co_await maintenance::compare_with_former_release(tool, entry, reply));
    }
    std::vector<pb::PathChange> changes(reply.changes().begin(), reply.changes().end());
    std::ranges::sort(changes, {}, &pb::PathChange::path);
    Json rows = Json::array();
    for (const pb::PathChange& change : changes) {
      rows.push_back(
          {{"change", kChangeNames.at(change.kind())},
           {"path", change.path() + (change.type() == pb::FILE_TYPE_DIRECTORY ? "/" : "")}});
    }
    print_result(rows, context.options.prints_json);
    if (reply.is_complete()) co_return {};
    co_return make_error(ErrorCode::kOutcomeUnknown,
                         "only {} changes are shown: there are too many, or some are in "
                         "directories that you cannot list",
                         changes.size());
  }

  std::optional<std::string> snapshot_;
};

// A release is immutable, so it returns with all the access that it gave, or not at all.
Task<Result<>> check_no_revoked_access(Context& context, const pb::VolumeEntry& entry,
                                       uint64_t release) {
  Tool tool("rollback", context.location, context.credentials,
            context.get_deadline(kUnlimitedTimeout));
  CO_TRY(co_await tool.load_servers());
  pb::FindRevokedAccess::Request request;
  request.set_volume_id(entry.id());
  request.set_release(release);
  CO_TRY_ASSIGN(const auto reply,
                co_await tool.call<pb::FindRevokedAccess>(entry.server(), request, 1h));
  if (reply.paths().empty()) co_return {};
  co_return make_error(ErrorCode::kConflict,
                       "release {} of volume {} gives access that has been revoked since, at {}. "
                       "Correct the volume and release it, or pass --restore-access",
                       release, entry.name(), fmt::join(reply.paths(), ", "));
}

class RollBackVolume : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "The volume");
    arguments.add_optional("RELEASE", release_, "A retained release; default: the previous one");
    arguments.add_flag("--restore-access", restores_access_, kRestoreAccessHelp);
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const pb::VolumeEntry entry, co_await find_volume(context, name_));
    const uint64_t release = release_.value_or(std::max<uint64_t>(entry.release(), 1) - 1);
    if (release == 0) {
      co_return make_error(ErrorCode::kNotFound, "volume {} has no release before release 1",
                           name_);
    }
    if (!restores_access_ && release < entry.release())
      CO_TRY(co_await check_no_revoked_access(context, entry, release));
    pb::StartJob::Request request;
    set_request_volume(request, entry);
    request.set_kind(pb::JOB_KIND_RELEASE);
    request.set_source_release(release);
    request.set_expected_release(entry.release());
    CO_TRY_ASSIGN(const pb::JobCompletion completion, co_await run_job(context, request));
    print_result({{"name", name_}, {"release", completion.release()}, {"source_release", release}},
                 context.options.prints_json);
    co_return {};
  }

  std::string name_;
  std::optional<uint64_t> release_;
  bool restores_access_ = false;
};

const Registration<TakeSnapshot> kSnapshot("volume snapshot",
                                           "Refresh NAME.backup, or take a named snapshot",
                                           "cellfs volume snapshot user.ada before-upgrade");
const Registration<ListSnapshots> kList("volume list-snapshots",
                                        "List a volume's snapshots and retained releases",
                                        "cellfs volume list-snapshots user.ada");
const Registration<DeleteSnapshot> kDelete("volume delete-snapshot", "Delete a snapshot",
                                           "cellfs volume delete-snapshot user.ada before-upgrade");
const Registration<DiffVolume> kDiff("volume diff", "List what a release would publish",
                                     "cellfs volume diff software.gcc");
const Registration<RollBackVolume> kRollback(
    "volume rollback", "Publish an earlier release's contents under a new number",
    "cellfs volume rollback software.gcc 41");

}  // namespace
}  // namespace cellfs::cli
