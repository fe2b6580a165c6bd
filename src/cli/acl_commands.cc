// cellfs acl: who may do what in a directory.
#include <nlohmann/json.hpp>

#include "auth/acl.h"
#include "cli/file_context.h"
#include "cli/output.h"
#include "location_client/identity_calls.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr char kPathHelp[] = "A directory inside a mount, or VOLUME:/PATH";

struct Directory {
  client::InodeAddress address;
  Path path;
  size_t depth = 0;  // Below the command's PATH.
};

Task<Result<pb::Acl>> read_acl(FileContext& context, const Directory& directory) {
  pb::GetAcl::Request request;
  request.set_directory(std::to_underlying(directory.address.inode));
  auto reply =
      co_await context.client.read<pb::GetAcl>(directory.address.view, request, context.options);
  if (!reply) co_return add_context(std::move(reply).error(), directory.path.native());
  co_return reply->acl();
}

Task<Result<>> add_subdirectories(FileContext& context, Directory parent,
                                  std::vector<Directory>& directories) {
  const auto [view, inode] = parent.address;
  auto listing = co_await context.client.list_directory(view, inode, context.options);
  if (!listing) co_return add_context(std::move(listing).error(), parent.path.native());
  for (const client::DirectoryEntry& entry : *listing->entries) {
    if (entry.type != pb::FILE_TYPE_DIRECTORY) continue;
    directories.push_back({{view, entry.inode}, parent.path / entry.name, parent.depth + 1});
  }
  co_return {};
}

class AclCommand : public FileCommand {
 protected:
  void add_directory_arguments(Arguments& arguments) {
    arguments.add_required("PATH", path_, kPathHelp);
    arguments.add_flag("-r,--recursive", is_recursive_,
                       "Include the directories below PATH in the same volume");
  }

  Task<Result<std::vector<Directory>>> list_directories(FileContext& context) const {
    CO_TRY_ASSIGN(const client::InodeAddress root, co_await context.resolve_directory(path_));
    std::vector<Directory> directories = {{root, path_}};
    for (size_t first = 0; is_recursive_ && first < directories.size();) {
      const size_t count = directories.size() - first;
      CO_TRY(
          co_await client::run_until_error(count, client::kConcurrentSmallFiles, [&](size_t index) {
            return add_subdirectories(context, directories[first + index], directories);
          }));
      first += count;
    }
    co_return directories;
  }

  // Lists first and starts with the deepest level, because the change may take away the caller's
  // right to list or to look up.
  Task<Result<>> change_acls(FileContext& context, const pb::SetAcl::Request& request) {
    CO_TRY_ASSIGN(const std::vector<Directory> directories, co_await list_directories(context));
    for (auto end = directories.end(); end != directories.begin();) {
      const auto first =
          std::ranges::lower_bound(directories, end[-1].depth, {}, &Directory::depth);
      const std::span level(first, std::exchange(end, first));
      Result<> result = co_await client::run_until_error(
          level.size(), client::kConcurrentSmallFiles,
          [&](size_t index) { return change_acl(context, level[index], request); });
      if (!result) co_return client::mark_partly_done(std::move(result).error(), changed_count_);
    }
    co_return {};
  }

 private:
  Task<Result<>> change_acl(FileContext& context, const Directory& directory,
                            pb::SetAcl::Request request) {
    request.set_directory(std::to_underlying(directory.address.inode));
    CO_TRY(name_argument(co_await context.client.mutate<pb::SetAcl>(directory.address.view, request,
                                                                    context.options),
                         directory.path.native()));
    ++changed_count_;
    co_return {};
  }

  std::string path_;
  bool is_recursive_ = false;
  uint64_t changed_count_ = 0;
};

class ShowAcl : public AclCommand {
  void add_arguments(Arguments& arguments) override { add_directory_arguments(arguments); }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const std::vector<Directory> directories, co_await list_directories(context));
    Json rows = Json::array();
    std::vector<int32_t> principals;
    for (const Directory& directory : directories) {
      CO_TRY_ASSIGN(const pb::Acl acl, co_await read_acl(context, directory));
      for (const pb::AclEntry& entry : acl.entries()) {
        principals.push_back(entry.principal());
        rows.push_back({{"path", directory.path.native()},
                        {"principal", ""},
                        {"rights", auth::format_rights(entry.rights())},
                        {"effect", entry.is_negative() ? "deny" : "allow"}});
      }
    }
    const std::vector<std::string> names = co_await client::get_principal_names(
        context.cell.location, principals, context.cell.get_deadline(kUnlimitedTimeout));
    for (size_t index = 0; index < names.size(); ++index) rows[index]["principal"] = names[index];
    print_result(rows, context.cell.options.prints_json);
    co_return {};
  }
};

class SetAcl : public AclCommand {
  void add_arguments(Arguments& arguments) override {
    add_directory_arguments(arguments);
    arguments.add_required("USER_OR_GROUP", principal_name_, "Whose entry to set");
    arguments.add_required("RIGHTS", rights_, "Letters of rlidwka, or read, write, all or none");
    arguments.add_flag("--negative", is_negative_, "Deny RIGHTS, whatever other entries allow");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const auth::Rights rights, auth::parse_rights(rights_));
    CO_TRY_ASSIGN(const pb::Principal principal,
                  co_await client::find_principal(context.cell.location, principal_name_,
                                                  context.cell.get_deadline()));
    pb::SetAcl::Request request;
    pb::AclEntry& entry = *request.mutable_changes()->add_entries();
    entry.set_principal(principal.id());
    entry.set_rights(rights);
    entry.set_is_negative(is_negative_);
    co_return co_await change_acls(context, request);
  }

  std::string principal_name_;
  std::string rights_;
  bool is_negative_ = false;
};

class CopyAcl : public AclCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("SOURCE_PATH", source_path_, "The directory whose ACL is copied");
    add_directory_arguments(arguments);
    arguments.add_flag("--merge", merges_, "Keep the entries of other users and groups");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    Directory source{.path = source_path_};
    CO_TRY_ASSIGN(source.address, co_await context.resolve_directory(source_path_));
    pb::SetAcl::Request request;
    CO_TRY_ASSIGN(*request.mutable_changes(), co_await read_acl(context, source));
    request.set_replaces_all(!merges_);
    co_return co_await change_acls(context, request);
  }

  std::string source_path_;
  bool merges_ = false;
};

const Registration<ShowAcl> kShow("acl show", "Show a directory's access control list",
                                  "cellfs acl show user.ana:/public");
const Registration<SetAcl> kSet("acl set", "Set the rights of a user or group in a directory",
                                "cellfs acl set --recursive user.ana:/public system:authuser read");
const Registration<CopyAcl> kCopy("acl copy", "Replace a directory's ACL with that of another",
                                  "cellfs acl copy user.ana:/public user.ana:/slides");

}  // namespace
}  // namespace cellfs::cli
