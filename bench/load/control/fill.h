// Creates a workload's volumes, files and tokens.
#pragma once

#include "auth/token.h"
#include "client/location_client.h"
#include "load/run_plan.h"

namespace cellfs::load {

// Sets plan.dataset and saves the manifest. Volumes with replicas are at release 1 afterwards.
// Returns how long it took.
Result<Duration> fill_cell(RunPlan& plan, const auth::TokenSigner& signer);

// Requires a majority.
Task<Result<std::vector<pb::ServerEntry>>> list_servers(client::LocationClient& locations);
// The servers that the workload calls file-0, file-1...: by the length of the name, then by name.
Task<Result<std::vector<std::string>>> list_file_servers(client::LocationClient& locations,
                                                         const Workload& workload);

}  // namespace cellfs::load
