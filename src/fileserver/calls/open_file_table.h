// Which files without a name (orphans) are open, and where. Opening a file is no call, so the table
// knows which sessions use each volume, and asks them about each removed file: see QueryOpenFiles.
// It does not depend on callbacks. It is kept only in memory, so after a restart or a move a volume
// has a grace period in which its clients return. No I/O: time is an argument. Thread-safe; a
// shard's lock precedes a session's.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "fileserver/calls/hold_table.h"

namespace cellfs::fileserver {

// What the deletion of a file returns to the quota, apart from its metadata.
inline uint64_t count_charged_bytes(const pb::Attributes& file) {
  return file.allocated_bytes() + file.reserved_bytes();
}

class OpenFileTable {
 public:
  // A program that has resolved a path just before its removal has this long to open the file.
  static constexpr Duration kQueryDelay = 500ms;
  static constexpr Duration kQueryInterval = 1s;  // For one session and volume.
  static constexpr int kMaxQueriedInodeCount = 16'384;

  struct Query {
    std::shared_ptr<Session> session;
    pb::QueryOpenFiles::Request request;
  };

  // Of the orphans that no session is known to have open.
  struct UnheldUsage {
    uint64_t byte_count = 0;
    uint64_t file_count = 0;
    // The part from before a restart or a move that nobody has held since. It lasts for one hold.
    uint64_t adopted_byte_count = 0;
    uint64_t adopted_file_count = 0;
  };

  // Query sequences rise from `first_sequence`, which must be far from those of other processes.
  explicit OpenFileTable(uint64_t first_sequence,
                         const PauseHistory& pauses = PauseHistory::get_empty());
  ~OpenFileTable();

  // Call it before the session learns of any file in the volume.
  void add_session(VolumeId volume, const std::shared_ptr<Session>& session);
  void start_grace_period(VolumeId volume, TimePoint now);
  bool is_in_grace_period(VolumeId volume, TimePoint now);
  // Only known sessions can have a new file open, so the grace period does not apply to it.
  void record_creation(ObjectKey file);

  bool may_be_open(ObjectKey file, TimePoint now);
  // Returns false if may_be_open, so that the file must become an orphan. Otherwise
  // is_being_deleted holds until end_deletion, so that a session that arrives meanwhile can wait.
  bool begin_deletion(ObjectKey file, TimePoint now);
  void end_deletion(ObjectKey file);
  bool is_being_deleted(ObjectKey file);

  // The orphan stays at least until schedule_query, which follows the removal's acknowledgement:
  // before that, clients can still find the file in their caches.
  void add_orphan(ObjectKey file, uint64_t byte_count);
  void schedule_query(ObjectKey file, TimePoint now);
  // Adds an orphan that was found on disk, unless it is known. Its holders get one hold to renew.
  void adopt_orphan(ObjectKey file, uint64_t byte_count, TimePoint now);

  // These ignore a file that is no known orphan.
  void hold_orphan(ObjectKey file, const SessionKey& session, TimePoint now);
  void apply_report(VolumeId volume, const SessionKey& session,
                    const pb::RenewHolds::Request& report, TimePoint now);
  // Also true of an orphan from before a restart or a move, while its holders are not known.
  bool may_hold_orphan(ObjectKey file, const SessionKey& session, TimePoint now);

  // Expires holds, and returns the queries that are due. Call it often.
  std::vector<Query> advance_time(TimePoint now);
  // The orphans that nobody has open, according to the answers until the last advance_time.
  std::map<VolumeId, std::vector<InodeId>> list_closed_orphans(TimePoint now);
  UnheldUsage get_unheld_usage(VolumeId volume);

  // An orphan whose hold has lapsed stays, outside the quota, until its holder's session ends, so
  // that programs survive an outage or an expired token. This call ends that early.
  void forget_absent_holders(VolumeId volume);
  // The files were deleted, or have a name again.
  void forget_orphans(VolumeId volume, std::span<const InodeId> inodes);
  // Forgets all the volume's orphans, because clients may have renewed them elsewhere.
  void forget_volume(VolumeId volume);

 private:
  struct VolumeFiles;
  struct Shard;

  // The time to compare with the end of a hold or of a grace period.
  TimePoint get_hold_time(TimePoint now) const;
  Shard& get_shard(VolumeId volume);
  // Calls function(VolumeFiles&) under the lock of the volume's shard.
  auto access_volume(VolumeId volume, auto function);

  const uint64_t first_sequence_;
  const PauseHistory& pauses_;
  std::vector<Shard> shards_;
};

}  // namespace cellfs::fileserver
