// The reads of the database. The server fills in the rest of each reply's freshness.
#pragma once

#include "location/database/commands.h"

namespace cellfs::location {

struct Query {
  const Database& database;
  const auth::Identity& caller;
};

Reply<pb::LookupVolume> answer(const Query& query, const pb::LookupVolume::Request& request);
Reply<pb::ListVolumes> answer(const Query& query, const pb::ListVolumes::Request& request);
Reply<pb::ListServers> answer(const Query& query, const pb::ListServers::Request& request);
Reply<pb::ListJobs> answer(const Query& query, const pb::ListJobs::Request& request);
Reply<pb::WatchJobs> answer(const Query& query, const pb::WatchJobs::Request& request);
Reply<pb::FollowVolumes> answer(const Query& query, const pb::FollowVolumes::Request& request);
Reply<pb::ConfirmMajority> answer(const Query& query, const pb::ConfirmMajority::Request& request);
Reply<pb::ListAuditRecords> answer(const Query& query,
                                   const pb::ListAuditRecords::Request& request);
Reply<pb::LookupPrincipals> answer(const Query& query,
                                   const pb::LookupPrincipals::Request& request);
Reply<pb::ListPrincipals> answer(const Query& query, const pb::ListPrincipals::Request& request);
Reply<pb::GetIdentity> answer(const Query& query, const pb::GetIdentity::Request& request);
Reply<pb::FollowPrincipals> answer(const Query& query,
                                   const pb::FollowPrincipals::Request& request);

// Whether a long poll has the event that it waits for.
bool has_event(const Database& database, const pb::WatchJobs::Request& request);
bool has_event(const Database& database, const pb::FollowVolumes::Request& request);
bool has_event(const Database& database, const pb::FollowPrincipals::Request& request);

// The generation after which a follower needs the changes: 0 if it needs everything. kUnavailable
// if the follower is ahead of this member.
Result<uint64_t> get_follow_start(const Database& database, uint64_t cell_incarnation,
                                  uint64_t after_index);

using ReadMethods =
    MethodList<pb::LookupVolume, pb::ListVolumes, pb::ListServers, pb::ListJobs, pb::WatchJobs,
               pb::FollowVolumes, pb::ConfirmMajority, pb::ListAuditRecords, pb::LookupPrincipals,
               pb::ListPrincipals, pb::GetIdentity, pb::FollowPrincipals>;

}  // namespace cellfs::location
