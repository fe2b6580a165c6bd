// The calls of proto/maintenance.proto. Their state lives as long as the server.
#pragma once

#include "base/busy_error.h"
#include "fileserver/jobs/cancellation.h"
#include "fileserver/volumes/context.h"
#include "proto/maintenance.pb.h"

namespace cellfs::fileserver {

inline constexpr int kMaxBatchSize = 10'000;  // Volumes or labels in one call.

void add_audit_handlers(rpc::Server& server, Context& context);
void add_claim_handlers(rpc::Server& server, Context& context);
void add_listing_handlers(rpc::Server& server, Context& context);
void add_name_handlers(rpc::Server& server, Context& context);
void add_snapshot_handlers(rpc::Server& server, Context& context);
void add_owner_handlers(rpc::Server& server, Context& context);
void add_diff_handlers(rpc::Server& server, Context& context);
void add_dump_handlers(rpc::Server& server, Context& context);
void add_restore_handlers(rpc::Server& server, Context& context);
void add_revocation_handlers(rpc::Server& server, Context& context);
void add_check_handlers(rpc::Server& server, Context& context, bool allows_damage_injection);

// Acquires a claim that blocks mutations and ends with the caller's connection.
Task<Result<ClaimGrant>> acquire_tool_claim(Context& context, rpc::Call& call,
                                            const pb::AcquireClaim::Request& request);
// The claim lasts for one commit, and does not block users: the commit is ordered with theirs.
Task<Result<>> commit_under_claim(Context& context, ClaimRequest request,
                                  volume::TransactionHook body);
pb::Claim describe_claim(Context& context, const ClaimGrant& grant);

inline Result<> check_batch_size(int size) {
  if (size <= kMaxBatchSize) return {};
  return make_error(ErrorCode::kTooLarge, "the request has {} items, and the limit is {}", size,
                    kMaxBatchSize);
}

// Otherwise each batch of a tool would wait for its own timeout.
inline Result<> check_not_stalled(const StoredCopy& copy) {
  constexpr Duration kMaxWriteWait = 60s;
  if (!copy || copy.partition->get_storage().get_write_wait() < kMaxWriteWait) return {};
  return make_error(ErrorCode::kOffline, "store {:016x} has not completed a write for {} s",
                    copy.partition->get_store_id(), kMaxWriteWait / 1s);
}

// A primary that is cut off from its standby and the majority completes no commit, and may have
// been replaced. The delay exceeds the time in which a connected one evicts its standby.
inline Result<> check_not_isolated(const LocalVolume& local) {
  constexpr Duration kIsolationDelay = 3s;
  const auto& expiry = local.standby_lease_expiry;
  // One that has resigned on a stalled disk keeps its copy and its pending commits.
  if (!expiry && local.is_paired() && local.read_write.partition->is_stalled())
    return make_failover_error(local.id);
  if (!expiry || expiry->load() > Clock::now() - kIsolationDelay) return {};
  return make_failover_error(local.id);
}

// `task` continues after an interruption, so it must own what it uses.
template <typename T>
Task<Result<T>> run_unless_isolated(Context& context, uint64_t volume_id, Task<Result<T>> task) {
  CO_TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(volume_id));
  if (!local->standby_lease_expiry) co_return co_await std::move(task);
  co_return co_await run_interruptible(context.loop, std::move(task),
                                       [local] { return check_not_isolated(*local); });
}

inline Result<StoredCopy> find_online_copy(Context& context, uint64_t volume_id,
                                           bool is_replica = false) {
  TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(volume_id));
  return context.volumes.get_online_copy(*local, is_replica);
}

}  // namespace cellfs::fileserver
