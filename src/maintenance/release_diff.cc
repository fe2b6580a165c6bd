#include "maintenance/release_diff.h"

namespace cellfs::maintenance {
namespace {

Task<Result<pb::DiffVolume::Reply>> list_release(Tool& tool, const pb::VolumeEntry& entry) {
  std::vector<std::string> servers{entry.server()};
  for (const pb::ReplicaEntry& replica : entry.replicas()) servers.push_back(replica.server());
  pb::DiffVolume::Request request;
  request.set_volume_id(entry.id());
  request.set_listed_release(entry.release());
  for (const std::string& server : servers) {
    const auto reply = co_await tool.call<pb::DiffVolume>(server, request);
    if (reply && reply->listed_release() == entry.release()) co_return reply;
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "cannot compare volume {}: it was restored after release {}, and no copy of "
                       "that release answers",
                       entry.name(), entry.release());
}

}  // namespace

Task<Result<pb::DiffVolume::Reply>> compare_with_former_release(Tool& tool, pb::VolumeEntry entry,
                                                                pb::DiffVolume::Reply listing) {
  CO_TRY_ASSIGN(const pb::DiffVolume::Reply release, co_await list_release(tool, entry));
  if (!listing.is_complete() || !release.is_complete()) {
    co_return make_error(ErrorCode::kTooLarge,
                         "cannot compare volume {}: it was restored after release {}, and has too "
                         "many paths, or directories that you cannot list",
                         entry.name(), entry.release());
  }
  std::map<std::pair<std::string, pb::FileType>, pb::PathChange> released_paths;
  for (const pb::PathChange& path : release.changes())
    released_paths[{path.path(), path.type()}] = path;
  pb::DiffVolume::Reply difference;
  difference.set_is_complete(true);
  for (pb::PathChange& path : *listing.mutable_changes()) {
    const auto released = released_paths.extract({path.path(), path.type()});
    if (released && released.mapped().fingerprint() == path.fingerprint()) continue;
    if (released) path.set_kind(pb::CHANGE_KIND_MODIFIED);
    *difference.add_changes() = std::move(path);
  }
  for (auto& [key, path] : released_paths) {
    path.set_kind(pb::CHANGE_KIND_REMOVED);
    *difference.add_changes() = std::move(path);
  }
  co_return difference;
}

}  // namespace cellfs::maintenance
