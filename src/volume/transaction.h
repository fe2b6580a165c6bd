#pragma once

#include <span>

#include "proto/file.pb.h"
#include "volume/reader.h"

namespace cellfs::volume {

class ChangeSet;
class Volume;

struct NewInode {
  pb::FileType type = pb::FILE_TYPE_REGULAR;
  uint32_t mode = 0644;
  int32_t owner = 0;
  int32_t group = 0;
  std::string_view target;  // Of a symlink or mount point.
  uint32_t device_number = 0;
  InodeId reserved_inode{};  // From reserve_inodes, and unused. Default: the next number.
};

// Usage that does not count against the quotas.
struct QuotaCredit {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
};

struct Rename {
  InodeId source_directory{};
  std::string_view source_name;
  InodeId target_directory{};
  std::string_view target_name;
  pb::RenameMode mode = pb::RENAME_MODE_REPLACE;
  bool keeps_orphan = false;  // As in Transaction::remove_entry, for the replaced file.
};

// One atomic change of one volume. It sees its own changes and those of all earlier transactions,
// durable or not. It enforces structure, limits and quotas, and maintains times and versions; it
// checks no permission. After a failed change, the body must return an error.
//
// An InodePtr may or may not reflect later changes of the same transaction: get the inode again.
// `changes` must outlive it. Not thread-safe.
class Transaction {
 public:
  explicit Transaction(ChangeSet& changes) : changes_(changes) {}

  const pb::VolumeMetadata& get_metadata() const;
  const VolumeUsage& get_usage() const;
  // For the rest of this transaction.
  void add_quota_credit(QuotaCredit credit) {
    credit_.byte_count += credit.byte_count;
    credit_.file_count += credit.file_count;
  }
  // For the following changes.
  void set_stamp(const ChangeStamp& stamp);
  // Returns the first of `count` consecutive numbers.
  InodeId reserve_inodes(uint64_t count);
  // The volume's version before the latest uninterrupted series of one session's mutations.
  uint64_t get_foreign_version() const;
  // Those of durable lock records. It needs a worker thread.
  Result<std::vector<InodeId>> list_locked_inodes() const;
  Result<InodePtr> get_inode(InodeId inode);  // kStale if it does not exist.
  Result<AclPath> get_acl_path(InodeId directory);
  // Whether `directory` is `ancestor` or below it.
  Result<bool> is_within_tree(InodeId directory, InodeId ancestor);
  // True also if the snapshot is not yet durable.
  Result<bool> may_be_in_snapshot(InodeId inode, SnapshotId snapshot);
  Result<LookupResult> lookup(InodeId directory, std::string_view name);
  Result<std::optional<Entry>> find_first_entry(InodeId directory);

  // Creates the root directory of a new volume.
  Result<> create_root(const NewInode& root, const pb::Acl& acl);
  // A directory inherits the ACL of `directory`.
  Result<InodeId> create_inode(InodeId directory, std::string_view name, const NewInode& inode);
  // Linking and unlinking leave a file's `parent` unchanged.
  Result<> link_inode(InodeId inode, InodeId directory, std::string_view name,
                      bool accepts_orphan = false);
  // With `keeps_orphan`, a regular file that loses its last name stays, with a link count of 0.
  Result<> remove_entry(InodeId directory, std::string_view name, bool is_directory,
                        bool keeps_orphan = false);
  // A moved inode gets its new directory as `parent`, unless it is a file with several links.
  Result<> rename_entry(const Rename& rename);
  Result<> delete_orphan(InodeId inode);  // Does nothing unless the inode is an orphan.

  // Whether any byte of the range lies within the file and outside its holes.
  Result<bool> has_data(InodeId inode, uint64_t offset, uint64_t length);
  // Fails for bytes that this transaction has written. Leaves `data` unchanged in holes.
  Result<> read_file(InodeId inode, uint64_t offset, std::span<char> data);
  Result<> write_file(InodeId inode, uint64_t offset, std::string_view data);
  Result<> punch_hole(InodeId inode, uint64_t offset, uint64_t length);
  Result<> allocate_range(const pb::AllocateRange::Request& request);
  Result<> set_attributes(InodeId inode, const pb::AttributeChanges& changes);
  Result<> set_parent(InodeId file, InodeId directory);
  Result<> set_acl(InodeId directory, const pb::Acl& acl);
  // For a change of the volume's owner. It ignores the quota, and keeps the change time, from which
  // an import learns whether users have changed the volume.
  Result<> replace_access(InodeId directory, const pb::Acl& acl, int32_t owner);
  // Without `value`, removes the attribute (kNoAttribute if it does not exist).
  Result<> set_extended_attribute(InodeId inode, std::string_view name,
                                  std::optional<std::string_view> value);

  // An empty value stands for a record that does not exist.
  Result<std::string> get_record(RecordTable table, uint64_t id);
  Result<> set_record(RecordTable table, uint64_t id, std::string value);
  Result<> import_records(const pb::VolumeRecords& records);
  // Forgets the volume's executed requests. The body must then succeed.
  void erase_request_results();
  // For a restored volume, whose records do not describe the changes since its snapshots.
  void forget_access_history();

  pb::VolumeDescriptor& edit_descriptor();
  void set_settings(const pb::VolumeSettings& settings);
  // Constant time. An unchanged volume reuses its last snapshot. No change of contents may follow
  // in the same transaction. While a stream is staged, this pins the stream's base.
  Result<SnapshotPin> create_snapshot();
  // No later snapshot gets an ID below `epoch`.
  void raise_epoch(uint64_t epoch);
  // Moves `label` to `snapshot`. A snapshot without labels or pins is deleted in the background.
  Result<> set_label(std::string_view label, SnapshotId snapshot);
  void remove_label(std::string_view label);
  // Removes this volume or another of the same partition, for good. Later calls on it fail with
  // kNoSuchVolume, and its space is reclaimed in the background.
  void remove_volume(const Volume& volume);

  ChangeSet& get_change_set() { return changes_; }  // For src/volume only.

 private:
  ChangeSet& changes_;
  QuotaCredit credit_;
};

}  // namespace cellfs::volume
