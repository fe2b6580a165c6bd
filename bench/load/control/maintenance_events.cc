#include "load/control/maintenance_events.h"

#include <nlohmann/json.hpp>

#include "load/control/verification.h"
#include "proto/maintenance.pb.h"

namespace cellfs::load {
namespace {

constexpr size_t kConcurrentVolumeTools = 8;
constexpr uint32_t kRestoredSampleSize = 8;
constexpr int kIncompleteExitStatus = 3;  // A higher status means a crash.

// The numbers and the lengths of the arrays in a tool's JSON output.
std::map<std::string, double> summarize_output(const std::string& output) {
  std::map<std::string, double> summary;
  const auto json = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return summary;
  for (const auto& [key, value] : json.items()) {
    if (value.is_number()) summary[key] = value;
    if (value.is_array()) summary[key] = value.size();
  }
  return summary;
}

Task<> keep_first_error(Task<Result<>> task, Result<>& status) {
  if (!status && status.error().code == ErrorCode::kCancelled) co_return;
  Result<> result = co_await task;
  if (status || (!result && result.error().code == ErrorCode::kCancelled)) {
    status = std::move(result);
  }
}

}  // namespace

void record_failure(const RunPlan& plan, TimePoint begin_time, const Result<>& result,
                    pb::RunReport::Event& outcome, std::optional<uint32_t> volume) {
  if (result || result.error().code == ErrorCode::kCancelled) return;
  pb::RunReport::Event::Failure& failure = *outcome.add_failures();
  failure.set_begin_s(plan.to_workload_time(begin_time));
  failure.set_end_s(plan.to_workload_time(Clock::now()));
  failure.set_message(result.error().message);
  if (volume) failure.set_volume(*volume);
}

MaintenanceEvents::MaintenanceEvents(client::Client& client, Recorder& recorder)
    : client_(client),
      recorder_(recorder),
      plan_(recorder.plan),
      workload_(plan_.workload),
      random_(workload_.seed),
      runners_(std::to_underlying(Action::kMove) + 1, ToolRunner(client.get_loop(), plan_)) {}

Task<Result<>> MaintenanceEvents::run_event(const Event& event, pb::RunReport::Event& outcome) {
  if (event.action == Action::kKillTool) {
    if (runners_[std::to_underlying(event.tool)].kill_tools() > 0) co_return Result<>{};
    co_return make_error(ErrorCode::kNotFound, "the tool was not running");
  }
  if (!is_batch_action(event.action)) co_return co_await run_for_each_volume(event, outcome);
  const TimePoint begin_time = Clock::now();
  Result<> result = co_await run_batch_tool(event, outcome);
  record_failure(plan_, begin_time, result, outcome);
  co_return result;
}

Task<Result<>> MaintenanceEvents::run_batch_tool(const Event& event,
                                                 pb::RunReport::Event& outcome) {
  CO_TRY_ASSIGN(const Path volume_list, write_volume_list(event));
  if (std::filesystem::is_empty(volume_list)) {  // Other shards have all the volumes.
    if (event.repeats) co_await client_.get_loop().sleep_for(plan_.get_end_time() - Clock::now());
    co_return Result<>{};
  }
  std::vector<std::string> arguments = {std::string(kActionNames[std::to_underlying(event.action)]),
                                        "run", "--json", "--volumes-from", volume_list};
  const Event* backup_event = &event;
  if (event.action == Action::kCheck) {
    const auto backup = std::ranges::find_if(
        backups_, [&](const auto& entry) { return entry.first->group == event.group; });
    backup_event = backup == backups_.end() ? nullptr : backup->first;
  }
  if (backup_event) {
    arguments.insert(arguments.end(),
                     {"--repository", get_event_path(*backup_event, "repository")});
  }

  const int64_t begin_ns = plan_.get_elapsed_ns();
  CO_TRY_ASSIGN(const ToolResult result, co_await run_tool(event.action, std::move(arguments)));
  std::map<std::string, double> summary = summarize_output(result.output);
  if (!summary.contains("volume_count")) {
    co_return make_error(ErrorCode::kInternal, "no report: {}", result.error);
  }
  *outcome.mutable_last_tool_result() = {summary.begin(), summary.end()};
  if (outcome.first_tool_result().empty()) {
    *outcome.mutable_first_tool_result() = outcome.last_tool_result();
  }
  const auto report = nlohmann::json::parse(result.output);
  if (const auto& failures = report.at("failures"); !failures.empty()) {
    record_failure(plan_, plan_.start_time + Duration(begin_ns),
                   make_error(ErrorCode::kInternal, "{} volumes failed, the first with {}",
                              failures.size(), failures.front().dump()),
                   outcome);
  }
  if (event.action == Action::kCheck) {
    record_passed_checks(event, begin_ns, result.output);
  } else {
    Backup& backup = backups_[&event];
    if (summary["failed_count"] == 0) backup = {.complete_run_begin_ns = begin_ns};
    if (!plan_.allows_io_errors) co_return Result<>{};
    for (const std::string name : report.at("damaged")) {
      backup.damaged_volumes.insert(name);
      recorder_.add_disk_error("damaged_dump", name, begin_ns);
    }
  }
  co_return Result<>{};
}

void MaintenanceEvents::record_passed_checks(const Event& event, int64_t begin_ns,
                                             const std::string& output) {
  const auto report = nlohmann::json::parse(output);
  auto reported_names = report.at("damaged").get<std::set<std::string>>();
  for (const std::string name : report.at("repaired")) reported_names.erase(name);
  for (const auto& failure : report.at("failures"))
    reported_names.insert(failure.at("volume").get<std::string>());
  for (uint32_t rank = 0; rank < event.count; ++rank) {
    const uint32_t volume = workload_.volume_groups[event.group].first_volume + rank;
    if (workload_.is_event_target(Action::kCorrupt, volume) && is_in_tool_shard(volume) &&
        !reported_names.contains(workload_.get_volume_name(volume))) {
      recorder_.add_record(
          {.begin_ns = begin_ns, .volume = volume, .kind = RecordKind::kCheckPassed});
    }
  }
}

// A failed volume stops no other, but kill_tool ends the event.
Task<Result<>> MaintenanceEvents::run_for_each_volume(const Event& event,
                                                      pb::RunReport::Event& outcome) {
  Result<> status;
  co_await run_concurrently(event.count, kConcurrentVolumeTools, [&](size_t rank) {
    const uint32_t volume = workload_.volume_groups[event.group].first_volume + rank;
    return keep_first_error(run_for_volume(event.action, volume, outcome), status);
  });
  co_return status;
}

Task<Result<>> MaintenanceEvents::run_for_volume(Action action, uint32_t volume,
                                                 pb::RunReport::Event& outcome) {
  const TimePoint begin_time = Clock::now();
  Result<> result = co_await (action == Action::kCorrupt ? damage_volume(volume)
                                                         : run_volume_tool(action, volume));
  record_failure(plan_, begin_time, result, outcome, volume);
  co_return result;
}

Task<Result<>> MaintenanceEvents::run_volume_tool(Action action, uint32_t volume) {
  std::vector<std::string> arguments = {"volume",
                                        std::string(kActionNames[std::to_underlying(action)]),
                                        workload_.get_volume_name(volume)};
  if (action == Action::kMove) {
    CO_TRY_ASSIGN(arguments.emplace_back(), co_await choose_move_target(volume));
  } else {
    recorder_.add_record(
        {.begin_ns = plan_.get_elapsed_ns(), .volume = volume, .kind = RecordKind::kReleaseStart});
  }
  CO_TRY_ASSIGN(const ToolResult result, co_await run_tool(action, std::move(arguments)));
  if (result.exit_status != 0) co_return make_error(ErrorCode::kInternal, "{}", result.error);
  co_return Result<>{};
}

Task<Result<std::string>> MaintenanceEvents::choose_move_target(uint32_t volume) {
  CO_TRY_ASSIGN(const auto* location, co_await client_.get_locations().refresh_location(
                                          plan_.dataset.volumes[volume].id, {}));
  std::vector<std::string> targets;
  for (const auto& [server, id] : plan_.dataset.service_volumes) {
    if (server != location->server.name) targets.push_back(server);
  }
  if (targets.empty()) co_return make_error(ErrorCode::kNotFound, "there is no other file server");
  co_return targets[random_.draw_index(targets.size())];
}

Task<Result<>> MaintenanceEvents::damage_volume(uint32_t volume) {
  const VolumeId id = plan_.dataset.volumes[volume].id;
  CO_TRY_ASSIGN(const auto* location, co_await client_.get_locations().refresh_location(id, {}));
  rpc::Channel channel(client_.get_loop(), plan_.credentials, location->server, {});
  pb::DamageVolume::Request request;
  request.set_volume_id(std::to_underlying(id));
  request.set_seed(random_());
  const auto reply = co_await channel.call_until_admitted<pb::DamageVolume>(
      request, Clock::now() + kFailureLatency);
  const auto record_damage = [&](InodeId inode) {
    const int64_t time_ns = plan_.get_elapsed_ns();
    recorder_.add_record({.begin_ns = time_ns,
                          .end_ns = time_ns,
                          .inode = inode,
                          .volume = volume,
                          .kind = RecordKind::kDamage});
  };
  if (!reply && reply.error().code == ErrorCode::kOutcomeUnknown) record_damage(kUnknownInode);
  CO_TRY(reply);
  for (const pb::DamagedRange& range : reply->ranges()) record_damage(InodeId{range.inode()});
  co_return Result<>{};
}

Task<Result<ToolResult>> MaintenanceEvents::run_tool(Action action,
                                                     std::vector<std::string> arguments) {
  auto result = co_await runners_[std::to_underlying(action)].run_tool(std::move(arguments));
  if (result && result->exit_status > kIncompleteExitStatus) {
    add_violation(recorder_.report, Violation::kUnexpectedExit, result->error);
  }
  co_return result;
}

Task<> MaintenanceEvents::read_back_dumps() {
  std::vector<Task<>> tasks;
  for (const auto& [event, backup] : backups_) {
    // Ranks in geometric progression: mostly volumes that changed, but also some that did not.
    std::set<uint32_t> ranks;
    for (uint32_t step = 0; step < kRestoredSampleSize; ++step) {
      ranks.insert(std::lround(std::pow(event->count, step / (kRestoredSampleSize - 1.0))) - 1);
    }
    const uint32_t first_volume = workload_.volume_groups[event->group].first_volume;
    for (const uint32_t rank : ranks) {
      const uint32_t volume = first_volume + rank;
      if (backup.damaged_volumes.contains(workload_.get_volume_name(volume))) continue;
      if (is_in_tool_shard(volume)) tasks.push_back(read_back_dump(*event, volume));
    }
  }
  co_await wait_for_all(std::move(tasks));
}

Task<> MaintenanceEvents::read_back_dump(const Event& event, uint32_t volume) {
  const Result<> result = co_await restore_and_read(event, volume);
  ++(*recorder_.report
          .mutable_verification_counts())[result ? "restored_dump_count" : "failed_restore_count"];
  if (!result && backups_[&event].complete_run_begin_ns) {
    add_violation(recorder_.report, Violation::kLostWrite,
                  fmt::format("volume {} was backed up but cannot be restored: {}",
                              workload_.get_volume_name(volume), result.error().message));
  }
}

Task<Result<>> MaintenanceEvents::restore_and_read(const Event& event, uint32_t volume) {
  const std::string name = workload_.get_volume_name(volume);
  const std::string copy_name = fmt::format("{}.restored{}", name, get_event_index(event));
  std::vector<std::string> arguments = {"backup", "restore", name, "--as", copy_name};
  arguments.insert(arguments.end(), {"--repository", get_event_path(event, "repository")});
  if (!plan_.lost_servers.empty()) {
    // Such a server may lose the restored volume too, before it is read.
    auto survivors = plan_.dataset.service_volumes | std::views::keys |
                     std::views::filter([&](const std::string& server) {
                       return !plan_.lost_servers.contains(server);
                     });
    if (!survivors.empty()) arguments.insert(arguments.end(), {"--server", survivors.front()});
  }
  CO_TRY_ASSIGN(const ToolResult result, co_await runners_.front().run_tool(std::move(arguments)));
  // The history then decides whether each unreadable file was damaged on purpose.
  const bool is_expected_damage = result.exit_status == kIncompleteExitStatus &&
                                  workload_.is_event_target(Action::kCorrupt, volume);
  if (result.exit_status != 0 && !is_expected_damage) {
    co_return make_error(ErrorCode::kInternal, "{}", result.error);
  }
  CO_TRY_ASSIGN(const client::View view, co_await client_.resolve_volume(copy_name));
  RecordedAccess access{
      .recorder = recorder_,
      .client = client_,
      .view = view.to_current(),
      .prototype = {.begin_ns = backups_[&event].complete_run_begin_ns.value_or(0),
                    .volume = volume,
                    .release = kFirstDumpView + get_event_index(event),
                    .is_final = true}};
  CO_TRY(co_await access.list_directory(kRootInode));
  co_return co_await read_whole_volume(access);
}

Result<Path> MaintenanceEvents::write_volume_list(const Event& event) const {
  Path path = get_event_path(event, "volumes");
  if (std::filesystem::exists(path)) return path;
  std::string names;
  for (uint32_t rank = 0; rank < event.count; ++rank) {
    const uint32_t volume = workload_.volume_groups[event.group].first_volume + rank;
    if (is_in_tool_shard(volume)) names += workload_.get_volume_name(volume) + '\n';
  }
  TRY_ASSIGN(const File file, File::open(path, O_WRONLY | O_CREAT));
  TRY(file.write(names));
  return path;
}

// By ID, like the shards of the nightly run.
bool MaintenanceEvents::is_in_tool_shard(uint32_t volume) const {
  const uint64_t id = std::to_underlying(plan_.dataset.volumes[volume].id);
  return id % std::max(plan_.tool_shard_count, 1U) == plan_.shard_index;
}

uint32_t MaintenanceEvents::get_event_index(const Event& event) const {
  return &event - workload_.events.data();
}

Path MaintenanceEvents::get_event_path(const Event& event, std::string_view name) const {
  return plan_.directory / fmt::format("{}-{}", name, get_event_index(event));
}

}  // namespace cellfs::load
