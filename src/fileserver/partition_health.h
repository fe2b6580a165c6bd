// Withdraws the volumes of a served partition that fails, is retired or proves rolled back. Used
// only on the manager's loop.
#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

inline constexpr Duration kHealthCheckInterval = 100ms;

// Never returns. Also makes a retirement or a rollback durable.
Task<> watch_partition(Context& context, ServedPartition& partition);

// Repeats a retirement that the location database has committed, for a server that is cut off from
// it.
ReplyTask<pb::RetireStore> retire_store(Context& context, rpc::Call& call,
                                        pb::RetireStore::Request request);

}  // namespace cellfs::fileserver
