// cellfs file: access without a mount.
#include <nlohmann/json.hpp>
#include <ranges>
#include <span>

#include "auth/acl.h"
#include "base/daemon.h"
#include "base/file_types.h"
#include "base/units.h"
#include "cli/file_context.h"
#include "cli/output.h"
#include "location_client/identity_calls.h"
#include "proto/access.pb.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr char kPathHelp[] = "VOLUME:/PATH, where VOLUME is NAME, NAME.readonly or NAME.backup";
constexpr size_t kConcurrentHiddenRemovals = 32;  // For each private directory.

// A table names the owners of the results of describe_file. Scripts get their IDs.
Task<> name_owners(Context& context, std::span<Json> files) {
  if (context.options.prints_json) co_return;
  std::vector<int32_t> ids;
  for (const Json& file : files) ids.push_back(file["owner"]);
  const auto names =
      co_await client::get_principal_names(context.location, std::move(ids), Clock::now() + 5s);
  for (size_t index = 0; index < files.size(); ++index) files[index]["owner"] = names[index];
}

class TransferCommand : public FileCommand {
 public:
  Task<Result<>> run_on_files(FileContext& context) override {
    if (local_path_.empty())
      co_return make_error(ErrorCode::kInvalidArgument, "LOCAL_PATH is empty");
    CO_TRY_ASSIGN(const CellPath path, co_await context.parse_path(cell_path_));
    retain_freed_buffers();
    std::optional<ProgressBar> progress(std::in_place, "copying");
    const auto show_progress = [&](const client::TransferTotals& totals) {
      progress->show_progress(totals.byte_count, totals.expected_byte_count);
    };
    const auto totals = co_await transfer_tree(
        context.client, local_path_, path,
        {.stream_timeout = context.cell.options.timeout, .on_progress = show_progress});
    progress.reset();
    CO_TRY(name_argument(totals, cell_path_));
    if (totals->skipped_mount_point_count > 0) {
      fmt::print(stderr, "skipped {} mount points\n", totals->skipped_mount_point_count);
    }
    if (context.cell.options.prints_json && !writes_standard_output()) {
      print_json({{"file_count", totals->file_count}, {"bytes", totals->byte_count}});
    }
    co_return {};
  }

 protected:
  virtual Task<Result<client::TransferTotals>> transfer_tree(client::Client& client,
                                                             Path local_path, const CellPath& path,
                                                             client::TransferOptions options) = 0;
  virtual bool writes_standard_output() const { return false; }

  std::string local_path_;
  std::string cell_path_;
};

class PutFile : public TransferCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("LOCAL_PATH", local_path_, "A file or a tree; - is standard input");
    arguments.add_required("PATH", cell_path_, "VOLUME:/PATH of the copy itself");
  }

  Task<Result<client::TransferTotals>> transfer_tree(client::Client& client, Path local_path,
                                                     const CellPath& path,
                                                     client::TransferOptions options) override {
    return upload_tree(client, std::move(local_path), path.root, path.path, std::move(options));
  }
};

class GetFile : public TransferCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", cell_path_, kPathHelp);
    arguments.add_required("LOCAL_PATH", local_path_, "The copy itself; - is standard output");
  }

  Task<Result<client::TransferTotals>> transfer_tree(client::Client& client, Path local_path,
                                                     const CellPath& path,
                                                     client::TransferOptions options) override {
    return download_tree(client, path.root, path.path, std::move(local_path), std::move(options));
  }

  bool writes_standard_output() const override { return local_path_ == client::kStandardStream; }
};

class ListFiles : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, kPathHelp);
    arguments.add_flag("-l,--long", is_long_, "Show types, modes, owners, sizes and times");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const client::Status status, co_await context.resolve_path(path_));
    is_long_ |= context.cell.options.prints_json;
    if (status.attributes.type() == pb::FILE_TYPE_DIRECTORY) {
      CO_TRY(name_argument(co_await list_entries(context, status), path_));
    } else {
      add_entry(path_.substr(path_.find_last_of(":/") + 1), status.attributes);
    }
    if (!is_long_) co_return {};
    co_await name_owners(context.cell, rows_);
    print_result(rows_, context.cell.options.prints_json);
    co_return {};
  }

  Task<Result<>> list_entries(FileContext& context, const client::Status& directory) {
    pb::ListDirectory::Request request;
    request.set_directory(directory.attributes.inode());
    request.set_max_entries(UINT32_MAX);
    request.set_includes_status(is_long_);
    while (true) {
      CO_TRY_ASSIGN(const auto reply, co_await context.client.read<pb::ListDirectory>(
                                          directory.view, request, context.options));
      for (const pb::DirectoryEntry& entry : reply.entries()) {
        add_entry(entry.name(), entry.status().attributes());
        request.set_after_name(entry.name());
      }
      if (reply.is_complete()) co_return {};
    }
  }

  void add_entry(const std::string& name, const pb::Attributes& attributes) {
    if (is_long_) return rows_.push_back(describe_file(name, attributes));
    fmt::print("{}\n", escape_text(name));
  }

  std::string path_;
  bool is_long_ = false;
  std::vector<Json> rows_;
};

class ShowFile : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, kPathHelp);
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const client::Status status, co_await context.resolve_path(path_));
    Json description = describe_file(path_, status.attributes);
    description.erase("target");
    description["modification_time_ns"] = status.attributes.modification_time_ns();
    description["link_count"] = status.attributes.link_count();
    description["rights"] = auth::format_rights(status.rights);
    description["volume_id"] = std::to_underlying(status.view.volume);
    description["inode"] = status.attributes.inode();
    if (status.view.kind == pb::VIEW_KIND_RELEASE) description["release"] = status.view.number;
    co_await name_owners(context.cell, {&description, 1});
    print_result(description, context.cell.options.prints_json);
    co_return {};
  }

  std::string path_;
};

class MakeDirectory : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, "VOLUME:/PATH");
    arguments.add_flag("-p,--parents", creates_parents_,
                       "Create missing parents too, and accept an existing directory");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    if (creates_parents_) {
      CO_TRY_ASSIGN(const CellPath path, co_await context.parse_path(path_));
      uint64_t created_count = 0;
      auto status =
          name_argument(co_await resolve_path(context.client, path.root, path.path, context.options,
                                              client::MissingDirectories::kCreate, &created_count),
                        path_);
      if (!status) co_return client::mark_partly_done(std::move(status).error(), created_count);
      CO_TRY(co_await context.resolve_directory(path_));
      co_return {};
    }
    CO_TRY_ASSIGN(const client::EntryAddress entry, co_await context.resolve_entry(path_));
    CO_TRY(co_await check_unreserved(context.client, entry, context.options));
    const auto request = make_create_request(entry, pb::FILE_TYPE_DIRECTORY, 0755);
    CO_TRY(name_argument(co_await context.client.mutate<pb::CreateFile>(entry.directory.view,
                                                                        request, context.options),
                         path_));
    co_return {};
  }

  std::string path_;
  bool creates_parents_ = false;
};

class MoveFile : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", source_, "VOLUME:/PATH");
    arguments.add_required("NEW_PATH", target_, "In the same volume. An existing file is replaced");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const client::EntryAddress source, co_await context.resolve_entry(source_));
    CO_TRY_ASSIGN(const client::EntryAddress target, co_await context.resolve_entry(target_));
    CO_TRY(co_await check_unreserved(context.client, target, context.options));
    CO_TRY_ASSIGN(
        const client::Status moved,
        name_argument(co_await get_entry_status(context.client, source, context.options), source_));
    if (co_await is_move_into_directory(context, moved.attributes.type(), target)) {
      co_return make_error(
          ErrorCode::kIsDirectory,
          "{} names a directory or may lead to one; append the new name of the file", target_);
    }
    co_return name_argument(co_await rename_entry(context.client, source, target, context.options),
                            source_);
  }

  // Whether mv(1) would put the file inside NEW_PATH, which a rename would replace instead.
  Task<bool> is_move_into_directory(FileContext& context, pb::FileType type,
                                    const client::EntryAddress& entry) const {
    if (is_shown_as_directory(type)) co_return false;
    if (target_.ends_with('/')) co_return true;
    if (type == pb::FILE_TYPE_SYMLINK) co_return false;  // It may replace another symlink.
    const Result<client::Status> target = co_await context.resolve_path(target_);
    if (target) co_return target->attributes.type() == pb::FILE_TYPE_DIRECTORY;
    // Only a mount can follow some symlinks, and their servers may be down.
    const auto link = co_await get_entry_status(context.client, entry, context.options);
    co_return link && link->attributes.type() == pb::FILE_TYPE_SYMLINK;
  }

  std::string source_;
  std::string target_;
};

class RemoveFile : public FileCommand {
  struct Entry {
    client::EntryAddress address;
    InodeId inode;
    pb::FileType type;
    InodeId tree_root{};     // 0 for the root itself.
    bool is_closed = false;  // Another user's private directory, in the caller's volume.
  };

  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, "VOLUME:/PATH");
    arguments.add_flag("-r,--recursive", is_recursive_,
                       "Remove a directory's contents too, but not those of mounted volumes");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const client::EntryAddress root, co_await context.resolve_entry(path_));
    Result<> result = name_argument(co_await remove_tree(context, root), path_);
    if (!result) co_return client::mark_partly_done(std::move(result).error(), removed_count_);
    co_return {};
  }

  Task<Result<>> remove_tree(FileContext& context, const client::EntryAddress& root) {
    CO_TRY_ASSIGN(const client::Status status,
                  co_await get_entry_status(context.client, root, context.options));
    std::vector<std::vector<Entry>> levels = {
        {{root, status.get_inode(), status.attributes.type()}}};
    while (is_recursive_ && !levels.back().empty()) {
      std::vector<Entry> children;
      CO_TRY(co_await client::run_until_error(
          levels.back().size(), client::kConcurrentSmallFiles,
          [&](size_t index) { return list_children(context, levels.back()[index], children); }));
      levels.push_back(std::move(children));
    }
    for (const std::vector<Entry>& level : std::views::reverse(levels)) {
      CO_TRY(co_await client::run_until_error(
          level.size(), client::kConcurrentSmallFiles,
          [&](size_t index) { return remove_counted_entry(context, level[index]); }));
    }
    co_return {};
  }

  static Task<Result<>> list_children(FileContext& context, Entry& entry,
                                      std::vector<Entry>& children) {
    if (entry.type != pb::FILE_TYPE_DIRECTORY) co_return {};
    const client::View view = entry.address.directory.view;
    const auto result = co_await context.client.list_directory(view, entry.inode, context.options);
    if (!result && result.error().code == ErrorCode::kAccessDenied) {
      pb::ListSubdirectories::Request request;  // Only the volume's owner may call it.
      request.set_directory(std::to_underlying(entry.inode));
      entry.is_closed =
          (co_await context.client.read<pb::ListSubdirectories>(view, request, context.options))
              .has_value();
      if (entry.is_closed) co_return {};
    }
    CO_TRY_ASSIGN(const client::Listing listing, result);
    const InodeId tree_root = entry.tree_root == InodeId{} ? entry.inode : entry.tree_root;
    for (const client::DirectoryEntry& child : *listing.entries) {
      children.push_back({{{view, entry.inode}, child.name}, child.inode, child.type, tree_root});
    }
    co_return {};
  }

  // Each call removes another descendant, and the last the directory, so several can run at once.
  Task<Result<>> remove_closed_directory(FileContext& context, const Entry& entry) {
    pb::RemoveFile::Request request;
    request.set_directory(std::to_underlying(entry.address.directory.inode));
    request.set_name(entry.address.name);
    request.set_is_directory(true);
    request.set_expected_inode(std::to_underlying(entry.inode));
    request.set_expected_ancestor(std::to_underlying(entry.tree_root));
    request.set_removes_descendant(true);
    while (true) {
      const auto reply = co_await context.client.mutate<pb::RemoveFile>(
          entry.address.directory.view, request, context.options);
      if (!reply && reply.error().code == ErrorCode::kNotFound) co_return {};
      CO_TRY(reply);
      ++removed_count_;
      if (!reply->has_removed_descendant()) co_return {};
    }
  }

  Task<Result<>> remove_counted_entry(FileContext& context, const Entry& entry) {
    if (entry.is_closed) {
      co_return co_await client::run_until_error(
          kConcurrentHiddenRemovals, kConcurrentHiddenRemovals,
          [&](size_t) { return remove_closed_directory(context, entry); });
    }
    CO_TRY(co_await remove_entry(context.client, entry.address, entry.type, context.options,
                                 {entry.inode, entry.tree_root}));
    ++removed_count_;
    co_return {};
  }

  std::string path_;
  bool is_recursive_ = false;
  uint64_t removed_count_ = 0;
};

const Registration<PutFile> kPut("file put", "Copy a local file or tree into a volume",
                                 "cellfs file put ./thesis user.ana:/thesis");
const Registration<GetFile> kGet("file get", "Copy a file or tree out of a volume",
                                 "cellfs file get user.ana.backup:/notes.txt -");
const Registration<ListFiles> kList("file ls", "List a directory",
                                    "cellfs file ls --long software.readonly:/bin");
const Registration<ShowFile> kShow("file stat", "Show a file's attributes and your rights to it",
                                   "cellfs file stat user.ana:/notes.txt");
const Registration<MakeDirectory> kMake("file mkdir", "Create a directory",
                                        "cellfs file mkdir --parents user.ana:/courses/algebra");
const Registration<MoveFile> kMove("file mv", "Rename a file or directory within its volume",
                                   "cellfs file mv user.ana:/draft user.ana:/final");
const Registration<RemoveFile> kRemove("file rm", "Remove a file or directory",
                                       "cellfs file rm --recursive user.ana:/build");

}  // namespace
}  // namespace cellfs::cli
