#include "fileserver/standby/commit_applier.h"

#include <string>
#include <utility>
#include <vector>

#include "sched/parameters.h"
#include "volume/mirrored_commit.h"

namespace cellfs::fileserver {
namespace {

// A heavy run then starts without a permit, because its users can no longer be refused. The wait
// has shrunk the primary's window by then.
constexpr Duration kMaxPermitWait = sched::kTargetMirrorDelay * 4 / 3;
// Larger runs would delay the loop's other work.
constexpr int64_t kMaxInlineRunBytes = 64 * kKiB;
constexpr int kMaxInlineCommitCount = 8;
constexpr size_t kMaxHeavyThreadCount = 4;  // Each applies about 40,000 small commits a second.

// A volume's commits cannot be reordered by user, so each volume counts as one user.
sched::DiskAccountId make_disk_account(uint64_t volume_id) {
  return static_cast<sched::DiskAccountId>((uint64_t{1} << 32) + static_cast<uint32_t>(volume_id));
}

// Without parsing `commit`: the fields are serialized in order.
bool has_changed_contents(std::string_view commit) {
  constexpr char kLengthDelimited = 2;
  return commit.starts_with(pb::MirroredCommit::kChangesFieldNumber << 3 | kLengthDelimited);
}

}  // namespace

// Replies when its last run has ended, on any thread.
struct CommitApplier::Batch {
  ~Batch() { call.send_reply(reply); }

  rpc::Call call;
  pb::ShipCommits::Request request;
  pb::ShipCommits::Reply reply = {};
};

// Its commits share a transaction where they can. `error` stays set until all are durable.
struct CommitApplier::Run : std::enable_shared_from_this<Run> {
  Run(std::shared_ptr<Batch> owner, int index, std::shared_ptr<Inflow> target, EventLoop& run_loop)
      : batch(std::move(owner)),
        loop(run_loop),
        message(batch->request.runs(index)),
        error(*batch->reply.mutable_errors(index)),
        inflow(std::move(target)),
        end_sequence(message.first_sequence() + message.commits_size()) {
    for (const std::string& commit : message.commits()) byte_count += std::ssize(commit);
  }

  void submit_transaction(bool is_continuation = false) {
    inflow->copy.volume->mutate(
        {.body = std::bind_front(&Run::apply_commits, this),
         .on_done = std::bind_front(&Run::finish_transaction, shared_from_this()),
         .is_long_running = is_continuation || byte_count > kMaxInlineRunBytes ||
                            message.commits_size() > kMaxInlineCommitCount,
         .is_heavy = batch->request.is_heavy(),
         .completion_loop = &loop});
  }

  Result<std::string> apply_commits(volume::Transaction& transaction) {
    if (inflow->has_ended) return make_detached_error(message.volume_id());
    next_sequence = inflow->applied_sequence + 1;
    if (next_sequence >= end_sequence) return {};
    if (next_sequence < message.first_sequence()) {
      return make_error(ErrorCode::kInvalidArgument, "commit {} is out of order: expected {}",
                        message.first_sequence(), next_sequence);
    }
    const std::vector<std::string_view> commits(
        message.commits().end() - static_cast<int>(end_sequence - next_sequence),
        message.commits().end());
    TRY_ASSIGN(const size_t count, volume::apply_commits(transaction, commits));
    inflow->applied_sequence += count;
    next_sequence += count;
    return {};
  }

  void finish_transaction(const Result<volume::Commit>& commit) {
    if (!commit) {
      error = to_proto(commit.error());
      return;
    }
    inflow->copy.partition->record_position(commit->position);
    next_sequence < end_sequence ? submit_transaction(/*is_continuation=*/true) : error.Clear();
  }

  const std::shared_ptr<Batch> batch;
  EventLoop& loop;
  const pb::ShipCommits::Run& message;
  pb::Error& error;
  const std::shared_ptr<Inflow> inflow;
  const uint64_t end_sequence;
  uint64_t next_sequence = 0;  // After the last transaction.
  int64_t byte_count = 0;
  store::DiskQueue::PermitPtr permit;
};

std::unexpected<Error> make_detached_error(uint64_t volume_id) {
  return make_error(ErrorCode::kConflict, "the attachment of volume {} has ended", volume_id);
}

CommitApplier::CommitApplier() {
  const size_t count = std::clamp<size_t>(get_cpu_count() / 3, 1, kMaxHeavyThreadCount);
  while (heavy_threads_.size() < count) heavy_threads_.emplace_back("heavy-apply");
}

void CommitApplier::add_handler(rpc::Server& server) {
  server.add_handler<pb::ShipCommits>(std::bind_front(&CommitApplier::receive_batch, this));
  server.add_handler<pb::ShipCommitsWithCredit>([this](rpc::Call call, auto request) {
    receive_batch(std::move(call), std::move(*request.mutable_batch()));
  });
}

void CommitApplier::receive_batch(rpc::Call call, pb::ShipCommits::Request request) {
  call.mark_parked();
  const auto batch = std::make_shared<Batch>(std::move(call), std::move(request));
  if (!batch->request.is_heavy()) return apply_batch(batch, batch->call.get_loop());
  EventLoop& loop = heavy_threads_[heavy_batch_count_++ % heavy_threads_.size()].get_loop();
  loop.post([this, batch, &loop] { apply_batch(batch, loop); });
}

void CommitApplier::begin_attachment(VolumeId id, uint64_t attachment_id, std::string primary,
                                     StoredCopy copy) {
  const std::scoped_lock lock(mutex_);
  inflows_[id] = std::make_shared<Inflow>(attachment_id, std::move(primary), std::move(copy));
}

bool CommitApplier::end_attachment(VolumeId id) {
  const std::scoped_lock lock(mutex_);
  const auto ended = inflows_.extract(id);
  if (ended) ended.mapped()->has_ended = true;
  return !ended.empty();
}

std::shared_ptr<CommitApplier::Inflow> CommitApplier::find_inflow(const std::string& caller,
                                                                  const pb::ShipCommits::Run& run) {
  const std::scoped_lock lock(mutex_);
  const auto found = inflows_.find(VolumeId{run.volume_id()});
  const bool matches = found != inflows_.end() &&
                       found->second->attachment_id == run.attachment_id() &&
                       found->second->primary == caller;
  return matches ? found->second : nullptr;
}

void CommitApplier::apply_batch(const std::shared_ptr<Batch>& batch, EventLoop& loop) {
  while (batch->reply.errors_size() < batch->request.runs_size())
    *batch->reply.add_errors() = to_proto({.code = ErrorCode::kUnavailable});
  const TimePoint queue_time = Clock::now() - sched::kQueueTimeout;
  for (int index = 0; index < batch->request.runs_size(); ++index) {
    const pb::ShipCommits::Run& message = batch->request.runs(index);
    const auto run = std::make_shared<Run>(
        batch, index, find_inflow(batch->call.get_identity().name, message), loop);
    if (!run->inflow || !run->inflow->copy.is_usable()) {
      run->finish_transaction(make_detached_error(message.volume_id()));
      continue;
    }
    // The servers' own commits, such as snapshots, are no sign of a user whom a fill must yield to.
    if (std::ranges::none_of(message.commits(), has_changed_contents)) {
      run->submit_transaction();
      continue;
    }
    // A primary before 0.6.0 marks no batch, and sends each large run alone.
    const bool is_heavy =
        batch->request.is_heavy() ||
        (batch->request.runs_size() == 1 &&
         std::cmp_greater(run->byte_count, volume::CommitMirror::kMaxLightBacklogBytes));
    const store::DiskDemand demand{make_disk_account(message.volume_id()),
                                   store::DiskDirection::kWrite, run->byte_count, is_heavy};
    store::DiskQueue& queue = run->inflow->copy.partition->get_storage().get_disk_queue();
    // A light run is only charged, because other volumes share its reply.
    const TimePoint time = queue_time + (is_heavy ? kMaxPermitWait : 0s);
    queue.request_permit(demand, time, [run, &queue, demand](auto permit) {
      if (!permit) queue.charge_transfer(demand);
      run->permit = std::move(permit).value_or(nullptr);
      if (run->permit && !run->permit->has_waited) return run->submit_transaction();
      run->loop.post([run] { run->submit_transaction(); });
    });
  }
}

}  // namespace cellfs::fileserver
