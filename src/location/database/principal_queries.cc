#include "base/limits.h"
#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "location/database/queries.h"

namespace cellfs::location {
namespace {

constexpr size_t kMaxScannedCount = 1000;
constexpr size_t kPageBytes = 256 * kKiB;

bool may_inspect(const auth::Identity& caller, const pb::Principal& principal) {
  return caller.has_role(pb::ROLE_OPERATOR) || caller.user == PrincipalId{principal.id()} ||
         caller.matches_principal(PrincipalId{principal.owner()});
}

pb::Principal copy_for_caller(const auth::Identity& caller, const pb::Principal* principal) {
  if (!principal) return {};
  if (may_inspect(caller, *principal)) return *principal;
  pb::Principal summary;
  summary.set_id(principal->id());
  summary.set_name(principal->name());
  summary.set_owner(principal->owner());
  summary.set_is_removed(principal->is_removed());
  summary.set_origin(principal->origin());
  return summary;
}

}  // namespace

Reply<pb::LookupPrincipals> answer(const Query& query,
                                   const pb::LookupPrincipals::Request& request) {
  TRY(check_batch_size(request.names_size() + request.ids_size()));
  const auth::Directory& directory = query.database.directory;
  std::vector<const pb::Principal*> principals;
  for (const std::string& name : request.names())
    principals.push_back(directory.find_by_name(name));
  for (const int32_t id : request.ids()) principals.push_back(directory.find_by_id(id));
  pb::LookupPrincipals::Reply reply;
  size_t byte_count = 0;
  for (const pb::Principal* principal : principals) {
    byte_count +=
        (*reply.add_principals() = copy_for_caller(query.caller, principal)).ByteSizeLong();
    if (byte_count > kMaxFrameBytes / 2) {
      return make_error(ErrorCode::kTooLarge, "the {} records exceed one reply", principals.size());
    }
  }
  return reply;
}

Reply<pb::ListPrincipals> answer(const Query& query, const pb::ListPrincipals::Request& request) {
  const auth::Directory& directory = query.database.directory;
  const int32_t group_id = request.member_of();
  const pb::Principal* group = directory.find_by_id(group_id);
  if (group && !may_inspect(query.caller, *group) &&
      !query.caller.matches_principal(PrincipalId{group_id})) {
    return make_error(ErrorCode::kAccessDenied,
                      "only its owner, its members and operators can list group {}", group->name());
  }
  pb::ListPrincipals::Reply reply;
  const auto& ids = directory.get_ids_by_name();
  auto position = ids.upper_bound(request.after_name());
  for (size_t count = 0; position != ids.end() && count < kMaxScannedCount; ++position, ++count) {
    const pb::Principal* principal = directory.find_by_id(position->second);
    reply.set_last_scanned_name(principal->name());
    if (group_id != 0 ? find_element(principal->groups(), group_id) != nullptr
                      : may_inspect(query.caller, *principal)) {
      pb::Principal& listed = *reply.add_principals() = copy_for_caller(query.caller, principal);
      listed.clear_groups();
      listed.clear_revoked_tokens();
      listed.clear_job_tokens();
    }
  }
  reply.set_is_complete(position == ids.end());
  return reply;
}

Reply<pb::GetIdentity> answer(const Query& query, const pb::GetIdentity::Request& /*request*/) {
  pb::GetIdentity::Reply reply;
  reply.set_user(std::to_underlying(query.caller.user));
  reply.set_name(query.caller.name);
  for (const PrincipalId id : query.caller.groups) {
    if (const pb::Principal* group = query.database.directory.find_by_id(std::to_underlying(id))) {
      reply.add_groups(group->name());
    }
  }
  for (int role = pb::Role_MIN; role <= pb::Role_MAX; ++role) {
    if (query.caller.has_role(pb::Role(role))) reply.add_roles(pb::Role(role));
  }
  return reply;
}

bool has_event(const Database& database, const pb::FollowPrincipals::Request& request) {
  const auto start = get_follow_start(database, request.cell_incarnation(), request.after_index());
  const auto& ids = database.directory.get_ids_by_generation();
  return start &&
         (database.token_keys.generation() > *start || ids.upper_bound(*start) != ids.end());
}

Reply<pb::FollowPrincipals> answer(const Query& query,
                                   const pb::FollowPrincipals::Request& request) {
  const Database& database = query.database;
  TRY_ASSIGN(const uint64_t start,
             get_follow_start(database, request.cell_incarnation(), request.after_index()));
  pb::FollowPrincipals::Reply reply;
  reply.set_is_full(start == 0);
  if (database.token_keys.generation() > start) *reply.mutable_token_keys() = database.token_keys;
  const auto& ids = database.directory.get_ids_by_generation();
  size_t byte_count = 0;
  for (auto position = ids.upper_bound(start); position != ids.end(); ++position) {
    if (byte_count >= kPageBytes) {
      reply.set_has_more(true);
      reply.mutable_freshness()->set_applied_index(position->first - 1);
      break;
    }
    byte_count +=
        (*reply.add_principals() = *database.directory.find_by_id(position->second)).ByteSizeLong();
  }
  return reply;
}

Reply<pb::ListAuditRecords> answer(const Query& query,
                                   const pb::ListAuditRecords::Request& request) {
  const auto& records = query.database.audit_log.get_records();
  auto position = std::ranges::lower_bound(
      records, request.before_sequence() != 0 ? request.before_sequence() : UINT64_MAX, {},
      &pb::AuditRecord::sequence);
  pb::ListAuditRecords::Reply reply;
  for (size_t byte_count = 0; position != records.begin() && byte_count < kPageBytes;) {
    byte_count += (*reply.add_records() = *--position).ByteSizeLong();
  }
  return reply;
}

}  // namespace cellfs::location
