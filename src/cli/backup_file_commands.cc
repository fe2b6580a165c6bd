// The commands on the files inside one backup. Only restore-files needs a running cell.
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/file_context.h"
#include "cli/tool_command.h"
#include "cli/volume_calls.h"
#include "maintenance/dump_tree.h"
#include "maintenance/file_restore.h"
#include "maintenance/repository.h"
#include "maintenance/restore.h"

namespace cellfs::cli {
namespace {

using namespace maintenance;

// A path in one backup of a volume.
struct BackupSelection {
  void add_arguments(Arguments& arguments) {
    arguments.add_required("--repository", directory, "The repository's directory");
    arguments.add_required("NAME", volume_name, "The volume");
    arguments.add_optional("--path", path, "A file or directory in the volume");
    arguments.add_optional("--date", date, kDateHelp);
  }

  // The result can be called `pass_count` times. Open packs outlive their removal, so the
  // repository stays unlocked, and a slow consumer delays no pruning.
  Result<SourceOpener> open_dump(const GlobalOptions& options, size_t pass_count) {
    TRY_ASSIGN(const auto repository, open_repository(options, directory));
    TRY_ASSIGN(const int64_t time_ns, parse_time_limit(date));
    TRY_ASSIGN(const Chain chain, repository->find_chain_by_name(volume_name, time_ns));
    completeness = repository->check_catalog_is_complete();
    const auto sources =
        std::make_shared<std::vector<std::unique_ptr<stream::RecordSource>>>(pass_count);
    for (auto& source : *sources) {
      TRY_ASSIGN(source, repository->open_chain(chain));
    }
    return [sources, index = size_t{0}]() mutable { return std::move(sources->at(index++)); };
  }

  Path directory;
  std::string volume_name;
  std::string path = "/";
  std::string date;
  Result<> completeness;  // An error if open_dump may have missed a newer dump.
};

Result<> report_damage(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) fmt::print(stderr, "damaged: {}\n", escape_text(path));
  return check_no_problems(paths.size(), "files left out because their data is damaged");
}

template <bool kWritesTar>
class ExtractFiles : public Command {
  void add_arguments(Arguments& arguments) override {
    selection_.add_arguments(arguments);
    arguments.add_required(
        "--output", output_path_,
        kWritesTar ? "The tar file to create, or -" : "The local path to create");
  }

  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const SourceOpener open_source,
               selection_.open_dump(options, maintenance::kMaxTreePassCount + 1));
    TRY_ASSIGN(const ExtractReport report,
               extract_files(open_source, {selection_.path, output_path_, kWritesTar}));
    for (const std::string& problem : report.metadata_problems)
      fmt::print(stderr, "{}\n", escape_text(problem));
    TRY(report_damage(report.damaged_paths));
    TRY(check_no_problems(report.metadata_problems.size(), "files with incomplete metadata"));
    return selection_.completeness;
  }

  BackupSelection selection_;
  Path output_path_;
};

class ListFiles : public Command {
  void add_arguments(Arguments& arguments) override {
    selection_.add_arguments(arguments);
    arguments.add_flag("--recursive", is_recursive_, "Also list subdirectories");
  }

  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const SourceOpener open_source,
               selection_.open_dump(options, maintenance::kMaxTreePassCount));
    TRY_ASSIGN(DumpTree tree, read_dump_tree(open_source, selection_.path));
    TRY_ASSIGN(const uint64_t top_inode, find_dump_inode(tree, selection_.path));
    std::string top_path = ("/" / Path(selection_.path) / "").lexically_normal();
    top_path.pop_back();
    std::map<std::string, const DumpNode*> nodes;
    const std::vector<const DumpNode*> directories = assign_paths(tree, top_inode, top_path);
    if (directories.empty()) nodes[top_path] = &tree[top_inode];
    for (const DumpNode* directory : directories) {
      for (const auto& [name, child] : directory->children) {
        nodes[directory->paths.front() + "/" + name] = &tree[child];
      }
      if (!is_recursive_) break;
    }
    Json rows = Json::array();
    for (const auto& [path, node] : nodes) {
      rows.emplace_back(describe_file(path, node->inode.attributes()))["is_damaged"] =
          node->is_damaged;
    }
    print_result(rows, options.prints_json);
    return selection_.completeness;
  }

  BackupSelection selection_;
  bool is_recursive_ = false;
};

class RestoreFiles : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    selection_.add_arguments(arguments);
    arguments.add_optional("--to", target_,
                           "VOLUME:/PATH, or a path inside a mount; default: where it was");
    arguments.add_flag("--restore-access", restores_access_, kRestoreAccessHelp);
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const SourceOpener open_source,
                  selection_.open_dump(context.cell.options, maintenance::kMaxTreePassCount + 2));
    if (target_.empty()) {
      target_ = selection_.volume_name + ":" + selection_.path;
      CO_TRY_ASSIGN(const auto source, open_source());
      CO_TRY(co_await check_backup_owner(context.cell.location, selection_.volume_name, *source,
                                         context.cell.get_deadline()));
    }
    Result<client::EntryAddress> entry = co_await context.resolve_entry(target_);
    if (!entry && entry.error().code == ErrorCode::kNotFound) {
      entry.error().message += "; restore that directory, or name another target with --to";
    } else if (!entry && target_.ends_with(":/")) {
      entry.error().message += "; give --path or --to, or run `cellfs backup restore`";
    }
    CO_TRY_ASSIGN(const client::EntryAddress target, std::move(entry));
    Tool tool("restore", context.cell.location, context.cell.credentials,
              context.cell.get_deadline(kUnlimitedTimeout));
    CO_TRY(co_await tool.load_servers());
    CO_TRY_ASSIGN(
        const FileRestoreReport report,
        name_argument(co_await restore_files(context.client, tool, !restores_access_, open_source,
                                             selection_.path, target, context.options),
                      target_));
    print_result(
        {{"path", target_},
         {"file_count", report.entry_count},
         {"restricted_count", report.restricted_count},
         {"replaced_name", report.replaced_name.empty() ? Json() : Json(report.replaced_name)}},
        context.cell.options.prints_json);
    report_restrictions(report.restricted_count);
    if (!report.mount_point_status) {
      const Error& error = report.mount_point_status.error();
      if (error.code == ErrorCode::kOutcomeUnknown) co_return report.mount_point_status;
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "{} is restored, but may lack mount points of its volume's release: {}",
                           target_, error.message);
    }
    CO_TRY(report_damage(report.damaged_paths));
    co_return selection_.completeness;
  }

  BackupSelection selection_;
  std::string target_;
  bool restores_access_ = false;
};

const Registration<ListFiles> kList(
    "backup ls", "List the files in a backup",
    "cellfs backup ls user.ana --repository /srv/backup --path /thesis");
const Registration<RestoreFiles> kRestore(
    "backup restore-files", "Restore a file or directory into its volume, with owners and ACLs",
    "cellfs backup restore-files user.ana --repository /srv/backup --path /thesis");
const Registration<ExtractFiles<false>> kExtract(
    "backup extract", "Restore one file or subtree to a local path",
    "cellfs backup extract user.ana --repository /srv/backup --path /thesis --output thesis");
const Registration<ExtractFiles<true>> kExport(
    "backup export", "Write a backup as a tar archive",
    "cellfs backup export user.ana --repository /srv/backup --output ana.tar");

}  // namespace
}  // namespace cellfs::cli
