// Value types of the volume layer's interface.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/limits.h"
#include "base/result.h"
#include "proto/volume.pb.h"
#include "store/read_mode.h"

namespace cellfs::volume {

using store::ReadMode;

inline constexpr SnapshotId kLiveView{0};
// In the log, a larger write would noticeably delay the other commits of its frame.
inline constexpr size_t kMinBulkWriteBytes = 128 * kKiB;
inline constexpr uint32_t kMaxLinkCount = 65'000;  // Of a file. Directories have no limit.
inline constexpr size_t kMaxExtendedAttributeValueBytes = 64 * kKiB;
inline constexpr size_t kMaxExtendedAttributeBytes = 128 * kKiB;  // Names and values of one inode.
inline constexpr int kMaxExtendedAttributeCount = 1024;
// The file server's own extended attributes, which users neither see nor pay for.
inline constexpr std::string_view kReservedAttributePrefix = "cellfs.";
// A LinkDirectories. See fileserver/calls/hard_links.h.
inline constexpr std::string_view kLinksAttribute = "cellfs.links";
// Leaves room for those of backups, releases and jobs beside the named ones.
inline constexpr int kMaxSnapshotCount = 2048;

// An immutable version of an inode: attributes(), acl() and extended_attributes().
using Inode = pb::Node;
using InodePtr = std::shared_ptr<const Inode>;

inline InodeId get_inode_id(const Inode& inode) { return InodeId{inode.attributes().inode()}; }
inline bool is_directory(const Inode& inode) {
  return inode.attributes().type() == pb::FILE_TYPE_DIRECTORY;
}

struct Entry {
  std::string name;
  InodeId inode{};
  pb::FileType type = pb::FILE_TYPE_UNSPECIFIED;

  bool operator==(const Entry&) const = default;
};

// Records are opaque values outside snapshots and change streams. They do not raise the volume's
// version, and they travel with Volume::export_records.
enum class RecordTable : uint8_t {
  kLocks = 1,               // By inode. Erased with the inode.
  kServer = 2,              // IDs are the file server's choice.
  kOrphans = 3,             // By inode. Maintained by storage.
  kAccessHistory = 4,       // See fileserver/calls/access_history.h.
  kRemovedDirectories = 5,  // See fileserver/calls/removed_directories.h.
  // See fileserver/audit/audit_log.h. These are many, so they come last, and scans can skip them.
  kAuditTails = 64,
  kAuditChunks = 65,
};

struct VolumeUsage {
  uint64_t version = 0;  // Rises by one with each transaction that changes contents or settings.
  uint64_t next_inode = 1;
  uint64_t used_bytes = 0;  // Data and get_metadata_bytes, without snapshots.
  uint64_t file_count = 0;  // Inodes of all types, with the root and orphans.

  bool operator==(const VolumeUsage&) const = default;
};

// For a change that a client has already executed locally. See proto/write_behind.proto.
struct ChangeStamp {
  int64_t time_ns = 0;
  uint64_t version = 0;  // Never falls within a transaction. 0: the volume's next one.
  bool is_part_of_bulk_write = false;
};

struct VolumeInfo {
  std::shared_ptr<const pb::VolumeMetadata> metadata;
  VolumeUsage usage;
};

// Keeps a snapshot in existence until its last copy is destroyed. Pins do not survive a restart.
// The snapshot has no labels.
using SnapshotPin = std::shared_ptr<const pb::Snapshot>;

// Both return null if there is no such snapshot.
const pb::Snapshot* find_snapshot(const pb::VolumeMetadata& metadata, SnapshotId id);
const pb::Snapshot* find_snapshot(const pb::VolumeMetadata& metadata, std::string_view label);

class Transaction;

// Runs inside a transaction, under the rules of Mutation::body. An error discards the transaction,
// so this is where a maintenance commit checks its fencing number. May be empty.
using TransactionHook = std::function<Result<>(Transaction&)>;

inline Result<> run_hook(const TransactionHook& hook, Transaction& transaction) {
  return hook ? hook(transaction) : Result<>();
}

}  // namespace cellfs::volume
