// cellfs acl: who may do what in a directory.
#include <nlohmann/json.hpp>

#include "auth/acl_operations.h"
#include "cli/acl_passage.h"
#include "cli/output.h"
#include "location_client/identity_calls.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr char kPathHelp[] = "A directory inside a mount, or VOLUME:/PATH";

constexpr Duration kReleaseCheckTimeout = 2s;

bool may_deny_reading(const auth::AclEntry& change) {
  const auth::Rights rights = auth::get_affected_rights(change) & auth::kReadingRights;
  return rights != (change.is_negative ? 0 : auth::kReadingRights);
}

// kConflict if `change` would take a right to read from `directory` in the release.
Task<Result<>> compare_with_release(FileContext& context, const Directory& directory,
                                    const std::function<pb::Acl(const pb::Acl&)>& change) {
  pb::GetAcl::Request request;
  request.set_directory(std::to_underlying(directory.address.inode));
  const auto reply = co_await context.client.read<pb::GetAcl>(
      {directory.address.view.volume, pb::VIEW_KIND_RELEASE}, request,
      {.deadline = Clock::now() + kReleaseCheckTimeout});
  if (!reply && reply.error().code == ErrorCode::kStale) co_return {};
  CO_TRY(reply);
  if (auth::is_acl_subset(reply->acl(), change(reply->acl()), auth::kReadingRights)) co_return {};
  co_return make_error(ErrorCode::kConflict, "{}", directory.path.native());
}

class AclCommand : public FileCommand {
 protected:
  void add_directory_arguments(Arguments& arguments) {
    arguments.add_required("PATH", path_, kPathHelp);
    arguments.add_flag("-r,--recursive", is_recursive_,
                       "Include the directories below PATH in the same volume");
  }

  Task<Result<Directory>> resolve_top(FileContext& context) const {
    CO_TRY_ASSIGN(const client::InodeAddress address, co_await context.resolve_directory(path_));
    co_return Directory{address, path_};
  }

  Task<Result<>> change_acls(FileContext& context, const Directory& top, const pb::Acl& changes,
                             bool replaces_all) const {
    AclTree tree(context, top, is_recursive_);
    CO_TRY(co_await tree.change_acls(changes, replaces_all));
    if (replaces_all || std::ranges::any_of(auth::get_acl_entries(changes), may_deny_reading)) {
      co_await warn_of_release(context, tree.get_changed_directories(), [&](const pb::Acl& acl) {
        return auth::merge_acl(replaces_all ? pb::Acl() : acl, changes);
      });
    }
    co_return tree.report_denials();
  }

  std::string path_;
  bool is_recursive_ = false;

 private:
  static Task<> warn_of_release(FileContext& context, const std::vector<Directory>& directories,
                                std::function<pb::Acl(const pb::Acl&)> change) {
    const client::VolumeLocation location =
        *context.client.get_locations().find_location(directories.front().address.view.volume);
    if (location.release == 0) co_return;
    const Result<> result = co_await client::run_until_error(
        directories.size(), client::kConcurrentSmallFiles,
        [&](size_t index) { return compare_with_release(context, directories[index], change); });
    if (result) co_return;
    const bool is_certain = result.error().code == ErrorCode::kConflict;
    fmt::print(stderr, "{}.readonly {} the former access until `cellfs volume release {}` ({})\n",
               location.name, is_certain ? "still gives" : "may still give", location.name,
               escape_text(result.error().message));
  }
};

class ShowAcl : public AclCommand {
  void add_arguments(Arguments& arguments) override { add_directory_arguments(arguments); }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const Directory top, co_await resolve_top(context));
    AclTree tree(context, top, is_recursive_);
    CO_TRY_ASSIGN(const auto directories,
                  co_await tree.list_directories(/*includes_hidden=*/false));
    Json rows = Json::array();
    std::vector<int32_t> principals;
    for (const Directory& directory : directories) {
      const Result<pb::Acl> acl = co_await read_acl(context, directory);
      if (!acl) {
        CO_TRY(tree.record_failure(directory, acl.error()));
        continue;
      }
      for (const pb::AclEntry& entry : acl->entries()) {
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
    co_return tree.report_denials();
  }
};

class SetAcl : public AclCommand {
  void add_arguments(Arguments& arguments) override {
    add_directory_arguments(arguments);
    arguments.add_required("USER_OR_GROUP", principal_name_, "Whose entry to set");
    arguments.add_required("RIGHTS", rights_, "Letters of rlidwkat, or read, write, all or none");
    arguments.add_flag("--negative", is_negative_, "Deny RIGHTS, whatever other entries allow");
    arguments.add_flag("-p,--parents", includes_parents_,
                       "Also give the right t on the directories above PATH that need it");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const auth::Rights rights, auth::parse_rights(rights_));
    CO_TRY_ASSIGN(const pb::Principal principal,
                  co_await client::find_principal(context.cell.location, principal_name_,
                                                  context.cell.get_deadline()));
    if (includes_parents_ && (is_negative_ || rights == 0)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--parents only gives rights, so it excludes --negative and none");
    }
    const PrincipalId id{principal.id()};
    CO_TRY_ASSIGN(const Directory top, co_await resolve_top(context));
    AclChanges passage;
    if (includes_parents_) {
      CO_TRY_ASSIGN(passage, co_await plan_passage(context, top, id));
    }
    const Result<> changed =
        co_await change_acls(context, top, auth::make_acl({{id, rights, is_negative_}}),
                             /*replaces_all=*/false);
    if (changed || changed.error().code == ErrorCode::kOutcomeUnknown)
      CO_TRY(co_await open_passage(context, passage));
    co_return changed;
  }

  std::string principal_name_;
  std::string rights_;
  bool is_negative_ = false;
  bool includes_parents_ = false;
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
    CO_TRY_ASSIGN(const pb::Acl acl, co_await read_acl(context, source));
    CO_TRY_ASSIGN(const Directory top, co_await resolve_top(context));
    co_return co_await change_acls(context, top, acl, /*replaces_all=*/!merges_);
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
