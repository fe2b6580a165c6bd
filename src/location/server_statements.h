// Checks what a file server states about itself and its volumes, before that reaches the log.
// Whoever has stolen its token must not get further volumes that way. See
// docs/operator/security.md.
#pragma once

#include "auth/record_authenticator.h"
#include "location/database/database.h"

namespace cellfs::location {

// Callers present their tokens at a server's addresses. So only a newly issued token can move the
// server to another host. Sets server.enrolment_time_ns.
Result<> check_registration(const Database& database, const auth::Identity& caller,
                            pb::ServerEntry& server);

// Makes the database ignore each returned entry that would change a volume's servers, name or
// owner, unless a member has given it to a file server. Removes the MACs.
void discard_forged_entries(const Database& database,
                            const auth::RecordAuthenticator& authenticator,
                            const auth::Identity& caller, pb::ReportProgress::Request& request);

// For an entry that a file server will cache.
void add_entry_mac(const Database& database, const auth::RecordAuthenticator& authenticator,
                   pb::VolumeEntry& entry);

}  // namespace cellfs::location
