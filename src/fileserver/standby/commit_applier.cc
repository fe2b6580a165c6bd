#include "fileserver/standby/commit_applier.h"

#include <string>
#include <utility>

#include "fileserver/standby/commit_shipper.h"
#include "sched/parameters.h"
#include "volume/mirrored_commit.h"

namespace cellfs::fileserver {
namespace {

// A run then starts without a permit, because a busy disk must not get the standby evicted.
constexpr Duration kMaxPermitWait = 500ms;
constexpr size_t kMinWorkerCommitBytes = 64 * kKiB;  // These would delay the loop's other commits.

// A volume's commits cannot be reordered by user, so each volume counts as one user.
sched::DiskAccountId make_disk_account(uint64_t volume_id) {
  return static_cast<sched::DiskAccountId>((uint64_t{1} << 32) + static_cast<uint32_t>(volume_id));
}

}  // namespace

// Replies when its last run has ended, on any thread.
struct CommitApplier::Batch {
  ~Batch() { call.send_reply(reply); }

  rpc::Call call;
  pb::ShipCommits::Request request;
  pb::ShipCommits::Reply reply = {};
};

// Its commits share a sync. Each succeeds only if all earlier ones did.
struct CommitApplier::Run : std::enable_shared_from_this<Run> {
  Run(std::shared_ptr<Batch> owner, int index, std::shared_ptr<Inflow> target)
      : batch(std::move(owner)),
        message(batch->request.runs(index)),
        error(*batch->reply.mutable_errors(index)),
        inflow(std::move(target)) {}
  ~Run() {
    if (durable_count == message.commits_size()) error.Clear();
  }

  void submit_commits() {
    for (int index = 0; index < message.commits_size(); ++index) {
      inflow->copy.volume->mutate(
          {.body = std::bind_front(&Run::apply_commit, this, index),
           .on_done = std::bind_front(&Run::finish_commit, shared_from_this()),
           .is_long_running = message.commits(index).size() >= kMinWorkerCommitBytes});
    }
  }

  Result<std::string> apply_commit(int index, volume::Transaction& transaction) const {
    const uint64_t sequence = message.first_sequence() + index;
    if (inflow->has_ended) return make_detached_error(message.volume_id());
    if (sequence <= inflow->applied_sequence) return {};
    pb::MirroredCommit commit;
    if (sequence != inflow->applied_sequence + 1 || !commit.ParseFromString(message.commits(index)))
      return make_error(ErrorCode::kInvalidArgument, "commit {} is malformed or out of order",
                        sequence);
    TRY(volume::apply_commit(transaction, commit));
    inflow->applied_sequence = sequence;
    return {};
  }

  void finish_commit(const Result<volume::Commit>& commit) {
    if (commit) {
      inflow->copy.partition->record_position(commit->position);
      ++durable_count;
    } else if (!has_failed.exchange(true)) {
      error = to_proto(commit.error());
    }
  }

  const std::shared_ptr<Batch> batch;
  const pb::ShipCommits::Run& message;
  pb::Error& error;
  const std::shared_ptr<Inflow> inflow;
  store::DiskQueue::PermitPtr permit;
  std::atomic<int> durable_count = 0;
  std::atomic<bool> has_failed = false;
};

std::unexpected<Error> make_detached_error(uint64_t volume_id) {
  return make_error(ErrorCode::kConflict, "the attachment of volume {} has ended", volume_id);
}

void CommitApplier::add_handler(rpc::Server& server) {
  server.add_handler<pb::ShipCommits>([this](rpc::Call call, pb::ShipCommits::Request request) {
    call.mark_parked();
    loop_.post([this, batch = std::make_shared<Batch>(std::move(call), std::move(request))] {
      apply_batch(batch);
    });
  });
}

void CommitApplier::begin_attachment(VolumeId id, uint64_t attachment_id, StoredCopy copy) {
  const std::scoped_lock lock(mutex_);
  inflows_[id] = std::make_shared<Inflow>(attachment_id, std::move(copy));
}

bool CommitApplier::end_attachment(VolumeId id) {
  const std::scoped_lock lock(mutex_);
  const auto ended = inflows_.extract(id);
  if (ended) ended.mapped()->has_ended = true;
  return !ended.empty();
}

std::shared_ptr<CommitApplier::Inflow> CommitApplier::find_inflow(const pb::ShipCommits::Run& run) {
  const std::scoped_lock lock(mutex_);
  const auto found = inflows_.find(VolumeId{run.volume_id()});
  const bool matches =
      found != inflows_.end() && found->second->attachment_id == run.attachment_id();
  return matches ? found->second : nullptr;
}

void CommitApplier::apply_batch(const std::shared_ptr<Batch>& batch) {
  while (batch->reply.errors_size() < batch->request.runs_size())
    *batch->reply.add_errors() = to_proto({.code = ErrorCode::kUnavailable});
  const TimePoint queue_time = Clock::now() - sched::kQueueTimeout;
  for (int index = 0; index < batch->request.runs_size(); ++index) {
    const pb::ShipCommits::Run& message = batch->request.runs(index);
    const auto run = std::make_shared<Run>(batch, index, find_inflow(message));
    if (!run->inflow || !run->inflow->copy.is_usable()) {
      run->finish_commit(make_detached_error(message.volume_id()));
      continue;
    }
    store::DiskDemand demand{make_disk_account(message.volume_id()), store::DiskDirection::kWrite};
    for (const std::string& commit : message.commits()) demand.byte_count += std::ssize(commit);
    store::DiskQueue& queue = run->inflow->copy.partition->get_storage().get_disk_queue();
    // A small run is only charged: light volumes share its reply, and its limit on batches.
    const Duration max_wait =
        std::cmp_greater(demand.byte_count, kMaxSmallRunBytes) ? kMaxPermitWait : 0s;
    queue.request_permit(demand, queue_time + max_wait, [this, run, &queue, demand](auto permit) {
      if (!permit) queue.charge_transfer(demand);
      run->permit = std::move(permit).value_or(nullptr);
      loop_.post([run] { run->submit_commits(); });
    });
  }
}

}  // namespace cellfs::fileserver
