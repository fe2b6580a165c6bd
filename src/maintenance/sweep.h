// Visits every selected volume once, on all file servers in parallel. It asks the servers for their
// volumes, follows volumes that move meanwhile, and retries failures that may pass. It needs one
// location member and no majority. Everything runs on the tool's loop.
#pragma once

#include <optional>
#include <set>

#include "base/nightly_config.h"
#include "maintenance/tool.h"

namespace cellfs::maintenance {

struct VolumeSelection {
  std::string server;  // Empty: all.
  std::optional<std::set<std::string>> names;
  Shard shard;
};

class VolumeVisitor {
 public:
  virtual ~VolumeVisitor() = default;

  // Called concurrently for different partitions, so that a stalled one delays no other. `volumes`
  // includes read-only copies, and `partition_count` is that of the server's concurrent calls. It
  // calls `record_result` once for each read-write volume.
  using ResultRecorder = std::function<void(uint64_t volume_id, const Result<>&)>;
  virtual Task<> visit_volumes(std::string server, std::vector<pb::LocalVolume> volumes,
                               size_t partition_count, ResultRecorder record_result) = 0;
};

// One partition's share of a server's `concurrency`.
inline size_t divide_concurrency(size_t concurrency, size_t partition_count) {
  return std::max<size_t>(2, concurrency / partition_count);
}

inline std::string make_replica_name(const std::string& volume_name, const std::string& server) {
  return volume_name + ".readonly@" + server;
}

// The volumes of one shard that the cell has, and that a sweep has not completed.
struct ShardOmissions {
  uint64_t count = 0;
  std::vector<std::string> first_names;
};

struct SweepReport {
  uint64_t volume_count = 0;  // Including the failures.
  std::vector<VolumeFailure> failures;
  // The read-only copies on servers that did not answer or that lack a partition.
  std::vector<VolumeFailure> unvisited_replicas;
  std::vector<ShardOmissions> omissions;  // By index, for the selection's shard count.
};

Task<Result<SweepReport>> sweep_volumes(Tool& tool, VolumeSelection selection,
                                        VolumeVisitor& visitor, ProgressCallback on_progress);

}  // namespace cellfs::maintenance
