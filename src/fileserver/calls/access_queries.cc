// Reads that tell how access has changed since a snapshot.
#include "fileserver/calls/access_history.h"
#include "fileserver/calls/reads.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMaxSelectedInodeCount = 256;

// Nothing for a deleted inode whose attributes did not change after `snapshot`.
Result<std::optional<pb::Attributes>> find_last_attributes(InodeSource& live, InodeId inode,
                                                           SnapshotId snapshot) {
  const Result<volume::InodePtr> current = live.get_inode(inode);
  if (current) return (*current)->attributes();
  if (current.error().code != ErrorCode::kStale) return std::unexpected(current.error());
  TRY_ASSIGN(const AccessChange change, find_access_change(live, inode, snapshot));
  return change.attributes;
}

}  // namespace

Result<> execute_call(ReadContext& context, const pb::SelectPrivateInodes::Request& request,
                      pb::SelectPrivateInodes::Reply& reply) {
  TRY(check_count("inodes", request.inodes_size(), kMaxSelectedInodeCount));
  TRY(context.access.require_volume_access());
  if (context.header.view().kind() != pb::VIEW_KIND_SNAPSHOT)
    return make_error(ErrorCode::kInvalidArgument, "SelectPrivateInodes needs a snapshot");
  ReaderSource live(*context.view.copy, context.mode, volume::kLiveView);
  for (const uint64_t inode : request.inodes()) {
    TRY_ASSIGN(const auto last, find_last_attributes(live, InodeId{inode}, context.view.snapshot));
    if (last && context.access.is_owner(*last) &&
        (auth::is_private_file(*last) || auth::is_private_directory(*last))) {
      reply.add_inodes(inode);
    }
  }
  return {};
}

}  // namespace cellfs::fileserver
