// Prefetching of what a program used at its last start.
//
// The files and directories that a client uses without a pause form a trace. The disk cache keeps,
// for every 16th of them, the ones that followed. So no program has to be identified, and two
// programs that load the same library share that part of their history.
#pragma once

#include "client/state.h"

namespace cellfs::client {

// Before every lookup in a directory, listing of it or read of a file. Acts only at the first.
void record_use(ClientState& client, VolumeState& volume, InodeId inode);

}  // namespace cellfs::client
