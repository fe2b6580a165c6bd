// How a VolumeState runs, commits and publishes transactions.
#include "base/busy_error.h"
#include "base/log.h"
#include "store/background_work.h"
#include "store/thread_usage.h"
#include "volume/change_set.h"
#include "volume/deferred_erasure.h"
#include "volume/mirrored_commit.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

// How many queued mutations a caller of mutate runs before it leaves the rest to a worker.
constexpr size_t kMaxInlineMutationCount = 8;

// Even a call that changes nothing logs its result, so every call waits for a lagging cleaner.
Result<> check_admission(store::Store& store, store::AccountId account) {
  TRY(store.get_disk_space().check_space(store::SpaceUse::kRemoval));
  return store.check_log_admission(account);
}

// A user's permit covers only the write, so the reads are charged afterwards.
Result<std::string> run_body(store::Store& store, Mutation& mutation, Transaction& transaction,
                             ReadMode mode) {
  if (mode == ReadMode::kMemoryOnly || !mutation.user) return mutation.body(transaction);
  const int64_t previous_bytes = store::read_thread_usage().read_bytes;
  Result<std::string> result = mutation.body(transaction);
  store.get_disk_queue().charge_transfer({static_cast<uint32_t>(*mutation.user),
                                          store::DiskDirection::kRead,
                                          store::read_thread_usage().read_bytes - previous_bytes});
  return result;
}

// A copy that another has replaced must report nothing that depends on an unconfirmed commit.
void guard_outcome(Mutation& mutation, std::shared_ptr<CommitMirror> mirror) {
  mutation.on_done = [mirror = std::move(mirror),
                      on_done = std::move(mutation.on_done)](Result<Commit> commit) mutable {
    if (!mirror->is_acknowledgeable())
      commit = make_error(ErrorCode::kOutcomeUnknown, "the volume has failed over");
    on_done(std::move(commit));
  };
}

}  // namespace

void VolumeState::mutate(Mutation mutation, ReadMode mode) {
  {
    const std::lock_guard lock(queue_mutex_);
    if (std::exchange(is_mutating_, true)) return queued_mutations_.push_back(std::move(mutation));
  }
  run_mutations(std::move(mutation), mode, kMaxInlineMutationCount);
}

void VolumeState::run_mutations(Mutation mutation, ReadMode mode, size_t max_count) {
  // A completion may drop the caller's reference.
  std::shared_ptr<VolumeState> self = shared_from_this();
  const store::NoWaitScope no_wait;  // The volume's other mutations wait for this thread.
  for (size_t count = 0; count < max_count; ++count) {
    if (!try_mutation(mutation, mode)) break;
    std::optional<Mutation> next = take_queued_mutation();
    if (!next) return;
    mutation = *std::move(next);
  }
  context_.workers.post([self = std::move(self), mutation = std::move(mutation)]() mutable {
    self->run_mutations(std::move(mutation), ReadMode::kBlocking, SIZE_MAX);
  });
}

std::optional<Mutation> VolumeState::take_queued_mutation() {
  const std::lock_guard lock(queue_mutex_);
  is_mutating_ = !queued_mutations_.empty();
  if (!is_mutating_) return std::nullopt;
  Mutation mutation = std::move(queued_mutations_.front());
  queued_mutations_.pop_front();
  return mutation;
}

bool VolumeState::try_mutation(Mutation& mutation, ReadMode mode) {
  if (mutation.is_long_running && mode == ReadMode::kMemoryOnly) return false;
  if (mirror_ && mirror_->is_drained()) {
    mirror_.reset();
    mirror_id_ = 0;
  }
  if (mutation.request) {
    auto earlier_result = context_.requests.find_result(*mutation.request);
    if (!earlier_result) {
      complete_without_change(mutation, std::unexpected(earlier_result.error()));
      return true;
    }
    if (*earlier_result) {
      complete_without_change(mutation, Commit{.result = **earlier_result, .is_duplicate = true});
      return true;
    }
  }
  if (is_removed) {
    complete_without_change(mutation, std::unexpected(check_view(kLiveView).error()));
    return true;
  }
  if (Result<> status = get_store().check_health(); !status) {
    // The route refuses calls only after the next health check. A standby may take over.
    if (mutation.user) status.error().code = ErrorCode::kOffline;
    mutation.on_done(std::unexpected(std::move(status).error()));
    return true;
  }

  // Maintenance waits in MutationGroup instead.
  if (mutation.user) {
    if (Result<> admission = check_admission(get_store(), get_account(mutation)); !admission) {
      mutation.on_done(std::unexpected(std::move(admission).error()));
      return true;
    }
    const SessionId session = mutation.request ? mutation.request->session : SessionId{};
    if (std::exchange(last_session_, session) != session)
      foreign_version_ = latest_info_.usage.version;
  }

  ChangeSet changes(*this, latest_info_, mode);
  if (!is_stored_) changes.edit_metadata();
  Transaction transaction(changes);
  Result<std::string> result = run_body(get_store(), mutation, transaction, mode);
  if (!result) {
    if (result.error().code == ErrorCode::kWouldBlock && mode == ReadMode::kMemoryOnly)
      return false;
    if (const std::optional<InodeId> file = find_blocking_file(result.error())) {
      if (mode == ReadMode::kMemoryOnly) return false;
      wait_for_erasure(std::move(mutation), *file);
      return true;
    }
    complete_without_change(mutation, std::unexpected(std::move(result).error()));
  } else if (changes.is_empty() && !mutation.request) {
    complete_without_change(mutation, Commit{.result = *std::move(result)});
  } else {
    commit_changes(mutation, changes, *std::move(result));
  }
  return true;
}

store::AccountId VolumeState::get_account(const Mutation& mutation) const {
  return mutation.user ? static_cast<uint32_t>(*mutation.user) : get_maintenance_account();
}

// The outcome may depend on earlier transactions, so it waits until they are durable.
void VolumeState::complete_without_change(Mutation& mutation, Result<Commit> outcome) {
  if (outcome) outcome->info = latest_info_;
  if (mirror_) guard_outcome(mutation, mirror_);
  auto complete = [on_done = std::move(mutation.on_done),
                   outcome = std::move(outcome)](const Result<uint64_t>& position) mutable {
    if (!position) return on_done(std::unexpected(position.error()));
    if (outcome) outcome->position = *position;
    on_done(std::move(outcome));
  };
  if (pending_commit_count_ == 0) return complete(get_store().get_durable_position());
  if (!mirror_) return submit_batch(mutation, {}, {}, std::move(complete));
  // Later commits wait behind it in the mirror, so they must share its loop. Otherwise a commit
  // after the mirror's end could be published before them.
  ++pending_commit_count_;
  submit_batch(mutation, {}, {},
               [self = shared_from_this(),
                complete = std::move(complete)](const Result<uint64_t>& position) mutable {
                 --self->pending_commit_count_;
                 complete(position);
               });
}

void VolumeState::commit_changes(Mutation& mutation, ChangeSet& changes, std::string result) {
  if (const auto& request = mutation.request) {
    pb::ExecutedRequest& record = changes.add_request_record();
    record.set_session_id(std::to_underlying(request->session));
    record.set_sequence(request->sequence);
    record.set_watermark(std::min(request->watermark, request->sequence));
    record.set_result(result);
    record.set_retention_end_ns(request->retention_end_ns);
  }
  std::string mirrored_commit;
  if (mirror_) {
    guard_outcome(mutation, mirror_);
    mirrored_commit = prepare_mirroring(changes);
  }
  auto [batch, publication] = changes.finish();
  get_store().charge_account(get_account(mutation), batch);
  const uint64_t logged_bytes = batch.get_logged_bytes();
  if (publication.info.metadata->epoch() != latest_info_.metadata->epoch())
    first_new_inode_ = InodeId{publication.info.usage.next_inode};
  latest_info_ = publication.info;
  is_stored_ = true;
  // The volume's commits must be published in order, so the pending ones share a loop.
  if (completion_loop_ == nullptr || pending_commit_count_ == 0)
    completion_loop_ = mutation.completion_loop;
  add_pending_nodes(publication);
  submit_batch(mutation, std::move(batch), std::move(mirrored_commit),
               [self = shared_from_this(), logged_bytes, publication = std::move(publication),
                result = std::move(result),
                on_done = std::move(mutation.on_done)](const Result<uint64_t>& position) mutable {
                 if (!position) return on_done(std::unexpected(position.error()));
                 self->publish(publication);
                 on_done(Commit{.result = std::move(result),
                                .position = *position,
                                .logged_bytes = logged_bytes,
                                .info = std::move(publication.info)});
                 self->get_store().get_blob_reader().remove_from_cache(publication.replaced_blobs);
               });
}

std::string VolumeState::prepare_mirroring(const ChangeSet& changes) {
  Result<std::string> commit = encode_commit(changes);
  if (commit) return *std::move(commit);
  log_warning("volume {}: {}", latest_info_.metadata->volume().name(), commit.error().message);
  mirror_->mark_failed();
  return {};
}

void VolumeState::submit_batch(Mutation& mutation, store::Batch batch, std::string mirrored_commit,
                               store::CommitCallback callback) {
  if (mirror_) {
    callback =
        mirror_->add_commit(std::move(mirrored_commit), std::move(callback), mutation.is_heavy);
  }
  if (mirror_ && mutation.on_mirror_wait) {
    callback = [on_wait = std::move(mutation.on_mirror_wait), on_synced = std::move(callback),
                logged_bytes = batch.get_logged_bytes()](const Result<uint64_t>& position) mutable {
      on_wait(logged_bytes);
      on_synced(position);
    };
  }
  batch.set_completion_loop(completion_loop_);
  if (mutation.is_heavy) batch.mark_heavy();
  get_store().commit(std::move(batch), id_, std::move(callback));
}

Result<> VolumeState::attach_mirror(std::shared_ptr<CommitMirror> mirror) {
  if (mirror_) return make_busy_error(10ms, "the volume's previous mirror has pending commits");
  mirror_ = std::move(mirror);
  mirror_id_ = mirror_->get_id();
  return {};
}

void VolumeState::add_pending_nodes(const Publication& publication) {
  ++pending_commit_count_;
  if (publication.changes_acl_paths) ++pending_acl_change_count_;
  const std::unique_lock lock(mutex_);
  for (const Publication::NodeChange& change : publication.live_nodes) {
    PendingNode& pending = pending_nodes_[change.key];
    if (pending.commit_count++ == 0) pending.durable = change.before;
    pending.latest = change.after;
  }
}

void VolumeState::advance_stamps(const Publication& publication) {
  for (const Publication::NodeChange& change : publication.live_nodes) ++get_stamp(change.key);
  for (const NodeKey key : publication.rewritten_history) ++get_stamp(key);
  if (durable_info_.metadata == publication.info.metadata) return;
  for (std::atomic<uint64_t>& stamp : stamps_) ++stamp;  // Snapshots or staging may have changed.
}

void VolumeState::publish(const Publication& publication) {
  prefetch_for_write(&mutex_);
  prefetch_object(this);
  for (const Publication::NodeChange& change : publication.live_nodes) {
    if (change.before) prefetch_shared_object(change.before.get());
    if (change.after) prefetch_shared_object(change.after.get());
    context_.node_cache.prefetch({id_, change.key});
  }
  const std::unique_lock lock(mutex_);
  advance_stamps(publication);
  if (publication.changes_acl_paths) {
    acl_stamp_ = ++last_serial_;
    --pending_acl_change_count_;
  }
  for (const Publication::NodeChange& change : publication.live_nodes) {
    if (RecordKeySet* const key_set = find_key_set(change.key))
      key_set->apply_change(change.key, change.after != nullptr);
    const auto pending = pending_nodes_.find(change.key);
    if (--pending->second.commit_count > 0) {
      pending->second.durable = change.after;
      continue;
    }
    pending_nodes_.erase(pending);
    add_to_cache({id_, change.key}, change.after);
    ++get_publication_count(change.key);
  }
  for (const NodeKey key : publication.rewritten_history) {
    for (const pb::Snapshot& snapshot : publication.info.metadata->snapshots()) {
      context_.node_cache.erase({id_, key, SnapshotId{snapshot.id()}});
    }
    ++get_publication_count(key);
  }
  for (const auto& volume : publication.removed_volumes) volume->is_removed = true;
  if (durable_info_.metadata != publication.info.metadata) {
    needs_collection = true;
    has_durable_staging_ = publication.info.metadata->has_staging();
    has_volume_lease = publication.info.metadata->has_volume_lease();
  }
  durable_info_ = publication.info;
  --pending_commit_count_;
}

}  // namespace cellfs::volume
