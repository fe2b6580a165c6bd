// cellfs file versions and file restore: getting a file back from a snapshot.
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/file_history.h"
#include "cli/snapshot_restorer.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr char kPathHelp[] =
    "A file or directory, also a deleted one, in a mount or as VOLUME:/PATH";

class ListVersions : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, kPathHelp);
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const FileHistory history, co_await FileHistory::open(context, path_));
    CO_TRY_ASSIGN(const auto versions, co_await history.list_versions());
    Json rows = Json::array();
    for (const FileVersion& version : versions) {
      rows.push_back({{"snapshot", version.snapshot},
                      {"time", format_wall_time(version.time_ns)},
                      {"size", version.get_status().attributes.size()}});
    }
    print_result(rows, context.cell.options.prints_json);
    if (rows.empty())
      fmt::print(stderr, "no snapshot that you can read has {}\n", escape_text(path_));
    co_return {};
  }

  std::string path_;
};

class RestoreFile : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, kPathHelp);
    arguments.add_optional("--snapshot", snapshot_name_,
                           "A name from `file versions`; default: the newest that has PATH");
    arguments.add_optional("NEW_PATH", new_path_, "Where to put it instead of PATH");
    arguments.add_flag("--overwrite", overwrites_, "Replace files that have other contents");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const FileHistory history, co_await FileHistory::open(context, path_));
    CO_TRY_ASSIGN(const FileVersion version, co_await choose_version(history));
    SnapshotRestorer restorer(context, overwrites_);
    Result<> result = co_await restore_version(context, history, version, restorer);
    const SnapshotRestorer::Outcome& outcome = restorer.get_outcome();
    for (const auto& [path, reason] : outcome.omissions)
      fmt::print(stderr, "{}: {}\n", escape_text(path.native()), escape_text(reason));
    if (result && !outcome.omissions.empty()) {
      result = make_error(
          ErrorCode::kExists, "{} entries were not restored{}", outcome.omissions.size(),
          overwrites_ ? ""
                      : ". To restore a copy, add NEW_PATH; to replace files, pass --overwrite");
    }
    if (!result) co_return client::mark_partly_done(std::move(result).error(), outcome.file_count);
    print_result({{"snapshot", version.snapshot},
                  {"time", format_wall_time(version.time_ns)},
                  {"file_count", outcome.file_count},
                  {"bytes", outcome.byte_count}},
                 context.cell.options.prints_json);
    co_return {};
  }

  Task<Result<FileVersion>> choose_version(const FileHistory& history) const {
    if (snapshot_name_) co_return co_await history.find_version(*snapshot_name_);
    CO_TRY_ASSIGN(const auto versions, co_await history.list_versions(/*max_count=*/1));
    if (!versions.empty()) co_return versions.front();
    co_return make_error(ErrorCode::kNotFound, "no snapshot that you can read has {}", path_);
  }

  Task<Result<>> restore_version(FileContext& context, const FileHistory& history,
                                 const FileVersion& version, SnapshotRestorer& restorer) const {
    client::EntryAddress target{history.get_directory(), ""};
    bool is_merge = !new_path_;
    if (new_path_) {
      CO_TRY_ASSIGN(target, co_await context.resolve_entry(*new_path_));
    }
    for (size_t index = 0; !new_path_ && index < history.get_names().size(); ++index) {
      if (index > 0) {
        CO_TRY_ASSIGN(const auto parent, co_await restorer.restore_parent(
                                             version.statuses[index - 1], target, is_merge));
        target.directory = parent.address;
        is_merge = !parent.is_new;
      }
      target.name = history.get_names()[index];
    }
    if (target.name.empty() && version.get_status().attributes.type() != pb::FILE_TYPE_DIRECTORY) {
      co_return make_error(ErrorCode::kIsDirectory,
                           "{} was a file and is now a directory: add NEW_PATH", path_);
    }
    CO_TRY(co_await check_unreserved(context.client, target, context.options));
    co_return co_await restorer.restore_tree(version.get_status(), target,
                                             new_path_.value_or(path_), is_merge);
  }

  std::string path_;
  std::optional<std::string> snapshot_name_;
  std::optional<std::string> new_path_;
  bool overwrites_ = false;
};

const Registration<ListVersions> kList("file versions", "List a file's versions in the snapshots",
                                       "cellfs file versions thesis.tex");
const Registration<RestoreFile> kRestore(
    "file restore", "Bring a file or directory back from a snapshot",
    "cellfs file restore thesis.tex --snapshot nightly-2027-01-09");

}  // namespace
}  // namespace cellfs::cli
