#pragma once

#include <vector>

#include "base/clock.h"
#include "proto/control.pb.h"
#include "store/options.h"
#include "volume/volume.h"

namespace cellfs::volume {

using PartitionOptions = store::StoreOptions;
using store::SpaceUsage;
using store::StoreIdentity;

// The volumes on one disk, with the threads that commit their mutations and reclaim their space.
// Thread-safe. Calls do not block unless they say so.
class Partition {
 public:
  // Blocks. Recovers from a crash. kLocked if another process has the directory open.
  static Result<std::unique_ptr<Partition>> open(const PartitionOptions& options);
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
  SpaceUsage get_space_usage() const;
  void set_cache_bytes(size_t cache_bytes);             // Blocks while it evicts.
  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.
  // Until `time`, the commit thread polls for the next mutation instead of sleeping.
  void poll_until(TimePoint time);

  // Blocks until deleted snapshots, removed volumes and dead segment space are reclaimed. The same
  // happens in the background without this call.
  Result<> reclaim_space();

 private:
  struct Implementation;
  explicit Partition(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cellfs::volume
