#include "load/control/shard_exchange.h"

#include "load/check/history.h"
#include "load/report/statistics.h"

namespace cellfs::load {
namespace {

constexpr Duration kShardTimeout = 15min;
constexpr Duration kPollInterval = 250ms;
constexpr char kMarkerSuffix[] = ".complete";  // A tree does not appear atomically.

Result<> copy_path(const Path& source, const Path& target) {
  using enum std::filesystem::copy_options;
  std::error_code error;
  std::filesystem::copy(source, target, recursive | overwrite_existing, error);
  if (error) return make_system_error(error.value(), "cannot copy " + source.string());
  return {};
}

}  // namespace

bool ShardExchange::is_published(const std::string& name) {
  const std::string marker = get_remote_path(name) + kMarkerSuffix;
  if (!shared_directory_.empty()) return std::filesystem::exists(marker);
  return run_file_command("get", marker, "-").has_value();
}

Result<> ShardExchange::publish_path(const std::string& name, const Path& path) {
  if (!shared_directory_.empty()) {
    TRY(make_directories(shared_directory_));
    TRY(copy_path(path, get_remote_path(name)));
    return write_file_atomically(get_remote_path(name) + kMarkerSuffix, "");
  }
  TRY(run_file_command("put", path, get_remote_path(name)));
  return run_file_command("put", "-", get_remote_path(name) + kMarkerSuffix);
}

Result<Path> ShardExchange::fetch_path(const std::string& name) {
  const TimePoint deadline = Clock::now() + kShardTimeout;
  while (!is_published(name)) {
    if (Clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout, "no shard published {} within {} minutes",
                        get_remote_path(name), kShardTimeout / 1min);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  Path path = plan_.directory / name;
  TRY(shared_directory_.empty() ? run_file_command("get", get_remote_path(name), path)
                                : copy_path(get_remote_path(name), path));
  return path;
}

Result<> ShardExchange::publish_text(const std::string& name, std::string_view text) {
  // Not synced: on a busy disk, that would make the start time arrive late.
  TRY_ASSIGN(const File file, File::open(plan_.directory / name, O_WRONLY | O_CREAT | O_TRUNC));
  TRY(file.write(text));
  return publish_path(name, file.get_path());
}

Result<std::string> ShardExchange::fetch_text(const std::string& name) {
  TRY_ASSIGN(const Path path, fetch_path(name));
  return read_file(path);
}

Result<> ShardExchange::exclude_servers(const std::set<std::string>& servers) {
  std::erase_if(servers_, [&](const std::string& server) { return servers.contains(server); });
  if (!servers_.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "at least one file server must keep its disk");
}

Result<std::vector<Path>> ShardExchange::exchange_histories() {
  const uint32_t self = plan_.shard_index;
  const auto get_name = [](uint32_t sender, uint32_t receiver) {
    return fmt::format("history-from-{}-to-{}", sender, receiver);
  };
  for (uint32_t distance = 1; distance < plan_.shard_count; ++distance) {
    const uint32_t receiver = (self + distance) % plan_.shard_count;
    const Path directory = get_shard_directory(plan_.get_history_directory(), receiver);
    TRY(make_directories(directory));
    TRY(publish_path(get_name(self, receiver), directory));
  }
  std::vector<Path> directories;
  for (uint32_t distance = plan_.shard_count - 1; distance > 0; --distance) {
    TRY_ASSIGN(directories.emplace_back(),
               fetch_path(get_name((self + distance) % plan_.shard_count, self)));
  }
  return directories;
}

Result<pb::RunReport> ShardExchange::exchange_reports(pb::RunReport report) {
  const auto get_name = [](uint32_t shard) { return fmt::format("report-{}", shard); };
  const auto fetch_report = [&](uint32_t shard) -> Result<pb::RunReport> {
    TRY_ASSIGN(const Path path, fetch_path(get_name(shard)));
    return load_report(path);
  };
  for (uint32_t shard = 1; plan_.shard_index == 0 && shard < plan_.shard_count; ++shard) {
    TRY_ASSIGN(const pb::RunReport part, fetch_report(shard));
    merge_report(report, part);
  }
  const std::string name = get_name(plan_.shard_index);
  TRY(save_report(report, plan_.directory / name));
  TRY(publish_path(name, plan_.directory / name));
  return plan_.shard_index == 0 ? report : fetch_report(0);
}

std::string ShardExchange::get_remote_path(const std::string& name) const {
  if (!shared_directory_.empty()) return shared_directory_ / name;
  const std::string& server = servers_[compute_checksum(name) % servers_.size()];
  return fmt::format("{}:/{}", get_service_volume_name(plan_.workload, server), name);
}

Result<> ShardExchange::run_file_command(const std::string& verb, const std::string& source,
                                         const std::string& target) {
  EventLoop loop;
  ToolRunner runner(loop, plan_);
  return run_to_completion(loop, runner.run_checked({"file", verb, source, target}));
}

}  // namespace cellfs::load
