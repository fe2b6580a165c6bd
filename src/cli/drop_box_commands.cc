// cellfs drop-box: a directory for each member of a group, which no other member can see.
#include <nlohmann/json.hpp>

#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "base/repeated_field.h"
#include "cli/acl_passage.h"
#include "location_client/identity_calls.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

// Without r, members still read their own files, and the server marks those as submissions, which
// the staff can read whatever their modes.
constexpr auth::Rights kSubmitRights =
    auth::kAllRights & ~auth::kReadRight & ~auth::kAdministerRight;
constexpr auth::Rights kReadOnlyRights = auth::kReadRight | auth::kLookupRight;

// An existing directory will do.
Task<Result<Directory>> create_directory(FileContext& context, client::EntryAddress entry,
                                         Path path) {
  pb::CreateFile::Request request = make_create_request(entry, pb::FILE_TYPE_DIRECTORY, 0755);
  request.set_mode(pb::CREATE_MODE_OPEN);
  CO_TRY_ASSIGN(const auto reply, name_argument(co_await context.client.mutate<pb::CreateFile>(
                                                    entry.directory.view, request, context.options),
                                                path.native()));
  const pb::Attributes& attributes = reply.child().attributes();
  if (attributes.type() != pb::FILE_TYPE_DIRECTORY)
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path.native());
  co_return Directory{{entry.directory.view, InodeId{attributes.inode()}}, std::move(path)};
}

// Whether `directory` has an entry that the command gives to `user`, and `parent_acl` has none.
Task<Result<bool>> has_member_acl(FileContext& context, Directory directory, PrincipalId user,
                                  const pb::Acl& parent_acl) {
  CO_TRY_ASSIGN(const pb::Acl acl, co_await read_acl(context, directory));
  const auto get_rights = [user](const pb::Acl& source) {
    return auth::get_granted_rights(auth::get_acl_entries(source), user) & auth::kAllRights;
  };
  co_return get_rights(parent_acl) == 0 &&
      (get_rights(acl) == kSubmitRights || get_rights(acl) == kReadOnlyRights);
}

class OpenDropBox : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_,
                           "A new directory or a drop box, in a mount or as VOLUME:/PATH");
    arguments.add_required("GROUP", group_name_, "Each member gets PATH/USER");
    arguments.add_flag("--read-only", is_read_only_, "For returning work: members can only read");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const pb::Principal group,
                  co_await client::find_principal(context.cell.location, group_name_,
                                                  context.cell.get_deadline()));
    const PrincipalId group_id{group.id()};
    if (group.id() > 0)
      co_return make_error(ErrorCode::kInvalidArgument, "{} is a user, not a group", group_name_);
    CO_TRY_ASSIGN(const auto users, co_await list_users(context.cell, group.id()));
    if (users.empty())
      co_return make_error(ErrorCode::kInvalidArgument, "group {} has no members", group_name_);
    CO_TRY_ASSIGN(const Directory top, co_await prepare_top(context, users));
    CO_TRY_ASSIGN(AclChanges passage, co_await plan_passage(context, top, group_id));

    CO_TRY_ASSIGN(staff_acl_, co_await read_acl(context, top));
    erase_elements(*staff_acl_.mutable_entries(), [](const pb::AclEntry& entry) {
      return entry.is_negative() ? entry.rights() == auth::kShareRight
                                 : (entry.rights() & auth::kAdministerRight) == 0;
    });
    if (auth::get_granted_rights(auth::get_acl_entries(staff_acl_), group_id) != 0) {
      co_return make_error(ErrorCode::kConflict,
                           "{} has the right a on {}, so its members could "
                           "read each other's files",
                           group_name_, path_);
    }
    CO_TRY(co_await close_top(context, top, group_id));
    const std::vector members(users.begin(), users.end());
    Result<> result = co_await client::run_until_error(
        members.size(), client::kConcurrentSmallFiles, [&](size_t index) {
          return add_member(context, top, members[index].first, members[index].second);
        });
    if (!result) co_return client::mark_partly_done(std::move(result).error(), 1);
    CO_TRY(co_await open_passage(context, passage));
    print_result({{"path", path_}, {"member_count", users.size()}},
                 context.cell.options.prints_json);
    co_return denials_;
  }

  // The command replaces the directory's ACL, so a mistyped PATH must not close other work.
  Task<Result<Directory>> prepare_top(FileContext& context,
                                      const std::map<std::string, PrincipalId>& users) const {
    CO_TRY_ASSIGN(const CellPath path, co_await context.parse_path(path_));
    CO_TRY_ASSIGN(
        const client::Status status,
        name_argument(co_await resolve_path(context.client, path.root, path.path, context.options,
                                            client::MissingDirectories::kCreate),
                      path_));
    CO_TRY_ASSIGN(const client::Listing listing,
                  name_argument(co_await context.client.list_directory(
                                    status.view, status.get_inode(), context.options),
                                path_));
    const auto is_member_directory = [&](const client::DirectoryEntry& entry) {
      return entry.type == pb::FILE_TYPE_DIRECTORY && users.contains(entry.name);
    };
    const Directory top{get_address(status), path_};
    if (std::ranges::all_of(*listing.entries, is_member_directory)) co_return top;
    CO_TRY_ASSIGN(const pb::Acl acl, co_await read_acl(context, top));
    for (const client::DirectoryEntry& entry : *listing.entries) {
      if (!is_member_directory(entry)) continue;
      const Directory directory{{status.view, entry.inode}, top.path / entry.name};
      CO_TRY_ASSIGN(const bool is_drop_box,
                    co_await has_member_acl(context, directory, users.at(entry.name), acl));
      if (is_drop_box) co_return top;
    }
    co_return make_error(ErrorCode::kNotEmpty, "{} is neither empty nor a drop box of {}", path_,
                         group_name_);
  }

  // A share above must not open the box either. A server that refuses the barrier has no shares.
  Task<Result<>> close_top(FileContext& context, const Directory& top, PrincipalId group) const {
    const pb::Acl acl =
        auth::merge_acl(staff_acl_, auth::make_acl({{group, auth::kTraverseRight}}));
    const auth::AclEntries barrier = auth::list_missing_barriers(
        auth::get_acl_entries(acl), {{auth::kAnyUserGroup, auth::kEveryRight}}, {});
    const Result<> result =
        co_await write_acl(context, top, auth::merge_acl(acl, auth::make_acl(barrier)),
                           /*replaces_all=*/true);
    if (result || result.error().code != ErrorCode::kInvalidArgument) co_return result;
    co_return co_await write_acl(context, top, acl, /*replaces_all=*/true);
  }

  Task<Result<>> add_member(FileContext& context, const Directory& top, std::string name,
                            PrincipalId user) {
    CO_TRY_ASSIGN(const Directory directory,
                  co_await create_directory(context, {top.address, name}, top.path / name));
    const auth::Rights rights = is_read_only_ ? kReadOnlyRights : kSubmitRights;
    // A member who is also among the staff keeps that entry.
    const pb::Acl acl = auth::merge_acl(auth::make_acl({{user, rights}}), staff_acl_);
    // The member's subdirectories have inherited the ACL of an earlier run.
    AclTree tree(context, directory, /*is_recursive=*/true);
    CO_TRY(co_await tree.change_acls(acl, /*replaces_all=*/true));
    if (Result<> denials = tree.report_denials(); !denials) denials_ = std::move(denials);
    co_return {};
  }

  std::string path_;
  std::string group_name_;
  bool is_read_only_ = false;
  pb::Acl staff_acl_;  // The entries with the right a, and the negative ones.
  Result<> denials_;   // One member's inaccessible directory must not keep the others out.
};

const Registration<OpenDropBox> kOpen(
    "drop-box open", "Give each member of a group a directory that no other member can see",
    "cellfs drop-box open course.algebra:/submit/sheet1 algebra.students");

}  // namespace
}  // namespace cellfs::cli
