#include "fileserver/calls/visible_changes.h"

#include <fmt/chrono.h>

#include "base/snapshot_labels.h"
#include "fileserver/calls/reads.h"

namespace cellfs::fileserver {
namespace {

// For each turn on a disk thread, which the disk's queue shares fairly between users.
constexpr size_t kStepInodeCount = 512;
constexpr int64_t kSecondNs = Duration(1s).count();
constexpr int64_t kDayNs = Duration(24h).count();

// One snapshot, with the rights that the caller had in it. Those never change, unlike today's.
class CallerSnapshot {
 public:
  struct Inode {
    auth::Rights rights = 0;
    int64_t change_time_ns = 0;  // 0 unless the caller can see it.
  };

  CallerSnapshot(const ReadContext& context, SnapshotId snapshot)
      : source_(*context.view.copy, context.mode, snapshot),
        access_(context.call.get_identity(), source_) {}

  Result<Inode> describe_inode(InodeId id) {
    const Result<volume::InodePtr> result = source_.get_inode(id);
    if (!result && result.error().code == ErrorCode::kStale) return Inode();
    TRY_ASSIGN(const volume::InodePtr inode, result);
    if (inode->attributes().link_count() == 0) return Inode();
    TRY_ASSIGN(const auth::Rights rights, access_.get_rights(*inode));
    return Inode{rights,
                 (rights & ~auth::kTraverseRight) != 0 ? inode->attributes().change_time_ns() : 0};
  }

 private:
  ReaderSource source_;
  AccessChecker access_;
};

// Calls visit(inode, change_time_ns) for those of the next `max_count` changed inodes whose change
// the caller can see. Returns all that it has examined.
Result<std::vector<InodeId>> visit_changes(const ReadContext& context, SnapshotId older,
                                           SnapshotId newer, InodeId after, size_t max_count,
                                           auto visit) {
  if (context.mode == volume::ReadMode::kMemoryOnly) return store::make_would_block_error();
  const volume::Volume& volume = *context.view.copy->volume;
  // Without the pins, the inodes of a deleted snapshot would look absent.
  TRY_ASSIGN(const volume::SnapshotPin older_pin, volume.pin_snapshot(older));
  TRY_ASSIGN(const volume::SnapshotPin newer_pin, volume.pin_snapshot(newer));
  TRY_ASSIGN(auto inodes, volume.list_changed_inodes(older, newer, after, max_count));
  CallerSnapshot older_snapshot(context, older);
  CallerSnapshot newer_snapshot(context, newer);
  for (const InodeId inode : inodes) {
    TRY_ASSIGN(const auto before, older_snapshot.describe_inode(inode));
    TRY_ASSIGN(const auto current, newer_snapshot.describe_inode(inode));
    if (before.rights != current.rights || current.change_time_ns != 0)
      visit(inode, current.change_time_ns);
  }
  return inodes;
}

// The time of a snapshot that cannot be compared with a predecessor: finding its newest change
// would read the whole volume. Nothing if the caller cannot enter it.
Result<std::optional<int64_t>> find_day(ReadContext& context, const pb::Snapshot& snapshot) {
  TRY_ASSIGN(const auto root,
             CallerSnapshot(context, SnapshotId{snapshot.id()}).describe_inode(kRootInode));
  if (root.rights == 0) return std::nullopt;
  return snapshot.creation_time_ns() / kDayNs * kDayNs;
}

// Returns SnapshotComparison::change_time_ns, or kWouldBlock once `budget` inodes are examined.
Result<std::optional<int64_t>> compare_snapshots(ReadContext& context, const pb::Snapshot& older,
                                                 const pb::Snapshot& newer, size_t& budget) {
  const auth::Identity& caller = context.call.get_identity();
  const std::tuple key(context.header.view().volume_id(), older.creation_time_ns(),
                       newer.creation_time_ns(), newer.id(), caller.user,
                       compute_identity_digest(caller));
  SnapshotComparisons& comparisons = context.state.snapshot_comparisons;
  SnapshotComparison comparison = comparisons.find(key).value_or(SnapshotComparison());
  if (!comparison.is_complete && budget > 0) {
    const auto inodes = visit_changes(
        context, SnapshotId{older.id()}, SnapshotId{newer.id()}, comparison.last_inode, budget,
        [&](InodeId /*inode*/, int64_t time_ns) {
          comparison.change_time_ns = std::max(comparison.change_time_ns.value_or(0), time_ns);
        });
    if (!inodes && inodes.error().code == ErrorCode::kStale) {
      const volume::Volume& volume = *context.view.copy->volume;
      // If both exist, `older` precedes a loss of metadata, and no attempt can compare them.
      if (volume.pin_snapshot(SnapshotId{older.id()}) &&
          volume.pin_snapshot(SnapshotId{newer.id()})) {
        return find_day(context, newer);
      }
      return store::make_would_block_error();  // The next attempt does not find the deleted one.
    }
    TRY(inodes);
    comparison.is_complete = inodes->size() < budget;
    if (!inodes->empty()) comparison.last_inode = inodes->back();
    budget -= inodes->size();
    comparisons.insert(key, comparison, sizeof(key) + sizeof(comparison));
  }
  if (!comparison.is_complete) return store::make_would_block_error();
  return comparison.change_time_ns;
}

}  // namespace

Result<> list_visible_snapshots(ReadContext& context, const pb::VolumeMetadata& metadata,
                                google::protobuf::RepeatedPtrField<pb::Snapshot>& snapshots) {
  size_t budget = kStepInodeCount;
  const pb::Snapshot* previous = nullptr;
  pb::Snapshot* listed = nullptr;
  for (const pb::Snapshot& snapshot : metadata.snapshots()) {
    if (std::ranges::none_of(snapshot.labels(), is_user_label)) continue;
    TRY_ASSIGN(const std::optional<int64_t> change_time_ns,
               previous != nullptr ? compare_snapshots(context, *previous, snapshot, budget)
                                   : find_day(context, snapshot));
    previous = &snapshot;
    if (change_time_ns) {
      // Names must differ, also in Samba's format.
      const int64_t time_s =
          std::max(*change_time_ns, listed != nullptr
                                        ? listed->creation_time_ns() + kSecondNs
                                        : snapshot.creation_time_ns() / kDayNs * kDayNs) /
          kSecondNs;
      listed = snapshots.Add();
      listed->set_id(snapshot.id());
      listed->set_creation_time_ns(time_s * kSecondNs);
      // No owner can choose a name with '@'. The time passes to a later snapshot when this expires.
      listed->add_labels(fmt::format("{}snapshot@{:%Y-%m-%dT%H%M%SZ}-{}", kOwnerLabelPrefix,
                                     fmt::gmtime(time_s), snapshot.id()));
    }
    for (const std::string& label : snapshot.labels()) {
      if (listed != nullptr && (label == kBackupLabel || label.starts_with(kUserLabelPrefix)))
        listed->add_labels(label);
    }
  }
  return {};
}

Result<> list_visible_changes(ReadContext& context, SnapshotId older, SnapshotId newer,
                              InodeId after, pb::ListChanges::Reply& reply) {
  TRY_ASSIGN(const auto inodes, visit_changes(context, older, newer, after, kStepInodeCount,
                                              [&](InodeId inode, int64_t /*time_ns*/) {
                                                reply.add_inodes(std::to_underlying(inode));
                                              }));
  reply.set_is_complete(inodes.size() < kStepInodeCount);
  if (!reply.is_complete() &&
      (reply.inodes().empty() || InodeId{*reply.inodes().rbegin()} != inodes.back()))
    reply.add_inodes(std::to_underlying(inodes.back()));
  return {};
}

}  // namespace cellfs::fileserver
