// The path of a mutation: resolve the volume, take a commit permit, run the transaction, break
// callbacks once it is durable, and reply when the invalidations are confirmed. No thread waits.
#include "base/prefetch.h"
#include "fileserver/calls/handlers.h"
#include "fileserver/calls/mutations.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kCommitUnitBytes = 16 * kKiB;
constexpr Duration kCommitUnitCost = 20us;    // CPU time in the commit and compaction threads.
constexpr Duration kInvalidationCost = 25us;  // A notification, and the call that confirms it.
constexpr Duration kOrphanNoticeDuration = 2s;
constexpr uint64_t kMaxSerialUnitCount = 8;
constexpr Duration kMaxSerialGap = 4ms;
constexpr Duration kSerialPollDuration = 5ms;

// Recognizes a client that has this loop to itself and sends each mutation right after the last
// reply, as tar and rm do. Wake-ups are a large part of its time, so the server polls for it.
class SerialClientDetector {
 public:
  void record_commit(SessionId session) {
    session_ = session;
    commit_time_ = Clock::now();
  }

  // Returns whether the mutation continues a series.
  bool record_mutation(SessionId session) {
    return std::exchange(session_, std::nullopt) == session &&
           Clock::now() - commit_time_ < kMaxSerialGap;
  }

 private:
  std::optional<SessionId> session_;
  TimePoint commit_time_;
};

thread_local SerialClientDetector serial_client_detector;

class TransactionSource : public InodeSource {
 public:
  explicit TransactionSource(volume::Transaction& transaction) : transaction_(transaction) {}

  Result<volume::InodePtr> get_inode(InodeId inode) override {
    return transaction_.get_inode(inode);
  }
  Result<volume::AclPath> get_acl_path(InodeId directory) override {
    return transaction_.get_acl_path(directory);
  }
  PrincipalId get_volume_owner() override {
    return PrincipalId{transaction_.get_metadata().settings().owner()};
  }

 private:
  volume::Transaction& transaction_;
};

// One thread at a time uses it: each step hands it to the next.
class MutationCall : public std::enable_shared_from_this<MutationCall> {
 public:
  MutationCall(ServiceState& state, rpc::Call call)
      : state_(state), call_(std::move(call)), loop_(call_.get_loop()) {}
  virtual ~MutationCall() = default;

  void start(pb::MutationHeader header, size_t request_bytes);

 private:
  // Runs the method, which replaces the reply.
  virtual Result<> execute_method(MutationContext& context) = 0;
  virtual rpc::Message& get_reply() = 0;
  virtual pb::MutationReplyHeader& get_reply_header() = 0;
  virtual void release_request() = 0;

  ObjectKey make_key(InodeId inode) const { return {VolumeId{header_.view().volume_id()}, inode}; }
  VolumeId get_volume() const { return VolumeId{header_.view().volume_id()}; }

  void request_permit();
  void submit_transaction(rpc::FairSemaphore::Permit permit);
  Result<std::string> run_transaction(volume::Transaction& transaction);
  void end_deletion();
  void handle_failure(const Error& error);
  void prefetch_completion() const;
  void finish_commit(const volume::Commit& commit);
  Result<> restore_result(const std::string& stored_result);
  void fill_reply_header(const volume::Commit& commit);
  void hold_orphans(const SessionKey& session, Duration duration);
  void break_callbacks();
  void handle_acknowledgement(bool waited_for_expiry);

  ServiceState& state_;
  rpc::Call call_;
  rpc::EventLoop& loop_;
  pb::MutationHeader header_;
  uint64_t unit_count_ = 0;
  bool has_complete_credit_ = true;  // See OrphanCollector::is_searched.
  std::shared_ptr<Session> session_;
  CallbackTable::Grant grant_;
  ResolvedView view_;
  MutationEffects effects_;
  bool has_replied_ = false;
};

void MutationCall::start(pb::MutationHeader header, size_t request_bytes) {
  header_ = std::move(header);
  call_.set_volume(get_volume());
  if (header_.view().kind() != pb::VIEW_KIND_READ_WRITE) {
    return call_.send_error(
        make_error(ErrorCode::kReadOnly, "releases and snapshots are read-only").error());
  }
  session_ = header_.requests_callback() ? state_.open_session(call_) : state_.find_session(call_);
  if (session_) session_->update_options(header_.tracks_names(), header_.abandoned_sequence());
  unit_count_ = 1 + request_bytes / kCommitUnitBytes;
  request_permit();
}

void MutationCall::request_permit() {
  Result<ResolvedView> view = state_.volumes.resolve_view(header_.view());
  if (!view) return handle_failure(view.error());
  view_ = *std::move(view);
  if (header_.requests_callback()) {
    ReaderSource source(*view_.copy, volume::ReadMode::kMemoryOnly, volume::kLiveView);
    const AccessChecker access(call_.get_identity(), source);
    grant_ = state_.begin_call(session_, header_.view(), access, Clock::now());
    // A mount's kernel caches a new file without asking for its callback again.
    grant_.delays_other_writers =
        !header_.tracks_names() && state_.delays_other_writers(call_, get_volume());
  }
  state_.orphans.track_volume(get_volume());
  if (serial_client_detector.record_mutation(get_session_key(call_).session) &&
      unit_count_ <= kMaxSerialUnitCount) {
    const TimePoint poll_end_time = Clock::now() + kSerialPollDuration;
    loop_.poll_until(poll_end_time);
    view_.copy->partition->get_storage().poll_until(poll_end_time);
  }
  state_.get_queues(view_).commits.acquire(
      rpc::Demand::from_call(call_, unit_count_),
      [self = shared_from_this()](Result<rpc::FairSemaphore::Permit> permit) {
        permit ? self->submit_transaction(*std::move(permit))
               : self->call_.send_error(permit.error());
      });
}

void MutationCall::submit_transaction(rpc::FairSemaphore::Permit permit) {
  call_.add_cost(unit_count_ * kCommitUnitCost);
  volume::Mutation mutation;
  const SessionKey key = get_session_key(call_);
  if (key.session != SessionId{}) {
    // Two users who choose the same session ID must not get each other's results.
    const SessionId session{std::to_underlying(key.session) ^ static_cast<uint64_t>(key.user)
                                                                  << 32};
    mutation.request = {session, header_.sequence(), header_.watermark(), key.user};
  }
  mutation.body = [this](volume::Transaction& transaction) { return run_transaction(transaction); };
  // The rest runs on the call's loop, so that the commit thread does no work for any one user.
  mutation.on_done = [self = shared_from_this(),
                      permit = std::move(permit)](Result<volume::Commit> commit) mutable {
    permit = {};
    rpc::EventLoop& loop = self->loop_;
    loop.post([self = std::move(self), commit = std::move(commit)] {
      commit ? self->finish_commit(*commit) : self->handle_failure(commit.error());
    });
  };
  const volume::VolumePtr volume = view_.copy->volume;  // A retry can replace view_ meanwhile.
  volume->mutate(std::move(mutation));
}

Result<std::string> MutationCall::run_transaction(volume::Transaction& transaction) {
  end_deletion();  // Of a run that missed the cache.
  TRY(view_.check_writable());
  effects_ = {};
  if (const pb::VolumeSettings& settings = transaction.get_metadata().settings();
      settings.quota_bytes() != 0 || settings.quota_files() != 0) {
    has_complete_credit_ = state_.holds.get_remaining_grace(get_volume(), Clock::now()) == 0s ||
                           state_.orphans.is_searched(get_volume());
    transaction.add_quota_credit(state_.orphans.get_quota_credit(get_volume()));
  }
  TransactionSource source(transaction);
  AccessChecker access(call_.get_identity(), source);
  MutationContext context{
      transaction,    access, call_.get_identity(), header_,      get_session_key(call_),
      session_.get(), grant_, state_.callbacks,     state_.holds, effects_};
  if (const Result<> result = execute_method(context); !result) {
    return std::unexpected(access.redact_error(result.error()));
  }
  if (const auto& orphan = effects_.credited_orphan) {
    state_.orphans.add_quota_credit(make_key(orphan->first), orphan->second);
  }

  pb::MutationResult result;
  get_reply().SerializeToString(result.mutable_reply());
  result.mutable_changes()->Swap(&effects_.changes);
  std::string stored_result = result.SerializeAsString();
  result.mutable_changes()->Swap(&effects_.changes);
  return stored_result;
}

void MutationCall::end_deletion() {
  if (const auto file = std::exchange(effects_.deleted_file, std::nullopt)) {
    state_.callbacks.end_deletion(make_key(*file), Clock::now());
    state_.file_waiters.resume_waiters(make_key(*file));
  }
}

void MutationCall::handle_failure(const Error& error) {
  end_deletion();
  if (error.code == ErrorCode::kClaimed) {
    state_.volumes.wait_for_claim(get_volume(), [self = shared_from_this()](Result<> result) {
      result ? self->request_permit() : self->call_.send_error(result.error());
    });
  } else if (error.code == ErrorCode::kQuotaExceeded && !has_complete_credit_) {
    call_.send_error({.code = ErrorCode::kBusy, .message = "the volume's usage is being counted"});
  } else {
    call_.send_error(error);
  }
}

// Other calls have displaced this one from the CPU's cache during the sync.
void MutationCall::prefetch_completion() const {
  prefetch_shared_object(this);
  prefetch_shared_object(view_.copy.get());
  prefetch_object(&header_.view());
  for (const pb::FileStatus* status : effects_.statuses) prefetch_object(&status->attributes());
  for (const pb::Invalidation& change : effects_.changes) prefetch_object(&change);
  call_.prefetch_connection();
}

void MutationCall::finish_commit(const volume::Commit& commit) {
  prefetch_completion();
  end_deletion();
  release_request();
  serial_client_detector.record_commit(get_session_key(call_).session);
  if (commit.is_duplicate) {
    if (const Result<> result = restore_result(commit.result); !result)
      return call_.send_error(result.error());
  }
  fill_reply_header(commit);
  if (grant_.allows_callbacks) {
    const volume::Reader reader = view_.get_reader(volume::ReadMode::kMemoryOnly);
    const TimePoint now = Clock::now();
    for (pb::FileStatus* status : effects_.statuses)
      state_.grant_callback(grant_, get_volume(), reader, *status, now);
  }
  if (effects_.keeps_orphan) hold_orphans(get_session_key(call_), HoldTable::kHoldDuration);
  hold_orphans(HoldTable::kUnknownSession, HoldTable::kHoldDuration);
  if (effects_.relocked_file) state_.file_waiters.resume_waiters(make_key(*effects_.relocked_file));
  break_callbacks();
}

// A duplicate breaks callbacks again, because the first execution may not have done so yet.
Result<> MutationCall::restore_result(const std::string& stored_result) {
  pb::MutationResult result;
  if (!result.ParseFromString(stored_result) || !get_reply().ParseFromString(result.reply())) {
    return make_error(ErrorCode::kOutcomeUnknown, "sequence {} was used by another method",
                      header_.sequence());
  }
  effects_ = {.changes = std::move(*result.mutable_changes()), .keeps_orphan = true};
  return {};
}

void MutationCall::fill_reply_header(const volume::Commit& commit) {
  pb::MutationReplyHeader& header = get_reply_header();
  if (grant_.session) *header.mutable_lease() = grant_.lease;
  if (const uint64_t quota_bytes = commit.info.metadata->settings().quota_bytes()) {
    uint64_t used_bytes = commit.info.usage.used_bytes;
    used_bytes -= std::min(used_bytes, state_.orphans.get_quota_credit(get_volume()).byte_count);
    header.set_available_bytes(quota_bytes - std::min(quota_bytes, used_bytes));
  }
  view_.copy->partition->make_receipt(commit.position, *header.mutable_receipt());
}

void MutationCall::hold_orphans(const SessionKey& session, Duration duration) {
  for (const pb::Invalidation& change : effects_.changes) {
    if (change.is_orphan())
      state_.holds.add_orphan(make_key(InodeId{change.inode()}), session, Clock::now() + duration);
  }
}

void MutationCall::break_callbacks() {
  const PrincipalId user = call_.get_identity().user;
  const auto barrier = std::make_shared<Barrier>(
      [self = shared_from_this()](bool waited_for_expiry) {
        self->handle_acknowledgement(waited_for_expiry);
      },
      user);
  const Session* writer =
      session_ && !session_->has_abandoned(header_.sequence()) ? session_.get() : nullptr;
  const TimePoint now = Clock::now();
  state_.writers.record_mutation(get_volume(), user, now);
  bool is_outstanding = false;
  for (pb::Invalidation& change : effects_.changes) {
    const auto result = state_.callbacks.break_callbacks(make_key(InodeId{change.inode()}), change,
                                                         writer, barrier, now);
    call_.add_cost(result.invalidation_count * kInvalidationCost);
    is_outstanding |= result.is_outstanding;
  }
  if (!is_outstanding) return;
  has_replied_ = header_.reply_when_durable();
  has_replied_ ? call_.send_reply(get_reply()) : call_.mark_parked();
}

void MutationCall::handle_acknowledgement(bool waited_for_expiry) {
  for (const pb::Invalidation& change : effects_.changes) {
    const ObjectKey key = make_key(InodeId{change.inode()});
    if (change.is_orphan() && !waited_for_expiry &&
        !state_.callbacks.has_unnotified_mount(key, session_.get(), Clock::now())) {
      const TimePoint now = Clock::now();
      state_.holds.renew_orphan(
          key, HoldTable::kUnknownSession,
          now + state_.holds.get_remaining_grace(key.volume, now) + kOrphanNoticeDuration);
    }
  }
  if (has_replied_) return;
  get_reply_header().set_is_acknowledged(true);
  get_reply_header().set_waited_for_lease_expiry(waited_for_expiry);
  call_.send_reply(get_reply());
}

template <typename Method>
class MethodCall final : public MutationCall {
 public:
  MethodCall(ServiceState& state, rpc::Call call, Method::Request request)
      : MutationCall(state, std::move(call)), request_(std::move(request)) {}

 private:
  Result<> execute_method(MutationContext& context) override {
    reply_.Clear();
    return execute_call(context, *request_, reply_);
  }
  rpc::Message& get_reply() override { return reply_; }
  pb::MutationReplyHeader& get_reply_header() override { return *reply_.mutable_header(); }
  void release_request() override { request_.reset(); }

  std::optional<typename Method::Request> request_;
  Method::Reply reply_;
};

template <typename... Methods>
void add_handlers(ServiceState& state, rpc::Server& server) {
  (server.add_handler<Methods>([&state](rpc::Call call, Methods::Request request) {
    prefetch_target(state, request, /*is_mutation=*/true);
    pb::MutationHeader header = std::move(*request.mutable_header());
    const size_t request_bytes = request.ByteSizeLong();
    std::make_shared<MethodCall<Methods>>(state, std::move(call), std::move(request))
        ->start(std::move(header), request_bytes);
  }),
   ...);
}

}  // namespace

void register_mutation_handlers(ServiceState& state, rpc::Server& server) {
  add_handlers<pb::CreateFile, pb::WriteFile, pb::SetAttributes, pb::RemoveFile, pb::RenameFile,
               pb::LinkFile, pb::PunchHole, pb::SetAcl, pb::SetExtendedAttribute, pb::SetLock>(
      state, server);
}

}  // namespace cellfs::fileserver
