// Keeps the IDs in an OpenAFS volume from meaning other users or groups in this cell.
#pragma once

#include <map>

#include "maintenance/tool.h"
#include "proto/identity.pb.h"

namespace cellfs::maintenance::afs {

// Reserves `id` if it is free, and otherwise returns its holder.
Task<Result<std::optional<pb::Principal>>> reserve_id(Tool& tool, int32_t id);

// For one thread at a time.
class IdGuard {
 public:
  explicit IdGuard(Tool& tool) : tool_(tool) {}

  // Returns false if `id` belongs to someone else here. Reserves it if it is free, as that of a
  // deleted user is. Blocks, so it must not run on the tool's loop.
  Result<bool> claim_id(int32_t id);

 private:
  Tool& tool_;
  std::map<int32_t, bool> results_ = {{0, true}};
};

}  // namespace cellfs::maintenance::afs
