// The last location entries and peers' addresses that this server has received, and the database's
// position. They outlast a restart, so that the server can return the entries to a database that
// has lost them, and need not believe a caller's address. Used only on the manager's loop.
#pragma once

#include <map>
#include <set>

#include "base/file.h"
#include "fileserver/volumes/synchronization.h"
#include "proto/server_state.pb.h"
#include "volume/types.h"

namespace cellfs::fileserver {

class EntryCache {
 public:
  struct Record {
    uint64_t min_generation = 0;                   // Of an entry that is not obsolete.
    std::shared_ptr<const pb::VolumeEntry> entry;  // Null if no entry names this server.
    bool is_purged = false;                        // By this server.
  };

  using Addresses = std::map<std::string, std::string>;  // By server.

  // Loads the newest of `paths`.
  EntryCache(EventLoop& loop, std::string server_name, std::vector<Path> paths);

  // Saves to `path` from now on, and removes the other files.
  void start(Path path);

  const pb::Freshness& get_position() const { return position_; }
  // Discards the records of another database or cell incarnation.
  void observe_position(const pb::Freshness& position);

  const std::map<VolumeId, Record>& get_records() const { return records_; }
  Record get_record(VolumeId id) const;  // Empty for an unknown volume.
  // Ignores a record that is not newer than the volume's last one.
  void store_record(VolumeId id, Record record);

  const Addresses& get_addresses() const { return addresses_; }
  // It is saved no later than the records that are stored after it.
  void store_address(const std::string& server, const std::string& address);

  // Whether a step must wait for the volume's record. A stuck or failed disk ends the wait.
  bool is_saving(VolumeId id) const;
  // Returns when the current or next write ends or is overdue.
  Task<> wait_for_write();

 private:
  Task<> save_records();
  Result<> write_records(const pb::Freshness& position, const std::map<VolumeId, Record>& records,
                         const Addresses& addresses, bool replaces_file) const;
  void resume_waiters();

  EventLoop& loop_;
  const std::string server_name_;
  const std::vector<Path> loaded_paths_;
  Path path_;
  pb::Freshness position_;
  std::map<VolumeId, Record> records_;
  Addresses addresses_;
  Addresses changed_addresses_;                 // Since the last write started.
  std::set<VolumeId> changed_ids_;              // Since the last write started.
  std::map<VolumeId, Record> written_records_;  // Of the write in progress.
  bool needs_replacement_ = true;               // The file cannot be extended.
  bool is_disk_usable_ = true;
  Signal changed_;
  std::vector<Completion<>> waiters_;
  ThreadPool writer_{"entry-cache", 1};
};

}  // namespace cellfs::fileserver
