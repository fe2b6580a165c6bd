// The record of what clients sent and received. It is partitioned by volume, so that threads and
// machines check their partitions independently.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/file.h"
#include "base/ids.h"
#include "base/thread_pool.h"
#include "proto/common.pb.h"

namespace cellfs::load {

enum class RecordKind : uint8_t {
  kStatus,
  kRead,              // `value` is the checksum of the bytes.
  kList,              // `value` is the sum of hash_entry over the entries.
  kListInitialNames,  // The same over the initial names, for a listing that overlapped changes.
  kWrite,             // `value` is the seed of the bytes.
  kAppend,            // The same.
  kSetAttributes,     // `value` is the new access time.
  kChangeEntries,     // `value` is the change of the directory's sum.
  // The remaining kinds have no version.
  kMissingName,  // Only `release` matters.
  kIoError,      // Correct only for a file with a kDamage record. `value` is the view's kind.
  kDamage,
  kReleaseStart,  // The release command was started for the volume.
  kCheckPassed,   // A check of the volume reported no remaining damage.
};

// Results from a restored dump are checked like a release, with a number from this one up.
inline constexpr uint32_t kFirstDumpView = 1U << 31;
// In a kDamage record: any file of the volume may be damaged.
inline constexpr InodeId kUnknownInode{0};
// The access time of every initial file.
inline constexpr int64_t kInitialAccessTimeNs = 1;

// One result. Stored as it is in memory, so a change requires a new kHistoryVersion.
struct Record {
  // Nanoseconds since the run's start, on the clock of `shard`.
  int64_t begin_ns = 0;
  int64_t end_ns = 0;
  InodeId inode{};
  uint64_t value = 0;
  uint64_t offset = 0;
  // From the reply.
  uint64_t version = 0;
  uint64_t data_version = 0;
  uint64_t previous_data_version = 0;  // Before this operation.
  uint64_t size = 0;
  int64_t access_time_ns = 0;

  uint32_t volume = 0;
  uint32_t length = 0;   // As requested.
  uint32_t release = 0;  // 0: the read-write volume.
  uint32_t client = 0;
  uint32_t shard = 0;
  RecordKind kind = RecordKind::kStatus;
  bool is_outcome_unknown = false;  // A mutation without a reply.
  bool is_final = false;            // From the verification after the run.
  uint8_t padding = 0;

  bool has_version() const { return kind < RecordKind::kMissingName && !is_outcome_unknown; }
  bool is_mutation() const {
    return kind >= RecordKind::kWrite && kind <= RecordKind::kChangeEntries;
  }
  bool is_directory() const {
    return kind == RecordKind::kList || kind == RecordKind::kListInitialNames ||
           kind == RecordKind::kChangeEntries;
  }
  // Copies the reply's attributes. `kind` must be set.
  void set_attributes(const pb::Attributes& attributes);
};
static_assert(std::has_unique_object_representations_v<Record>);

std::string format_record(const Record& record);

// A directory's state is the sum of this over its entries. Only initial files count with their
// inode, because that of a create without a reply is not known.
uint64_t hash_entry(std::string_view name, InodeId inode = {});

// Volume V is in partition V mod the partition count, and shard S checks the partitions that equal
// S modulo shard_count.
uint32_t get_partition_count(uint32_t shard_count);
Path get_shard_directory(const Path& directory, uint32_t shard);
Path get_partition_path(const Path& shard_directory, uint32_t partition);

// Appends to the partition files in `directory`, which several writers may share. The calling
// thread never waits for the disk. Not thread-safe.
class HistoryWriter {
 public:
  HistoryWriter(Path directory, uint32_t shard_index, uint32_t shard_count);

  void add_record(Record record);
  // Writes everything and returns the first error. No record may follow.
  [[nodiscard]] Result<> finish();

 private:
  void flush_partition(uint32_t partition);

  Path directory_;
  uint32_t shard_index_;
  uint32_t shard_count_;
  std::vector<std::vector<Record>> buffers_;
  Result<> status_;  // Belongs to thread_ until finish.
  std::optional<ThreadPool> thread_;
};

// Appends the file's records to `records`. A missing file has none.
[[nodiscard]] Result<> read_partition(const Path& path, std::vector<Record>& records);

}  // namespace cellfs::load
