#include "client/write_behind/backlog.h"

#include <algorithm>

#include "auth/token.h"
#include "client/calls.h"
#include "client/coherence.h"
#include "client/open_files.h"
#include "client/write_behind/cached_state.h"

namespace cellfs::client {
namespace {

// Bounds the names that the overlay keeps for a directory that never leaves it.
constexpr uint64_t kMaxLeaseChangeCount = 262'144;
// For one mutation, of which each costs a round trip.
constexpr int kMaxMissCount = 16;
// A change must reach the server while the token is valid.
constexpr Duration kTokenExpiryLeadTime = 10s;

std::unexpected<Error> make_direct_error() {
  return std::unexpected(Error{.code = ErrorCode::kUnsupported, .message = "not local"});
}

// The file whose locks fence the request, or InodeId{}.
template <typename Request>
InodeId get_fenced_inode(const Request& request) {
  if constexpr (requires { request.name(); } || requires { request.source_name(); }) {
    return {};
  } else {
    return InodeId{request.inode()};
  }
}

}  // namespace

Backlog::Backlog(Client& client, ClientState& state, std::shared_ptr<VolumeState> volume)
    : client_(client), state_(state), volume_(std::move(volume)), timer_(state.loop) {}

// An action can end without a suspension, and then calls this again.
void Backlog::advance() {
  if (state_.is_closed() || std::exchange(is_advancing_, true)) return;
  while (true) {
    const TimePoint now = Clock::now();
    const auto action = lease_.take_action(now, !log_.is_empty() || pending_task_count_ > 0);
    if (!lease_.accepts_changes(now)) log_.request_flush();
    if (action == VolumeLease::Action::kAcquire) {
      state_.spawn_background(acquire_lease());
    } else if (action == VolumeLease::Action::kRenew) {
      state_.spawn_background(renew_lease());
    } else if (action == VolumeLease::Action::kRelease) {
      state_.spawn_background(release_lease());
    } else if (std::optional<ChangeLog::Batch> batch = log_.take_batch(now)) {
      state_.spawn_background(send_batch(*std::move(batch)));
    } else {
      break;
    }
  }
  is_advancing_ = false;
  const TimePoint time = std::min(lease_.get_wake_time(), log_.get_wake_time());
  schedule_advance(time);
}

void Backlog::schedule_advance(TimePoint time) {
  if (time >= timer_.get_expiry_time()) return;
  timer_.start_at(time, [this] {
    if (confirmation_ != nullptr && (lease_.is_recalled() || is_shut_down_))
      confirmation_->cancel();
    advance();
    notify_waiters();
  });
}

Task<Result<>> Backlog::await_progress(const CallOptions& options) {
  return await_result(state_, *volume_, progress_, options);
}

CallOptions Backlog::make_call_options(Cancellation& cancellation) const {
  return {.deadline = Clock::now() + kNoTimeout,
          .cancellation = &cancellation,
          .bypasses_backlog = true,
          .login_wait = LoginWait::kAfterExpiryOrLogout};
}

// Until the grant is acknowledged, mutations are direct.
Task<Result<>> Backlog::await_grant(const CallOptions& options) {
  state_.poll_token_file(Clock::now());
  if (!is_shut_down_ && lease_.may_acquire(Clock::now())) {
    lease_.request_acquisition();
    advance();
  }
  while (lease_.is_acquiring() && confirmation_ == nullptr)
    CO_TRY(co_await await_progress(options));
  co_return {};
}

// Later direct mutations are not awaited, because a stream of them would starve this one.
Task<Result<>> Backlog::await_local_turn(const CallOptions& options) {
  const uint64_t last_direct_mutation = direct_mutation_count_;
  while (true) {
    if (!lease_.accepts_changes(Clock::now())) co_return make_direct_error();
    const bool has_earlier_mutation =
        !direct_mutations_.empty() && *direct_mutations_.begin() <= last_direct_mutation;
    if (!has_earlier_mutation && !log_.is_full())
      co_return direct_mutations_.empty() ? Result<>() : make_direct_error();
    log_.request_flush();
    Task<Result<>> progress = await_progress(options);
    advance();
    CO_TRY(co_await std::move(progress));
  }
}

// No other client can take a lock during the volume's lease, so one that is valid now stays so.
bool Backlog::has_current_locks(const pb::MutationHeader& header, InodeId inode) const {
  const auto is_current = [&](InodeId file, std::optional<uint64_t> token) {
    if (!has_lock(*volume_, file)) return !token && get_lock_token(*volume_, file).has_value();
    const OpenFile open_file = client_.open_file(view_, file);
    const LockGrant& grant = Client::get_lock_grant(open_file);
    return !Client::is_lock_lost(open_file) && Clock::now() < grant.expiry &&
           token.value_or(grant.token) == grant.token;
  };
  return header.released_locks().empty() && is_current(inode, std::nullopt) &&
         std::ranges::all_of(header.required_lock_tokens(), [&](const auto& entry) {
           return is_current(InodeId{entry.first}, entry.second);
         });
}

// Returns false if the lease allows no further change.
bool Backlog::update_allowance() {
  const auto subtract = [](uint64_t limit, uint64_t count) {
    return limit - std::min(limit, count);
  };
  allowance_.available_bytes =
      subtract(volume_->available_bytes.value_or(0), log_.get_quota_byte_count());
  allowance_.available_files =
      subtract(available_files_.value_or(UINT64_MAX), log_.get_creation_count());
  allowance_.time_ns = std::max(allowance_.time_ns + 1, server_clock_.get_time_ns(Clock::now()));
  return view_ == volume_->view && has_usable_token();
}

bool Backlog::has_usable_token() {
  return server_clock_.get_time_ns(Clock::now()) <
             token_expiry_ns_ - kTokenExpiryLeadTime.count() &&
         state_.user == allowance_.user && state_.check_login();
}

void Backlog::add_change(LocalExecution& execution) {
  const TimePoint now = Clock::now();
  allowance_.version = execution.change.message.version();
  if (execution.change.message.has_create()) ++allowance_.next_inode;
  for (LocalStatus& status : execution.statuses) overlay_.set_status(std::move(status));
  if (const Change* change = log_.append_change(std::move(execution.change), now)) {
    overlay_.add_change(*change);
    --remaining_change_count_;
  }
  lease_.record_change(now);
  if (remaining_change_count_ == 0 || allowance_.next_inode == grant_.end_inode())
    lease_.surrender();
  advance();
}

template <typename Method>
Task<Result<typename Method::Reply>> Backlog::execute_locally(View view,
                                                              const Method::Request& request,
                                                              CallOptions options) {
  const uint64_t known_loss_count = known_loss_count_;
  CO_TRY(co_await await_grant(options));
  LocalExecution::Miss miss;
  for (int miss_count = 0; miss_count < kMaxMissCount; ++miss_count) {
    CO_TRY(co_await await_local_turn(options));
    CO_TRY(check_losses(known_loss_count));
    const InodeId inode = get_fenced_inode(request);
    if (view != view_ || !update_allowance() || !has_current_locks(request.header(), inode) ||
        std::ranges::binary_search(grant_.locked_inodes(), std::to_underlying(inode))) {
      break;
    }
    CachedState cached_state(state_, *volume_);
    LocalExecution execution(overlay_, cached_state, allowance_);
    Result<typename Method::Reply> reply = execution.execute_request(request);
    if (reply) {
      reply->mutable_header()->set_is_acknowledged(true);
      if (options.cancellation != nullptr) ++options.cancellation->mutation_count;
      add_change(execution);
    }
    if (reply || reply.error().code != ErrorCode::kWouldBlock) co_return reply;
    // The server has refused the callback.
    if (std::exchange(miss, execution.get_miss()) == execution.get_miss()) break;
    const bool is_loaded =
        miss.name
            ? (co_await client_.lookup_name(view_, miss.inode, *miss.name, options)).has_value()
            : (co_await client_.get_status(view_, miss.inode, options)).has_value();
    if (!is_loaded) break;
  }
  co_return make_direct_error();
}

#define INSTANTIATE_EXECUTION(Method)                                            \
  template Task<Result<pb::Method::Reply>> Backlog::execute_locally<pb::Method>( \
      View, const pb::Method::Request&, CallOptions)
INSTANTIATE_EXECUTION(CreateFile);
INSTANTIATE_EXECUTION(LinkFile);
INSTANTIATE_EXECUTION(RemoveFile);
INSTANTIATE_EXECUTION(RenameFile);
INSTANTIATE_EXECUTION(SetAttributes);
INSTANTIATE_EXECUTION(WriteFile);

uint64_t Backlog::begin_direct_mutation() {
  return *direct_mutations_.insert(direct_mutations_.end(), ++direct_mutation_count_);
}

// The timer lets the mutation's caller see its reply before the waiting changes.
void Backlog::end_direct_mutation(uint64_t mutation) {
  direct_mutations_.erase(mutation);
  if (!lease_.is_absent()) schedule_advance(Clock::now());
}

Result<> Backlog::check_losses(uint64_t known_loss_count) {
  if (known_loss_count == loss_count_) return {};
  known_loss_count_ = loss_count_;
  return std::unexpected(last_loss_);
}

// Between two leases the result stays true, so that no later change overtakes the write.
Task<Result<bool>> Backlog::prepare_write(InodeId file, CallOptions options) {
  const LocalStatus* local = overlay_.find_status(file);
  const CachedInode* cached = volume_->cache.peek_inode(file);
  if (local != nullptr ? local->attributes.link_count() == 0
                       : cached != nullptr && cached->attributes.link_count() == 0) {
    co_return false;
  }
  CO_TRY(co_await await_grant(options));
  co_return !lease_.is_backing_off(Clock::now()) && has_usable_token() &&
      !std::ranges::binary_search(grant_.locked_inodes(), std::to_underlying(file));
}

Task<Result<>> Backlog::drain_changes(CallOptions options) {
  const uint64_t end_index = log_.get_end_index();
  const uint64_t loss_count = loss_count_;
  log_.request_flush();
  if (!log_.is_empty()) advance();
  while (log_.get_first_index() < end_index) CO_TRY(co_await await_progress(options));
  if (loss_count_ != loss_count) co_return std::unexpected(last_loss_);
  co_return {};
}

Result<> Backlog::check_open_file(InodeId file) {
  const auto lost = lost_files_.find(file);
  if (lost == lost_files_.end()) return {};
  if (!lost->second.expired()) return std::unexpected(last_loss_);
  lost_files_.erase(lost);
  return {};
}

bool Backlog::is_overlay_current() const {
  return overlay_.is_empty() || Clock::now() < lease_.get_validity_end();
}

Task<Result<>> Backlog::await_current_overlay(CallOptions options) {
  while (!is_overlay_current()) CO_TRY(co_await await_progress(options));
  co_return {};
}

bool Backlog::serves_view(const View& view) const {
  return view.incarnation == 0 || view.incarnation == view_.incarnation;
}

TimePoint Backlog::get_cache_expiry() const {
  return std::min(lease_.get_validity_end(), client_.get_lease_expiry(view_.volume));
}

size_t Backlog::get_size() const {
  return log_.get_byte_count() + log_.get_end_index() - log_.get_first_index();
}

void Backlog::handle_recall() {
  lease_.handle_recall(Clock::now());
  surrender_lease();
}

// The timer continues, because the caller may be in the middle of an update of the cache.
void Backlog::surrender_lease() {
  if (lease_.is_absent()) return;
  lease_.surrender();
  schedule_advance(Clock::now());
}

Task<> Backlog::shut_down(Cancellation& cancellation) {
  is_shut_down_ = true;
  surrender_lease();
  while (!lease_.is_absent() && !cancellation.is_cancelled())
    std::ignore = co_await progress_.wait(state_.loop, {.cancellation = &cancellation});
  lease_calls_.cancel();
  while (!batch_cancellations_.empty())
    batch_cancellations_.extract(batch_cancellations_.begin()).mapped()->cancel();
  while (!lease_.is_absent()) std::ignore = co_await progress_.wait(state_.loop, {});
  timer_.cancel();
}

void Backlog::apply_lease_status(const pb::VolumeLeaseStatus& status, TimePoint send_time) {
  server_clock_.observe_reply(status.server_time_ns(), send_time, Clock::now());
  available_files_ =
      status.has_available_files() ? std::optional(status.available_files()) : std::nullopt;
  if (status.is_recalled()) lease_.handle_recall(Clock::now());
}

Task<Result<>> Backlog::send_acquisition() {
  CallOptions options = make_call_options(lease_calls_);
  options.login_wait = LoginWait::kNever;
  pb::AcquireVolumeLease::Request request;
  request.mutable_header()->set_reply_when_durable(true);
  const TimePoint send_time = Clock::now();
  view_ = volume_->view;
  CO_TRY_ASSIGN(auto grant,
                co_await client_.mutate<pb::AcquireVolumeLease>(view_, request, options));
  if (grant_.lease_token() == 0 || grant.foreign_version() != grant_.foreign_version())
    volume_->cache.invalidate_all(Clock::now());
  grant_ = std::move(grant);
  apply_lease_status(grant_.lease(), send_time);
  log_.start_lease(grant_.lease_token());
  allowance_ = {.user = state_.user,
                .is_administrator = grant_.is_administrator(),
                .version = grant_.volume_version(),
                .time_ns = grant_.lease().server_time_ns(),
                .next_inode = grant_.first_inode()};
  remaining_change_count_ = kMaxLeaseChangeCount;
  token_expiry_ns_ =
      auth::decode_token(state_.credentials.token).value_or(pb::TokenClaims()).expiry_time_ns();
  if (grant_.header().is_acknowledged()) co_return {};

  // A client that must confirm may first wait for a new callback, and so for this lease.
  Cancellation confirmation;
  if (lease_.is_recalled() || is_shut_down_) confirmation.cancel();
  confirmation_ = &confirmation;
  schedule_advance(Clock::now());  // Meanwhile, mutations are direct.
  options = make_call_options(confirmation);
  options.deadline = send_time + kInitialHoldDuration;
  const std::vector<InodeId> inodes = {kVolumeLeaseInode};
  if (!co_await client_.await_acknowledgement(view_, inodes, options)) lease_.surrender();
  confirmation_ = nullptr;
  co_return {};
}

Task<> Backlog::acquire_lease() {
  const TimePoint expiry = Clock::now() + kInitialHoldDuration;
  const Result<> result = co_await send_acquisition();
  lease_.finish_acquisition(result ? Result<TimePoint>(expiry) : std::unexpected(result.error()),
                            Clock::now());
  advance();
  notify_waiters();
}

Task<> Backlog::renew_lease() {
  const uint64_t token = grant_.lease_token();
  pb::RenewHolds::Request request;
  (*request.mutable_lock_tokens())[std::to_underlying(kVolumeLeaseInode)] = token;
  CallOptions options = state_.make_background_options(VolumeLease::kRenewalInterval);
  options.bypasses_backlog = true;
  const TimePoint send_time = Clock::now();
  const auto reply = co_await client_.read<pb::RenewHolds>(view_, request, options);
  const bool is_renewed =
      reply && reply->lost_lock_inodes().empty() && token == grant_.lease_token();
  lease_.finish_renewal(
      is_renewed ? std::optional(send_time + reply->hold_ms() * 1ms) : std::nullopt, Clock::now());
  advance();
}

// After a failure, the lease expires by itself.
Task<> Backlog::release_lease() {
  pb::ReleaseVolumeLease::Request request;
  request.set_lease_token(grant_.lease_token());
  std::ignore = co_await client_.mutate<pb::ReleaseVolumeLease>(view_, request,
                                                                make_call_options(lease_calls_));
  lease_.finish_release();
  notify_waiters();
}

Task<> Backlog::send_batch(ChangeLog::Batch batch) {
  Cancellation cancellation;
  if (lease_calls_.is_cancelled()) cancellation.cancel();
  batch_cancellations_[batch.first_index] = &cancellation;
  const TimePoint send_time = Clock::now();
  const auto reply = co_await client_.mutate_in_place<pb::ApplyChanges>(
      view_, batch.request, make_call_options(cancellation));
  batch_cancellations_.erase(batch.first_index);
  std::optional<ChangeLog::Batch> rest;
  if (reply) {
    if (const int count = static_cast<int>(reply->unapplied_change_count()); count > 0)
      rest = log_.split_batch(batch, batch.request.changes_size() - count);
    if (view_ == volume_->view) CachedState(state_, *volume_).store_contents(log_, batch, *reply);
    apply_lease_status(reply->lease(), send_time);
  } else {
    lease_.surrender();
    // They would wait for this one forever.
    while (!batch_cancellations_.empty() &&
           batch_cancellations_.rbegin()->first > batch.first_index)
      batch_cancellations_.extract(std::prev(batch_cancellations_.end())).mapped()->cancel();
  }
  log_.finish_batch(batch.first_index, reply ? Result<>() : std::unexpected(reply.error()),
                    Clock::now());
  retire_changes();
  if (std::optional<ChangeLog::Loss> loss = log_.take_loss())
    state_.spawn_background(report_loss(*std::move(loss)));
  if (rest) state_.spawn_background(send_batch(*std::move(rest)));
  advance();
  notify_waiters();
}

// From now on, only a callback protects what the observer has cached of these inodes.
void Backlog::retire_changes() {
  std::vector<InodeId> uncovered_inodes;
  while (const Change* change = log_.find_stored_change()) {
    overlay_.retire_change(*change, [&](const LocalStatus& status) {
      const InodeId inode{status.attributes.inode()};
      const CachedInode* cached = volume_->cache.peek_inode(inode);
      if (status.attributes.link_count() == 0) {
        if (cached != nullptr) volume_->cache.invalidate_inode(inode, Clock::now());
      } else if (cached == nullptr || !cached->has_callback()) {
        uncovered_inodes.push_back(inode);
      }
    });
    log_.pop_change();
  }
  for (const InodeId inode : uncovered_inodes) state_.spawn_background(invalidate_observer(inode));
}

// The observer can wait for an operation in another volume, but its results expire anyway.
Task<> Backlog::invalidate_observer(InodeId inode) {
  if (state_.options.observer == nullptr) co_return;
  ++pending_task_count_;
  const TimePoint expiry = std::max(Clock::now(), client_.get_lease_expiry(view_.volume));
  pb::Invalidation invalidation;
  invalidation.set_volume_id(std::to_underlying(view_.volume));
  invalidation.set_inode(std::to_underlying(inode));
  const SharedResult done;
  spawn_task(state_.options.observer->invalidate(std::move(invalidation)),
             [done] { done.set_result({}); });
  std::ignore = co_await done.wait(state_.loop, {.deadline = expiry});
  --pending_task_count_;
  advance();
}

Task<> Backlog::report_loss(ChangeLog::Loss loss) {
  ++pending_task_count_;
  ++loss_count_;
  last_loss_ = make_error(ErrorCode::kIo, "{} changes in volume {} were not stored: {}",
                          loss.changes.size(), volume_->location->name, loss.error.message)
                   .error();
  overlay_.clear();
  std::erase_if(lost_files_, [](const auto& entry) { return entry.second.expired(); });
  for (const Change& change : loss.changes) {
    for (const InodeId inode : change.inodes) {
      if (view_ == volume_->view && volume_->open_files.contains(inode))
        lost_files_[inode] = client_.open_file(view_, inode);
    }
  }
  // First, because it takes the paths from what the observer has cached.
  Task<> save =
      state_.options.save_lost_changes({view_, std::move(loss.changes), std::move(loss.error)});
  state_.spawn_background(end_callbacks(state_, *volume_));
  co_await std::move(save);
  --pending_task_count_;
  advance();
}

}  // namespace cellfs::client
