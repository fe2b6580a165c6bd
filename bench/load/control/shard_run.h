// One shard's part of a run on a filled cell. A run on one machine has one shard.
#pragma once

#include "load/control/shard_exchange.h"
#include "load/testbed/testbed.h"

namespace cellfs::load {

struct ShardRunOptions {
  const supervisor::LocalCell* local_cell = nullptr;
  Testbed* testbed = nullptr;         // Of the local cell.
  ShardExchange* exchange = nullptr;  // Required for several shards.
  // Called when this shard's workers are ready.
  std::function<Result<TimePoint>()> agree_on_start_time;
  Duration clock_skew{0};
};

// Sets plan.start_time, runs, verifies and returns the report of all shards. Shard 0 also runs the
// events, with the other tool shards, and watches the servers.
Result<pb::RunReport> run_shard(RunPlan& plan, const ShardRunOptions& options);

}  // namespace cellfs::load
