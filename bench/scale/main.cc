// cellfs-scale-bench: the clients of bench/large_server.py. Names and contents are functions of
// their indexes, so a run can continue an earlier one and verify it. Any error ends the process.
#include <CLI/CLI.hpp>
#include <csignal>
#include <future>

#include "base/daemon.h"
#include "base/snapshot_labels.h"
#include "client/client.h"
#include "proto/maintenance.pb.h"
#include "rpc/client/channel.h"
#include "supervisor/local_cell.h"

namespace cellfs {
namespace {

using client::View;

constexpr uint64_t kFilesPerDirectory = 100;
constexpr uint64_t kDirectoriesPerGroup = 1000;  // Of all volumes, under one name in their roots.
constexpr uint64_t kLargeVolumeInterval = 10;    // Volume 0 has every tenth directory.
constexpr uint64_t kChurnInterval = 4;           // Of the files in a directory.
constexpr uint64_t kCloneBatchSize = 500;
constexpr Duration kProbeInterval = 20ms;
constexpr size_t kProbeBytes = 64;

struct Options {
  std::string mode;
  Path cell_directory;
  Path token_file;
  uint64_t volume_count = 2;
  uint64_t first_directory = 0;
  uint64_t end_directory = UINT64_MAX;
  uint64_t directory_stride = 1;
  uint64_t data_interval = 8;
  size_t data_bytes = 48;
  size_t thread_count = 2;
  size_t client_count = 128;
};

std::atomic<bool> is_stopping = false;
std::atomic<uint64_t> next_directory = 0;
std::atomic<uint64_t> completed_file_count = 0;

template <typename T>
T get_or_exit(Result<T> result) {
  if (!result) std::quick_exit(report_exit(std::unexpected(result.error())));
  return *std::move(result);
}

void exit_unless(bool is_correct, std::string_view name) {
  if (!is_correct)
    std::quick_exit(report_exit(make_error(ErrorCode::kCorrupt, "{} is missing or wrong", name)));
}

std::string make_file_name(uint64_t directory, uint64_t file) {
  const uint64_t hash = (directory * kFilesPerDirectory + file) * 0x9e3779b97f4a7c15;
  return fmt::format("module_{:06x}_{}.py", hash >> 40, file);
}

// The clients of one thread, which share its connections.
class Clients {
 public:
  Clients(const Options& options, const Config& config, const rpc::Credentials& credentials)
      : options_(options),
        client_(loop_, credentials,
                std::make_shared<client::LocationCache>(loop_, credentials,
                                                        config.cell.location_servers),
                {.timeout = 600s, .cache_bytes = 0, .waits_for_offline_volumes = true}) {}

  void run() {
    const size_t count = options_.client_count;
    run_to_completion(loop_, options_.mode == "probe"
                                 ? run_probe()
                                 : run_concurrently(count, count, [this](size_t) {
                                     return process_directories();
                                   }));
  }

  // What the next night's backup asks of `server`, if it retains one nightly snapshot.
  void expire_snapshots(const rpc::Credentials& credentials, const Endpoint& server) {
    rpc::Channel channel(loop_, credentials, server, SessionId{});
    pb::CloneVolumes::Request request;
    request.add_labels(fmt::format("{}{}", kNightlyLabelPrefix, get_wall_time_ns()));
    request.set_pruned_label_prefix(kNightlyLabelPrefix);
    request.set_retained_label_count(1);
    for (uint64_t first = 0; first < options_.volume_count; first += kCloneBatchSize) {
      request.clear_volume_ids();
      const uint64_t end = std::min(first + kCloneBatchSize, options_.volume_count);
      for (uint64_t index = first; index < end; ++index) {
        const View view = run_to_completion(loop_, resolve_volume(index));
        request.add_volume_ids(std::to_underlying(view.volume));
      }
      const auto reply = get_or_exit(run_to_completion(
          loop_, channel.call_until_admitted<pb::CloneVolumes>(request, Clock::now() + 60s)));
      // The large volume may have moved to another server.
      for (int index = first == 0 ? 1 : 0; index < reply.results_size(); ++index)
        exit_unless(reply.results(index).error().code() == 0, "a new snapshot");
    }
  }

 private:
  Task<View> resolve_volume(uint64_t index) {
    co_return get_or_exit(co_await client_.resolve_volume(fmt::format("scale.{}", index)));
  }

  std::string make_contents(uint64_t directory, uint64_t file) const {
    if (file % options_.data_interval != 0) return {};
    std::string contents = fmt::format("{}/{}:", directory, file);
    contents.resize(options_.data_bytes, 'x');
    return contents;
  }

  uint64_t get_volume_index(uint64_t directory) const {
    if (directory % kLargeVolumeInterval == 0) return 0;
    return 1 + (directory - directory / kLargeVolumeInterval) % (options_.volume_count - 1);
  }

  Task<uint64_t> create_inode(View view, uint64_t parent, std::string name, pb::FileType type,
                              std::string data = {}) {
    pb::CreateFile::Request request;
    request.set_directory(parent);
    request.set_name(std::move(name));
    request.set_type(type);
    request.mutable_attributes()->set_mode(0755);
    request.set_data(std::move(data));
    if (type == pb::FILE_TYPE_DIRECTORY) request.set_mode(pb::CREATE_MODE_OPEN);
    const auto reply = co_await client_.mutate<pb::CreateFile>(view, std::move(request));
    co_return get_or_exit(reply).child().attributes().inode();
  }

  Task<client::Status> find_inode(View view, uint64_t parent, std::string name) {
    const auto result = get_or_exit(co_await client_.lookup_name(view, InodeId{parent}, name));
    exit_unless(result.child.has_value(), name);
    co_return *result.child;
  }

  Task<uint64_t> open_directory(View view, uint64_t parent, std::string name) {
    if (options_.mode == "create")
      co_return co_await create_inode(view, parent, name, pb::FILE_TYPE_DIRECTORY);
    co_return (co_await find_inode(view, parent, name)).attributes.inode();
  }

  // One call at a time, as in a program that unpacks an archive.
  Task<> process_directories() {
    while (!is_stopping) {
      const uint64_t directory = next_directory.fetch_add(options_.directory_stride);
      if (directory >= options_.end_directory) break;
      const uint64_t volume_index = get_volume_index(directory);
      const View view = co_await resolve_volume(volume_index);
      uint64_t parent = std::to_underlying(kRootInode);
      if (volume_index == 0) {
        parent = co_await open_directory(view, parent,
                                         fmt::format("group_{}", directory / kDirectoriesPerGroup));
      }
      parent = co_await open_directory(view, parent, fmt::format("package_{}", directory));
      const uint64_t stride = options_.mode == "churn" ? kChurnInterval : 1;
      for (uint64_t file = 0; file < kFilesPerDirectory; file += stride, ++completed_file_count) {
        co_await process_file(view, parent, make_file_name(directory, file),
                              make_contents(directory, file));
      }
    }
  }

  Task<> process_file(View view, uint64_t parent, std::string name, std::string contents) {
    if (options_.mode == "verify") {
      const pb::Attributes attributes = (co_await find_inode(view, parent, name)).attributes;
      exit_unless(attributes.size() == contents.size(), name);
      if (contents.empty()) co_return;
      const auto read =
          co_await client_.read_file(view, InodeId{attributes.inode()}, 0, contents.size());
      co_return exit_unless(get_or_exit(read).data == contents, name);
    }
    if (options_.mode == "churn") {
      pb::RemoveFile::Request request;
      request.set_directory(parent);
      request.set_name(name);
      get_or_exit(co_await client_.mutate<pb::RemoveFile>(view, std::move(request)));
    }
    co_await create_inode(view, parent, name, pb::FILE_TYPE_REGULAR, std::move(contents));
  }

  struct Probe {
    View view;
    uint64_t inode = 0;
    uint64_t acknowledged_size = 0;
    size_t pending_count = 0;
  };

  // Prints the call's kind and its duration in ns.
  Task<> time_call(Probe& probe, bool is_write) {
    const TimePoint start_time = Clock::now();
    const View view = probe.view.to_current();
    ++probe.pending_count;
    if (is_write) {
      pb::WriteFile::Request request;
      request.set_inode(probe.inode);
      request.set_is_append(true);
      request.set_data(std::string(kProbeBytes, 'x'));
      const auto reply = get_or_exit(co_await client_.mutate<pb::WriteFile>(view, request));
      probe.acknowledged_size = std::max(probe.acknowledged_size, reply.offset() + kProbeBytes);
    } else {
      const uint64_t min_size = probe.acknowledged_size;
      const auto status = get_or_exit(co_await client_.get_status(view, InodeId{probe.inode}));
      exit_unless(status.attributes.size() >= min_size, "the light user's file");
    }
    --probe.pending_count;
    fmt::print("{} {}\n", is_write ? "write" : "read", (Clock::now() - start_time) / 1ns);
  }

  // A light user, who does not wait for earlier calls.
  Task<> run_probe() {
    Probe probe{get_or_exit(co_await client_.resolve_volume("light"))};
    probe.inode =
        co_await create_inode(probe.view, std::to_underlying(kRootInode),
                              fmt::format("log_{}", get_wall_time_ns()), pb::FILE_TYPE_REGULAR);
    while (!is_stopping || probe.pending_count > 0) {
      if (!is_stopping) {
        spawn_task(time_call(probe, /*is_write=*/false));
        spawn_task(time_call(probe, /*is_write=*/true));
      }
      co_await loop_.sleep_for(kProbeInterval);
    }
  }

  const Options& options_;
  EventLoop loop_;
  client::Client client_;
};

// Prints the number of completed files every second, and finally the next directory.
Result<> run_clients(const Options& options) {
  TRY_ASSIGN(const auto cell, supervisor::LocalCell::open(options.cell_directory));
  TRY_ASSIGN(const Config config, load_config(cell.get_admin_config_path()));
  TRY_ASSIGN(const auto credentials, rpc::load_credentials(config.cell, options.token_file));
  if (options.mode == "expire") {
    const NodeConfig& server = *std::ranges::find(cell.get_nodes(), "file-0", &NodeConfig::name);
    Clients(options, config, credentials)
        .expire_snapshots(credentials, {.name = server.name, .address = server.address});
    return {};
  }
  const bool is_probe = options.mode == "probe";
  next_directory = options.first_directory;
  std::vector<std::future<void>> threads(is_probe ? 1 : options.thread_count);
  for (std::future<void>& thread : threads)
    thread = std::async(std::launch::async, [&] { Clients(options, config, credentials).run(); });
  if (is_probe) return {};
  TimePoint report_time = Clock::now() + 1s;
  for (const std::future<void>& thread : threads) {
    for (; thread.wait_until(report_time) != std::future_status::ready; report_time += 1s) {
      fmt::print("{}\n", completed_file_count.load());
      std::fflush(stdout);
    }
  }
  fmt::print("{}\n", std::min(next_directory.load(), options.end_directory));
  return {};
}

}  // namespace
}  // namespace cellfs

int main(int argc, char** argv) {
  cellfs::Options options;
  CLI::App parser("Creates, replaces or verifies files in the volumes scale.N, until SIGTERM.");
  parser.option_defaults()->always_capture_default();
  parser.add_option("MODE", options.mode)
      ->required()
      ->check(CLI::IsMember({"create", "churn", "verify", "probe", "expire"}));
  parser.add_option("DIRECTORY", options.cell_directory, "Of a local cell")->required();
  parser.add_option("--token-file", options.token_file)->required();
  parser.add_option("--volume-count", options.volume_count)->check(CLI::Range(2, 1'000'000));
  parser.add_option("--first-directory", options.first_directory);
  parser.add_option("--end-directory", options.end_directory);
  parser.add_option("--directory-stride", options.directory_stride)->check(CLI::PositiveNumber);
  parser.add_option("--data-interval", options.data_interval, "One of this many files has data")
      ->check(CLI::PositiveNumber);
  parser.add_option("--data-size", options.data_bytes)->transform(CLI::AsSizeValue(false));
  parser.add_option("--thread-count", options.thread_count)->check(CLI::PositiveNumber);
  parser.add_option("--client-count", options.client_count, "For each thread")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(parser, argc, argv);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGTERM, [](int) { cellfs::is_stopping = true; });
  return cellfs::report_exit(cellfs::run_clients(options));
}
