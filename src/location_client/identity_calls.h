// Users, groups and whole-database transfer, on top of LocationClient.
#pragma once

#include "location_client/location_client.h"
#include "proto/location_admin.pb.h"

namespace cellfs::client {

// kNotFound is final: a miss is confirmed by a linearizable read.
Task<Result<pb::Principal>> find_principal(LocationClient& location, std::string name,
                                           TimePoint deadline);

// The direct members of the group, or with ID 0 all users and groups that the caller may inspect.
Task<Result<std::vector<pb::Principal>>> list_principals(LocationClient& location, int32_t group_id,
                                                         Consistency consistency,
                                                         TimePoint deadline);

// Another account can have the name of a removed one, so that is shown as NAME#ID.
std::string format_principal(const pb::Principal& principal);

// For display: an ID that cannot be resolved, for any reason, is returned as a number.
Task<std::vector<std::string>> get_principal_names(LocationClient& location,
                                                   std::vector<int32_t> ids, TimePoint deadline);

// Creates any number of users and groups in batches, and returns one result for each, in order. An
// error after the first batch is kOutcomeUnknown.
Task<Result<std::vector<pb::PrincipalResult>>> create_principals(
    LocationClient& location, std::vector<pb::NewPrincipal> principals, TimePoint deadline);

// Also revokes the token's renewals.
Task<Result<>> revoke_token(LocationClient& location, pb::TokenClaims claims, TimePoint deadline);

// The changes after `position`, which is the freshness of the previous result, with all their
// pages.
Task<Result<pb::FollowPrincipals::Reply>> follow_principals(
    LocationClient& location, pb::Freshness position, Duration max_wait, TimePoint deadline,
    Consistency consistency = Consistency::kAnyMember);

// Reads page by page, from any member, so each record is as it was at some time during the call.
Task<Result<pb::DatabaseExport>> export_database(LocationClient& location, TimePoint deadline);

// Fills a new cell, whose file servers have registered, under a new incarnation. A volume keeps its
// ID, and its servers where they exist. It must then be restored (JOB_KIND_RESTORE) and released.
// It can be repeated after a failure.
Task<Result<>> import_database(LocationClient& location, pb::DatabaseExport database,
                               TimePoint deadline);

// The record's request as one line of text.
std::string describe_audited_request(const pb::AuditRecord& record);

}  // namespace cellfs::client
