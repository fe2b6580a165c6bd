// Resolves volume names and mount points to views.
#include <algorithm>

#include "base/snapshot_labels.h"
#include "client/views.h"

namespace cellfs::client {
namespace {

// How soon a name that is in use is looked up again, to notice a rename or a first release.
constexpr Duration kNameRefreshInterval = 10s;

bool remove_suffix(std::string& name, std::string_view suffix) {
  if (!name.ends_with(suffix)) return false;
  name.resize(name.size() - suffix.size());
  return true;
}

Task<Result<const VolumeLocation*>> locate_name(ClientState& client, const std::string& name,
                                                const CallOptions& options) {
  client.locations->start_refresh(name, kNameRefreshInterval);
  return locate_volume(client, name, options);
}

Task<Result<View>> resolve_release(ClientState& client, const VolumeLocation& location,
                                   CallOptions options) {
  if (location.release == 0) {
    CO_TRY_ASSIGN(const auto reply, co_await client.locations->get_location_client().lookup_volume(
                                        location.id, Consistency::kLinearizable, options.deadline));
    if (client.locations->add_location(reply).release == 0) {
      co_return make_error(ErrorCode::kNoSuchVolume, "volume {} has not been released",
                           location.name);
    }
  }
  co_return View{location.id, pb::VIEW_KIND_RELEASE};
}

Task<Result<View>> resolve_backup(Client& client, const VolumeLocation& location,
                                  CallOptions options) {
  CO_TRY_ASSIGN(const auto info, co_await client.read<pb::GetVolumeInfo>(
                                     {location.id, pb::VIEW_KIND_SNAPSHOT}, {}, options));
  for (const pb::Snapshot& snapshot : info.snapshots()) {
    if (std::ranges::count(snapshot.labels(), kBackupLabel) > 0) {
      co_return View{location.id, pb::VIEW_KIND_SNAPSHOT, snapshot.id()};
    }
  }
  co_return make_error(ErrorCode::kNoSuchVolume, "volume {} has no backup snapshot", location.name);
}

}  // namespace

Task<Result<View>> Client::resolve_volume(std::string name, CallOptions options) {
  state_->set_default_deadline(options);
  const bool is_release = remove_suffix(name, ".readonly");
  const bool is_backup = !is_release && remove_suffix(name, ".backup");
  CO_TRY_ASSIGN(const VolumeLocation* location, co_await locate_name(*state_, name, options));
  if (is_release) co_return co_await resolve_release(*state_, *location, options);
  if (is_backup) co_return co_await resolve_backup(*this, *location, options);
  co_return View{location->id};
}

Task<Result<View>> Client::resolve_mount_point(View parent, std::string target,
                                               CallOptions options) {
  if (!target.starts_with('#') && !target.starts_with('%')) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "mount point target '{}' does not start with # or %", target);
  }
  state_->set_default_deadline(options);
  CO_TRY_ASSIGN(View view, co_await resolve_volume(target.substr(1), options));
  const auto has_release = [this](VolumeId id) {
    const VolumeLocation* location = state_->locations->find_location(id);
    return location != nullptr && location->release > 0;
  };
  const bool is_read_write_path =
      parent.kind == pb::VIEW_KIND_READ_WRITE && has_release(parent.volume);
  if (view.kind == pb::VIEW_KIND_READ_WRITE && target.starts_with('#') && !is_read_write_path &&
      has_release(view.volume)) {
    view.kind = pb::VIEW_KIND_RELEASE;
  }
  co_return view;
}

}  // namespace cellfs::client
