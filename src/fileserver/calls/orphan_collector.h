#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <vector>

#include "fileserver/calls/hold_table.h"
#include "fileserver/volume_table.h"
#include "volume/transaction.h"

namespace cellfs::fileserver {

// Deletes files that have no name and that no client holds open. Thread-safe.
class OrphanCollector {
 public:
  OrphanCollector(VolumeTable& volumes, HoldTable& holds) : volumes_(volumes), holds_(holds) {}

  // The first call for a volume queues a search for orphans from before a restart or a move.
  void track_volume(VolumeId volume);
  void forget_volume(VolumeId volume);

  // Exempts an orphan that only the grace period keeps from the quotas, until it is deleted or has
  // proved to be open.
  void add_quota_credit(ObjectKey orphan, uint64_t byte_count);
  volume::QuotaCredit get_quota_credit(VolumeId volume);
  // Until then, the orphans from before a restart or a move have no credit.
  bool is_searched(VolumeId volume);

  // Blocks. Call it periodically.
  void collect_orphans();

 private:
  struct VolumeCredit {
    std::map<InodeId, uint64_t> bytes_by_inode;
    uint64_t byte_count = 0;
    TimePoint expiry;
  };

  void remove_quota_credits(std::span<const ObjectKey> orphans);
  Result<ResolvedView> resolve_volume(VolumeId volume) const;
  Result<> find_stored_orphans(VolumeId volume);
  Result<> delete_orphans(std::span<const ObjectKey> orphans);

  VolumeTable& volumes_;
  HoldTable& holds_;
  std::mutex mutex_;
  boost::unordered_flat_set<VolumeId> tracked_volumes_;
  boost::unordered_flat_set<VolumeId> searched_volumes_;
  std::vector<VolumeId> unsearched_volumes_;
  std::map<VolumeId, VolumeCredit> credits_;
};

}  // namespace cellfs::fileserver
