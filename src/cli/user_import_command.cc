// `cellfs user import`.
#include <nlohmann/json.hpp>

#include "base/limits.h"
#include "cli/account_import.h"
#include "cli/bulk_outcome.h"

namespace cellfs::cli {
namespace {

class ImportUsers : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required(
        "FILE", path_,
        "CSV with the columns user and optionally uid, quota, groups, server, volume");
    arguments.add_optional("--home-directory", home_directory_,
                           "Gets the mount points; default root.cell:/users");
    arguments.add_size("--quota", default_quota_bytes_, "For rows without one; default 10G");
    arguments.add_flag("--split-groups-at-spaces", splits_groups_at_spaces_,
                       "Read 'physics year1' as two groups");
    arguments.add_flag("--sync-groups", syncs_groups_,
                       "Also remove from the file's groups the users that it does not list");
    arguments.add_optional("--group", other_groups_,
                           "With --sync-groups: also this group, even if no row names it");
    arguments.add_optional(
        "--max-removals", max_removal_count_,
        "With --sync-groups: how many memberships may end; default a fifth of each group");
    arguments.add_flag("--dry-run", is_dry_run_,
                       "Only show how the file is read, or what --sync-groups would change");
  }

  Result<std::vector<Account>> load_accounts() const {
    TRY_ASSIGN(const std::string text, read_text_file(path_));
    TRY_ASSIGN(AccountFile file,
               name_argument(parse_account_file(text, splits_groups_at_spaces_), path_.string()));
    for (const std::string& heading : file.ignored_columns) {
      fmt::print(stderr, "warning: ignoring the column '{}'\n", escape_text(heading));
    }
    for (Account& account : file.accounts) {
      if (!account.quota_bytes) account.quota_bytes = default_quota_bytes_.value_or(10 * kGiB);
    }
    return std::move(file.accounts);
  }

  static Json describe_accounts(const std::vector<Account>& accounts) {
    Json rows = Json::array();
    for (const Account& account : accounts) {
      rows.push_back({{"user", account.user},
                      {"uid", account.id != 0 ? Json(account.id) : Json()},
                      {"volume", account.volume},
                      {"quota_bytes", account.quota_bytes.value_or(0)},
                      {"server", account.server},
                      {"groups", account.groups}});
    }
    return rows;
  }

  static Json describe_changes(const RosterChanges& changes) {
    Json rows = Json::array();
    for (const auto& [group, members] : changes) {
      const auto add_rows = [&](const char* change, const auto& users) {
        for (const std::string& user : users) {
          rows.push_back({{"group", group}, {"change", change}, {"user", user}});
        }
      };
      add_rows("add", members.added_users);
      add_rows("remove", members.removed_users);
    }
    return rows;
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const std::vector<Account> accounts, load_accounts());
    RosterChanges changes;
    if (syncs_groups_) {
      CO_TRY_ASSIGN(changes, co_await compare_roster(context.cell, accounts, other_groups_));
    } else if (!other_groups_.empty() || max_removal_count_) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--group and --max-removals need --sync-groups");
    }
    if (is_dry_run_) {
      print_result(syncs_groups_ ? describe_changes(changes) : describe_accounts(accounts),
                   context.cell.options.prints_json);
      co_return {};
    }
    CO_TRY(check_removal_count(changes, max_removal_count_));
    CO_TRY(co_await check_no_role_is_granted(context.cell, accounts));
    CO_TRY_ASSIGN(const HomeDirectory directory,
                  co_await prepare_home_directory(context, home_directory_));
    CO_TRY_ASSIGN(const ImportReport report,
                  co_await import_accounts(context, accounts, directory.address, changes));
    co_return print_report(report, directory.is_new, context.cell.options.prints_json);
  }

  static Result<> print_report(const ImportReport& report, bool is_directory_new,
                               bool prints_json) {
    print_result(
        {{"account_count", report.errors.size()},
         {"created_user_count", report.created_user_count},
         {"created_volume_count", report.created_volume_count},
         {"removed_membership_count", report.removed_membership_count},
         {"failed_count", std::ranges::count_if(
                              report.errors, [](const auto& error) { return error.has_value(); })}},
        prints_json);
    BulkOutcome outcome;
    for (const std::optional<Error>& error : report.errors)
      error ? outcome.add_failure(*error) : outcome.add_success({});
    Result<> result = outcome.report_failures();
    const bool has_changes =
        is_directory_new || report.has_changed_groups ||
        report.created_user_count + report.created_volume_count + report.removed_membership_count >
            0;
    if (!result && has_changes) result.error().code = ErrorCode::kOutcomeUnknown;
    return result;
  }

  Path path_;
  std::string home_directory_ = "root.cell:/users";
  std::optional<uint64_t> default_quota_bytes_;
  bool splits_groups_at_spaces_ = false;
  std::vector<std::string> other_groups_;
  std::optional<uint64_t> max_removal_count_;
  bool syncs_groups_ = false;
  bool is_dry_run_ = false;
};

const Registration<ImportUsers> kImport("user import", "Create users with homes from a CSV file",
                                        "cellfs user import students.csv --quota 20G");

}  // namespace
}  // namespace cellfs::cli
