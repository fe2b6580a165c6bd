// The three kinds of file call. `state` must outlive the server's threads.
#pragma once

#include "fileserver/calls/service_state.h"

namespace cellfs::fileserver {

void register_read_handlers(ServiceState& state, rpc::Server& server);      // read_call.cc
void register_mutation_handlers(ServiceState& state, rpc::Server& server);  // mutation_call.cc
void register_lease_handlers(ServiceState& state, rpc::Server& server);     // lease_calls.cc

}  // namespace cellfs::fileserver
