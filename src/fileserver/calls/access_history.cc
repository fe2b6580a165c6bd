#include "fileserver/calls/access_history.h"

#include "base/repeated_field.h"
#include "proto/file_records.pb.h"

namespace cellfs::fileserver {
namespace {

constexpr volume::RecordTable kTable = volume::RecordTable::kAccessHistory;
constexpr uint64_t kBucketCount = 256;
constexpr int kMaxBucketChangeCount = 32;

Result<pb::AccessHistory> load_bucket(auto& source, uint64_t inode) {
  TRY_ASSIGN(const std::string value, source.get_record(kTable, inode % kBucketCount));
  pb::AccessHistory bucket;
  if (bucket.ParseFromString(value)) return bucket;
  return make_error(ErrorCode::kCorrupt, "malformed access history of inode {}", inode);
}

}  // namespace

Result<> record_access_change(volume::Transaction& transaction, const pb::Attributes& attributes) {
  const auto& snapshots = transaction.get_metadata().snapshots();
  if (snapshots.empty()) return {};
  const uint64_t inode = attributes.inode();
  // An inode that exists now and in any snapshot is also in the newest.
  TRY_ASSIGN(const bool is_in_snapshot,
             transaction.may_be_in_snapshot(InodeId{inode}, SnapshotId{snapshots.rbegin()->id()}));
  if (!is_in_snapshot) return {};

  TRY_ASSIGN(pb::AccessHistory bucket, load_bucket(transaction, inode));
  auto& changes = *bucket.mutable_changes();
  erase_elements(changes, [&](const pb::AccessHistory::Change& change) {
    return change.attributes().inode() == inode || change.epoch() <= snapshots.begin()->id();
  });
  if (changes.size() >= kMaxBucketChangeCount) {
    bucket.set_overflow_epoch(changes.begin()->epoch());
    changes.erase(changes.begin());
  }
  pb::AccessHistory::Change& change = *changes.Add();
  change.set_epoch(transaction.get_metadata().epoch());
  pb::Attributes& recorded = *change.mutable_attributes();
  recorded.set_inode(inode);
  recorded.set_type(attributes.type());
  recorded.set_mode(attributes.mode());
  recorded.set_owner(attributes.owner());
  recorded.set_parent(attributes.parent());
  return transaction.set_record(kTable, inode % kBucketCount, bucket.SerializeAsString());
}

Result<AccessChange> find_access_change(InodeSource& live, InodeId inode, SnapshotId snapshot) {
  TRY_ASSIGN(const pb::AccessHistory bucket, load_bucket(live, std::to_underlying(inode)));
  for (const pb::AccessHistory::Change& change : bucket.changes()) {
    if (InodeId{change.attributes().inode()} == inode && SnapshotId{change.epoch()} > snapshot) {
      return AccessChange{.attributes = change.attributes()};
    }
  }
  return AccessChange{.may_be_dropped = SnapshotId{bucket.overflow_epoch()} > snapshot};
}

}  // namespace cellfs::fileserver
