#include "load/control/existing_cell.h"

#include "base/log.h"
#include "load/control/fill.h"
#include "load/control/shard_run.h"

namespace cellfs::load {
namespace {

constexpr char kStartName[] = "start";
constexpr Duration kStartDelay = 3s;  // For the other shards to fetch the start time.

Result<ShardExchange> open_exchange(RunPlan& plan, const RunOptions& options) {
  TRY(plan.load_cell_config(options.config_file));
  rpc::EventLoop loop;
  client::LocationClient locations(loop, plan.credentials, plan.cell.location_servers);
  TRY_ASSIGN(std::vector<std::string> servers,
             run_to_completion(loop, list_file_servers(locations, plan.workload)));
  return ShardExchange(plan, std::move(servers));
}

Result<int64_t> publish_start_time(const RunPlan& plan, const RunOptions& options,
                                   ShardExchange& exchange) {
  for (uint32_t shard = 1; shard < plan.shard_count; ++shard) {
    TRY(exchange.fetch_text(fmt::format("ready-{}-of-{}", shard, plan.shard_count)));
  }
  const int64_t earliest_ns = get_wall_time_ns() + kStartDelay.count();
  const int64_t start_ns =
      options.start_time_s ? std::llround(*options.start_time_s * 1e9) : earliest_ns;
  if (start_ns < earliest_ns) {
    return make_error(ErrorCode::kTimeout,
                      "the shards were ready {:.1f} s too late for --start-time",
                      (earliest_ns - start_ns) / 1e9);
  }
  TRY(exchange.publish_text(kStartName, std::to_string(start_ns)));
  return start_ns;
}

Result<int64_t> fetch_start_time(const RunPlan& plan, ShardExchange& exchange) {
  TRY(exchange.publish_text(fmt::format("ready-{}-of-{}", plan.shard_index, plan.shard_count), ""));
  TRY_ASSIGN(const std::string text, exchange.fetch_text(kStartName));
  return std::stoll(text);
}

}  // namespace

Result<> fill_and_publish(RunPlan& plan, const RunOptions& options) {
  if (options.token_key_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "filling the cell requires --token-key-file");
  }
  TRY_ASSIGN(ShardExchange exchange, open_exchange(plan, options));
  TRY_ASSIGN(const std::string key, read_file(options.token_key_file));
  TRY_ASSIGN(const auto signer, auth::TokenSigner::create(plan.cell.name, key));
  TRY(fill_cell(plan, signer));
  return exchange.publish_path(kManifestName, plan.get_manifest_path());
}

Result<pb::RunReport> run_on_existing_cell(RunPlan& plan, const RunOptions& options) {
  TRY_ASSIGN(ShardExchange exchange, open_exchange(plan, options));
  if (exchange.is_published(kStartName)) {
    return make_error(ErrorCode::kExists, "--run-name {} was used before: a run needs new volumes",
                      options.run_name);
  }
  if (plan.shard_index == 0 && !exchange.is_published(kManifestName)) {
    TRY(fill_and_publish(plan, options));
  } else {
    TRY_ASSIGN(const Path manifest, exchange.fetch_path(kManifestName));
    TRY_ASSIGN(plan.dataset, load_manifest(plan.workload, manifest));
  }
  // The wall clock is read only here, so a later jump does not affect the run.
  const auto agree_on_start_time = [&]() -> Result<TimePoint> {
    TRY_ASSIGN(const int64_t start_ns, plan.shard_index == 0
                                           ? publish_start_time(plan, options, exchange)
                                           : fetch_start_time(plan, exchange));
    log_info("the warm-up starts at Unix time {:.3f}", start_ns / 1e9);
    TRY(exchange.exclude_servers(plan.lost_servers));
    return Clock::now() + Duration(start_ns - get_wall_time_ns());
  };
  return run_shard(plan, {.exchange = &exchange,
                          .agree_on_start_time = agree_on_start_time,
                          .clock_skew = Duration(std::llround(options.clock_skew_s * 1e9)),
                          .faulted_nodes = options.faulted_nodes});
}

}  // namespace cellfs::load
