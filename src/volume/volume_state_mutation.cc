// How a VolumeState runs, commits and publishes transactions.
#include "volume/change_set.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

// How many queued mutations a caller of mutate runs before it leaves the rest to a worker.
constexpr size_t kMaxInlineMutationCount = 8;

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
    mutation.on_done(std::unexpected(std::move(status).error()));
    return true;
  }

  ChangeSet changes(*this, latest_info_, mode);
  if (!is_stored_) changes.edit_metadata();
  Transaction transaction(changes);
  Result<std::string> result = mutation.body(transaction);
  if (!result) {
    if (result.error().code == ErrorCode::kWouldBlock && mode == ReadMode::kMemoryOnly)
      return false;
    complete_without_change(mutation, std::unexpected(std::move(result).error()));
  } else if (changes.is_empty() && !mutation.request) {
    complete_without_change(mutation, Commit{.result = *std::move(result)});
  } else {
    commit_changes(mutation, changes, *std::move(result));
  }
  return true;
}

// The outcome may depend on earlier transactions, so it waits until they are durable.
void VolumeState::complete_without_change(Mutation& mutation, Result<Commit> outcome) {
  if (outcome) outcome->info = latest_info_;
  auto complete = [on_done = std::move(mutation.on_done),
                   outcome = std::move(outcome)](const Result<uint64_t>& position) mutable {
    if (!position) return on_done(std::unexpected(position.error()));
    if (outcome) outcome->position = *position;
    on_done(std::move(outcome));
  };
  if (pending_commit_count_ == 0) return complete(get_store().get_durable_position());
  get_store().commit({}, id_, std::move(complete));
}

void VolumeState::commit_changes(Mutation& mutation, ChangeSet& changes, std::string result) {
  if (const auto& request = mutation.request) {
    pb::ExecutedRequest& record = changes.add_request_record();
    record.set_session_id(std::to_underlying(request->session));
    record.set_sequence(request->sequence);
    record.set_watermark(std::min(request->watermark, request->sequence));
    record.set_result(result);
  }
  auto [batch, publication] = changes.finish();
  latest_info_ = publication.info;
  is_stored_ = true;
  add_pending_nodes(publication);
  get_store().commit(
      std::move(batch), id_,
      [self = shared_from_this(), publication = std::move(publication), result = std::move(result),
       on_done = std::move(mutation.on_done)](const Result<uint64_t>& position) mutable {
        if (!position) return on_done(std::unexpected(position.error()));
        self->publish(publication);
        on_done(Commit{.result = std::move(result),
                       .position = *position,
                       .info = std::move(publication.info)});
        self->get_store().get_blob_reader().remove_from_cache(publication.replaced_blobs);
      });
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
  }
  durable_info_ = publication.info;
  --pending_commit_count_;
}

}  // namespace cellfs::volume
