// `cellfs backup run`, `check run`, and `nightly run`, which combines them.
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/log.h"
#include "base/periodic_thread.h"
#include "cli/tool_command.h"
#include "maintenance/abandon.h"
#include "maintenance/backup.h"
#include "maintenance/check.h"
#include "maintenance/file_owner.h"
#include "maintenance/prune.h"
#include "maintenance/verify.h"

namespace cellfs::cli {
namespace {

using namespace maintenance;
using cli::to_json;

Json to_json(const BackupReport& report) {
  return {{"volume_count", report.sweep.volume_count},
          {"changed_count", report.changed_count},
          {"failed_count", report.sweep.failures.size()},
          {"bytes_written", report.bytes_written},
          {"clone_s", to_seconds(report.clone_duration)},
          {"total_s", to_seconds(report.total_duration)},
          {"damaged", report.damaged_volumes},
          {"failures", to_json(report.sweep.failures)}};
}

Json to_json(const CheckReport& report) {
  Json json = {{"volume_count", report.sweep.volume_count},
               {"failed_count", report.sweep.failures.size()},
               {"scrubbed_bytes", report.scrubbed_bytes},
               {"damaged", Json::array()},
               {"repaired", Json::array()},
               {"findings", Json::array()},
               {"failures", to_json(report.sweep.failures)}};
  for (const auto& [name, damage] : report.damaged_volumes) {
    json["damaged"].push_back(name);
    if (damage.remaining_problems.empty()) json["repaired"].push_back(name);
    for (const auto& [kind, texts] :
         {std::pair("found", &damage.problems), std::pair("action", &damage.actions),
          std::pair("remaining", &damage.remaining_problems)}) {
      for (const std::string& text : *texts) {
        json["findings"].push_back(
            {{"volume", name}, {"server", damage.server}, {"kind", kind}, {"text", text}});
      }
    }
  }
  return json;
}

Json to_json(const std::vector<ShardOmissions>& shards) {
  Json json = Json::array();
  for (const ShardOmissions& shard : shards)
    json.push_back({{"count", shard.count}, {"first_volumes", shard.first_names}});
  return json;
}

size_t count_open_problems(const CheckReport& report) {
  return report.sweep.failures.size() +
         std::ranges::count_if(report.damaged_volumes, [](const auto& item) {
           return !item.second.remaining_problems.empty();
         });
}

class SelectionArguments {
 public:
  void add_arguments(Arguments& arguments) {
    arguments.add_optional("--server", server_, "Only this file server's volumes");
    arguments.add_optional("--volume", names_, "Only these volumes");
    arguments.add_optional("--volumes-from", names_file_,
                           "Only the volumes in this file, one name a line");
  }

  Result<VolumeSelection> load_selection() const {
    VolumeSelection selection{.server = server_};
    if (!names_.empty() || !names_file_.empty())
      selection.names.emplace(names_.begin(), names_.end());
    if (names_file_.empty()) return selection;
    TRY_ASSIGN(const std::string text, read_text_file(names_file_));
    std::istringstream lines(text);
    for (std::string name; lines >> name;) selection.names->insert(name);
    if (selection.names->empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} lists no volume", names_file_.string());
    }
    return selection;
  }

 private:
  std::string server_;
  std::vector<std::string> names_;
  Path names_file_;
};

class RunBackup : public ToolCommand {
 public:
  RunBackup() : ToolCommand("backup") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("--repository", directory_,
                           "The repository's directory, created if it is missing");
    selection_.add_arguments(arguments);
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(VolumeSelection selection, selection_.load_selection());
    CO_TRY_ASSIGN(const auto repository,
                  open_repository(context.options, directory_, /*may_create=*/true));
    // A recovery looks for each volume's newest dump only in the repository of its shard.
    selection.shard = read_nightly_shard(*repository);
    if (selection.shard.count > 1 && !selection.names) {
      log_warning(
          "this repository holds only shard {} of {}: run the command on the other backup hosts "
          "too",
          selection.shard.index, selection.shard.count);
    }
    CO_TRY_ASSIGN(const BackupReport report,
                  co_await run_backup(tool, *repository, {.selection = selection},
                                      make_progress_callback("Volumes")));
    print_result(to_json(report), context.options.prints_json);
    co_return check_no_problems(report.sweep.failures.size() + report.damaged_volumes.size(),
                                "volumes that are not completely backed up");
  }

  Path directory_;
  SelectionArguments selection_;
};

class AbandonRepository : public ToolCommand {
 public:
  AbandonRepository() : ToolCommand("backup") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("ID", id_, "From its repository.toml, or from `volume list-snapshots`");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const AbandonReport report,
                  co_await abandon_repository(tool, id_, make_progress_callback("Volumes")));
    print_result({{"volume_count", report.sweep.volume_count},
                  {"changed_count", report.changed_count},
                  {"failures", to_json(report.sweep.failures)}},
                 context.options.prints_json);
    co_return check_no_problems(report.sweep.failures.size(), "volumes that may keep a snapshot");
  }

  std::string id_;
};

class RunCheck : public ToolCommand {
 public:
  RunCheck() : ToolCommand("check") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--repository", directory_,
                           "Also take replacement data from this repository");
    arguments.add_optional("--scrub-period", options_.scrub_period_days,
                           "Read the data of one volume in this many, others each day (default 1)");
    selection_.add_arguments(arguments);
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    if (options_.scrub_period_days == 0)
      co_return make_error(ErrorCode::kInvalidArgument, "--scrub-period must be at least 1");
    CO_TRY_ASSIGN(options_.selection, selection_.load_selection());
    std::unique_ptr<Repository> repository;
    if (!directory_.empty()) {
      CO_TRY_ASSIGN(repository, open_repository(context.options, directory_));
      options_.repository = repository.get();
    }
    CO_TRY_ASSIGN(const CheckReport report,
                  co_await run_check(tool, options_, make_progress_callback("Volumes")));
    print_result(to_json(report), context.options.prints_json);
    co_return check_no_problems(count_open_problems(report),
                                "volumes that are unchecked or still damaged");
  }

  Path directory_;
  CheckOptions options_;
  SelectionArguments selection_;
};

class RunNightly : public ToolCommand {
 public:
  RunNightly() : ToolCommand("nightly") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--heartbeat-file", heartbeat_path_,
                           "Write this file every second while the repository's disk responds");
  }

  // Calls and locks have timeouts, so only a frozen process or a stuck disk can stop a run.
  Result<std::jthread> start_heartbeat(const Path& directory) const {
    if (heartbeat_path_.empty()) return {};
    TRY_ASSIGN(File file, File::open(heartbeat_path_, O_WRONLY | O_CREAT));
    return start_periodic_thread(
        "heartbeat", 1s,
        [directory, file = std::make_shared<File>(std::move(file))](const std::stop_token&) {
          if (sync_directory(directory)) (void)file->write_at(0, "\n");
        });
  }

  // An empty directory can be the mount point of a disk that is not mounted.
  static Result<std::unique_ptr<Repository>> open_mounted_repository(const GlobalOptions& options,
                                                                     const Path& directory) {
    auto repository = open_repository(options, directory);
    if (!repository && repository.error().code == ErrorCode::kNotFound) {
      repository.error().message +=
          "; mount its disk, or create a new repository with `cellfs backup init`";
    }
    return repository;
  }

  // The days before `today` whose share of the scrub the last run has left.
  static uint64_t count_missed_days(const Path& repository, int64_t today) {
    const Json report =
        Json::parse(read_file(repository / kNightlyReportFile).value_or(""), nullptr,
                    /*allow_exceptions=*/false);
    const auto day = report.find(kNextScrubDayKey);
    if (day == report.end() || !day->is_number_unsigned()) return 0;
    return today - std::min<uint64_t>(today, *day);
  }

  // Their dumps in `backup` lack ranges that `check` has repaired since.
  static Task<Result<>> back_up_repaired_volumes(Tool& tool, const Repository& repository,
                                                 const NightlyConfig& config,
                                                 const CheckReport& check, BackupReport& backup) {
    std::set<std::string> names;
    for (const std::string& name : backup.damaged_volumes) {
      const auto damaged = check.damaged_volumes.find(name);
      if (damaged == check.damaged_volumes.end() || damaged->second.remaining_problems.empty())
        names.insert(name);
    }
    if (names.empty()) co_return {};
    const VolumeSelection selection{.names = std::move(names)};
    CO_TRY_ASSIGN(const BackupReport repeated,
                  co_await run_backup(tool, repository, {selection, config.snapshot_count},
                                      make_progress_callback("Backup")));
    backup.bytes_written += repeated.bytes_written;
    std::ranges::copy(repeated.sweep.failures, std::back_inserter(backup.sweep.failures));
    co_return {};
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const NightlyConfig config, read_nightly_config(context.config.root));
    CO_TRY_ASSIGN(const std::jthread heartbeat, start_heartbeat(config.repository));
    CO_TRY_ASSIGN(const auto repository,
                  open_mounted_repository(context.options, config.repository));
    const VolumeSelection selection{.shard = config.shard};
    CO_TRY_ASSIGN(BackupReport backup,
                  co_await run_backup(tool, *repository, {selection, config.snapshot_count},
                                      make_progress_callback("Backup")));
    const int64_t today = get_current_day();
    const uint64_t missed_day_count = count_missed_days(config.repository, today);
    CO_TRY_ASSIGN(
        const CheckReport check,
        co_await run_check(tool,
                           {selection,
                            config.scrub_period_days,
                            repository.get(),
                            {backup.damaged_volumes.begin(), backup.damaged_volumes.end()},
                            missed_day_count},
                           make_progress_callback("Check")));
    CO_TRY(co_await back_up_repaired_volumes(tool, *repository, config, check, backup));
    CO_TRY_ASSIGN(RepositoryReport verified,
                  verify_repository(*repository, config.scrub_period_days,
                                    missed_day_count + (get_current_day() - today)));
    const auto outcome =
        prune_repository(*repository, {.retention = config.retention, .staggers_full_dumps = true});
    const RepositoryReport pruned =
        outcome ? *outcome
                : RepositoryReport{.problems = {"not pruned: " + outcome.error().message}};
    std::vector<std::string>& problems = verified.problems;
    problems.insert(problems.end(), pruned.problems.begin(), pruned.problems.end());

    const Json report = {{"end_time_s", Duration(get_wall_time_ns()) / 1s},
                         {"total_s", to_seconds(Clock::now() - context.start_time)},
                         {"backup", to_json(backup)},
                         {"check", to_json(check)},
                         // A server that did not answer gets another attempt at today's share.
                         {kNextScrubDayKey, today + (check.sweep.failures.empty() ? 1 : 0)},
                         {"shard_index", config.shard.index},
                         {"shard_count", config.shard.count},
                         {"omitted_by_shard", to_json(backup.sweep.omissions)},
                         {"pruned_count", pruned.dump_count},
                         {"repository_problems", problems}};
    CO_TRY(write_repository_file(config.repository / kNightlyReportFile, format_json(report)));
    print_json(report);
    // Remaining damage is no failure of the run: repeating it would not help.
    co_return check_no_problems(
        backup.sweep.failures.size() + check.sweep.failures.size() + !outcome,
        "failed volume backups and checks, or pruning");
  }

  static constexpr char kNextScrubDayKey[] = "next_scrub_day";
  Path heartbeat_path_;
};

const Registration<RunBackup> kBackup("backup run", "Clone every volume and dump what changed",
                                      "cellfs backup run --repository /srv/backup");
const Registration<AbandonRepository> kAbandon(
    "backup abandon", "Delete the snapshots that file servers keep for an unused repository",
    "cellfs backup abandon 5f0c2a9d41b7e683");
const Registration<RunCheck> kCheck("check run", "Verify every volume and repair the damaged ones",
                                    "cellfs check run --repository /srv/backup");
const Registration<RunNightly> kNightly(
    "nightly run", "Back up, check and prune as [nightly] in the configuration says",
    "cellfs nightly run --config node.toml --token-file server.token");

}  // namespace
}  // namespace cellfs::cli
