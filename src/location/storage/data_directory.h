// A member's files: the log and the snapshot, and the runtime file that proves them current.
#pragma once

#include <optional>

#include "base/file.h"
#include "location/database/database.h"
#include "raft/node.h"

namespace cellfs::location {

struct StoredState {
  Database database;
  size_t snapshot_bytes = 0;
  pb::LogWrite log;
  raft::DiskState disk_state = raft::DiskState::kUnproven;
};

// Every method blocks. The log and the snapshot may each be used by one thread at a time.
class DataDirectory {
 public:
  DataDirectory(Path path, const Path& runtime_directory);

  // Creates a new cell's files. kExists if the directory holds a database.
  [[nodiscard]] Result<> initialize(const pb::RaftConfiguration& members);

  // Locks the directory and reads it. Missing, damaged or rolled-back files give DiskState::kStale;
  // damaged ones are kept under another name. A file of an unknown version is an error.
  [[nodiscard]] Result<StoredState> load();

  // Returns when `write` is durable. `is_current` is false while the member recovers.
  [[nodiscard]] Result<> write_log(pb::LogWrite write, bool is_current);

  [[nodiscard]] Result<> write_snapshot(std::string_view data) const;
  [[nodiscard]] Result<std::string> read_snapshot(uint64_t offset, size_t max_bytes) const;
  // Appends `suffix` to the names of the log and the snapshot, so that the next load finds none.
  [[nodiscard]] Result<> rename_files(std::string_view suffix) const;

 private:
  Result<> lock();
  Result<> load_files(StoredState& state);
  Result<> load_log(pb::LogWrite& log);
  Result<raft::DiskState> load_proof();
  Result<> write_proof(bool is_current) const;

  Path path_;
  Path log_path_;
  Path snapshot_path_;
  Path proof_path_;
  std::optional<File> lock_file_;
  std::optional<File> log_;
  std::optional<File> proof_;
  uint64_t boot_id_ = 0;
  uint64_t sequence_ = 0;
  int64_t loaded_change_time_ns_ = 0;  // The log's ctime. 0 if its last write was torn.
};

}  // namespace cellfs::location
