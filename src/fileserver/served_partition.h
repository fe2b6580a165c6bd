// A partition, with the evidence that its disk is not older than what the server acknowledged.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "proto/file.pb.h"
#include "proto/location.pb.h"
#include "proto/server_state.pb.h"
#include "volume/partition.h"

namespace cellfs::fileserver {

// Thread-safe. Calls do not block unless they say so.
class ServedPartition {
 public:
  // Blocks. Compares the store with the position that `runtime_directory` recorded for it.
  static Result<std::unique_ptr<ServedPartition>> open(const volume::PartitionOptions& options,
                                                       size_t index, const Path& runtime_directory,
                                                       std::string receipt_key);
  ~ServedPartition();

  volume::Partition& get_storage() const { return *storage_; }
  size_t get_index() const { return index_; }  // Below kMaxPartitionCount.
  uint64_t get_store_id() const { return store_id_; }
  const Path& get_directory() const { return directory_; }
  pb::StoreEntry make_position_entry() const;  // Without the path and the space.
  pb::StoreEntry make_store_entry() const;

  // Call one of these before acknowledging the commit at `position`.
  void record_position(uint64_t position) const;
  void make_receipt(uint64_t position, pb::Receipt& receipt) const;
  bool is_authentic(const pb::Receipt& receipt) const;  // From any store of this server.

  // True if the runtime directory proved at start that the disk is current.
  bool is_proven_current() const { return is_proven_current_; }
  // True if it has proved that at every start after the one with `start_position`.
  bool is_proven_current_since(uint64_t start_position) const {
    return start_position >= first_proven_position_;
  }
  // True if the previous process that opened the partition ran in an earlier boot of this machine.
  bool is_unused_since_boot() const { return is_unused_since_boot_; }
  // Takes evidence that the store once reached this point. True if it exposes a rollback.
  bool observe_position(uint64_t incarnation, uint64_t position);
  // The same, and the runtime directory keeps the position for the next start.
  void observe_registered_position(uint64_t incarnation, uint64_t position);
  // From the detection of a rollback until handle_rollback succeeds.
  bool is_rolled_back() const { return lost_incarnation_ != 0; }
  // Blocks. `mark_volumes` durably takes the volumes offline. A crash repeats the whole call.
  Result<> handle_rollback(const std::function<Result<>()>& mark_volumes);
  // Exceeds every position and fencing number of the earlier processes that used this disk.
  uint64_t get_start_position() const { return gaps_.back().before(); }

  void mark_retired() { is_retired_ = true; }
  bool is_retired() const { return is_retired_; }
  // kOffline if the partition has failed, is retired or is rolled back.
  Result<> check_usable() const;
  // Whether a write has waited longer than it does on a disk that is only busy.
  bool is_stalled() const;
  // Whether users' writes are about to fail for lack of space.
  bool is_nearly_full() const;

  // These block. The saved state includes a detected rollback and a retirement.
  std::vector<Path> list_added_directories();
  Result<> save_state(const Path& added_directory = {});
  // Lets this process continue from another server's `fencing_number`. See get_start_position.
  Result<> reserve_fencing_numbers(uint64_t fencing_number);

 private:
  // Kept outside the data directory.
  struct AcknowledgedPosition {
    std::atomic<uint64_t> incarnation;  // 0 in a new file.
    std::atomic<uint64_t> position;
  };

  ServedPartition() = default;

  Result<> load_state();
  Result<> write_state();  // Requires state_mutex_.
  uint64_t get_position() const { return position_offset_ + storage_->get_durable_position(); }
  std::string compute_authenticator(const pb::Receipt& receipt) const;

  std::unique_ptr<volume::Partition> storage_;
  std::shared_ptr<AcknowledgedPosition> acknowledged_;
  Path directory_;
  size_t index_ = 0;
  uint64_t store_id_ = 0;
  std::string receipt_key_;
  bool is_proven_current_ = false;
  uint64_t first_proven_position_ = 0;
  bool is_unused_since_boot_ = false;
  std::atomic<uint64_t> incarnation_ = 0;
  std::atomic<uint64_t> lost_incarnation_ = 0;  // The highest one with lost commits, or 0.
  std::atomic<bool> is_retired_ = false;
  uint64_t position_offset_ = 0;
  std::vector<pb::PartitionState::PositionGap> gaps_;

  std::mutex state_mutex_;  // Held while the state file is written.
  pb::PartitionState state_;
  uint64_t reserved_fencing_number_ = 0;
};

}  // namespace cellfs::fileserver
