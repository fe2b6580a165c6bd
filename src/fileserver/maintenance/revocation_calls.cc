#include <deque>
#include <set>

#include "fileserver/maintenance/handlers.h"
#include "fileserver/maintenance/revocation_filter.h"
#include "fileserver/volumes/labels.h"
#include "proto/access.pb.h"

namespace cellfs::fileserver {
namespace {

constexpr int kMaxPathCount = 10;
constexpr size_t kPageSize = 4096;

ReplyTask<pb::ApplyRevocations> apply_revocations(Context& context, rpc::Call& call,
                                                  pb::ApplyRevocations::Request request) {
  call.mark_parked();
  CO_TRY(check_batch_size(request.entries_size()));
  CO_TRY_ASSIGN(const StoredCopy copy, find_online_copy(context, request.volume_id()));
  co_return co_await context.workers.run_work(*copy.partition, WorkKind::kTransfer, [&] {
    RevocationFilter filter(copy.volume, request.dump());
    pb::ApplyRevocations::Reply reply;
    for (pb::ApplyRevocations::Entry& entry : *request.mutable_entries()) {
      if (entry.directory() != 0) {
        filter.add_entry(InodeId{entry.directory()}, entry.name(),
                         InodeId{entry.inode().attributes().inode()});
      }
      if (filter.restrict_inode(*entry.mutable_inode()))
        *reply.add_restricted_inodes() = entry.inode();
    }
    return reply;
  });
}

// Leaves out what lies below a reported directory. Blocks.
Result<pb::FindRevokedAccess::Reply> list_revoked_paths(const volume::Reader& release,
                                                        RevocationFilter& filter) {
  pb::FindRevokedAccess::Reply reply;
  std::deque<std::pair<InodeId, std::string>> directories;
  std::set<InodeId> visited;  // A damaged volume may have a cycle.
  const auto visit_inode = [&](InodeId id, const std::string& path) -> Result<> {
    TRY_ASSIGN(const volume::InodePtr node, release.get_inode(id));
    pb::StreamInode inode;
    *inode.mutable_attributes() = node->attributes();
    *inode.mutable_acl() = node->acl();
    if (!filter.restrict_inode(inode)) {
      if (is_directory(*node) && visited.insert(id).second) directories.emplace_back(id, path);
    } else if (reply.paths_size() < kMaxPathCount) {
      reply.add_paths(path.empty() ? "/" : path);
    }
    return {};
  };
  TRY(visit_inode(kRootInode, ""));
  for (; !directories.empty() && reply.paths_size() < kMaxPathCount; directories.pop_front()) {
    const auto& [directory, path] = directories.front();
    for (std::string after_name;;) {
      TRY_ASSIGN(const auto listing, release.list_directory(directory, after_name, kPageSize));
      for (const volume::Entry& entry : listing.entries) {
        filter.add_entry(directory, entry.name, entry.inode);
        TRY(visit_inode(entry.inode, path + "/" + entry.name));
      }
      if (listing.is_complete) break;
      after_name = listing.entries.back().name;
    }
  }
  return reply;
}

ReplyTask<pb::FindRevokedAccess> find_revoked_access(Context& context, rpc::Call& call,
                                                     pb::FindRevokedAccess::Request request) {
  call.mark_parked();
  CO_TRY_ASSIGN(const StoredCopy copy, find_online_copy(context, request.volume_id()));
  const auto metadata = copy.get_metadata();
  const SnapshotId snapshot =
      get_labelled_snapshot(*metadata, make_release_label(request.release()));
  const auto pin = copy.volume->pin_snapshot(snapshot);
  if (!pin) {
    co_return make_error(ErrorCode::kStale, "release {} of volume {} is not retained",
                         request.release(), metadata->volume().name());
  }
  pb::StreamHeader origin;
  origin.set_volume_id(request.volume_id());
  origin.set_volume_incarnation(metadata->volume().incarnation());
  *origin.mutable_snapshot() = **pin;
  co_return co_await context.workers.run_work(*copy.partition, WorkKind::kTransfer, [&] {
    RevocationFilter filter(copy.volume, origin, auth::kReadingRights);
    return list_revoked_paths(copy.volume->get_reader(volume::ReadMode::kBlocking, snapshot),
                              filter);
  });
}

}  // namespace

void add_revocation_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::ApplyRevocations>(server, context, apply_revocations);
  add_task_handler<pb::FindRevokedAccess>(server, context, find_revoked_access);
}

}  // namespace cellfs::fileserver
