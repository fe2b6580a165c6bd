// cellfs-location-bench: load on the location database of a local cell. bench/location_targets.py
// drives it. Each mode checks every reply and prints one JSON object.
#include <CLI/CLI.hpp>
#include <future>
#include <random>

#include "base/daemon.h"
#include "location_client/location_client.h"
#include "proto/file.pb.h"
#include "supervisor/local_cell.h"

namespace cellfs {
namespace {

constexpr size_t kFileServerCount = 60;
constexpr size_t kFirstLookupCount = 1000;

struct Options {
  std::string mode;
  std::string cell_directory;
  size_t volume_count = 300'000;
  size_t member_index = 0;
  size_t thread_count = 4;
  size_t connection_count = 500;  // In each thread.
  size_t pipeline_depth = 1;
  bool is_linearizable = false;
  int duration_s = 5;
  // The mode "stat" reads one inode on file-0, to time the access check.
  std::string token_file;
  uint64_t volume_id = 0;
  uint64_t inode = 0;
};

std::string get_volume_name(size_t index) { return fmt::format("user.bench{}", index); }
TimePoint get_deadline() { return Clock::now() + 60s; }

template <typename T>
T require_value(Result<T> result) {
  if (!result) std::_Exit(report_exit(std::unexpected(result.error())));
  return *std::move(result);
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : options_(options),
        cell_(require_value(supervisor::LocalCell::open(options.cell_directory))) {}

  // Simulated file servers complete the jobs at once, so this times the database alone.
  void create_volumes() {
    const TimePoint start_time = Clock::now();
    run_tasks(kFileServerCount, 4, [this](size_t index) { return fill_server(index); });
    fmt::print("{{\"volumes_per_s\": {:.0f}, \"max_write_s\": {:.3f}}}\n",
               options_.volume_count / to_seconds(Clock::now() - start_time),
               to_seconds(std::ranges::max(write_durations_)));
  }

  uint64_t count_reads() {
    run_tasks(options_.connection_count, options_.connection_count,
              [this](size_t /*index*/) { return run_connection(); });
    return reply_count_;
  }

  void write_serially() {
    run_tasks(1, 1, [this](size_t /*index*/) { return allocate_ids(); });
  }

  // Each lookup is by a new client, which has no connection and knows nothing of the members.
  void time_first_lookups() {
    run_tasks(kFirstLookupCount, options_.connection_count,
              [this](size_t index) { return time_first_lookup(index % options_.volume_count); });
    std::ranges::sort(lookup_durations_);
    fmt::print("{{\"median_s\": {:.3f}, \"p99_s\": {:.3f}, \"max_s\": {:.3f}}}\n",
               to_seconds(lookup_durations_[kFirstLookupCount / 2]),
               to_seconds(lookup_durations_[kFirstLookupCount * 99 / 100]),
               to_seconds(lookup_durations_.back()));
  }

 private:
  void run_tasks(size_t count, size_t concurrency, std::function<Task<>(size_t)> make_task) {
    run_to_completion(loop_, run_concurrently(count, concurrency, std::move(make_task)));
  }

  client::LocationClient make_server_client(const std::string& name) {
    pb::TokenClaims claims;
    claims.set_user(std::to_underlying(auth::kServerUser));
    claims.set_name(name);
    claims.add_roles(pb::ROLE_SERVER);
    const std::string token = require_value(cell_.load_token_signer()).issue_token(claims, 1h);
    return {loop_, {credentials_.tls, token}, config_.cell.location_servers};
  }

  template <typename Method>
  Task<typename Method::Reply> time_write(client::LocationClient& client, Method::Request request) {
    const TimePoint start_time = Clock::now();
    auto reply = require_value(co_await client.write<Method>(std::move(request), get_deadline()));
    write_durations_.push_back(Clock::now() - start_time);
    co_return reply;
  }

  Task<> fill_server(size_t server_index) {
    const std::string name = fmt::format("simulated-{}", server_index);
    client::LocationClient server = make_server_client(name);
    pb::RegisterServer::Request registration;
    registration.mutable_server()->set_name(name);
    require_value(co_await server.write<pb::RegisterServer>(registration, get_deadline()));
    for (size_t index = server_index; index < options_.volume_count;) {
      pb::CreateVolumes::Request request;
      for (size_t count = 0; count < client::kLocationBatchSize && index < options_.volume_count;
           ++count, index += kFileServerCount) {
        pb::NewVolume& volume = *request.add_volumes();
        volume.set_name(get_volume_name(index));
        volume.set_server(name);
      }
      const auto reply = co_await time_write<pb::CreateVolumes>(administrator_, request);
      pb::ReportProgress::Request report;
      for (const pb::VolumeResult& result : reply.results()) {
        CHECK(!result.has_error());
        pb::JobCompletion& completion = *report.add_completions();
        completion.set_volume_id(result.volume().id());
        completion.set_job_id(result.volume().job().id());
        completion.set_store_id(server_index + 1);
      }
      co_await time_write<pb::ReportProgress>(server, report);
    }
  }

  Task<> run_connection() {
    const ServerAddresses& file_server = config_.servers.front();
    const Endpoint endpoint = options_.mode == "stat"
                                  ? Endpoint{file_server.name, file_server.address}
                                  : config_.cell.location_servers.at(options_.member_index);
    rpc::Channel channel(loop_, credentials_, endpoint, SessionId{0});
    co_await run_concurrently(options_.pipeline_depth, options_.pipeline_depth,
                              [&](size_t /*index*/) { return repeat_reads(channel); });
  }

  Task<> repeat_reads(rpc::Channel& channel) {
    while (Clock::now() < end_time_) {
      co_await (options_.mode == "stat" ? read_attributes(channel) : look_up_volume(channel));
      if (Clock::now() >= warm_time_ && Clock::now() < end_time_) ++reply_count_;
    }
  }

  Task<> look_up_volume(rpc::Channel& channel) {
    pb::LookupVolume::Request request;
    request.set_requires_linearizable(options_.is_linearizable);
    request.set_name(get_volume_name(random_() % options_.volume_count));
    const auto reply = require_value(
        co_await channel.call_until_admitted<pb::LookupVolume>(request, get_deadline()));
    CHECK(reply.volume().name() == request.name());
  }

  Task<> time_first_lookup(size_t volume_index) {
    const TimePoint start_time = Clock::now();
    client::LocationClient client(loop_, credentials_, config_.cell.location_servers);
    const std::string name = get_volume_name(volume_index);
    const auto reply = require_value(
        co_await client.lookup_volume(name, client::Consistency::kAnyMember, get_deadline()));
    CHECK(reply.volume().name() == name);
    lookup_durations_.push_back(Clock::now() - start_time);
  }

  Task<> read_attributes(rpc::Channel& channel) const {
    pb::GetAttributes::Request request;
    request.mutable_header()->mutable_view()->set_volume_id(options_.volume_id);
    request.mutable_header()->mutable_view()->set_incarnation(1);
    request.set_inode(options_.inode);
    const auto reply = require_value(
        co_await channel.call_until_admitted<pb::GetAttributes>(request, get_deadline()));
    CHECK(reply.status().attributes().inode() == options_.inode);
  }

  Task<> allocate_ids() {
    pb::AllocateIds::Request request;
    request.set_count(1);
    for (uint64_t last_id = 0; Clock::now() < end_time_;) {
      const auto reply = co_await time_write<pb::AllocateIds>(administrator_, request);
      CHECK(last_id == 0 || reply.first_id() == last_id + 1);
      last_id = reply.first_id();
    }
    std::ranges::sort(write_durations_);
    fmt::print("{{\"median_write_s\": {:.4f}, \"max_write_s\": {:.3f}}}\n",
               to_seconds(write_durations_[write_durations_.size() / 2]),
               to_seconds(write_durations_.back()));
  }

  const Options& options_;
  supervisor::LocalCell cell_;
  Config config_ = require_value(load_config(cell_.get_admin_config_path()));
  rpc::Credentials credentials_ = require_value(
      rpc::load_credentials(config_.cell, options_.token_file.empty() ? cell_.get_admin_token_path()
                                                                      : Path(options_.token_file)));
  EventLoop loop_;
  client::LocationClient administrator_{loop_, credentials_, config_.cell.location_servers};
  std::mt19937_64 random_{std::random_device()()};
  TimePoint warm_time_ = Clock::now() + 1s;
  TimePoint end_time_ = warm_time_ + options_.duration_s * 1s;
  uint64_t reply_count_ = 0;
  std::vector<Duration> write_durations_;
  std::vector<Duration> lookup_durations_;
};

void measure_reads(const Options& options) {
  std::vector<std::future<uint64_t>> counts(options.thread_count);
  for (auto& count : counts) {
    count = std::async(std::launch::async, [&] { return Benchmark(options).count_reads(); });
  }
  uint64_t total_count = 0;
  for (auto& count : counts) total_count += count.get();
  fmt::print("{{\"reads_per_s\": {}}}\n", total_count / options.duration_s);
}

}  // namespace
}  // namespace cellfs

int main(int argc, char** argv) {
  cellfs::Options options;
  CLI::App parser("Load on the location database of a local cell");
  parser.add_option("MODE", options.mode)
      ->required()
      ->check(CLI::IsMember({"create", "first-lookup", "lookup", "stat", "write"}));
  parser.add_option("DIRECTORY", options.cell_directory)->required();
  parser.add_option("--volume-count", options.volume_count)->check(CLI::PositiveNumber);
  parser.add_option("--member-index", options.member_index);
  parser.add_option("--thread-count", options.thread_count);
  parser.add_option("--connection-count", options.connection_count);
  parser.add_option("--pipeline-depth", options.pipeline_depth);
  parser.add_option("--duration", options.duration_s)->check(CLI::PositiveNumber);
  parser.add_option("--token-file", options.token_file);
  parser.add_option("--volume-id", options.volume_id);
  parser.add_option("--inode", options.inode);
  parser.add_flag("--linearizable", options.is_linearizable);
  CLI11_PARSE(parser, argc, argv);
  cellfs::raise_descriptor_limit();
  if (options.mode == "create") cellfs::Benchmark(options).create_volumes();
  if (options.mode == "lookup" || options.mode == "stat") cellfs::measure_reads(options);
  if (options.mode == "first-lookup") cellfs::Benchmark(options).time_first_lookups();
  if (options.mode == "write") cellfs::Benchmark(options).write_serially();
}
