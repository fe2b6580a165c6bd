// A member that was down while others were rolled back can have the only copy of a change.
#pragma once

#include "auth/record_authenticator.h"
#include "location/state_machine.h"

namespace cellfs::location {

// Waits until the sync site turns out to lack a change of `state_machine`. The member then returns
// its users, groups, keys and volume entries as file servers do after a vouch, sets its files
// aside, and exits, so that its next process fetches the database. The files of another cell stay.
Task<> repair_divergence(StateMachine& state_machine, const DataDirectory& directory,
                         std::string name, rpc::Credentials credentials,
                         auth::RecordAuthenticator authenticator);

}  // namespace cellfs::location
