#pragma once

#include "volume/volume_state.h"

namespace cellfs::volume {

// The volumes of a partition, including removed ones whose keys still exist. Thread-safe.
class Catalog {
 public:
  explicit Catalog(PartitionContext& context) : context_(context) {}

  // Blocks. Reads the volumes and the request table, in time independent of the file count.
  Result<> load();

  VolumePtr create_volume(const pb::VolumeDescriptor& descriptor);
  VolumePtr find_volume(StorageId id) const;  // Null if there is none.
  std::vector<VolumePtr> list_volumes() const;
  void erase_volume(StorageId id);

 private:
  Result<> load_volumes(const pb::SalvageReport& salvage);
  Result<> mark_salvaged_volumes(const pb::SalvageReport& salvage);
  Result<> load_requests();
  VolumePtr add_volume(StorageId id, const VolumeInfo& info, bool is_stored);

  PartitionContext& context_;
  mutable std::mutex mutex_;
  std::map<StorageId, VolumePtr> volumes_;
  std::atomic<StorageId> last_id_ = 0;
};

}  // namespace cellfs::volume
