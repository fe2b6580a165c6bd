#include "rpc/server/server.h"

#include <sys/socket.h>

#include "auth/token.h"
#include "base/daemon.h"
#include "base/thread_pool.h"
#include "rpc/refusal.h"
#include "rpc/server/shard.h"
#include "runtime/cpu_partition.h"
#include "runtime/socket.h"

namespace cellfs::rpc {
namespace {

constexpr size_t kAcceptBatchSize = 16;
constexpr Duration kAcceptRetryDelay = 20ms;
constexpr Duration kSampleCollectionTimeout = 250ms;

// The kernel waits for an RCU grace period whenever the descriptor table doubles, which would stall
// the accepting loop just when many clients arrive.
void grow_descriptor_table(const FileDescriptor& descriptor, size_t size) {
  const FileDescriptor duplicate(
      fcntl(descriptor.get(), F_DUPFD_CLOEXEC, static_cast<int>(std::min<size_t>(size, 65535))));
}

}  // namespace

struct Server::State {
  void watch_listener() {
    accept_loop.watch_descriptor(listener.get(), [this] { accept_connections(); });
  }

  void pause_accepting() {
    over_limit_count = 0;
    accept_loop.unwatch_descriptor(listener.get());
    accept_timer->start_at(Clock::now() + kAcceptRetryDelay, [this] { watch_listener(); });
  }

  void accept_connections() {
    const size_t limit = context->options.max_connection_count;
    for (size_t index = 0; index < kAcceptBatchSize; ++index) {
      // Each connection over the limit evicts one, but only when its thread gets to it.
      if (context->connection_count >= limit + kAcceptBatchSize ||
          over_limit_count == kAcceptBatchSize)
        return pause_accepting();
      FileDescriptor socket(
          accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno != EAGAIN && errno != ECONNABORTED) pause_accepting();
        return;
      }
      admit_connection(std::move(socket));
    }
  }

  // A surplus connection is refused by its ClientHello, before any shard sees it.
  void admit_connection(FileDescriptor socket) {
    const std::string input = peek_input(socket.get());
    const auto digests = ClientDigests::extract(input);
    auto refusal = context->clients.check_client(digests);
    // It has been silent for a second (see defer_accept). Evicting another connection for it would
    // slow the accepts, and so leave real clients behind a backlog of idle sockets.
    if (input.empty() && context->connection_count >= context->options.max_connection_count)
      refusal = pb::REFUSAL_REASON_CONNECTION_LIMIT;
    if (refusal) {
      ++context->accepted_count;
      shards.front()->post(
          [&shard = *shards.front(), refusal] { shard.record_connection_refusal(*refusal); });
      return send_last_bytes(socket.get(), kBusyAlert);
    }
    const bool is_over_limit = ++context->connection_count > context->options.max_connection_count;
    if (is_over_limit) ++over_limit_count;
    Shard& shard = *shards[next_shard_index++ % shards.size()];
    shard.post([&shard, socket = std::move(socket), digests, is_over_limit]() mutable {
      shard.add_connection(std::move(socket), digests, is_over_limit);
    });
  }

  struct CpuSample {
    TimePoint time;
    double light_time_ns = 0;
    double heavy_time_ns = 0;
    double heavy_user_count = 0;
  };

  void schedule_cpu_division(const CpuSample& previous) {
    division_timer.start_at(previous.time + CpuPartition::kUpdateInterval, [this, previous] {
      const CpuSample sample{Clock::now(), sum_metric(&ShardMetrics::light_time_ns),
                             sum_metric(&ShardMetrics::heavy_time_ns),
                             sum_metric(&ShardMetrics::heavy_user_sample_count)};
      const double elapsed_ns = (sample.time - previous.time) / 1ns;
      const std::optional<size_t> loop_count = cpus->update_division(
          {.light_cpu_count = (sample.light_time_ns - previous.light_time_ns) / elapsed_ns,
           .heavy_cpu_count = (sample.heavy_time_ns - previous.heavy_time_ns) / elapsed_ns,
           .heavy_users_per_loop =
               (sample.heavy_user_count - previous.heavy_user_count) / shards.size()});
      if (loop_count) context->active_shard_count = *loop_count;
      schedule_cpu_division(sample);
    });
  }

  template <typename Projection>
  double sum_metric(Projection projection) const {
    double sum = 0;
    for (const auto& shard : shards) sum += std::invoke(projection, shard->get_metrics()).load();
    return sum;
  }

  std::shared_ptr<ServerContext> context = std::make_shared<ServerContext>();
  std::vector<std::shared_ptr<Shard>> shards;
  // Has its own thread, because a connection storm would starve the users of a shard that accepted.
  EventLoop accept_loop;
  std::optional<CpuPartition> cpus;
  Timer division_timer{accept_loop};
  std::vector<std::jthread> threads;
  FileDescriptor listener;
  uint16_t port = 0;
  std::optional<Timer> accept_timer;
  size_t next_shard_index = 0;
  // Since the last pause. Evictions are slow, so pauses limit their rate.
  size_t over_limit_count = 0;
};

Result<ServerOptions> load_server_options(const Config& config, const std::string& address) {
  ServerOptions options{.listen_address = get_listen_address(config.node, address)};
  TRY_ASSIGN(options.certificate.certificate_pem, read_file(config.node.certificate_file));
  TRY_ASSIGN(options.certificate.private_key_pem, read_file(config.node.private_key_file));
  TRY_ASSIGN(const std::string public_keys, read_file(config.node.token_keys_file));
  TRY_ASSIGN(auto verifier, auth::TokenVerifier::create(config.cell.name, public_keys));
  options.authenticator = std::make_shared<auth::TokenVerifier>(std::move(verifier));
  return options;
}

Server::Server(ServerOptions options) : state_(std::make_unique<State>()) {
  CHECK(options.thread_count > 0 && options.authenticator != nullptr);
  if (options.max_connection_count == 0) {
    options.max_connection_count =
        compute_connection_limit(raise_descriptor_limit(), options.partition_count);
  }
  ServerContext& context = *state_->context;
  context.active_shard_count = options.thread_count;
  context.options = std::move(options);
  for (size_t index = 0; index < context.options.thread_count; ++index) {
    state_->shards.push_back(std::make_shared<Shard>(state_->context, index));
    context.shards.push_back(state_->shards.back());
  }
}

Server::~Server() {
  stop();
  // Handlers may own calls or peers, which own the context in turn.
  state_->context->methods.clear();
  state_->context->disconnect_handlers.clear();
}

void Server::add_raw_handler(const pb::MethodDeclaration& method, RawHandler handler) {
  CHECK(state_->threads.empty());
  ServerContext::Method entry{method.call_class(), 0, std::move(handler)};
  for (const int role : method.roles()) entry.role_mask |= 1U << role;
  CHECK(state_->context->methods.emplace(method.id(), std::move(entry)).second);
}

void Server::add_disconnect_handler(std::function<void(const std::shared_ptr<Peer>&)> handler) {
  CHECK(state_->threads.empty());
  state_->context->disconnect_handlers.push_back(std::move(handler));
}

Result<> Server::start() {
  const ServerOptions& options = state_->context->options;
  TRY_ASSIGN(state_->context->tls, ServerTlsContext::create(options.certificate));
  TRY_ASSIGN(state_->listener, open_listener(options.listen_address));
  defer_accept(state_->listener);
  grow_descriptor_table(state_->listener, options.max_connection_count);
  state_->port = get_local_port(state_->listener.get());
  state_->accept_timer.emplace(state_->accept_loop);
  state_->watch_listener();
  if (CpuPartition::applies_to(options.thread_count)) {
    state_->cpus.emplace(options.thread_count);
    state_->schedule_cpu_division({.time = Clock::now()});
  }
  for (const auto& shard : state_->shards) {
    const size_t index = state_->threads.size();
    const std::string name = fmt::format("{}-{}", options.thread_name, index);
    state_->threads.emplace_back([shard, name, index, &cpus = state_->cpus] {
      set_thread_name(name);
      if (cpus) cpus->pin_loop(index);
      shard->run();
    });
  }
  state_->threads.emplace_back([&loop = state_->accept_loop] {
    set_thread_name("accept");
    loop.run();
  });
  return {};
}

void Server::stop() {
  state_->accept_loop.stop();
  for (const auto& shard : state_->shards) shard->stop();
  state_->threads.clear();
  state_->listener = {};
}

void Server::set_active_loop_count(size_t count) {
  CHECK(count > 0 && count <= state_->shards.size());
  state_->context->active_shard_count = count;
}

uint16_t Server::get_port() const { return state_->port; }

const std::shared_ptr<const auth::Authenticator>& Server::get_authenticator() const {
  return state_->context->options.authenticator;
}

void Server::collect_status(pb::ServerStatus& status) const {
  const ServerContext& context = *state_->context;
  add_metric(status, "cellfs_rpc_connections", context.connection_count);
  add_metric(status, "cellfs_rpc_accepted_connections_total", context.accepted_count);
  add_metric(status, "cellfs_rpc_handshakes_total",
             state_->sum_metric(&ShardMetrics::handshake_count));
  add_metric(status, "cellfs_rpc_active_loops", context.active_shard_count);
  add_metric(status, "cellfs_rpc_migrations_total",
             state_->sum_metric(&ShardMetrics::migration_count));
  add_metric(status, "cellfs_rpc_received_calls_total",
             state_->sum_metric(&ShardMetrics::received_call_count));
  add_metric(status, "cellfs_rpc_memory_bytes", state_->sum_metric(&ShardMetrics::memory_bytes));
  add_metric(status, "cellfs_rpc_waiting_connections",
             state_->sum_metric(&ShardMetrics::waiting_connection_count));
  context.credits.collect_status(status);
  for (size_t resource = 0; resource < sched::kResourceLabels.size(); ++resource) {
    const double count = state_->sum_metric(
        [resource](ShardMetrics& metrics) -> auto& { return metrics.delay_counts[resource]; });
    add_metric(status, "cellfs_rpc_delays_total", count,
               {{"resource", sched::kResourceLabels[resource]}});
  }
  for (int reason = 0; reason < pb::RefusalReason_ARRAYSIZE; ++reason) {
    const double count = state_->sum_metric(
        [reason](ShardMetrics& metrics) -> auto& { return metrics.refusal_counts[reason]; });
    add_metric(status, "cellfs_rpc_refusals_total", count,
               {{"reason", get_refusal_label(static_cast<pb::RefusalReason>(reason))}});
  }
  pb::Metric& waits = *status.add_metrics();
  waits.set_name("cellfs_rpc_wait_seconds");
  for (const auto& shard : state_->shards) {
    shard->get_metrics().user_waits.add_to_metric(waits);
    const Duration stall = Clock::now() - shard->get_metrics().next_heartbeat_time.load();
    status.set_stall_ms(std::max<int64_t>(status.stall_ms(), to_milliseconds(stall)));
  }
  if (context.connection_count >= context.options.max_connection_count) {
    add_problem(status,
                fmt::format("the server is at its limit of {} connections",
                            context.options.max_connection_count),
                "raise its descriptor limit (LimitNOFILE), and restart it");
  }
}

Task<pb::LoadReport> Server::sample_load(EventLoop& loop, Duration duration, size_t max_row_count) {
  std::vector<std::shared_ptr<LoadSample>> samples;
  for (const auto& shard : state_->shards) {
    const auto sample = samples.emplace_back(std::make_shared<LoadSample>());
    shard->post([&shard = *shard, sample] { shard.get_samples().push_back(sample); });
  }
  co_await loop.sleep_for(duration);

  // Polling the futures lets a thread that answers late outlive `loop`.
  std::vector<std::future<LoadSample>> results;
  for (size_t index = 0; index < samples.size(); ++index) {
    Shard& shard = *state_->shards[index];
    std::packaged_task<LoadSample()> finish([&shard, sample = samples[index]] {
      std::erase(shard.get_samples(), sample);
      return std::move(*sample);
    });
    results.push_back(finish.get_future());
    shard.get_loop().post(std::move(finish));
  }
  LoadSample total;
  const TimePoint deadline = Clock::now() + kSampleCollectionTimeout;
  for (auto& result : results) {
    const auto is_ready = [&] { return result.wait_for(0s) == std::future_status::ready; };
    while (!is_ready() && Clock::now() < deadline) co_await loop.sleep_for(1ms);
    if (is_ready()) total.merge_sample(result.get());
  }
  co_return total.build_report(max_row_count);
}

void Server::set_user_caps(const pb::UserCaps& caps) {
  RateCapsByUser rate_caps;
  for (const auto& [user, cap] : caps.by_user()) {
    rate_caps[user] = std::make_shared<RateCap>(cap.calls_per_s(), cap.bytes_per_s());
  }
  for (const auto& shard : state_->shards) {
    shard->post([&shard = *shard, rate_caps] { shard.set_caps(rate_caps); });
  }
}

}  // namespace cellfs::rpc
