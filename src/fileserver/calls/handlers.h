// The three kinds of file call. `state` must outlive the server's threads.
#pragma once

#include "fileserver/calls/service_state.h"

namespace cellfs::fileserver {

void register_read_handlers(ServiceState& state, rpc::Server& server);      // read_call.cc
void register_mutation_handlers(ServiceState& state, rpc::Server& server);  // mutation_call.cc
void register_lease_handlers(ServiceState& state, rpc::Server& server);     // lease_calls.cc

// Call it first in a handler.
void prefetch_target(const ServiceState& state, const auto& request, bool is_mutation) {
  InodeId inode = kRootInode;
  if constexpr (requires { request.inode(); }) inode = InodeId{request.inode()};
  if constexpr (requires { request.directory(); }) inode = InodeId{request.directory()};
  state.volumes.prefetch_inode(VolumeId{request.header().view().volume_id()}, inode, is_mutation);
}

}  // namespace cellfs::fileserver
