// cellfs volume remove, undelete and purge.
#include "base/retention.h"
#include "base/units.h"
#include "cli/name_change.h"
#include "cli/volume_command.h"

namespace cellfs::cli {
namespace {

// The database completes a `volume remove --purge` that has ended after its first step.
constexpr Duration kInterruptedPurgeDelay = 10min;

Task<Result<>> purge_volume(Context& context, pb::VolumeEntry volume) {
  pb::StartJob::Request request;
  set_request_volume(request, volume);
  request.set_kind(pb::JOB_KIND_REMOVE);
  request.set_requires_removed(true);
  CO_TRY(co_await run_job(context, request));
  co_return {};
}

class RemoveVolume : public VolumeCommand {
  void add_volume_arguments(Arguments& arguments) override {
    arguments.add_retention("--retain", retention_, "How long `volume undelete` works; default 7d");
    arguments.add_flag("--purge", purges_, "Free the space now; this cannot be undone");
    arguments.add_flag("--force", is_forced_, "Remove the volume even if it is the cell's root");
  }

  Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) override {
    if (volume.name() == kRootVolumeName && !is_forced_) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "every mount of the cell starts at {}: pass --force to remove it",
                           volume.name());
    }
    pb::RemoveVolume::Request request;
    set_request_volume(request, volume);
    // Only a server that still has the volume's entry can await the mounts, so the purge is last.
    const bool purges = purges_ || retention_ == 0s;
    const Duration retention = purges ? kInterruptedPurgeDelay : retention_;
    request.set_retention_s(
        saturate_count(std::chrono::ceil<std::chrono::seconds>(retention).count()));
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::RemoveVolume>(
                                        request, context.get_deadline()));
    CO_TRY(co_await await_name_change(context, reply.volume(), NameChange::kNameRemoved));
    int64_t purge_time_ns = reply.volume().purge_time_ns();
    if (purges) {
      CO_TRY(co_await purge_volume(context, reply.volume()));
      purge_time_ns = get_wall_time_ns();
    }
    co_return Json{{"retained_until", format_wall_time(purge_time_ns)}};
  }

  Duration retention_ = kRemovedVolumeRetention;
  bool purges_ = false;
  bool is_forced_ = false;
};

// The removed volumes that have `name` as their name or ID, ordered by removal_generation.
Task<Result<std::vector<pb::VolumeEntry>>> find_removed_volumes(Context& context,
                                                                const std::string& name) {
  pb::ListVolumes::Request request;
  request.set_requires_linearizable(true);
  request.set_selects_removed(true);
  CO_TRY_ASSIGN(auto volumes,
                co_await context.location.list_volumes(request, context.get_deadline()));
  std::erase_if(volumes, [&](const pb::VolumeEntry& volume) {
    return volume.name() != name && std::to_string(volume.id()) != name;
  });
  if (volumes.empty()) {
    co_return make_error(ErrorCode::kNoSuchVolume, "no removed volume {} is retained", name);
  }
  std::ranges::sort(volumes, {}, &pb::VolumeEntry::removal_generation);
  co_return volumes;
}

// An entry of 0.3.0, or one that a server has reported to a new database, has no
// removal_generation. Only its last change, which can be a drain, bounds the time of its removal.
bool is_last_removal_known(const std::vector<pb::VolumeEntry>& volumes) {
  return std::all_of(volumes.begin(), volumes.end() - 1, [&](const pb::VolumeEntry& volume) {
    return volume.removal_generation() != 0 ||
           volume.generation() < volumes.back().removal_generation();
  });
}

std::unexpected<Error> make_ambiguity_error(const std::string& name, size_t volume_count) {
  return make_error(
      ErrorCode::kConflict,
      "{} removed volumes are named {}: give an ID from `cellfs volume list --removed`",
      volume_count, name);
}

class UndeleteVolume : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_,
                           "An ID, or a name: the last volume removed with it, if that is known");
    arguments.add_optional("--as", new_name_, "Another name");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto volumes, co_await find_removed_volumes(context, name_));
    if (!is_last_removal_known(volumes)) co_return make_ambiguity_error(name_, volumes.size());
    pb::UndeleteVolume::Request request;
    request.set_volume_id(volumes.back().id());
    request.set_name(new_name_);
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::UndeleteVolume>(
                                        request, context.get_deadline()));
    print_result({{"id", reply.volume().id()}, {"name", reply.volume().name()}},
                 context.options.prints_json);
    co_return {};
  }

  std::string name_;
  std::string new_name_;
};

class PurgeVolume : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "The name or ID of a removed volume");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto volumes, co_await find_removed_volumes(context, name_));
    if (volumes.size() > 1) co_return make_ambiguity_error(name_, volumes.size());
    co_return co_await purge_volume(context, volumes.front());
  }

  std::string name_;
};

const Registration<RemoveVolume> kRemove("volume remove", "Remove a volume, with 7 days to undo it",
                                         "cellfs volume remove user.alice");
const Registration<UndeleteVolume> kUndelete("volume undelete", "Undo `volume remove`",
                                             "cellfs volume undelete user.alice");
const Registration<PurgeVolume> kPurge("volume purge", "Free a removed volume's space now",
                                       "cellfs volume purge user.alice");

}  // namespace
}  // namespace cellfs::cli
