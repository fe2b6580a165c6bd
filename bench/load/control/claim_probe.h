// Checks promise P4 on one file server, from outside.
#pragma once

#include <map>

#include "load/run_plan.h"
#include "proto/maintenance.pb.h"

namespace cellfs::load {

// Samples the claims of the real tools, and contends with itself for a volume that no client uses.
class ClaimProbe {
 public:
  ClaimProbe(EventLoop& loop, const RunPlan& plan, const Endpoint& server, VolumeId volume,
             pb::RunReport& report);

  // A call that fails proves nothing, so faults raise no alarm.
  Task<Result<>> sample_claims();
  Task<Result<>> contend_for_claim();

 private:
  void observe_claim(const pb::Claim& claim);

  const RunPlan& plan_;
  VolumeId volume_;
  pb::RunReport& report_;
  rpc::Channel holder_channel_;
  rpc::Channel rival_channel_;
  uint64_t round_count_ = 0;
  std::map<uint64_t, pb::Claim> latest_claims_;  // By volume ID.
};

}  // namespace cellfs::load
