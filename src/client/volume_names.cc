// Resolves volume names and mount points to views. A location entry is only a hint, so the volume's
// file server confirms the name, under a callback that a rename or a first release breaks.
#include <algorithm>

#include "base/snapshot_labels.h"
#include "client/reads.h"
#include "client/views.h"

namespace cellfs::client {
namespace {

constexpr Duration kConfirmationCheckInterval = 100ms;
constexpr Duration kLookupTimeout = 2s;

// NAME, NAME.readonly or NAME.backup.
struct VolumeName {
  std::string name;
  pb::ViewKind kind = pb::VIEW_KIND_READ_WRITE;
  bool prefers_release = false;

  View choose_view(const VolumeLocation& location) const {
    const bool is_redirected =
        kind == pb::VIEW_KIND_READ_WRITE && prefers_release && location.release > 0;
    return {location.id, is_redirected ? pb::VIEW_KIND_RELEASE : kind};
  }
};

bool remove_suffix(std::string& name, std::string_view suffix) {
  if (!name.ends_with(suffix)) return false;
  name.resize(name.size() - suffix.size());
  return true;
}

VolumeName parse_volume_name(std::string_view text) {
  VolumeName result{std::string(text)};
  if (remove_suffix(result.name, ".readonly")) {
    result.kind = pb::VIEW_KIND_RELEASE;
  } else if (remove_suffix(result.name, ".backup")) {
    result.kind = pb::VIEW_KIND_SNAPSHOT;
  }
  return result;
}

Result<VolumeName> parse_target(const ClientState& client, const View& parent,
                                std::string_view target) {
  if (!target.starts_with('#') && !target.starts_with('%')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "mount point target '{}' does not start with # or %", target);
  }
  const VolumeLocation* location = client.locations->find_location(parent.volume);
  const bool is_read_write_path =
      parent.kind == pb::VIEW_KIND_READ_WRITE && location != nullptr && location->release > 0;
  VolumeName result = parse_volume_name(target.substr(1));
  result.prefers_release = target.starts_with('#') && !is_read_write_path;
  return result;
}

// Until when a callback says that `name` means the volume of `view`.
TimePoint get_name_expiry(const ClientState& client, const std::string& name, const View& view) {
  const bool is_release = view.kind == pb::VIEW_KIND_RELEASE;
  const VolumeState* volume = find_volume(client, is_release ? view : View{view.volume});
  if (volume == nullptr || volume->callback_server == nullptr) return {};
  const bool is_confirmed =
      is_release
          ? volume->release_watch->has_callback && volume->release_watch->refused_name != name
          : volume->confirmed_name == name &&
                volume->name_callback_time > volume->cache.invalidation_time;
  return is_confirmed ? volume->callback_server->lease.get_expiry() : TimePoint{};
}

// Returns whether the volume's server knows it as `name`.
Task<Result<bool>> ask_file_server(ClientState& client, const std::string& name, View view,
                                   CallOptions options) {
  if (view.kind == pb::VIEW_KIND_SNAPSHOT) view = {view.volume};
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(client, view, options));
  // The check for a new release has asked, or has found that no copy answers.
  if (volume->release_watch && client.has_cache())
    co_return volume->release_watch->refused_name != name;
  pb::GetVolumeInfo::Request request;
  request.set_expected_name(name);
  pb::GetVolumeInfo::Reply reply;
  CO_TRY_ASSIGN(const ReadOrigin origin, co_await send_read<pb::GetVolumeInfo>(
                                             client, *volume, view, request, reply, options));
  client.locations->apply_first_release(view.volume, reply.latest_release());
  if (reply.has_other_name()) co_return false;
  if (origin.is_cacheable && reply.has_callback()) {
    volume->confirmed_name = name;
    volume->name_callback_time = origin.interval.start_time;
  }
  co_return true;
}

// Ends the wait for a file server when the name passes to another volume, as it does when the
// server is dead and its volume was replaced, or when a reinstalled cell has no release of it. Also
// forwards the caller's cancellation.
class NameWatch {
 public:
  NameWatch(ClientState& client, std::string name, const View& view, const CallOptions& options)
      : client_(client),
        location_(client.locations->find_location(view.volume)),
        is_release_(view.kind == pb::VIEW_KIND_RELEASE),
        name_(std::move(name)),
        options_(options),
        timer_(client.loop) {
    schedule_check();
  }

  bool is_view_obsolete() const {
    return client_.locations->find_location(name_) != location_ ||
           (is_release_ && location_->release == 0);
  }

  CallOptions make_call_options() {
    CallOptions options = options_;
    options.cancellation = &cancellation_;
    return options;
  }

 private:
  void schedule_check() {
    timer_.start_at(Clock::now() + kConfirmationCheckInterval, [this] {
      is_cancelled(options_) || is_view_obsolete() ? cancellation_.cancel() : schedule_check();
    });
  }

  ClientState& client_;
  const VolumeLocation* location_;
  const bool is_release_;
  const std::string name_;
  const CallOptions options_;
  Cancellation cancellation_;
  Timer timer_;
};

// A file server and the location entry disagree, and either may lag. Returns whether a majority
// says that `name` means `volume`.
Task<Result<bool>> ask_location_database(ClientState& client, const std::string& name,
                                         VolumeId volume, TimePoint deadline) {
  client.locations->start_refresh(name,
                                  0s);  // Any member that has the change ends the dispute too.
  CO_TRY_ASSIGN(const auto reply, co_await client.locations->get_location_client().lookup_volume(
                                      name, Consistency::kLinearizable,
                                      std::min(deadline, Clock::now() + kLookupTimeout)));
  co_return client.locations->add_location(reply).id == volume;
}

// Returns false if the caller must locate the name again.
Task<Result<bool>> confirm_name(ClientState& client, const std::string& name, View view,
                                CallOptions options) {
  NameWatch watch(client, name, view, options);
  Result<bool> is_confirmed =
      co_await ask_file_server(client, name, view, watch.make_call_options());
  if (watch.is_view_obsolete()) co_return false;
  if (!is_confirmed || *is_confirmed) co_return is_confirmed;

  is_confirmed = co_await ask_location_database(client, name, view.volume, options.deadline);
  if (watch.is_view_obsolete()) co_return false;
  if (!is_confirmed && is_confirmed.error().code == ErrorCode::kNoSuchVolume)
    co_return is_confirmed;
  if (view.kind == pb::VIEW_KIND_RELEASE) {  // Stays in use until the next check.
    get_volume(client, view).release_watch->refused_name.clear();
    co_return true;
  }
  if (is_confirmed) co_return is_confirmed;
  co_await sleep_until(client.loop, Clock::now() + kConfirmationCheckInterval,
                       options.cancellation);
  co_return is_cancelled(options) || Clock::now() >= options.deadline ? is_confirmed : false;
}

// A snapshot view has no number yet.
Task<Result<View>> locate_view(ClientState& client, const VolumeName& volume,
                               const CallOptions& options) {
  client.locations->start_refresh(volume.name, kLocationRefreshInterval);
  CO_TRY_ASSIGN(const VolumeLocation* location,
                co_await locate_volume(client, volume.name, options));
  if (volume.kind == pb::VIEW_KIND_RELEASE && location->release == 0) {
    CO_TRY_ASSIGN(const auto reply, co_await client.locations->get_location_client().lookup_volume(
                                        volume.name, Consistency::kLinearizable, options.deadline));
    location = &client.locations->add_location(reply);
    if (location->release == 0) {
      co_return make_error(ErrorCode::kNoSuchVolume, "volume {} has not been released",
                           volume.name);
    }
  }
  co_return volume.choose_view(*location);
}

Task<Result<View>> resolve_view(ClientState& client, const VolumeName& volume,
                                const CallOptions& options) {
  while (true) {
    CO_TRY_ASSIGN(const View view, co_await locate_view(client, volume, options));
    if (Clock::now() < get_name_expiry(client, volume.name, view)) co_return view;
    const VolumeLocation& location = *client.locations->find_location(view.volume);
    CO_TRY_ASSIGN(const bool is_confirmed,
                  co_await confirm_name(client, volume.name, view, options));
    if (is_confirmed) co_return volume.choose_view(location);
  }
}

// Gives a snapshot view the number of the backup snapshot.
Task<Result<View>> select_snapshot(Client& client, View view, CallOptions options) {
  if (view.kind != pb::VIEW_KIND_SNAPSHOT) co_return view;
  CO_TRY_ASSIGN(const auto info, co_await client.read<pb::GetVolumeInfo>(view, {}, options));
  for (const pb::Snapshot& snapshot : info.snapshots()) {
    if (std::ranges::count(snapshot.labels(), kBackupLabel) > 0) {
      co_return View{view.volume, view.kind, snapshot.id()};
    }
  }
  co_return make_error(ErrorCode::kNoSuchVolume, "volume {} has no backup snapshot",
                       client.get_locations().find_location(view.volume)->name);
}

}  // namespace

Task<Result<View>> Client::resolve_volume(std::string name, CallOptions options) {
  return resolve_mount_point({}, "%" + std::move(name), options);
}

Task<Result<uint64_t>> Client::fetch_database_id(VolumeId volume, CallOptions options) {
  state_->set_default_deadline(options);
  CO_TRY(co_await locate_volume(*state_, volume, options));
  co_return state_->locations->get_database_id();
}

Task<Result<View>> Client::resolve_mount_point(View parent, std::string target,
                                               CallOptions options) {
  state_->set_default_deadline(options);
  CO_TRY_ASSIGN(const VolumeName volume, parse_target(*state_, parent, target));
  CO_TRY_ASSIGN(const View view, co_await resolve_view(*state_, volume, options));
  co_return co_await select_snapshot(*this, view, options);
}

Task<Result<View>> Client::locate_mount_point(View parent, std::string target,
                                              CallOptions options) {
  state_->set_default_deadline(options);
  CO_TRY_ASSIGN(const VolumeName volume, parse_target(*state_, parent, target));
  CO_TRY_ASSIGN(const View view, co_await locate_view(*state_, volume, options));
  co_return co_await select_snapshot(*this, view, options);
}

TimePoint Client::get_mount_point_expiry(const View& parent, std::string_view target,
                                         const View& view) {
  const Result<VolumeName> volume = parse_target(*state_, parent, target);
  const VolumeLocation* location =
      volume ? state_->locations->find_location(volume->name) : nullptr;
  // A snapshot never matches: no callback reports that NAME.backup has moved to a newer one.
  if (location == nullptr || volume->choose_view(*location) != view.to_current()) return {};
  // A release's own expiry applies, which lets it be cached while no copy answers.
  if (view.kind == pb::VIEW_KIND_RELEASE) return TimePoint::max();
  return get_name_expiry(*state_, volume->name, view);
}

}  // namespace cellfs::client
