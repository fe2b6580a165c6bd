#include "fileserver/jobs/owner_transfer.h"

#include <deque>
#include <set>

#include "auth/acl_operations.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kDirectoriesPerCommit = 128;
// A pass misses what users create or move meanwhile. The limit ends it if one keeps editing ACLs.
constexpr int kMaxPassCount = 16;

struct OwnerTransfer {
  pb::Acl get_acl(const volume::Inode& directory) const {
    return auth::transfer_acl(directory.acl(), former_owners, owner);
  }

  int32_t get_owner(const volume::Inode& directory) const {
    return volume::get_inode_id(directory) == kRootInode ? std::to_underlying(owner)
                                                         : directory.attributes().owner();
  }

  bool is_applied(const volume::Inode& directory) const {
    return get_owner(directory) == directory.attributes().owner() &&
           auth::get_acl_entries(get_acl(directory)) == auth::get_acl_entries(directory.acl());
  }

  std::array<PrincipalId, 2> former_owners;
  PrincipalId owner;
};

// Parents first. Blocks. A removed or damaged directory must not hold up the volume's jobs.
Result<std::vector<InodeId>> list_pending_directories(const volume::Reader& reader,
                                                      const OwnerTransfer& transfer) {
  std::vector<InodeId> pending;
  std::set<InodeId> visited;  // A damaged volume may have a cycle.
  for (std::deque queue = {kRootInode}; !queue.empty(); queue.pop_front()) {
    for (std::string after_name;;) {
      const auto listing = reader.list_directory(queue.front(), after_name, kPageSize);
      if (!listing && (listing.error().code == ErrorCode::kStale ||
                       listing.error().code == ErrorCode::kCorrupt)) {
        break;
      }
      TRY(listing);
      if (after_name.empty() && !transfer.is_applied(*listing->directory))
        pending.push_back(queue.front());
      for (const volume::Entry& entry : listing->entries) {
        if (entry.type == pb::FILE_TYPE_DIRECTORY && visited.insert(entry.inode).second)
          queue.push_back(entry.inode);
      }
      if (listing->is_complete) break;
      after_name = listing->entries.back().name;
    }
  }
  return pending;
}

Result<> transfer_directories(volume::Transaction& transaction, std::span<const InodeId> ids,
                              const OwnerTransfer& transfer) {
  for (const InodeId id : ids) {
    const Result<volume::InodePtr> result = transaction.get_inode(id);
    if (!result && result.error().code == ErrorCode::kStale) continue;
    TRY_ASSIGN(const volume::InodePtr directory, result);
    TRY(transaction.replace_access(id, transfer.get_acl(*directory),
                                   transfer.get_owner(*directory)));
  }
  return {};
}

}  // namespace

bool needs_owner_transfer(const pb::VolumeSettings& stored, const pb::VolumeSettings& target) {
  return target.former_owner() != 0 &&
         (stored.owner() != target.owner() || stored.former_owner() != target.former_owner());
}

pb::VolumeSettings get_immediate_settings(const pb::VolumeSettings& stored,
                                          pb::VolumeSettings target) {
  if (needs_owner_transfer(stored, target)) target.clear_former_owner();
  return target;
}

Task<Result<>> transfer_ownership(Context& context, LocalVolume& local, PrincipalId previous_owner,
                                  pb::VolumeSettings target) {
  const StoredCopy copy = local.read_write;
  if (!copy) co_return {};
  const OwnerTransfer transfer{{previous_owner, PrincipalId{target.former_owner()}},
                               PrincipalId{target.owner()}};
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    const auto listed =
        co_await context.workers.run_work(*copy.partition, WorkKind::kTransfer, [&] {
          return list_pending_directories(copy.volume->get_reader(volume::ReadMode::kBlocking),
                                          transfer);
        });
    CO_TRY_ASSIGN(const std::vector<InodeId> pending, listed);
    if (pending.empty()) break;
    for (size_t first = 0; first < pending.size(); first += kDirectoriesPerCommit) {
      const auto ids = std::span(pending).subspan(
          first, std::min(kDirectoriesPerCommit, pending.size() - first));
      CO_TRY(co_await context.volumes.commit(copy, [&](volume::Transaction& transaction) {
        return transfer_directories(transaction, ids, transfer);
      }));
    }
  }
  co_await break_callbacks(context, local.id);
  co_return co_await context.volumes.commit(copy, [&](volume::Transaction& transaction) {
    transaction.set_settings(target);
    return Result<>();
  });
}

}  // namespace cellfs::fileserver
