// The commands that import OpenAFS volumes, users and groups.
#include <nlohmann/json.hpp>

#include "cli/tool_command.h"
#include "maintenance/afs/id_guard.h"
#include "maintenance/afs/manifest.h"
#include "maintenance/afs/protection.h"

namespace cellfs::cli {
namespace {

using namespace maintenance::afs;
using maintenance::Tool;

void append_access_changes(const std::string& volume_name, const ImportReport& report,
                           Json& changes) {
  for (const auto& [path, description] : report.access_changes) {
    changes.push_back({{"volume", volume_name}, {"path", path}, {"change", description}});
  }
}

class ImportCommand : public ToolCommand {
 public:
  ImportCommand() : ToolCommand("import") {}
};

class ImportVolume : public ImportCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", target_.name, "The volume to create or update");
    arguments.add_required("DUMP", dump_files_,
                           "A full `vos dump`, then its incrementals; - is standard input");
    arguments.add_optional("--server", target_.server, "The file server for a new volume");
    arguments.add_optional("--afs-cell", target_.afs_cell_name,
                           "The OpenAFS cell's name, if it is not this cell's");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    if (target_.afs_cell_name.empty()) target_.afs_cell_name = context.config.cell.name;
    ImportReport report;
    Result<> imported = co_await import_volume(
        tool, {.target = target_, .dump_files = {dump_files_.begin(), dump_files_.end()}}, report);
    if (!imported && report.applied_count > 0) imported.error().code = ErrorCode::kOutcomeUnknown;
    CO_TRY(imported);
    CO_TRY_ASSIGN(const std::string next_time, co_await get_next_dump_time(tool, target_.name));
    Json json = {{"applied_count", report.applied_count},
                 {"skipped_count", report.skipped_count},
                 {"next_dump_time", next_time},
                 {"access_changes", Json::array()}};
    append_access_changes(target_.name, report, json["access_changes"]);
    print_result(json, context.options.prints_json);
    co_return {};
  }

  ImportTarget target_;
  std::vector<std::string> dump_files_;
};

class ImportCell : public ImportCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("MANIFEST", manifest_file_, "The volumes and their sites, in TOML");
    arguments.add_optional("--parallel", concurrency_, "Volumes at a time (default 8)");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const auto volumes, load_manifest(manifest_file_, context.config.cell.name));
    co_await run_concurrently(volumes.size(), std::max<uint64_t>(concurrency_, 1),
                              [&, on_progress = make_progress_callback("Volumes")](size_t index) {
                                on_progress(index, volumes.size());
                                return import_and_record(tool, volumes[index]);
                              });
    print_result({{"volume_count", volumes.size()},
                  {"applied_count", applied_count_},
                  {"failures", to_json(failures_)},
                  {"access_changes", access_changes_}},
                 context.options.prints_json);
    co_return check_no_problems(failures_.size(), "volumes that are not imported");
  }

  Task<> import_and_record(Tool& tool, const ManifestVolume& volume) {
    ImportReport report;
    const Result<> imported = co_await import_volume(tool, volume, report);
    if (!imported) failures_.push_back({volume.target.name, imported.error().message});
    applied_count_ += report.applied_count;
    append_access_changes(volume.target.name, report, access_changes_);
  }

  Path manifest_file_;
  uint64_t concurrency_ = 8;
  uint64_t applied_count_ = 0;
  std::vector<maintenance::VolumeFailure> failures_;
  Json access_changes_ = Json::array();
};

class ImportUsers : public ImportCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("FILE", input_file_, "The output of `pt_util -user -group -members`");
    arguments.add_flag("--allow-dotted-principals", allows_dotted_principals_,
                       "The OpenAFS servers ran with -allow-dotted-principals");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const std::string text, read_text_file(input_file_));
    auto database = parse_protection_database(text);
    if (!database) co_return add_context(database.error(), input_file_.string());
    CO_TRY_ASSIGN(const auto report, co_await import_protection_database(
                                         tool, *std::move(database), allows_dotted_principals_));
    print_result({{"created_count", report.created_count}, {"problems", report.problems}},
                 context.options.prints_json);
    co_return check_no_problems(report.problems.size(),
                                "users and groups that are not fully imported");
  }

  Path input_file_;
  bool allows_dotted_principals_ = false;
};

class ReserveIds : public ImportCommand {
  static constexpr size_t kConcurrency = 32;

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const auto volumes,
                  co_await context.location.list_volumes("", client::Consistency::kLinearizable,
                                                         tool.get_deadline(5min)));
    co_await run_concurrently(volumes.size(), kConcurrency,
                              [&, on_progress = make_progress_callback("Volumes")](size_t index) {
                                on_progress(index, volumes.size());
                                return collect_ids(tool, volumes[index].name());
                              });
    size_t reserved_count = 0;
    Json conflicts = Json::array();
    for (const auto& [id, names] : volume_names_by_id_) {
      CO_TRY_ASSIGN(const auto holder, co_await reserve_id(tool, id));
      if (!holder) {
        ++reserved_count;
      } else if (may_have_inherited_id(*holder)) {
        conflicts.push_back({{"id", id}, {"holder", holder->name()}, {"volumes", names}});
      }
    }
    print_result({{"reserved_count", reserved_count},
                  {"conflicts", conflicts},
                  {"failures", to_json(failures_)}},
                 context.options.prints_json);
    CO_TRY(check_no_problems(failures_.size(), "volumes that could not be read"));
    co_return check_no_problems(conflicts.size(),
                                "users and groups with rights that were perhaps meant for others");
  }

  static bool may_have_inherited_id(const pb::Principal& holder) {
    const bool is_built_in = holder.name().starts_with("system:") || holder.name() == "admin" ||
                             holder.name() == "anonymous";
    return !is_built_in && !holder.is_removed() && holder.origin() != pb::ID_ORIGIN_AFS &&
           holder.origin() != pb::ID_ORIGIN_AFS_DOTTED;
  }

  Task<> collect_ids(Tool& tool, std::string name) {
    const auto ids = co_await list_imported_ids(tool, name);
    if (!ids) co_return failures_.push_back({name, ids.error().message});
    for (const int32_t id : *ids) volume_names_by_id_[id].push_back(name);
  }

  std::map<int32_t, std::vector<std::string>> volume_names_by_id_;
  std::vector<maintenance::VolumeFailure> failures_;
};

const Registration<ReserveIds> kReserve("cell reserve-afs-ids",
                                        "Reserve the IDs in volumes that release 0.1.0 imported",
                                        "cellfs cell reserve-afs-ids");
const Registration<ImportVolume> kVolume(
    "volume import-afs", "Import OpenAFS dumps into a volume",
    "vos dump user.ana -clone | cellfs volume import-afs user.ana -");
const Registration<ImportCell> kCell("cell import-afs",
                                     "Import the OpenAFS volumes that a manifest lists",
                                     "cellfs cell import-afs manifest.toml");
const Registration<ImportUsers> kUsers("user import-afs",
                                       "Import OpenAFS users and groups with their IDs",
                                       "cellfs user import-afs protection.txt");

}  // namespace
}  // namespace cellfs::cli
