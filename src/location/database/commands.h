// The writes of the database. One that returns an error has changed nothing. The RPC layer has
// checked the method's roles; these add the checks that depend on the object.
#pragma once

#include "location/database/database.h"
#include "proto/placement.pb.h"
#include "proto/standby.pb.h"

namespace cellfs::location {

struct Transaction {
  Database& database;
  const pb::Command& command;

  bool has_legacy_rules() const { return command.rule_version() == 0; }
  bool awaits_lost_entries() const { return command.rule_version() >= 2; }
  // Up to 0.4.1, a command could be logged with a higher version than some member's, and all then
  // applied the lower one. A replay must do so too.
  bool has_rule_version(uint32_t version) const {
    return command.rule_version() >= version &&
           (version <= 2 || get_common_rule_version(database) >= version);
  }
  bool has_planner() const { return has_rule_version(kPlannerRuleVersion); }
  bool has_role(pb::Role role) const { return (command.role_mask() >> role & 1U) != 0; }
  bool is_from_member() const { return has_role(pb::ROLE_LOCATION) && has_rule_version(6); }
  // Whether the caller is the user `id` or in the group `id`.
  bool is_caller(int32_t id) const {
    return id == command.user() ||
           std::ranges::binary_search(database.directory.list_groups(command.user()),
                                      PrincipalId{id});
  }
};

template <typename Method>
using Reply = Result<typename Method::Reply>;

Reply<pb::CreateVolumes> execute(const Transaction& transaction,
                                 const pb::CreateVolumes::Request& request);
Reply<pb::UpdateVolume> execute(const Transaction& transaction,
                                const pb::UpdateVolume::Request& request);
Reply<pb::ChangeTemporaryReplicas> execute(const Transaction& transaction,
                                           const pb::ChangeTemporaryReplicas::Request& request);
Reply<pb::AllocateIds> execute(const Transaction& transaction,
                               const pb::AllocateIds::Request& request);
Reply<pb::RemoveVolume> execute(const Transaction& transaction,
                                const pb::RemoveVolume::Request& request);
Reply<pb::UndeleteVolume> execute(const Transaction& transaction,
                                  const pb::UndeleteVolume::Request& request);
Reply<pb::StartJob> execute(const Transaction& transaction, const pb::StartJob::Request& request);
Reply<pb::CancelJob> execute(const Transaction& transaction, const pb::CancelJob::Request& request);
Reply<pb::ReportProgress> execute(const Transaction& transaction,
                                  const pb::ReportProgress::Request& request);
Reply<pb::RegisterServer> execute(const Transaction& transaction,
                                  const pb::RegisterServer::Request& request);
Reply<pb::RetireStore> execute(const Transaction& transaction,
                               const pb::RetireStore::Request& request);
Reply<pb::UpdateServer> execute(const Transaction& transaction,
                                const pb::UpdateServer::Request& request);
Reply<pb::ChangeMember> execute(const Transaction& transaction,
                                const pb::ChangeMember::Request& request);
Reply<pb::CreatePrincipals> execute(const Transaction& transaction,
                                    const pb::CreatePrincipals::Request& request);
Reply<pb::UpdatePrincipal> execute(const Transaction& transaction,
                                   const pb::UpdatePrincipal::Request& request);
Reply<pb::ChangeGroupMembers> execute(const Transaction& transaction,
                                      const pb::ChangeGroupMembers::Request& request);
Reply<pb::SyncPrincipals> execute(const Transaction& transaction,
                                  const pb::SyncPrincipals::Request& request);
Reply<pb::RecoverPrincipals> execute(const Transaction& transaction,
                                     const pb::RecoverPrincipals::Request& request);
Reply<pb::IssueTokens> execute(const Transaction& transaction,
                               const pb::IssueTokens::Request& request);
Reply<pb::IssueJobToken> execute(const Transaction& transaction,
                                 const pb::IssueJobToken::Request& request);
Reply<pb::InviteServer> execute(const Transaction& transaction,
                                const pb::InviteServer::Request& request);
Reply<pb::RevokeServer> execute(const Transaction& transaction,
                                const pb::RevokeServer::Request& request);
Reply<pb::UpdateTokenKeys> execute(const Transaction& transaction,
                                   const pb::UpdateTokenKeys::Request& request);
Reply<pb::ImportDatabase> execute(const Transaction& transaction,
                                  const pb::ImportDatabase::Request& request);
Reply<pb::SkipLostNumbers> execute(const Transaction& transaction,
                                   const pb::SkipLostNumbers::Request& request);
Reply<pb::SetStandby> execute(const Transaction& transaction,
                              const pb::SetStandby::Request& request);
Reply<pb::SetStandbyDefault> execute(const Transaction& transaction,
                                     const pb::SetStandbyDefault::Request& request);
Reply<pb::ProposeStandbyChanges> execute(const Transaction& transaction,
                                         const pb::ProposeStandbyChanges::Request& request);
Reply<pb::ApplyPlan> execute(const Transaction& transaction, const pb::ApplyPlan::Request& request);

template <typename... Methods>
struct MethodList {
  // Calls the generic lambda `visit` with each method as its template argument.
  static void visit_each(auto visit) { (visit.template operator()<Methods>(), ...); }
};

using WriteMethods =
    MethodList<pb::CreateVolumes, pb::UpdateVolume, pb::AllocateIds, pb::RemoveVolume,
               pb::UndeleteVolume, pb::StartJob, pb::CancelJob, pb::ReportProgress,
               pb::RegisterServer, pb::RetireStore, pb::UpdateServer, pb::ChangeMember,
               pb::CreatePrincipals, pb::UpdatePrincipal, pb::ChangeGroupMembers, pb::RevokeServer,
               pb::UpdateTokenKeys, pb::ImportDatabase, pb::SetStandby, pb::SetStandbyDefault,
               pb::ProposeStandbyChanges, pb::RecoverPrincipals, pb::SyncPrincipals>;
// Their replies hold claims. The member that received the call signs them, so no token is stored.
using SigningWriteMethods = MethodList<pb::IssueTokens, pb::IssueJobToken, pb::InviteServer>;
// Only members issue these, so no server has a handler for them.
using InternalWriteMethods =
    MethodList<pb::ChangeTemporaryReplicas, pb::ApplyPlan, pb::SkipLostNumbers>;

}  // namespace cellfs::location
