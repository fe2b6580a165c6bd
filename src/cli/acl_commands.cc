// cellfs acl: who may do what in a directory.
#include <nlohmann/json.hpp>

#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "cli/acl_passage.h"
#include "cli/ancestry.h"
#include "cli/output.h"
#include "location_client/identity_calls.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr char kPathHelp[] = "A directory inside a mount, or VOLUME:/PATH";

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
    co_await tree.warn_of_release(changes, replaces_all);
    co_return tree.report_denials();
  }

  std::string path_;
  bool is_recursive_ = false;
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
    const auto add_row = [&](const Directory& directory, const auth::AclEntry& entry) {
      principals.push_back(std::to_underlying(entry.principal));
      rows.push_back({{"path", directory.path.native()},
                      {"principal", ""},
                      {"rights", auth::format_rights(entry.rights)},
                      {"effect", entry.is_negative ? "deny" : "allow"}});
    };
    CO_TRY_ASSIGN(const auto ancestors, co_await list_ancestor_acls(context, top));
    const auth::AclEntries inherited = list_inherited_entries(ancestors);
    for (const AncestorAcl& ancestor : ancestors) {
      for (const auth::AclEntry& entry : ancestor.acl) {
        if (std::ranges::count(inherited, entry) > 0) add_row(ancestor.directory, entry);
      }
    }
    for (const Directory& directory : directories) {
      const Result<pb::Acl> acl = co_await read_acl(context, directory);
      if (!acl) {
        CO_TRY(tree.record_failure(directory, acl.error()));
        continue;
      }
      for (const auth::AclEntry& entry : auth::get_acl_entries(*acl)) add_row(directory, entry);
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
    arguments.add_required("RIGHTS", rights_, "Letters of rlidwkats, or read, write, all or none");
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
    const pb::Acl changes = auth::make_acl({{id, rights, is_negative_}});
    if (!is_negative_) CO_TRY(co_await exclude_shares(context, top, changes, id));
    const Result<> changed = co_await change_acls(context, top, changes, /*replaces_all=*/false);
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
    CO_TRY_ASSIGN(const auto ancestors, co_await list_ancestor_acls(context, top));
    pb::Acl changes = acl;
    if (!merges_) {
      const auth::AclEntries entries = auth::get_acl_entries(acl);
      changes = auth::merge_acl(acl, auth::make_acl(auth::list_missing_barriers(
                                         entries, list_inherited_entries(ancestors), entries)));
    }
    co_return co_await change_acls(context, top, changes, /*replaces_all=*/!merges_);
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
