// The result of a run, for scripts and for people (docs/internals/load.md).
#pragma once

#include <nlohmann/json.hpp>

#include "load/load.pb.h"
#include "load/workload/workload.h"

namespace cellfs::load {

using Json = nlohmann::ordered_json;

// `report` is that of all shards.
Json build_result(const Workload& workload, double rate_scale, pb::RunReport report);

uint64_t get_violation_count(const Json& result);
bool is_valid_run(const Json& result);
// The highest read or mutation p99 of any group.
double get_worst_p99_ms(const Json& result);

void print_summary(const Json& result);

}  // namespace cellfs::load
