#include "fileserver/calls/access_history.h"

#include "auth/acl_operations.h"
#include "base/repeated_field.h"
#include "proto/file_records.pb.h"

namespace cellfs::fileserver {
namespace {

constexpr volume::RecordTable kTable = volume::RecordTable::kAccessHistory;
constexpr uint64_t kBucketCount = 256;
constexpr int kMaxBucketChangeCount = 32;
constexpr int kMaxRecordedEntryCount = 32;  // A longer ACL is recorded as empty.

Result<pb::AccessHistory> load_bucket(auto& source, uint64_t inode) {
  TRY_ASSIGN(const std::string value, source.get_record(kTable, inode % kBucketCount));
  pb::AccessHistory bucket;
  if (bucket.ParseFromString(value)) return bucket;
  return make_error(ErrorCode::kCorrupt, "malformed access history of inode {}", inode);
}

Result<> add_change(volume::Transaction& transaction, const pb::Attributes& attributes,
                    const pb::Acl* acl) {
  const uint64_t inode = attributes.inode();
  TRY_ASSIGN(pb::AccessHistory bucket, load_bucket(transaction, inode));
  auto& changes = *bucket.mutable_changes();
  erase_elements(changes, [&](const pb::AccessHistory::Change& change) {
    return change.attributes().inode() == inode;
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
  if (acl != nullptr) *change.mutable_acl() = *acl;
  return transaction.set_record(kTable, inode % kBucketCount, bucket.SerializeAsString());
}

}  // namespace

Result<> record_access_change(volume::Transaction& transaction, const pb::Attributes& attributes) {
  const auto& snapshots = transaction.get_metadata().snapshots();
  if (snapshots.empty()) return {};
  // An inode that exists now and in any snapshot is also in the newest.
  TRY_ASSIGN(const bool is_in_snapshot,
             transaction.may_be_in_snapshot(InodeId{attributes.inode()},
                                            SnapshotId{snapshots.rbegin()->id()}));
  return is_in_snapshot ? add_change(transaction, attributes, nullptr) : Result<>();
}

Result<> record_last_acl(volume::Transaction& transaction, const volume::Inode& directory) {
  TRY_ASSIGN(const volume::InodePtr parent, transaction.get_inode(get_parent(directory)));
  const pb::Acl& acl = directory.acl();
  if (auth::get_acl_entries(acl) == auth::get_acl_entries(auth::inherit_acl(parent->acl())))
    return {};
  return add_change(
      transaction, directory.attributes(),
      acl.entries_size() <= kMaxRecordedEntryCount ? &acl : &pb::Acl::default_instance());
}

Result<AccessChange> find_access_change(InodeSource& live, InodeId inode, SnapshotId snapshot) {
  TRY_ASSIGN(const pb::AccessHistory bucket, load_bucket(live, std::to_underlying(inode)));
  for (const pb::AccessHistory::Change& change : bucket.changes()) {
    if (InodeId{change.attributes().inode()} == inode && SnapshotId{change.epoch()} > snapshot) {
      return AccessChange{change.attributes(),
                          change.has_acl() ? std::optional(change.acl()) : std::nullopt};
    }
  }
  return AccessChange{.may_be_dropped = SnapshotId{bucket.overflow_epoch()} > snapshot};
}

}  // namespace cellfs::fileserver
