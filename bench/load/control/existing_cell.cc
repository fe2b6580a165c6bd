#include "load/control/existing_cell.h"

#include "base/log.h"
#include "load/control/fill.h"
#include "load/control/shard_run.h"

namespace cellfs::load {
namespace {

constexpr char kStartName[] = "start";
constexpr Duration kStartDelay = 3s;       // For the other shards to fetch the start time.
constexpr int kPublicationTimeFactor = 5;  // A slow cell needs longer to publish it.

Result<> check_shard_options(const RunPlan& plan) {
  const uint32_t client_shard_count = plan.shard_count - plan.tool_shard_count;
  if (client_shard_count < plan.workload.host_groups.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "each of the {} host groups needs a shard with clients, but there are {}",
                      plan.workload.host_groups.size(), client_shard_count);
  }
  for (const Event& event : plan.workload.events) {
    if (is_node_action(event.action) &&
        !is_declared_node(plan.faulted_nodes, event.node, is_location_node(event.node))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the event '{0} {1}' is not executed on an existing cell: inject it from "
                        "outside, and declare it with --faulted-node {1}",
                        kActionNames[std::to_underlying(event.action)], event.node);
    }
  }
  return {};
}

Result<ShardExchange> open_exchange(RunPlan& plan, const RunOptions& options) {
  TRY(plan.load_cell_config(options.config_file));
  EventLoop loop;
  client::LocationClient locations(loop, plan.credentials, plan.cell.location_servers);
  TRY_ASSIGN(std::vector<std::string> servers,
             run_to_completion(loop, list_file_servers(locations, plan.workload)));
  return ShardExchange(plan, std::move(servers), options.exchange_directory);
}

Result<int64_t> publish_start_time(const RunPlan& plan, const RunOptions& options,
                                   ShardExchange& exchange) {
  for (uint32_t shard = 1; shard < plan.shard_count; ++shard) {
    TRY(exchange.fetch_text(fmt::format("ready-{}-of-{}", shard, plan.shard_count)));
  }
  const TimePoint trial_time = Clock::now();
  TRY(exchange.publish_text("start-trial", ""));
  const Duration delay = kStartDelay + kPublicationTimeFactor * (Clock::now() - trial_time);
  const int64_t earliest_ns = get_wall_time_ns() + delay.count();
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

Result<> publish_dataset(const RunPlan& plan, ShardExchange& exchange, const std::string& name) {
  TRY(save_manifest(plan.workload, plan.dataset, plan.directory / name));
  return exchange.publish_path(name, plan.directory / name);
}

Result<Dataset> fetch_dataset(const RunPlan& plan, ShardExchange& exchange,
                              const std::string& name) {
  TRY_ASSIGN(const Path path, exchange.fetch_path(name));
  return load_manifest(plan.workload, path);
}

// With the shard count, so that no shard joins the fill of a `cellfs-load fill` command.
std::string get_created_name(const RunPlan& plan) {
  return fmt::format("created-for-{}", plan.shard_count);
}

std::string get_filled_name(uint32_t shard) { return fmt::format("filled-{}", shard); }

Result<> lead_fill(RunPlan& plan, const RunOptions& options, ShardExchange& exchange) {
  if (options.token_key_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "filling the cell requires --token-key-file");
  }
  TRY_ASSIGN(const std::string key, read_file(options.token_key_file));
  TRY_ASSIGN(const auto signer, auth::TokenSigner::create(plan.cell.name, key));
  TRY(create_dataset(plan, signer));
  TRY(publish_dataset(plan, exchange, get_created_name(plan)));
  TRY(fill_shard_volumes(plan));
  for (uint32_t shard = 1; shard < plan.shard_count; ++shard) {
    TRY_ASSIGN(Dataset part, fetch_dataset(plan, exchange, get_filled_name(shard)));
    for (uint32_t volume = shard; volume < part.volumes.size(); volume += plan.shard_count) {
      plan.dataset.volumes[volume] = std::move(part.volumes[volume]);
    }
  }
  TRY(release_dataset(plan));
  return exchange.publish_path(kManifestName, plan.get_manifest_path());
}

Result<> join_fill(RunPlan& plan, ShardExchange& exchange) {
  TRY_ASSIGN(plan.dataset, fetch_dataset(plan, exchange, get_created_name(plan)));
  TRY(fill_shard_volumes(plan));
  // Shard 0 has all the rest.
  std::ranges::fill(plan.dataset.tokens, "");
  for (uint32_t volume = 0; volume < plan.dataset.volumes.size(); ++volume) {
    if (volume % plan.shard_count != plan.shard_index) plan.dataset.volumes[volume] = {};
  }
  return publish_dataset(plan, exchange, get_filled_name(plan.shard_index));
}

}  // namespace

Result<> fill_and_publish(RunPlan& plan, const RunOptions& options) {
  TRY_ASSIGN(ShardExchange exchange, open_exchange(plan, options));
  return lead_fill(plan, options, exchange);
}

Result<pb::RunReport> run_on_existing_cell(RunPlan& plan, const RunOptions& options) {
  TRY(check_shard_options(plan));
  TRY_ASSIGN(ShardExchange exchange, open_exchange(plan, options));
  if (exchange.is_published(kStartName)) {
    return make_error(ErrorCode::kExists, "--run-name {} was used before: a run needs new volumes",
                      options.run_name);
  }
  const TimePoint begin_time = Clock::now();
  const bool needs_fill = !exchange.is_published(kManifestName);
  if (needs_fill && plan.shard_index == 0) {
    TRY(lead_fill(plan, options, exchange));
    log_info("the fill took {:.1f} s", to_seconds(Clock::now() - begin_time));
  } else {
    if (needs_fill) TRY(join_fill(plan, exchange));
    TRY_ASSIGN(plan.dataset, fetch_dataset(plan, exchange, kManifestName));
  }
  // The wall clock is read only here, so a later jump does not affect the run.
  const auto agree_on_start_time = [&]() -> Result<TimePoint> {
    TRY_ASSIGN(const int64_t start_ns, plan.shard_index == 0
                                           ? publish_start_time(plan, options, exchange)
                                           : fetch_start_time(plan, exchange));
    log_info("the warm-up starts at Unix time {:.6f}", start_ns / 1e9);
    TRY(exchange.exclude_servers(plan.lost_servers));
    return Clock::now() + Duration(start_ns - get_wall_time_ns());
  };
  return run_shard(plan, {.exchange = &exchange,
                          .agree_on_start_time = agree_on_start_time,
                          .clock_skew = Duration(std::llround(options.clock_skew_s * 1e9))});
}

}  // namespace cellfs::load
