#pragma once

#include "maintenance/tool.h"

namespace cellfs::maintenance {

// Runs `task` while renewing `claim`, then releases the claim. If a renewal fails, the server
// fences the task's next commit.
Task<Result<>> run_under_claim(Tool& tool, std::string server, pb::Claim claim,
                               Task<Result<>> task);

// A request of a method that takes the claim's volume and fencing number.
template <typename Method>
Method::Request make_claimed_request(const pb::Claim& claim) {
  typename Method::Request request;
  request.set_volume_id(claim.volume_id());
  request.set_fencing_number(claim.fencing_number());
  return request;
}

}  // namespace cellfs::maintenance
