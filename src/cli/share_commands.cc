// cellfs share, unshare and shares. See auth/shares.h.
#include <filesystem>
#include <nlohmann/json.hpp>
#include <ranges>

#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "cli/acl_passage.h"
#include "cli/ancestry.h"
#include "cli/home_volume.h"
#include "cli/tree_walk.h"
#include "location_client/identity_calls.h"
#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr Duration kCellPathTimeout = 3s;
constexpr size_t kMaxClosedPathCount = 1000;  // That `share` lists.

// The rights of the positive entry that names `principal` itself.
auth::Rights get_own_rights(const auth::AclEntries& acl, PrincipalId principal) {
  const auto entry = std::ranges::find_if(acl, [principal](const auth::AclEntry& candidate) {
    return !candidate.is_negative && candidate.principal == principal;
  });
  return entry == acl.end() ? 0 : entry->rights;
}

std::string describe_access(auth::Rights rights) {
  rights &= auth::kAllRights;
  for (const char* word : {"read", "write", "all"}) {
    if (auth::parse_rights(word) == rights) return word;
  }
  return auth::format_rights(rights);
}

// The path below /cell, where lab machines mount the cell, or else VOLUME:/PATH. A volume does not
// know its mount points, so this tests the suffixes of the argument, and the place of a home.
Task<Result<std::string>> find_shared_path(FileContext& context, const Directory& directory) {
  CO_TRY_ASSIGN(const auto steps, co_await list_path_steps(context, directory.address));
  const VolumeId volume = directory.address.view.volume;
  const std::string volume_name = context.client.get_locations().find_location(volume)->name;
  Path inner_path;
  for (const PathStep& step : steps) inner_path /= step.name;

  std::vector<Path> candidates;
  std::error_code error;
  std::string text = std::filesystem::canonical(directory.path, error).native();
  if (error) text = directory.path.lexically_normal().native();
  for (size_t slash = text.find('/'); slash != std::string::npos; slash = text.find('/', slash + 1))
    candidates.emplace_back(text.substr(slash + 1));
  if (volume_name.starts_with("user."))
    candidates.push_back(Path("users") / volume_name.substr(strlen("user.")) / inner_path);

  const client::CallOptions options{.deadline = Clock::now() + kCellPathTimeout};
  if (const auto root = co_await context.client.resolve_mount_point({}, "#root.cell", options)) {
    for (const Path& candidate : candidates) {
      const auto found = co_await resolve_path(context.client, {*root}, candidate, options);
      if (found && found->view.volume == volume && found->get_inode() == directory.address.inode)
        co_return ("/cell" / (candidate.has_filename() ? candidate : candidate.parent_path()))
            .native();
    }
  }
  if (directory.address.inode != kRootInode && (steps.empty() || steps[0].directory != kRootInode))
    co_return directory.path.native();
  co_return fmt::format("{}:/{}", volume_name, inner_path.native());
}

class PrincipalCommand : public FileCommand {
 protected:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, "A directory inside a mount, or VOLUME:/PATH");
    arguments.add_required("USER_OR_GROUP", principal_name_, "A colleague, or a group of them");
  }

  // Sets top_ and principal_.
  Task<Result<>> resolve_arguments(FileContext& context) {
    CO_TRY_ASSIGN(const pb::Principal principal,
                  co_await client::find_principal(context.cell.location, principal_name_,
                                                  context.cell.get_deadline()));
    principal_ = PrincipalId{principal.id()};
    CO_TRY_ASSIGN(const client::Status status, co_await context.resolve_path(path_));
    if (status.attributes.type() != pb::FILE_TYPE_DIRECTORY) {
      co_return make_error(ErrorCode::kNotDirectory,
                           "{} is not a directory: put the file in one, and share that", path_);
    }
    top_ = {get_address(status), path_};
    CO_TRY_ASSIGN(const pb::Acl acl, co_await read_acl(context, top_));
    if ((status.rights & auth::kAdministerRight) == 0) {
      co_return make_error(ErrorCode::kAccessDenied,
                           "permission denied: sharing {} needs the right 'a' on it", path_);
    }
    if ((get_own_rights(auth::get_acl_entries(acl), principal_) & auth::kAdministerRight) == 0)
      co_return {};
    co_return make_error(ErrorCode::kConflict,
                         "{} administers {}; only `cellfs acl set` changes that", principal_name_,
                         path_);
  }

  std::string path_;
  std::string principal_name_;
  Directory top_;
  PrincipalId principal_{};
};

class Share : public PrincipalCommand {
  void add_arguments(Arguments& arguments) override {
    PrincipalCommand::add_arguments(arguments);
    arguments.add_required("ACCESS", access_, "read or write");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    const auth::Rights rights = auth::parse_rights(access_).value_or(0);
    if (rights != auth::parse_rights("read") && rights != auth::parse_rights("write")) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "invalid access '{}': expected read or write", access_);
    }
    CO_TRY(co_await resolve_arguments(context));
    CO_TRY_ASSIGN(const AclChanges passage, co_await plan_passage(context, top_, principal_));
    CO_TRY_ASSIGN(const std::string path, co_await find_shared_path(context, top_));
    const pb::Acl share = auth::make_acl({{principal_, rights | auth::kShareRight}});
    if (Result<> written = co_await write_acl(context, top_, share); !written) {
      if (written.error().code != ErrorCode::kInvalidArgument) co_return written;
      co_return make_error(ErrorCode::kUnsupported,
                           "the file server of {} predates shares; until it is upgraded, use "
                           "`cellfs acl set --recursive --parents`",
                           path_);
    }
    Result<> result = co_await exclude_shares(context, top_, share, principal_);
    if (result) result = co_await open_passage(context, passage);
    if (result) {
      result = co_await walk_tree(context, {top_.address, ""},
                                  std::bind_front(&Share::check_entry, this, std::ref(context)));
    }
    if (!result) co_return client::mark_partly_done(std::move(result).error(), 1);
    print_outcome(path, describe_access(rights), context.cell.options.prints_json);
    co_return {};
  }

  // Records `entry` if the share does not open it.
  Task<Result<bool>> check_entry(FileContext& context, const Path& path,
                                 const pb::DirectoryEntry& entry) {
    const pb::Attributes& attributes = entry.status().attributes();
    std::string reason;
    if (entry.type() == pb::FILE_TYPE_MOUNT_POINT) {
      reason = "another volume";
    } else if (auth::is_private_file(attributes) || auth::is_private_directory(attributes)) {
      reason = fmt::format("private mode {:04o}", attributes.mode());
    } else if (entry.type() == pb::FILE_TYPE_DIRECTORY) {
      const auto acl =
          co_await read_acl(context, {{top_.address.view, InodeId{entry.inode()}}, path});
      if (!acl && acl.error().code == ErrorCode::kStale) co_return false;
      if (!acl && acl.error().code != ErrorCode::kAccessDenied)
        co_return std::unexpected(acl.error());
      if (acl && is_closed_by_acl(auth::get_acl_entries(*acl))) reason = "its own ACL";
    }
    if (reason.empty()) co_return true;
    if (closed_count_++ < kMaxClosedPathCount) closed_reasons_[path] = std::move(reason);
    co_return false;
  }

  bool is_closed_by_acl(const auth::AclEntries& acl) const {
    return auth::blocks_share(acl, principal_) ||
           std::ranges::any_of(acl, [this](const auth::AclEntry& entry) {
             return entry.is_negative && entry.principal == principal_ &&
                    (entry.rights & auth::kReadingRights) != 0;
           });
  }

  void print_outcome(const std::string& path, const std::string& access, bool prints_json) const {
    Json closed = Json::array();
    for (const auto& [name, reason] : closed_reasons_)
      closed.push_back({{"path", name.native()}, {"reason", reason}});
    if (prints_json) {
      return print_json({{"path", path},
                         {"principal", principal_name_},
                         {"access", access},
                         {"closed_count", closed_count_},
                         {"closed", closed}});
    }
    fmt::print("{} can now {} {}\n", principal_name_, access, escape_text(path));
    if (closed.empty()) return;
    fmt::print("\n{} of its entries stay closed:\n", closed_count_);
    print_result(closed, false);
  }

  std::string access_;
  std::map<Path, std::string> closed_reasons_;
  size_t closed_count_ = 0;
};

class Unshare : public PrincipalCommand {
  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY(co_await resolve_arguments(context));
    const pb::Acl removal = auth::make_acl({{principal_, 0}});
    // First the top, which closes the whole tree at once. Then every entry that `acl set` or
    // another share has left below it, so that a later passage cannot revive one.
    CO_TRY(co_await exclude_shares(context, top_, {}, principal_));
    CO_TRY(co_await write_acl(context, top_, removal));
    AclTree tree(context, top_, /*is_recursive=*/true);
    tree.skip_unchanged_acls();
    Result<> result = co_await tree.change_acls(removal, /*replaces_all=*/false);
    if (result) result = co_await close_passage(context);
    if (result) result = co_await report_remaining_access(context);
    if (!result) co_return client::mark_partly_done(std::move(result).error(), 1);
    co_await tree.warn_of_release(removal, /*replaces_all=*/false);
    co_return tree.report_denials();
  }

  // Removes the right t from the ancestors, up to the first that may lead to something else.
  Task<Result<>> close_passage(FileContext& context) const {
    CO_TRY_ASSIGN(const auto ancestors, co_await list_ancestor_acls(context, top_));
    for (const AncestorAcl& ancestor : std::views::reverse(ancestors)) {
      if (get_own_rights(ancestor.acl, principal_) != auth::kTraverseRight) break;
      CO_TRY_ASSIGN(const bool is_needed, co_await is_passage_needed(context, ancestor));
      if (is_needed) break;
      CO_TRY(co_await write_acl(context, ancestor.directory, auth::make_acl({{principal_, 0}})));
    }
    co_return {};
  }

  // Another principal's entry counts if the ancestor does not admit it, as in a drop box.
  Task<Result<bool>> is_passage_needed(FileContext& context, const AncestorAcl& ancestor) const {
    const auto [view, inode] = ancestor.directory.address;
    CO_TRY_ASSIGN(const client::Listing listing,
                  co_await context.client.list_directory(view, inode, context.options));
    for (const client::DirectoryEntry& child : *listing.entries) {
      if (child.type != pb::FILE_TYPE_DIRECTORY) continue;
      const auto acl = co_await read_acl(context, {{view, child.inode}, child.name});
      if (!acl && acl.error().code != ErrorCode::kAccessDenied &&
          acl.error().code != ErrorCode::kStale)
        co_return std::unexpected(acl.error());
      for (const auth::AclEntry& entry : auth::get_acl_entries(acl.value_or(pb::Acl()))) {
        if (entry.is_negative) continue;
        if (entry.principal == principal_ ||
            auth::get_granted_rights(ancestor.acl, entry.principal) == 0)
          co_return true;
      }
    }
    co_return false;
  }

  // Only the group's owner can end what a user has as its member.
  Task<Result<>> report_remaining_access(FileContext& context) const {
    CO_TRY_ASSIGN(const auto ancestors, co_await list_ancestor_acls(context, top_));
    CO_TRY_ASSIGN(const pb::Acl own_acl, co_await read_acl(context, top_));
    auth::AclEntries acl = auth::get_acl_entries(own_acl);
    auth::apply_shares(acl, list_inherited_entries(ancestors));
    for (const auth::AclEntry& entry : acl) {
      const int32_t group = std::to_underlying(entry.principal);
      if (entry.is_negative || group > 0 || (entry.rights & auth::kLookupRight) == 0) continue;
      if (auth::get_granted_rights({entry}, principal_) == 0) {
        const auto members = co_await list_users(context.cell, group);
        if (!members || !members->contains(principal_name_)) continue;
      }
      const auto names =
          co_await client::get_principal_names(context.cell.location, {group}, Clock::now() + 5s);
      fmt::print(stderr, "{} still has access as a member of {}\n", principal_name_, names.front());
    }
    co_return {};
  }
};

class ListShares : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("PATH", path_, "The directory to search (default: your home volume)");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    if (path_.empty()) {
      CO_TRY_ASSIGN(path_, get_home_volume_name(context.cell));
      path_ += ":/";
    }
    Directory top{.path = path_};
    CO_TRY_ASSIGN(top.address, co_await context.resolve_directory(path_));
    AclTree tree(context, top, /*is_recursive=*/true);
    CO_TRY_ASSIGN(const auto directories,
                  co_await tree.list_directories(/*includes_hidden=*/false));
    CO_TRY(co_await client::run_until_error(
        directories.size(), client::kConcurrentSmallFiles,
        [&](size_t index) { return add_shares(context, tree, directories[index]); }));

    std::vector<int32_t> ids;
    ids.reserve(shares_.size());
    for (const auto& [key, rights] : shares_) ids.push_back(key.second);
    const auto names = co_await client::get_principal_names(
        context.cell.location, ids, context.cell.get_deadline(kUnlimitedTimeout));
    Json rows = Json::array();
    for (const auto& [key, rights] : shares_) {
      rows.push_back({{"path", key.first},
                      {"principal", names[rows.size()]},
                      {"access", describe_access(rights)}});
    }
    print_result(rows, context.cell.options.prints_json);
    co_return {};
  }

  Task<Result<>> add_shares(FileContext& context, AclTree& tree, const Directory& directory) {
    const Result<pb::Acl> acl = co_await read_acl(context, directory);
    if (!acl) co_return tree.record_failure(directory, acl.error());
    for (const auth::AclEntry& entry : auth::get_acl_entries(*acl)) {
      if (!auth::is_share(entry)) continue;
      CO_TRY_ASSIGN(std::string path, co_await find_shared_path(context, directory));
      shares_[{std::move(path), std::to_underlying(entry.principal)}] = entry.rights;
    }
    co_return {};
  }

  std::string path_;
  std::map<std::pair<std::string, int32_t>, auth::Rights> shares_;  // By path and principal.
};

const Registration<Share> kShare("share",
                                 "Let a user or group use a directory and all that is in it",
                                 "cellfs share ~/work/paper ben write");
const Registration<Unshare> kUnshare("unshare", "End the access of a user or group to a directory",
                                     "cellfs unshare ~/work/paper ben");
const Registration<ListShares> kList("shares", "List the directories that you have shared",
                                     "cellfs shares");

}  // namespace
}  // namespace cellfs::cli
