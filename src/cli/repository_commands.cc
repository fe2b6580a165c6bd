// The commands that read or prune a backup repository. None of them needs a running cell.
#include <nlohmann/json.hpp>

#include "base/nightly_config.h"
#include "base/units.h"
#include "cli/tool_command.h"
#include "maintenance/prune.h"
#include "maintenance/verify.h"

namespace cellfs::cli {
namespace {

using namespace maintenance;

class RepositoryCommand : public Command {
 public:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("--repository", directory_, "The repository's directory");
  }

  Result<> execute(const GlobalOptions& options) final {
    TRY_ASSIGN(const auto repository, open_repository(options, directory_));
    return run(*repository, options.prints_json);
  }

 protected:
  Path directory_;

 private:
  virtual Result<> run(const Repository& repository, bool prints_json) = 0;
};

Result<> print_report(const RepositoryReport& report, const std::string& verb, bool prints_json) {
  print_result({{verb + "_count", report.dump_count},
                {verb + "_bytes", report.byte_count},
                {"problems", report.problems}},
               prints_json);
  return check_no_problems(report.problems.size(), "problems in the repository");
}

// Every volume that has had `name`.
Result<std::set<uint64_t>> find_volume_ids(const Repository& repository, const std::string& name) {
  TRY_ASSIGN(const History history, repository.get_catalog().list_named_dumps(name));
  std::set<uint64_t> ids;
  for (const pb::DumpEntry& dump : history) ids.insert(dump.volume_id());
  if (ids.empty())
    return make_error(ErrorCode::kNotFound, "the repository has no dump of {}", name);
  return ids;
}

class InitializeRepository : public Command {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("--repository", directory_, "An empty or missing directory");
  }

  Result<> execute(const GlobalOptions& options) override {
    TRY(open_repository(options, directory_, /*may_create=*/true));
    return {};
  }

  Path directory_;
};

class ListBackups : public RepositoryCommand {
  void add_arguments(Arguments& arguments) override {
    RepositoryCommand::add_arguments(arguments);
    arguments.add_optional("NAME", name_,
                           "List all backups of this volume, not each volume's last");
  }

  Result<> run(const Repository& repository, bool prints_json) override {
    TRY_ASSIGN(std::vector<uint64_t> ids, repository.get_catalog().list_volume_ids());
    if (!name_.empty()) {
      TRY_ASSIGN(const auto named_ids, find_volume_ids(repository, name_));
      ids.assign(named_ids.begin(), named_ids.end());
    }
    std::erase(ids, kDatabaseVolumeId);
    Json rows = Json::array();
    for (const uint64_t id : ids) {
      TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(id));
      for (const pb::DumpEntry& point :
           name_.empty() ? History{history.back()} : list_restore_points(history)) {
        const Chain chain = find_chain(history, point.state_id()).value_or(Chain());
        rows.push_back({{"name", point.volume_name()},
                        {"id", id},
                        {"time", format_wall_time(point.time_ns())},
                        {"stored_bytes", point.length()},
                        {"chain_length", chain.size()},
                        {"state", chain.empty()        ? "incomplete"
                                  : point.has_damage() ? "damaged"
                                                       : "ok"}});
      }
    }
    print_result(rows, prints_json);
    return {};
  }

  std::string name_;
};

class VerifyBackups : public RepositoryCommand {
  Result<> run(const Repository& repository, bool prints_json) override {
    TRY_ASSIGN(const RepositoryReport report, verify_repository(repository));
    return print_report(report, "verified", prints_json);
  }
};

class PruneBackups : public RepositoryCommand {
  void add_arguments(Arguments& arguments) override {
    RepositoryCommand::add_arguments(arguments);
    arguments.add_optional("--keep-daily", daily_count_, "Default 14");
    arguments.add_optional("--keep-weekly", weekly_count_, "Default 8");
    arguments.add_optional("--keep-monthly", monthly_count_, "Default 12");
    arguments.add_optional("--spill-directory", spill_directory_,
                           "A persistent directory on another disk, to hold packs meanwhile");
    arguments.add_optional("--forget", forgotten_id_,
                           "Instead, remove every dump of the volume with this ID");
  }

  Result<> run(const Repository& repository, bool prints_json) override {
    TRY_ASSIGN(const RepositoryReport report, forgotten_id_
                                                  ? forget_volume(repository, *forgotten_id_)
                                                  : apply_retention(repository));
    return print_report(report, "removed", prints_json);
  }

  Result<RepositoryReport> apply_retention(const Repository& repository) const {
    // The defaults could remove dumps that the backup host's configuration retains.
    if (!(daily_count_ && weekly_count_ && monthly_count_) &&
        std::filesystem::exists(directory_ / kNightlyReportFile)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the nightly run prunes {} as [nightly] says; to prune it by hand, give "
                        "--keep-daily, --keep-weekly and --keep-monthly",
                        directory_.string());
    }
    const RetentionPolicy defaults;
    return prune_repository(repository,
                            {.retention = {daily_count_.value_or(defaults.daily_count),
                                           weekly_count_.value_or(defaults.weekly_count),
                                           monthly_count_.value_or(defaults.monthly_count)},
                             .spill_directory = spill_directory_});
  }

  std::optional<uint64_t> daily_count_;
  std::optional<uint64_t> weekly_count_;
  std::optional<uint64_t> monthly_count_;
  std::optional<uint64_t> forgotten_id_;
  Path spill_directory_;
};

const Registration<InitializeRepository> kInit("backup init",
                                               "Create a repository, unless it exists",
                                               "cellfs backup init --repository /srv/backup");
const Registration<ListBackups> kList("backup list", "List the backups in a repository",
                                      "cellfs backup list user.ana --repository /srv/backup");
const Registration<VerifyBackups> kVerify("backup verify", "Read every dump and check every chain",
                                          "cellfs backup verify --repository /srv/backup");
const Registration<PruneBackups> kPrune(
    "backup prune", "Remove the backups that retention does not keep",
    "cellfs backup prune --repository /srv/backup --keep-daily 7 --keep-weekly 4 --keep-monthly 6");

}  // namespace
}  // namespace cellfs::cli
