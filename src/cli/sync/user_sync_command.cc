// `cellfs user sync`. Each step starts from the database's state, so the next run completes an
// interrupted one. The database refuses the changes of a run once a later one has begun, whose
// LDAP entries are newer.
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "cli/sync/home_sync.h"
#include "cli/sync/sync_plan.h"
#include "location_client/identity_calls.h"

namespace cellfs::cli {
namespace {

constexpr size_t kConcurrency = 32;
constexpr size_t kMaxPrintedProblemCount = 100;
constexpr Duration kCallTimeout = 2min;

using Changes = std::vector<pb::SyncPrincipals::Change>;

TimePoint get_call_deadline(const Context& context) {
  return std::min(context.get_deadline(kUnlimitedTimeout), Clock::now() + kCallTimeout);
}

Json describe_plan(const SyncPlan& plan) {
  Json rows = Json::array();
  const auto add_row = [&](std::string_view change, const auto& name, const std::string& detail) {
    rows.push_back({{"change", change}, {"name", name}, {"detail", detail}});
  };
  for (const SyncStep& step : plan.steps) add_row(step.action, step.name, step.detail);
  for (const auto& [group, members] : plan.memberships) {
    for (const std::string& user : members.removed_users) add_row("leave", user, group);
    for (const std::string& user : members.added_users) add_row("join", user, group);
  }
  return rows;
}

class SyncUsers : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_flag("--dry-run", is_dry_run_, "Only list the changes");
    arguments.add_flag("--adopt", options_.adopts,
                       "Link existing users and groups to the entries that have their names");
    arguments.add_optional("--max-removals", max_removal_count_,
                           "How many users may be disabled or renamed, plus memberships that may "
                           "end; default a tenth of the users and a fifth of the memberships");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const LdapConfig config, read_ldap_config(context.cell.config.root));
    // First, so that what this run reads is no older than what another one has stored.
    if (!is_dry_run_) {
      pb::SyncPrincipals::Request request;
      request.set_begins_sync(true);
      CO_TRY(co_await send_changes(context.cell, request));
    }
    CO_TRY(co_await update_principals(context.cell));
    CO_TRY_ASSIGN(const auto caller, co_await context.cell.location.read<pb::GetIdentity>(
                                         {}, get_call_deadline(context.cell)));
    options_.caller = PrincipalId{caller.user()};
    CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);  // libldap writes to closed connections.
    ThreadPool ldap_thread("ldap", 1);
    CO_TRY_ASSIGN(const LdapDirectory ldap,
                  co_await run_on_pool(context.cell.loop, ldap_thread,
                                       [&] { return read_ldap_directory(config); }));
    if (ldap.empty() || ldap.front().is_group) {
      co_return make_error(ErrorCode::kNotFound, "no entry below '{}' matches {}", config.user_base,
                           config.user_filter);
    }
    const SyncPlan plan = plan_sync(ldap, cell_, options_);
    problems_ = plan.problems;
    if (is_dry_run_) {
      print_result(describe_plan(plan), context.cell.options.prints_json);
      if (const Result<> size = check_plan_size(plan, max_removal_count_); !size)
        problems_.insert(problems_.begin(), size.error().message);
      print_problems();
      co_return {};
    }
    CO_TRY(check_plan_size(plan, max_removal_count_));
    Result<> result = co_await apply_plan(context, config, ldap, plan);
    if (!result && !has_changes_) co_return result;
    if (!result) problems_.insert(problems_.begin(), result.error().message);
    counts_["problem_count"] = problems_.size();
    print_result(counts_, context.cell.options.prints_json);
    if (problems_.empty()) co_return {};
    if (problems_.size() > 1) print_problems();
    co_return make_error(ErrorCode::kOutcomeUnknown, "problems: {}; the first: {}",
                         problems_.size(), problems_.front());
  }

  Task<Result<>> apply_plan(FileContext& context, const LdapConfig& config,
                            const LdapDirectory& ldap, const SyncPlan& plan) {
    Changes changes;
    std::set<int32_t> adopted_ids;
    for (const SyncStep& step : plan.steps) {
      changes.push_back(step.change);
      if (step.action == "adopt") adopted_ids.insert(step.change.id());
      if (step.action == "rename" && step.change.id() > 0) {
        CO_TRY(co_await record_partial_home(context.cell, *cell_.find_by_id(step.change.id()),
                                            changes.back()));
      }
    }
    CO_TRY_ASSIGN(const auto results, co_await apply_changes(context.cell, changes));
    for (size_t index = 0; index < results.size(); ++index) {
      const SyncStep& step = plan.steps[index];
      if (results[index].has_error()) {
        problems_.push_back(fmt::format("cannot {} {}: {}", step.action, step.name,
                                        results[index].error().message()));
      } else {
        add_count(kCountKeysByAction.at(step.action), 1);
      }
    }
    // A name must not denote another principal than the plan expected, so this plans again.
    CO_TRY(co_await update_principals(context.cell));
    const RosterChanges memberships =
        plan_sync(ldap, cell_, {.caller = options_.caller, .creates = false}).memberships;
    const std::vector groups(memberships.begin(), memberships.end());
    co_await run_concurrently(groups.size(), kConcurrency, [&](size_t index) {
      return change_members(context.cell, groups[index].first, groups[index].second);
    });
    CO_TRY(fencing_result_);

    CO_TRY_ASSIGN(const HomeSyncReport homes,
                  co_await sync_homes(context, config, cell_, adopted_ids, sync_id_));
    add_count("created_volume_count", homes.created_volume_count);
    std::ranges::copy(homes.problems, std::back_inserter(problems_));
    CO_TRY(co_await apply_changes(context.cell, homes.changes));
    co_return {};
  }

  Task<Result<>> update_principals(Context& context) {
    CO_TRY_ASSIGN(auto changes, co_await client::follow_principals(
                                    context.location, position_, 0s, get_call_deadline(context),
                                    client::Consistency::kLinearizable));
    position_ = changes.freshness();
    if (changes.is_full()) cell_ = {};
    for (pb::Principal& principal : *changes.mutable_principals()) cell_.put(std::move(principal));
    co_return {};
  }

  Task<Result<pb::SyncPrincipals::Reply>> send_changes(Context& context,
                                                       pb::SyncPrincipals::Request request) const {
    request.set_sync_id(sync_id_);
    auto reply =
        co_await context.location.write<pb::SyncPrincipals>(request, get_call_deadline(context));
    if (!reply && reply.error().code == ErrorCode::kUnsupported)
      co_return add_context(reply.error(), "upgrade every location server to 0.7.0 first");
    co_return reply;
  }

  Task<Result<std::vector<pb::PrincipalResult>>> apply_changes(Context& context,
                                                               const Changes& changes) {
    std::vector<pb::PrincipalResult> results;
    while (results.size() < changes.size()) {
      pb::SyncPrincipals::Request request;
      const auto begin = changes.begin() + std::ssize(results);
      request.mutable_changes()->Add(
          begin, begin + std::min<ptrdiff_t>(client::kLocationBatchSize, changes.end() - begin));
      CO_TRY_ASSIGN(const auto reply, co_await send_changes(context, request));
      has_changes_ = true;
      results.insert(results.end(), reply.results().begin(), reply.results().end());
    }
    co_return results;
  }

  Task<> change_members(Context& context, const std::string& group,
                        const MembershipChanges& changes) {
    const std::vector added_users(changes.added_users.begin(), changes.added_users.end());
    for (const bool adds : {false, true}) {
      for (std::span users = adds ? added_users : changes.removed_users;
           !users.empty() && fencing_result_;) {
        const auto batch = users.first(std::min(client::kLocationBatchSize, users.size()));
        users = users.subspan(batch.size());
        pb::ChangeGroupMembers::Request request;
        request.set_group(group);
        request.set_sync_id(sync_id_);
        (adds ? request.mutable_added_members() : request.mutable_removed_members())
            ->Add(batch.begin(), batch.end());
        const auto reply = co_await context.location.write<pb::ChangeGroupMembers>(
            request, get_call_deadline(context));
        if (reply) {
          add_count(adds ? "added_membership_count" : "removed_membership_count", batch.size());
        } else if (reply.error().code == ErrorCode::kFenced) {
          fencing_result_ = std::unexpected(reply.error());
        } else {
          problems_.push_back(fmt::format("the members of {}: {}", group, reply.error().message));
        }
      }
    }
  }

  void add_count(const std::string& key, size_t count) {
    counts_[key] = counts_[key].get<size_t>() + count;
    has_changes_ |= count > 0;
  }

  void print_problems() const {
    for (size_t index = 0; index < std::min(problems_.size(), kMaxPrintedProblemCount); ++index)
      fmt::print(stderr, "{}\n", escape_text(problems_[index]));
  }

  static inline const std::map<std::string, std::string> kCountKeysByAction = {
      {"create", "created_user_count"}, {"create-group", "created_group_count"},
      {"adopt", "adopted_count"},       {"rename", "renamed_count"},
      {"disable", "disabled_count"},    {"enable", "enabled_count"}};

  bool is_dry_run_ = false;
  std::optional<uint64_t> max_removal_count_;
  SyncOptions options_;
  const uint64_t sync_id_ = generate_random_id();
  Result<> fencing_result_;  // An error once a change of members has met a later run.
  auth::Directory cell_;
  pb::Freshness position_;  // Of `cell_`.
  bool has_changes_ = false;
  std::vector<std::string> problems_;
  Json counts_ = {
      {"created_user_count", 0}, {"created_group_count", 0},    {"created_volume_count", 0},
      {"adopted_count", 0},      {"renamed_count", 0},          {"disabled_count", 0},
      {"enabled_count", 0},      {"added_membership_count", 0}, {"removed_membership_count", 0}};
};

const Registration<SyncUsers> kSync("user sync",
                                    "Make users, groups and homes match the LDAP directory",
                                    "cellfs user sync --dry-run");

}  // namespace
}  // namespace cellfs::cli
