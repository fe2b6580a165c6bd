// Commands that bring a read-write volume back without a backup.
#include <nlohmann/json.hpp>
#include <utility>

#include "base/log.h"
#include "cli/file_server_calls.h"
#include "cli/volume_calls.h"
#include "maintenance/promotion.h"
#include "maintenance/release_copies.h"
#include "maintenance/released_mount_points.h"
#include "maintenance/stored_copies.h"

namespace cellfs::cli {
namespace {

using maintenance::Tool;

class PromoteVolume : public ToolCommand {
 public:
  PromoteVolume() : ToolCommand("promote") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "A volume whose read-write copy is lost");
    arguments.add_optional(
        "NODE", server_,
        "Its new server, or after a rollback its own; default: that of the newest copy");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const pb::VolumeEntry entry, co_await find_volume(context, name_));
    CO_TRY(co_await find_newest_copy(tool, entry));
    if (server_.empty()) server_ = source_.servers.front();
    // On another server, the database requires that the old store is retired.
    if (server_ == entry.server()) {
      CO_TRY_ASSIGN(const auto current, co_await fetch_local_volume(tool, server_, entry));
      if (current.state() != pb::VOLUME_STATE_OFFLINE) {
        co_return make_error(ErrorCode::kExists, "volume {} is not offline on {}", name_, server_);
      }
    }
    CO_TRY_ASSIGN(const auto report,
                  co_await maintenance::promote_volume(tool, entry, server_, source_.servers,
                                                       source_.request, standby_));
    print_result({{"name", name_},
                  {"server", server_},
                  {"source_release", source_.release},
                  {"replaced_volume", report.replaced_volume_name}},
                 context.options.prints_json);
    co_return maintenance::check_no_damage(report.damaged_bytes);
  }

  Task<Result<>> find_newest_copy(Tool& tool, const pb::VolumeEntry& entry) {
    // The database protects a standby that is in sync.
    if ((entry.has_standby() || entry.has_former_standby()) && !entry.standby().is_in_sync()) {
      CO_TRY_ASSIGN(standby_, co_await maintenance::find_standby_copy(tool, entry));
    }
    const auto position =
        standby_ ? maintenance::get_position(standby_->copy) : maintenance::VolumePosition();
    CO_TRY_ASSIGN(const auto release,
                  co_await maintenance::find_newer_release(tool, entry, position));
    if (release) {
      source_ = *release;
    } else if (standby_) {
      source_.servers = {standby_->server};
      source_.request.set_volume_id(entry.id());
      source_.request.set_is_standby(true);
    } else {
      co_return make_error(ErrorCode::kUnavailable,
                           "no read-only copy or out-of-sync standby of volume {} answers", name_);
    }
    co_return {};
  }

  std::string name_;
  std::string server_;
  maintenance::ReleaseSource source_;  // With release 0, the standby.
  std::optional<maintenance::ServerCopy> standby_;
};

class AcceptLoss : public ToolCommand {
 public:
  AcceptLoss() : ToolCommand("accept-loss") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "A volume that is offline or has unreadable data");
    arguments.add_flag("--empty", allows_empty_, "Start again empty if none of its data is left");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const pb::VolumeEntry entry, co_await find_volume(context, name_));
    CO_TRY_ASSIGN(const auto volume, co_await fetch_local_volume(tool, entry.server(), entry));
    CO_TRY(co_await check_has_loss(tool, entry, volume));
    CO_TRY_ASSIGN(const auto started,
                  co_await maintenance::start_restore_job(tool, entry, entry.server()));
    pb::AcceptLoss::Request request;
    request.set_volume_id(entry.id());
    request.set_job_id(started.job().id());
    request.set_allows_empty(allows_empty_);
    const auto reply = co_await tool.call<pb::AcceptLoss>(entry.server(), request, kScrubTimeout);
    if (!reply && reply.error().code == ErrorCode::kUnavailable)
      co_await maintenance::cancel_restore_job(tool, started.job().id());
    const auto completion = co_await watch_job(context, started.job());
    CO_TRY(reply);
    CO_TRY(completion);
    google::protobuf::RepeatedPtrField<pb::DamagedRange> live_ranges;
    google::protobuf::RepeatedPtrField<pb::DamagedRange> snapshot_ranges;
    for (const pb::DamagedRange& range : reply->lost_ranges())
      *(range.snapshot_id() == 0 ? live_ranges : snapshot_ranges).Add() = range;
    print_result({{"name", name_},
                  {"is_empty", reply->is_empty()},
                  {"zeroed_ranges", describe_ranges(live_ranges)},
                  {"lost_snapshot_ranges", describe_ranges(snapshot_ranges)}},
                 context.options.prints_json);
    if (reply->omitted_range_count() > 0) {
      log_warning("the log of {} lists {} further ranges", entry.server(),
                  reply->omitted_range_count());
    }
    CO_TRY(co_await maintenance::finish_restore(tool, started));
    maintenance::ReleasedMountPoints mount_points(
        tool, {.incarnation = volume.incarnation(), .snapshot_id = volume.epoch() - 1});
    CO_TRY(co_await mount_points.add_to_volume(started));
    if (started.release() == 0) co_return {};
    co_return co_await maintenance::remove_unfinished_label(tool, started);
  }

  Task<Result<>> check_has_loss(Tool& tool, const pb::VolumeEntry& entry,
                                const pb::LocalVolume& volume) const {
    if (volume.state() == pb::VOLUME_STATE_OFFLINE)
      co_return co_await check_keeps_standby(tool, entry, volume);
    pb::CheckVolumes::Request request;
    request.add_volume_ids(entry.id());
    request.set_scrubs_data(true);
    CO_TRY_ASSIGN(const auto reply,
                  co_await tool.call<pb::CheckVolumes>(entry.server(), request, kScrubTimeout));
    if (!reply.results(0).damaged_ranges().empty()) co_return {};
    if (reply.results(0).has_error())
      co_return std::unexpected(from_proto(reply.results(0).error()));
    co_return make_error(ErrorCode::kInvalidArgument,
                         "volume {} is not offline and has no unreadable data", name_);
  }

  // An empty volume would replace the standby.
  Task<Result<>> check_keeps_standby(Tool& tool, const pb::VolumeEntry& entry,
                                     const pb::LocalVolume& volume) const {
    if (!allows_empty_ || (!entry.has_standby() && !entry.has_former_standby())) co_return {};
    CO_TRY_ASSIGN(const auto standby, co_await maintenance::find_standby_copy(tool, entry));
    if (!standby || std::pair(standby->copy.incarnation(), standby->copy.volume_version()) <=
                        std::pair(volume.incarnation(), volume.volume_version())) {
      co_return {};
    }
    co_return make_error(ErrorCode::kConflict,
                         "the standby of volume {0} on {1} has newer data: run `cellfs volume "
                         "promote {0}`",
                         name_, standby->server);
  }

  static constexpr Duration kScrubTimeout = 24h;
  std::string name_;
  bool allows_empty_ = false;
};

const Registration<PromoteVolume> kPromote(
    "volume promote", "Rebuild a lost read-write volume from a release or a standby",
    "cellfs volume promote software.gcc file-2");
const Registration<AcceptLoss> kAcceptLoss("volume accept-loss",
                                           "Serve a volume again with the data that is left",
                                           "cellfs volume accept-loss user.ada");

}  // namespace
}  // namespace cellfs::cli
