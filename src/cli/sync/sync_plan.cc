#include "cli/sync/sync_plan.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <unordered_set>

#include "base/names.h"

namespace cellfs::cli {
namespace {

constexpr size_t kMaxFormerNameStemBytes = 100;  // Leaves room for the suffix and "user.".
constexpr size_t kMinDrasticCount = 6;

std::string make_former_suffix(int32_t id) {
  return fmt::format(".former-{}", std::abs(int64_t{id}));
}

Result<> validate_name(const LdapPrincipal& entry) {
  if (entry.name.empty()) return make_error(ErrorCode::kInvalidArgument, "it has no name");
  // A colon marks system groups and users' own groups.
  TRY(validate_user_name(entry.name));
  if (entry.name == "system")
    return make_error(ErrorCode::kInvalidArgument, "the name system is reserved");
  return entry.is_group ? Result<>() : validate_volume_name("user." + entry.name);
}

class Planner {
 public:
  Planner(const LdapDirectory& ldap, const auth::Directory& cell, const SyncOptions& options)
      : ldap_(ldap), cell_(cell), options_(options), holders_(ldap.size()), has_name_(ldap.size()) {
    for (const auto& [name, id] : cell.get_ids_by_name()) {
      const pb::Principal* principal = cell.find_by_id(id);
      principals_by_lower_name_.emplace(boost::to_lower_copy(name), principal);
      if (principal->has_ldap()) linked_principals_.push_back(principal);
    }
  }

  SyncPlan make_plan() {
    find_holders();
    if (options_.adopts) adopt_principals();
    plan_disabling();
    assign_names();
    plan_renames();
    if (options_.creates) plan_creations();
    plan_enabling();
    plan_memberships();
    plan_.affected_user_count = affected_user_ids_.size();
    return std::move(plan_);
  }

 private:
  void add_problem(const LdapPrincipal& entry, std::string_view reason) {
    plan_.problems.push_back(fmt::format("'{}': {}", entry.dn, reason));
  }

  pb::SyncPrincipals::Change& add_step(const pb::Principal& principal, std::string action,
                                       std::string detail) {
    pb::SyncPrincipals::Change change = make_sync_change(principal);
    // An earlier step may have adopted it.
    if (const auto index = find_entry(principal))
      change.set_expected_entry_id(ldap_[*index].entry_id);
    return plan_.steps
        .emplace_back(std::move(action), principal.name(), std::move(detail), std::move(change))
        .change;
  }

  std::optional<size_t> find_entry(const pb::Principal& principal) const {
    const auto found = indexes_by_principal_.find(principal.id());
    return found == indexes_by_principal_.end() ? std::nullopt : std::optional(found->second);
  }

  void set_holder(size_t index, const pb::Principal& principal) {
    holders_[index] = &principal;
    indexes_by_principal_[principal.id()] = index;
  }

  void find_holders() {
    std::unordered_map<std::string_view, size_t> indexes_by_entry_id;
    for (size_t index = 0; index < ldap_.size(); ++index)
      indexes_by_entry_id[ldap_[index].entry_id] = index;
    for (const pb::Principal* principal : linked_principals_) {
      const auto found = indexes_by_entry_id.find(principal->ldap().entry_id());
      if (found != indexes_by_entry_id.end() &&
          ldap_[found->second].is_group == (principal->id() < 0)) {
        set_holder(found->second, *principal);
      }
    }
  }

  bool is_adoptable(const pb::Principal& principal, const LdapPrincipal& entry) const {
    const PrincipalId id{principal.id()};
    // One that a sync has disabled belongs to someone who has left.
    return validate_name(entry) && entry.is_group == (principal.id() < 0) &&
           !find_entry(principal) && !principal.ldap().is_disabled_by_sync() &&
           id != options_.caller && id != auth::kInitialAdministrator && id != auth::kAnonymousUser;
  }

  void adopt_principals() {
    std::unordered_map<std::string, size_t> entry_counts;
    for (const LdapPrincipal& entry : ldap_)
      entry_counts[entry.name + (entry.is_group ? ":" : "")]++;
    for (size_t index = 0; index < ldap_.size(); ++index) {
      const LdapPrincipal& entry = ldap_[index];
      const pb::Principal* principal = cell_.find_by_name(entry.name);
      if (holders_[index] || !principal || !is_adoptable(*principal, entry) ||
          entry_counts[entry.name + (entry.is_group ? ":" : "")] > 1) {
        continue;
      }
      add_step(*principal, "adopt", entry.dn).set_entry_id(entry.entry_id);
      if (!principal->has_ldap()) linked_principals_.push_back(principal);
      set_holder(index, *principal);
    }
  }

  void plan_disabling() {
    for (const pb::Principal* principal : linked_principals_) {
      if (principal->id() < 0 || principal->is_disabled()) continue;
      ++plan_.active_user_count;
      const std::optional<size_t> index = find_entry(*principal);
      if (index && !ldap_[*index].is_locked) continue;
      add_step(*principal, "disable", index ? "locked or expired" : "not in the directory")
          .set_is_disabled(true);
      affected_user_ids_.insert(principal->id());
    }
  }

  void assign_names() {
    std::map<std::string, std::vector<size_t>> claims_by_lower_name;
    for (size_t index = 0; index < ldap_.size(); ++index) {
      const LdapPrincipal& entry = ldap_[index];
      if (entry.is_locked && !holders_[index]) continue;
      const Result<> valid = validate_name(entry);
      if (valid) claims_by_lower_name[boost::to_lower_copy(entry.name)].push_back(index);
      if (!valid) add_problem(entry, valid.error().message);
    }
    for (auto& [lower_name, claims] : claims_by_lower_name) {
      const auto is_private_group = [&, user = claims.front()](size_t index) {
        return !ldap_[user].is_group && ldap_[index].is_group && !holders_[index] &&
               std::ranges::all_of(ldap_[index].members, [&](size_t id) { return id == user; });
      };
      std::erase_if(claims, is_private_group);
      assign_name(lower_name, claims);
    }
  }

  // `claims` are the entries that have the name, the users first.
  void assign_name(const std::string& lower_name, const std::vector<size_t>& claims) {
    std::vector<const pb::Principal*> occupants;
    for (auto [item, end] = principals_by_lower_name_.equal_range(lower_name); item != end; ++item)
      occupants.push_back(item->second);
    const auto is_occupant = [&](size_t index) {
      return std::ranges::count(occupants, holders_[index]) > 0;
    };
    const auto local = std::ranges::find_if(occupants, [&](const pb::Principal* principal) {
      return !principal->has_ldap() && !find_entry(*principal);
    });
    std::optional<size_t> winner;
    if (const auto keeper = std::ranges::find_if(claims, is_occupant); keeper != claims.end()) {
      winner = *keeper;
    } else if (local == occupants.end() &&
               (claims.size() == 1 || (!ldap_[claims[0]].is_group && ldap_[claims[1]].is_group))) {
      winner = claims.front();
      displaced_principals_.insert(displaced_principals_.end(), occupants.begin(), occupants.end());
    }
    for (const size_t index : claims) {
      has_name_[index] = index == winner;
      if (index == winner) continue;
      add_problem(
          ldap_[index],
          local == occupants.end()
              ? fmt::format("another entry has the name {} too", ldap_[index].name)
              : fmt::format("the cell's {} is not from the directory: rename or exclude the "
                            "entry, or run `cellfs user sync --adopt` if both are the same",
                            (*local)->name()));
    }
  }

  void add_rename(const pb::Principal& principal, const std::string& name) {
    add_step(principal, "rename", "to " + name).set_name(name);
    if (principal.id() > 0 && !principal.is_disabled()) affected_user_ids_.insert(principal.id());
  }

  void plan_renames() {
    for (const pb::Principal* principal : displaced_principals_)
      add_rename(*principal, make_former_name(principal->name(), principal->id()));
    for (size_t index = 0; index < ldap_.size(); ++index) {
      if (has_name_[index] && holders_[index] && holders_[index]->name() != ldap_[index].name)
        add_rename(*holders_[index], ldap_[index].name);
    }
  }

  // Given IDs come first, so that no automatic one takes them.
  void plan_creations() {
    for (const bool has_free_id : {true, false}) {
      for (size_t index = 0; index < ldap_.size(); ++index) {
        const LdapPrincipal& entry = ldap_[index];
        const bool is_id_taken = cell_.find_by_id(entry.uid_number) != nullptr;
        if (!has_name_[index] || holders_[index] ||
            has_free_id != (entry.uid_number > 0 && !is_id_taken)) {
          continue;
        }
        SyncStep& step = plan_.steps.emplace_back(entry.is_group ? "create-group" : "create",
                                                  entry.name, entry.dn);
        if (is_id_taken) step.detail += fmt::format("; uidNumber {} is taken", entry.uid_number);
        step.change.set_entry_id(entry.entry_id);
        step.change.set_name(entry.name);
        step.change.set_is_group(entry.is_group);
        step.change.set_preferred_id(entry.uid_number);
      }
    }
  }

  void plan_enabling() {
    for (size_t index = 0; index < ldap_.size(); ++index) {
      const pb::Principal* user = holders_[index];
      if (user && user->ldap().is_disabled_by_sync() && !ldap_[index].is_locked && has_name_[index])
        add_step(*user, "enable", ldap_[index].dn).set_is_disabled(false);
    }
  }

  // Null if the entry has no principal, and gets none.
  const std::string* find_name(size_t index) const {
    if (holders_[index]) return &holders_[index]->name();
    return options_.creates && has_name_[index] ? &ldap_[index].name : nullptr;
  }

  bool gives_role(const pb::Principal& group) const {
    return std::ranges::any_of(cell_.list_groups(group.id()), [](PrincipalId id) {
      return id == auth::kAdministratorsGroup || id == auth::kOperatorsGroup ||
             id == auth::kBackupGroup;
    });
  }

  void plan_memberships() {
    std::unordered_map<int32_t, std::unordered_set<size_t>> kept_members_by_group;
    for (const pb::Principal* user : linked_principals_) {
      if (user->id() < 0) continue;
      const std::optional<size_t> user_index = find_entry(*user);
      for (const int32_t group_id : user->groups()) {
        const pb::Principal* group = cell_.find_by_id(group_id);
        if (!group || group->is_removed() || (!group->has_ldap() && !find_entry(*group))) continue;
        const std::optional<size_t> group_index = find_entry(*group);
        plan_.membership_count += user_index.has_value();
        if (user_index && group_index &&
            std::ranges::binary_search(ldap_[*group_index].members, *user_index)) {
          kept_members_by_group[group_id].insert(*user_index);
        } else {
          plan_.memberships[group->name()].removed_users.push_back(user->name());
          plan_.ended_membership_count += user_index.has_value();
        }
      }
    }
    for (size_t index = 0; index < ldap_.size(); ++index) {
      if (ldap_[index].is_group && find_name(index))
        plan_additions(index, kept_members_by_group[holders_[index] ? holders_[index]->id() : 0]);
    }
  }

  void plan_additions(size_t group_index, const std::unordered_set<size_t>& kept_members) {
    std::set<std::string> names;
    for (const size_t index : ldap_[group_index].members) {
      if (!kept_members.contains(index) && find_name(index)) names.insert(*find_name(index));
    }
    if (names.empty()) return;
    if (holders_[group_index] && gives_role(*holders_[group_index])) {
      return add_problem(ldap_[group_index],
                         fmt::format("a sync cannot add {} to {}, because a system group gives its "
                                     "members a role: use `cellfs group add`",
                                     *names.begin(), *find_name(group_index)));
    }
    plan_.memberships[*find_name(group_index)].added_users.merge(names);
  }

  const LdapDirectory& ldap_;
  const auth::Directory& cell_;
  const SyncOptions& options_;
  // For each entry: its principal or null, and whether that has or gets the entry's name.
  std::vector<const pb::Principal*> holders_;
  std::vector<bool> has_name_;
  std::unordered_map<int32_t, size_t> indexes_by_principal_;
  std::multimap<std::string, const pb::Principal*> principals_by_lower_name_;
  std::vector<const pb::Principal*> linked_principals_;
  std::vector<const pb::Principal*> displaced_principals_;
  std::unordered_set<int32_t> affected_user_ids_;
  SyncPlan plan_;
};

}  // namespace

SyncPlan plan_sync(const LdapDirectory& ldap, const auth::Directory& cell,
                   const SyncOptions& options) {
  return Planner(ldap, cell, options).make_plan();
}

Result<> check_plan_size(const SyncPlan& plan, std::optional<uint64_t> max_removal_count) {
  const auto is_drastic = [](size_t count, size_t total_count, size_t divisor) {
    return (count >= kMinDrasticCount && count > total_count / divisor) ||
           (count > 1 && count == total_count);
  };
  const size_t removal_count = plan.affected_user_count + plan.ended_membership_count;
  if (max_removal_count ? removal_count <= *max_removal_count
                        : !is_drastic(plan.affected_user_count, plan.active_user_count, 10) &&
                              !is_drastic(plan.ended_membership_count, plan.membership_count, 5)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the sync would disable or rename {} of {} users and end {} of {} memberships, "
                    "so it changed nothing: check `cellfs user sync --dry-run`, and pass "
                    "--max-removals {} if the directory is right",
                    plan.affected_user_count, plan.active_user_count, plan.ended_membership_count,
                    plan.membership_count, removal_count);
}

std::string make_former_name(const std::string& name, int32_t id) {
  return name.substr(0, kMaxFormerNameStemBytes) + make_former_suffix(id);
}

bool has_former_name(const pb::Principal& principal) {
  return principal.name().ends_with(make_former_suffix(principal.id()));
}

pb::SyncPrincipals::Change make_sync_change(const pb::Principal& principal) {
  pb::SyncPrincipals::Change change;
  change.set_id(principal.id());
  change.set_expected_entry_id(principal.ldap().entry_id());
  return change;
}

}  // namespace cellfs::cli
