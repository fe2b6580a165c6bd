// Creates a workload's volumes, files and tokens.
#pragma once

#include "auth/token.h"
#include "load/run_plan.h"
#include "location_client/location_client.h"

namespace cellfs::load {

// The three steps of a fill, which all block. The first creates empty volumes and sets
// plan.dataset, without inodes.
[[nodiscard]] Result<> create_dataset(RunPlan& plan, const auth::TokenSigner& signer);
// Writes the files, and sets the inodes, of the volumes that equal shard_index modulo shard_count.
[[nodiscard]] Result<> fill_shard_volumes(RunPlan& plan);
// Brings volumes with replicas to release 1, and saves the manifest.
[[nodiscard]] Result<> release_dataset(const RunPlan& plan);

// Requires a majority.
Task<Result<std::vector<pb::ServerEntry>>> list_servers(client::LocationClient& locations);
// The servers that the workload calls file-0, file-1...: by the length of the name, then by name.
Task<Result<std::vector<std::string>>> list_file_servers(client::LocationClient& locations,
                                                         const Workload& workload);

}  // namespace cellfs::load
