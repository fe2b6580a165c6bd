#include "cli/account_import.h"

#include <map>

#include "auth/acl.h"
#include "location_client/identity_calls.h"

namespace cellfs::cli {
namespace {

constexpr size_t kConcurrency = 128;
constexpr Duration kImportTimeout = 10min;

// Runs each step for the accounts that have not failed.
class AccountImport {
 public:
  AccountImport(FileContext& context, const std::vector<Account>& accounts)
      : context_(context),
        location_(context.cell.location),
        deadline_(context.cell.get_deadline(kImportTimeout)) {
    for (const Account& account : accounts) rows_.push_back({.account = account});
  }

  Task<Result<ImportReport>> run(client::InodeAddress home_directory,
                                 const RosterChanges& changes) {
    CO_TRY(co_await create_users());
    co_await add_memberships();
    CO_TRY(co_await remove_unlisted_members(context_.cell, changes, deadline_));
    for (const auto& [group, members] : changes)
      report_.removed_membership_count += members.removed_users.size();
    co_await create_volumes();
    co_await create_mount_points(home_directory);
    for (const Row& row : rows_) report_.errors.push_back(row.error);
    co_return report_;
  }

 private:
  struct Row {
    Account account;
    std::optional<Error> error;

    void fail(Error cause) {
      error =
          account.row_number == 0
              ? std::move(cause)
              : add_context(std::move(cause), fmt::format("row {}", account.row_number)).error();
    }
    void fail_with_conflict(std::string message) {
      fail({.code = ErrorCode::kConflict, .message = std::move(message)});
    }
  };

  std::vector<Row*> list_pending_rows() {
    std::vector<Row*> rows;
    for (Row& row : rows_) {
      if (!row.error) rows.push_back(&row);
    }
    return rows;
  }

  Task<Result<>> create_users() {
    // Given IDs come first, so that no automatic one takes them.
    std::vector<Row*> rows = list_pending_rows();
    std::ranges::sort(rows, {},
                      [](const Row* row) { return std::pair(row->account.id == 0, row); });
    std::vector<pb::NewPrincipal> users(rows.size());
    for (size_t index = 0; index < rows.size(); ++index) {
      users[index].set_name(rows[index]->account.user);
      users[index].set_id(rows[index]->account.id);
    }
    CO_TRY_ASSIGN(const auto results,
                  co_await client::create_principals(location_, users, deadline_));
    for (size_t index = 0; index < rows.size(); ++index) {
      Account& account = rows[index]->account;
      const pb::PrincipalResult& result = results[index];
      const int32_t id = result.principal().id();
      if (!result.has_error()) {
        ++report_.created_user_count;
      } else if (const Error error = from_proto(result.error()); error.code != ErrorCode::kExists) {
        rows[index]->fail(error);
      } else if (id < 0 || (account.id != 0 && account.id != id)) {
        rows[index]->fail_with_conflict(fmt::format("{} exists with ID {}", account.user, id));
      }
      account.id = id;
    }
    co_return {};
  }

  Task<> add_memberships() {
    std::map<std::string, std::vector<Row*>> rows_by_group;
    for (Row* row : list_pending_rows()) {
      for (const std::string& group : row->account.groups) rows_by_group[group].push_back(row);
    }
    const std::vector groups(rows_by_group.begin(), rows_by_group.end());
    co_await run_concurrently(groups.size(), kConcurrency, [&](size_t index) {
      return add_members(groups[index].first, groups[index].second);
    });
  }

  Task<> add_members(std::string name, std::vector<Row*> rows) {
    pb::NewPrincipal group;
    group.set_name(name);
    group.set_is_group(true);
    // If the group is still missing, the next call says so.
    const auto created = co_await client::create_principals(location_, {group}, deadline_);
    report_.has_changed_groups |= created && !created->front().has_error();
    for (size_t offset = 0; offset < rows.size(); offset += client::kLocationBatchSize) {
      const auto batch = std::span(rows).subspan(
          offset, std::min(client::kLocationBatchSize, rows.size() - offset));
      const Result<> added = co_await add_batch(name, batch);
      if (added) continue;
      // The database refuses a whole batch for one member, so each row needs its own result.
      const ErrorCode code = added.error().code;
      const bool is_refused = code == ErrorCode::kNotPermitted || code == ErrorCode::kTooLarge ||
                              code == ErrorCode::kNotFound;
      for (Row* const& row : batch) {
        Result<> result = added;
        if (is_refused) result = co_await add_batch(name, std::span(&row, 1));
        if (!result) row->fail(result.error());
      }
    }
  }

  Task<Result<>> add_batch(std::string group, std::span<Row* const> rows) {
    pb::ChangeGroupMembers::Request request;
    request.set_group(std::move(group));
    for (const Row* row : rows) request.add_added_members(row->account.user);
    CO_TRY(co_await location_.write<pb::ChangeGroupMembers>(request, deadline_));
    report_.has_changed_groups = true;
    co_return {};
  }

  // A new volume's ACL admits its owner alone.
  Task<> create_volumes() {
    const std::vector<Row*> rows = list_pending_rows();
    std::vector<pb::NewVolume> volumes;
    for (const Row* row : rows) {
      pb::NewVolume& volume = volumes.emplace_back();
      volume.set_name(row->account.volume);
      volume.set_server(row->account.server);
      volume.mutable_settings()->set_owner(row->account.id);
      volume.mutable_settings()->set_quota_bytes(row->account.quota_bytes.value_or(0));
    }
    const auto results = co_await location_.create_volumes(std::move(volumes), deadline_);
    co_await run_concurrently(rows.size(), kConcurrency, [&](size_t index) {
      return check_volume(*rows[index], results[index]);
    });
  }

  Task<> check_volume(Row& row, const Result<pb::VolumeEntry>& created) {
    if (created) {
      ++report_.created_volume_count;
      co_return;
    }
    if (created.error().code != ErrorCode::kExists) co_return row.fail(created.error());
    const auto existing = co_await location_.lookup_volume(
        row.account.volume, client::Consistency::kAnyMember, deadline_);
    if (!existing) co_return row.fail(existing.error());
    if (existing->volume().settings().owner() == row.account.id) co_return;
    row.fail_with_conflict(fmt::format("volume {} exists with another owner", row.account.volume));
  }

  Task<> create_mount_points(client::InodeAddress directory) {
    const std::vector<Row*> rows = list_pending_rows();
    ProgressBar bar("mount points");
    co_await run_concurrently(rows.size(), kConcurrency, [&](size_t index) {
      bar.show_progress(index, rows.size());
      return create_mount_point(*rows[index], {directory, rows[index]->account.user});
    });
  }

  Task<> create_mount_point(Row& row, client::EntryAddress entry) {
    auto request = make_create_request(entry, pb::FILE_TYPE_MOUNT_POINT, 0755);
    request.set_target("#" + row.account.volume);
    const client::CallOptions options{.deadline = deadline_};
    const auto created =
        co_await context_.client.mutate<pb::CreateFile>(entry.directory.view, request, options);
    if (created) co_return;
    if (created.error().code != ErrorCode::kExists) co_return row.fail(created.error());
    const auto existing = co_await get_entry_status(context_.client, entry, options);
    if (!existing) co_return row.fail(existing.error());
    if (existing->attributes.target() == request.target()) co_return;
    row.fail_with_conflict(
        fmt::format("the entry {} exists and does not lead to {}", entry.name, row.account.volume));
  }

  FileContext& context_;
  client::LocationClient& location_;
  TimePoint deadline_;
  std::vector<Row> rows_;
  ImportReport report_;
};

Task<Result<bool>> is_directory_empty(FileContext& context, client::InodeAddress directory) {
  pb::ListDirectory::Request request;
  request.set_directory(std::to_underlying(directory.inode));
  request.set_max_entries(1);
  CO_TRY_ASSIGN(const auto listing, co_await context.client.read<pb::ListDirectory>(
                                        directory.view, request, context.options));
  const bool is_empty = listing.entries().empty();
  co_return is_empty;
}

Task<Result<>> exclude_anonymous_clients(FileContext& context, client::InodeAddress directory) {
  pb::GetAcl::Request get_request;
  get_request.set_directory(std::to_underlying(directory.inode));
  CO_TRY_ASSIGN(const auto current, co_await context.client.read<pb::GetAcl>(
                                        directory.view, get_request, context.options));
  std::map<PrincipalId, auth::Rights> rights;
  for (const pb::AclEntry& entry : current.acl().entries()) {
    if (!entry.is_negative()) rights[PrincipalId{entry.principal()}] = entry.rights();
  }
  if (rights[auth::kAnyUserGroup] == 0) co_return {};
  rights[auth::kAuthenticatedUsersGroup] |= std::exchange(rights[auth::kAnyUserGroup], 0);
  pb::SetAcl::Request request;
  request.set_directory(std::to_underlying(directory.inode));
  for (const PrincipalId group : {auth::kAnyUserGroup, auth::kAuthenticatedUsersGroup}) {
    pb::AclEntry& entry = *request.mutable_changes()->add_entries();
    entry.set_principal(std::to_underlying(group));
    entry.set_rights(rights[group]);
  }
  CO_TRY(co_await context.client.mutate<pb::SetAcl>(directory.view, request, context.options));
  co_return {};
}

}  // namespace

Task<Result<HomeDirectory>> prepare_home_directory(FileContext& context, std::string argument) {
  CO_TRY_ASSIGN(const CellPath path, co_await context.parse_path(argument));
  CO_TRY(name_argument(co_await resolve_path(context.client, path.root, path.path, context.options,
                                             client::MissingDirectories::kCreate),
                       argument));
  CO_TRY_ASSIGN(const auto directory, co_await context.resolve_directory(argument));
  CO_TRY_ASSIGN(const bool is_new, co_await is_directory_empty(context, directory));
  // The directory is about to list every user. One that is in use already keeps its ACL.
  if (is_new) CO_TRY(co_await exclude_anonymous_clients(context, directory));
  co_return HomeDirectory{directory, is_new};
}

Task<Result<ImportReport>> import_accounts(FileContext& context,
                                           const std::vector<Account>& accounts,
                                           client::InodeAddress home_directory,
                                           const RosterChanges& changes) {
  co_return co_await AccountImport(context, accounts).run(home_directory, changes);
}

}  // namespace cellfs::cli
