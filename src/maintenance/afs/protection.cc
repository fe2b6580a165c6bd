#include "maintenance/afs/protection.h"

#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "auth/identity.h"
#include "location_client/identity_calls.h"

namespace cellfs::maintenance::afs {
namespace {

constexpr size_t kGroupConcurrency = 32;

bool is_built_in(int32_t id) {
  constexpr PrincipalId kIds[] = {auth::kAnyUserGroup, auth::kAuthenticatedUsersGroup,
                                  auth::kAdministratorsGroup, auth::kBackupGroup,
                                  auth::kAnonymousUser};
  return std::ranges::count(kIds, PrincipalId{id}) > 0;
}

Task<Result<>> fill_group(Tool& tool, const ProtectionDatabase& database, int32_t id) {
  const ProtectionEntry& group = database.at(id);
  for (size_t index = 0; index < group.members.size();) {
    pb::ChangeGroupMembers::Request request;
    request.set_group(group.name);
    for (const size_t end = std::min(index + client::kLocationBatchSize, group.members.size());
         index < end; ++index) {
      const auto member = database.find(group.members[index]);
      if (member != database.end()) request.add_added_members(member->second.name);
    }
    CO_TRY(
        co_await tool.get_location().write<pb::ChangeGroupMembers>(request, tool.get_deadline()));
  }
  if (is_built_in(id) || !database.contains(group.owner)) co_return {};
  pb::UpdatePrincipal::Request request;
  request.set_name(group.name);
  request.set_owner(database.at(group.owner).name);
  CO_TRY(co_await tool.get_location().write<pb::UpdatePrincipal>(request, tool.get_deadline()));
  co_return {};
}

Task<> fill_group_or_report(Tool& tool, const ProtectionDatabase& database, int32_t id,
                            ProtectionReport& report) {
  const Result<> filled = co_await fill_group(tool, database, id);
  if (!filled) report.problems.push_back(database.at(id).name + ": " + filled.error().message);
}

// A group that lacks a member would not deny that member what its negative ACL entries deny.
std::vector<std::string> describe_unlisted_members(const ProtectionDatabase& database) {
  std::vector<std::string> problems;
  for (const auto& [id, group] : database) {
    for (const int32_t member : group.members) {
      if (database.contains(member)) continue;
      problems.push_back(
          fmt::format("{}: member ID {} has no entry; run pt_util with -user", group.name, member));
    }
  }
  return problems;
}

void map_system_entries(ProtectionDatabase& database) {
  // cellfs has no such role, which matters only if somebody had it.
  std::erase_if(database, [](const auto& item) {
    return item.second.name == "system:ptsviewers" && item.second.members.empty();
  });
  // The first user of most OpenAFS cells is their administrator too, under whatever name.
  const int32_t first_user = std::to_underlying(auth::kInitialAdministrator);
  const auto administrators = database.find(std::to_underlying(auth::kAdministratorsGroup));
  if (administrators != database.end() &&
      std::erase(administrators->second.members, first_user) > 0) {
    database[first_user].name = "admin";
  }
}

// Removes the memberships that cellfs refuses or that would mean more here, and describes them.
void drop_unsupported_members(ProtectionDatabase& database, ProtectionReport& report) {
  for (auto& [id, group] : database) {
    const bool gives_role = PrincipalId{id} == auth::kBackupGroup;
    std::erase_if(group.members, [&](int32_t member) {
      if (!database.contains(member)) return false;
      const bool is_implicit = PrincipalId{member} == auth::kAnyUserGroup ||
                               PrincipalId{member} == auth::kAuthenticatedUsersGroup ||
                               PrincipalId{member} == auth::kAnonymousUser;
      if (!gives_role && !is_implicit) return false;
      report.problems.push_back(
          fmt::format("{}: member {} is left out, because {}", group.name, database.at(member).name,
                      gives_role ? "here this group can read and replace every volume"
                                 : "it cannot be in a group"));
      return true;
    });
  }
}

// Creates the entries `ids`, and returns those whose name or ID is taken or invalid.
Task<Result<std::vector<int32_t>>> create_entries(Tool& tool, const ProtectionDatabase& database,
                                                  std::vector<int32_t> ids, pb::IdOrigin origin,
                                                  ProtectionReport& report) {
  std::vector<pb::NewPrincipal> principals;
  for (const int32_t id : ids) {
    pb::NewPrincipal& principal = principals.emplace_back();
    principal.set_name(database.at(id).name);
    principal.set_id(id);
    principal.set_is_group(id < 0);
    principal.set_origin(origin);
  }
  CO_TRY_ASSIGN(const auto results, co_await client::create_principals(
                                        tool.get_location(), principals, tool.get_deadline()));
  std::vector<int32_t> failed_ids;
  for (size_t index = 0; index < results.size(); ++index) {
    const pb::NewPrincipal& principal = principals[index];
    if (results[index].error().code() == 0) {
      ++report.created_count;
    } else if (results[index].principal().id() != principal.id() ||
               results[index].principal().name() != principal.name()) {
      report.problems.push_back(fmt::format("{} (ID {}): {}", principal.name(), principal.id(),
                                            results[index].error().message()));
      failed_ids.push_back(principal.id());
    }
  }
  co_return failed_ids;
}

}  // namespace

Result<ProtectionDatabase> parse_protection_database(const std::string& text) {
  ProtectionDatabase database;
  std::istringstream lines(
      boost::replace_all_copy(boost::replace_all_copy(text, "\r\n", "\n"), "\r", "\n"));
  int32_t id = 0;
  size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    std::istringstream fields(line);
    std::string name;
    if (!(fields >> name)) continue;
    if (!line.starts_with(name)) {
      if (id >= 0 || !(fields >> database[id].members.emplace_back())) {
        return make_error(ErrorCode::kInvalidArgument,
                          "line {}: expected a member's NAME ID below a group", line_number);
      }
      continue;
    }
    std::string flags;
    int32_t owner = 0;
    if (!(fields >> flags >> id >> owner) || !flags.contains('/') || id == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: expected NAME FLAGS/QUOTA ID OWNER CREATOR", line_number);
    }
    if (database.try_emplace(id, name, owner).first->second.name != name) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: ID {} has two names", line_number,
                        id);
    }
  }
  if (database.empty())
    return make_error(ErrorCode::kInvalidArgument, "no user or group is listed");
  return database;
}

Task<Result<ProtectionReport>> import_protection_database(Tool& tool, ProtectionDatabase database,
                                                          bool allows_dotted_principals) {
  map_system_entries(database);
  ProtectionReport report{.problems = describe_unlisted_members(database)};
  drop_unsupported_members(database, report);
  const pb::IdOrigin origin =
      allows_dotted_principals ? pb::ID_ORIGIN_AFS_DOTTED : pb::ID_ORIGIN_AFS;
  std::vector<int32_t> ids;
  for (const auto& [id, entry] : database) {
    if (!is_built_in(id)) ids.push_back(id);
  }
  while (!ids.empty()) {
    CO_TRY_ASSIGN(const auto failed_ids,
                  co_await create_entries(tool, database, std::exchange(ids, {}), origin, report));
    for (const int32_t id : failed_ids) {
      // Without the group, its negative ACL entries would deny nothing.
      const std::string substitute_name = fmt::format("afs-group{}", id);
      if (id < 0 && std::exchange(database[id].name, substitute_name) != substitute_name) {
        ids.push_back(id);
      } else {
        database.erase(id);
      }
    }
  }
  std::vector<int32_t> group_ids;
  for (const auto& [id, entry] : database) {
    if (id < 0) group_ids.push_back(id);
  }
  co_await run_concurrently(group_ids.size(), kGroupConcurrency, [&](size_t index) {
    return fill_group_or_report(tool, database, group_ids[index], report);
  });
  co_return report;
}

}  // namespace cellfs::maintenance::afs
