// `cellfs volume dump`, and the commands that restore volumes from a dump or a repository.
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/limits.h"
#include "base/retention.h"
#include "base/units.h"
#include "cli/database_import.h"
#include "cli/tool_command.h"
#include "maintenance/backup.h"
#include "maintenance/database_backup.h"
#include "maintenance/recovery.h"
#include "maintenance/revocations.h"

namespace cellfs::cli {
namespace {

using namespace maintenance;

constexpr char kServerHelp[] = "The file server for the volume";
constexpr char kDiscardHelp[] = "Do not keep the contents and snapshots that the restore replaces";

void print_restore(const RestoreTarget& target, const RestoreReport& report, bool prints_json) {
  report_restrictions(report.restricted_count);
  if (prints_json) {
    return print_json({{"name", target.name},
                       {"server", report.server},
                       {"replaced_volume", report.replaced_volume_name},
                       {"restricted_count", report.restricted_count},
                       {"snapshot_problem", report.snapshot_problem}});
  }
  fmt::print("Restored {} on {}.\n", target.name, report.server);
  if (report.replaced_volume_name.empty()) return;
  fmt::print("For {} days, `cellfs volume undelete {}` brings back the replaced contents.\n",
             kRemovedVolumeRetention.count(), report.replaced_volume_name);
  if (report.snapshot_problem.empty()) return;
  fmt::print("Only that volume has the earlier snapshots that could not be copied: {}\n",
             escape_text(report.snapshot_problem));
}

class RestoreCommand : public ToolCommand {
 public:
  RestoreCommand() : ToolCommand("restore") {}
};

class DumpVolume : public ToolCommand {
 public:
  DumpVolume() : ToolCommand("dump") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "The volume");
    arguments.add_required("--output", output_path_, "The file to write, or -");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    if (output_path_ == "-") {
      CO_TRY(co_await write_dump(context, tool, open_standard_output()));
    } else {
      CO_TRY(co_await replace_output_file(context, tool));
    }
    co_return check_no_damage(damaged_bytes_);
  }

  Task<Result<>> replace_output_file(Context& context, Tool& tool) {
    // A symlink, such as /dev/stdout, is kept, and its target is replaced.
    const Path path = std::filesystem::is_regular_file(output_path_)
                          ? std::filesystem::canonical(output_path_)
                          : output_path_;
    CO_TRY_ASSIGN(ReplacementFile output, ReplacementFile::create(path));
    CO_TRY(co_await write_dump(context, tool, output.get_file()));
    co_return output.commit();
  }

  Task<Result<>> write_dump(Context& context, Tool& tool, const File& file) {
    CO_TRY_ASSIGN(auto lookup, co_await context.location.lookup_volume(
                                   name_, client::Consistency::kAnyMember, tool.get_deadline()));
    pb::OpenDump::Request request;
    request.set_volume_id(lookup.volume().id());
    stream::Decoder decoder;
    const auto count_damage = [this](const pb::StreamRecord& record) {
      damaged_bytes_ += record.range().damaged_length();
      return Result<>();
    };
    bool has_output = false;
    const auto write_chunk = [&](std::string_view chunk) -> Result<> {
      has_output = true;
      TRY(decoder.visit_chunk(chunk, count_damage));
      return file.write(chunk);
    };
    for (const TimePoint deadline = context.get_deadline();;) {
      const Result<> result =
          co_await tool.read_dump(lookup.volume().server(), request, write_chunk);
      if (result) break;
      // The standby may be taking over.
      if (has_output || result.error().code != ErrorCode::kUnavailable ||
          !lookup.volume().has_standby() || Clock::now() >= deadline)
        co_return result;
      co_await context.loop.sleep_for(20ms);
      CO_TRY_ASSIGN(lookup, co_await context.location.lookup_volume(VolumeId{request.volume_id()},
                                                                    client::Consistency::kAnyMember,
                                                                    tool.get_deadline()));
    }
    CO_TRY(decoder.check_complete());
    co_return file.flush();
  }

  std::string name_;
  Path output_path_;
  uint64_t damaged_bytes_ = 0;
};

class RestoreDump : public RestoreCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", target_.name, "The volume to create or replace");
    arguments.add_required("--input", input_path_, "A file from `volume dump`, or -");
    arguments.add_optional("--server", target_.server, kServerHelp);
    arguments.add_flag("--discard-current", target_.discards_current, kDiscardHelp);
    arguments.add_flag("--restore-access", restores_access_, kRestoreAccessHelp);
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const File file, open_input(input_path_));
    target_.keeps_revocations = !restores_access_;
    const auto source = stream::decode_chunks(stream::make_file_reader(file));
    CO_TRY_ASSIGN(const RestoreReport report, co_await restore_volume(tool, target_, *source));
    print_restore(target_, report, context.options.prints_json);
    co_return check_no_damage(report.damaged_bytes);
  }

  RestoreTarget target_;
  bool restores_access_ = false;
  Path input_path_;
};

class RepositoryRestoreCommand : public RestoreCommand {
 public:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("--repository", directory_, "The repository's directory");
    arguments.add_optional("--date", date_, kDateHelp);
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) final {
    CO_TRY_ASSIGN(const int64_t time_ns, parse_time_limit(date_));
    CO_TRY_ASSIGN(const auto repository, open_repository(context.options, directory_));
    CO_TRY(co_await run_restore(context, tool, *repository, time_ns));
    co_return repository->check_catalog_is_complete();
  }

 private:
  virtual Task<Result<>> run_restore(Context& context, Tool& tool, const Repository& repository,
                                     int64_t time_ns) = 0;

  Path directory_;
  std::string date_;
};

class RestoreBackup : public RepositoryRestoreCommand {
  void add_arguments(Arguments& arguments) override {
    RepositoryRestoreCommand::add_arguments(arguments);
    arguments.add_required("NAME", name_, "The volume's name in the repository");
    arguments.add_optional("--as", target_.name, "Restore into a new volume of this name");
    arguments.add_optional("--server", target_.server, kServerHelp);
    arguments.add_flag("--discard-current", target_.discards_current, kDiscardHelp);
    arguments.add_flag("--restore-access", restores_access_, kRestoreAccessHelp);
  }

  Task<Result<>> run_restore(Context& context, Tool& tool, const Repository& repository,
                             int64_t time_ns) override {
    if (target_.name.empty()) target_.name = name_;
    target_.must_be_new = target_.name != name_;
    CO_TRY_ASSIGN(const Chain chain, repository.find_chain_by_name(name_, time_ns));
    if (!target_.must_be_new) {
      CO_TRY_ASSIGN(const auto source, repository.open_chain(chain));
      CO_TRY(co_await check_backup_owner(context.location, name_, *source, tool.get_deadline()));
      if (!target_.discards_current)
        CO_TRY(co_await check_no_newer_standby(tool, repository, chain, name_));
    }
    target_.keeps_revocations = !restores_access_ && !target_.must_be_new;
    CO_TRY_ASSIGN(const RestoreReport report,
                  co_await (target_.must_be_new && !restores_access_
                                ? restore_restricted_copy(tool, repository, chain)
                                : restore_chain(tool, repository, chain, target_)));
    print_restore(target_, report, context.options.prints_json);
    co_return check_no_damage(report.damaged_bytes);
  }

  Task<Result<RestoreReport>> restore_restricted_copy(Tool& tool, const Repository& repository,
                                                      const Chain& chain) const {
    const SourceOpener open_source = [&] { return repository.open_chain(chain); };
    CO_TRY_ASSIGN(const auto header_source, open_source());
    CO_TRY_ASSIGN(const auto first_record, header_source->read_record());
    const pb::StreamHeader dump = first_record.value_or(pb::StreamRecord()).header();
    CO_TRY_ASSIGN(const auto volume, co_await find_dumped_volume(tool, dump));
    if (!volume) co_return co_await restore_chain(tool, repository, chain, target_);
    CO_TRY_ASSIGN(const DumpTree tree,
                  co_await tool.run_on_worker([&] { return read_dump_tree(open_source, "/"); }));
    CO_TRY_ASSIGN(const Restrictions restrictions,
                  co_await fetch_restrictions(tool, *volume, dump, tree, "/"));
    CO_TRY_ASSIGN(const auto source, open_source());
    const auto restricted_source = restrict_stream(*source, *volume, restrictions);
    CO_TRY_ASSIGN(RestoreReport report, co_await restore_volume(tool, target_, *restricted_source));
    report.restricted_count = restrictions.size();
    co_return report;
  }

  std::string name_;
  RestoreTarget target_;
  bool restores_access_ = false;
};

template <bool kRestoresCell>
class RestoreLostVolumes : public RepositoryRestoreCommand {
  void add_arguments(Arguments& arguments) override {
    RepositoryRestoreCommand::add_arguments(arguments);
    arguments.add_optional("--shard-index", options_.shard.index,
                           "The repository's shard, as in [nightly]");
    arguments.add_optional("--shard-count", shard_count_,
                           "The number of shards; default: as in the last nightly run");
    if (kRestoresCell) return;
    arguments.add_required("NODE", options_.server, "The file server that lost its volumes");
    arguments.add_optional("--to", options_.target_server,
                           "Restore the volumes of its retired partitions on this server");
  }

  Task<Result<>> run_restore(Context& context, Tool& tool, const Repository& repository,
                             int64_t time_ns) override {
    options_.shard.count = shard_count_.value_or(1);
    if (!shard_count_) options_.current_shard = read_nightly_shard(repository);
    if (options_.shard.index >= options_.shard.count) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--shard-index must be less than --shard-count");
    }
    options_.time_ns = time_ns;
    if (kRestoresCell) CO_TRY(co_await restore_database(context, tool, repository));
    CO_TRY_ASSIGN(RecoveryReport report,
                  co_await restore_lost_volumes(tool, repository, options_,
                                                make_progress_callback("Volumes")));
    for (const pb::VolumeEntry& entry : purged_entries_) {
      report.failures.push_back(
          {entry.name(), "it was removed after --date; `cellfs backup restore` brings it back"});
    }
    print_result({{"restored_count", report.restored_count},
                  {"failed_count", report.failures.size()},
                  {"failures", to_json(report.failures)}},
                 context.options.prints_json);
    co_return check_no_problems(report.failures.size(), "volumes that are not completely restored");
  }

  Task<Result<>> restore_database(Context& context, Tool& tool, const Repository& repository) {
    CO_TRY_ASSIGN(pb::DatabaseExport database, read_database(repository, options_.time_ns));
    CO_TRY_ASSIGN(options_.unexported_volumes,
                  list_unexported_volumes(repository, database, options_.time_ns));
    CO_TRY_ASSIGN(purged_entries_, co_await erase_purged_volumes(tool, repository, database));
    options_.released_volumes = list_released_volumes(repository, database, options_.time_ns);
    co_return co_await import_updated_database(context, tool, std::move(database));
  }

  RecoveryOptions options_;
  std::optional<uint64_t> shard_count_;
  std::vector<pb::VolumeEntry> purged_entries_;
};

const Registration<DumpVolume> kDump("volume dump", "Write a snapshot of a volume to a file",
                                     "cellfs volume dump user.ana --output ana.dump");
const Registration<RestoreDump> kRestoreDump("volume restore",
                                             "Create or replace a volume from a dump",
                                             "cellfs volume restore user.ana --input ana.dump");
const Registration<RestoreBackup> kRestore(
    "backup restore", "Create or replace a volume from its backup",
    "cellfs backup restore user.ana --repository /srv/backup --date 2027-01-04 --as ana.monday");
const Registration<RestoreLostVolumes<false>> kRestoreServer(
    "backup restore-server", "Restore the volumes that a file server has lost",
    "cellfs backup restore-server file-7 --repository /srv/backup");
const Registration<RestoreLostVolumes<true>> kRestoreCell(
    "backup restore-cell", "Restore users, groups and all volumes into a new cell",
    "cellfs backup restore-cell --repository /srv/backup");

}  // namespace
}  // namespace cellfs::cli
