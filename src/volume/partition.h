#pragma once

#include <vector>

#include "base/clock.h"
#include "proto/control.pb.h"
#include "store/disk_queue.h"
#include "store/options.h"
#include "store/space_reservation.h"
#include "volume/volume.h"

namespace cellfs::volume {

using PartitionOptions = store::StoreOptions;
using store::SpaceUsage;
using store::StoreIdentity;

using DescriptorPredicate = std::function<bool(const pb::VolumeDescriptor&)>;

// The volumes on one disk, with the threads that commit their mutations and reclaim their space.
// Thread-safe. Calls do not block unless they say so.
class Partition {
 public:
  // Blocks. Recovers from a crash. kLocked if another process has the directory open. The
  // version of a volume that `requires_mirror` rises in the background only while it has one.
  static Result<std::unique_ptr<Partition>> open(const PartitionOptions& options,
                                                 DescriptorPredicate requires_mirror = {});
  ~Partition();  // Completes the submitted mutations.

  std::vector<VolumePtr> list_volumes() const;
  // Returns a volume without a root, which becomes durable with its first commit: a mutation that
  // calls create_root, or a Receiver's.
  VolumePtr create_volume(const pb::VolumeDescriptor& descriptor);

  StoreIdentity get_identity() const;
  // Blocks. Sets a higher incarnation and clears is_rolled_back.
  Result<> raise_incarnation(uint64_t incarnation);
  uint64_t get_durable_position() const;  // Rises with every sync, across restarts too.
  // The error that stopped the partition, after which every mutation fails.
  Result<> check_health() const;
  bool is_detached() const;         // See store::Store.
  Duration get_write_wait() const;  // Of the oldest commit that waits for the disk.
  SpaceUsage get_space_usage() const;
  // For a Receiver. kNoSpace if less is available.
  Result<std::shared_ptr<store::SpaceReservation>> reserve_space(uint64_t byte_count);
  void set_cache_bytes(size_t cache_bytes);             // Blocks while it evicts.
  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.
  store::DiskQueue& get_disk_queue();

  // Blocks until deleted snapshots, removed volumes and dead segment space are reclaimed. The same
  // happens in the background without this call.
  Result<> reclaim_space();
  // Blocks while it deletes the volume's unreferenced snapshots. The cleaner frees their data
  // later.
  Result<> collect_garbage(const VolumePtr& volume);

 private:
  struct Implementation;
  explicit Partition(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cellfs::volume
