#include "client/open_files.h"

#include <deque>
#include <list>
#include <tuple>
#include <utility>

#include "base/lock_delegation.h"
#include "client/coherence.h"
#include "client/prefetch.h"
#include "client/reads.h"
#include "client/views.h"
#include "client/write_behind/write_behind.h"

namespace cellfs::client {

struct OpenInode : std::enable_shared_from_this<OpenInode> {
  ~OpenInode();

  std::weak_ptr<ClientState> client;
  VolumeState* volume = nullptr;  // Null unless the file is in its open_files.
  View view;
  InodeId inode{};
  bool is_orphan = false;

  LockGrant grant;
  bool is_lock_lost = false;
  std::function<bool()> lock_loss_handler;
  std::function<void(bool)> recall_handler;
  std::optional<SharedResult> pending_lock_call;
  // Oldest first. Renewals cover all locks of the token, so one that failed must be repeated. The
  // locks that return a delegation count as unlocks.
  std::list<pb::FileLock> pending_unlocks;
  bool is_repeating_unlocks = false;
};

namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kHoldRenewalInterval = 5s;
constexpr int kMaxHoldsPerCall = 16384;  // In each list of pb::RenewHolds.
// SetLock is not interrupted for this long, so that a signal rarely leaves its outcome unknown.
constexpr Duration kLockInterruptDelay = 2s;
constexpr Duration kLockPollDuration = 20s;

OpenInode* find_open_file(const VolumeState& volume, InodeId inode) {
  const auto file = volume.open_files.find(inode);
  return file == volume.open_files.end() ? nullptr : file->second;
}

// Returns at least one request.
std::deque<pb::RenewHolds::Request> collect_holds(VolumeState& volume) {
  std::deque<pb::RenewHolds::Request> requests(1);
  for (const auto& [inode, file] : volume.open_files) {
    if (std::max(requests.back().open_orphans_size(), requests.back().lock_tokens_size()) ==
        kMaxHoldsPerCall) {
      requests.emplace_back();
    }
    pb::RenewHolds::Request& request = requests.back();
    if (file->is_orphan) request.add_open_orphans(std::to_underlying(inode));
    if (file->grant.token != 0 && !file->is_lock_lost) {
      (*request.mutable_lock_tokens())[std::to_underlying(inode)] = file->grant.token;
    }
  }
  // If the call fails, the server deletes these when their hold lapses.
  for (int count = 0; count < kMaxHoldsPerCall && !volume.closed_orphans.empty(); ++count) {
    const InodeId inode = volume.closed_orphans.back();
    const OpenInode* reopened = find_open_file(volume, inode);
    if (reopened == nullptr || !reopened->is_orphan)
      requests.front().add_closed_orphans(std::to_underlying(inode));
    volume.closed_orphans.pop_back();
  }
  return requests;
}

Task<Result<>> send_holds(ClientState& client, VolumeState& volume,
                          pb::RenewHolds::Request& request, const CallOptions& options) {
  const TimePoint start_time = Clock::now();
  pb::RenewHolds::Reply reply;
  const auto origin =
      co_await send_read<pb::RenewHolds>(client, volume, volume.view, request, reply, options);
  // A read can fail over to any copy, so all must retain the release.
  if (volume.view.kind == pb::VIEW_KIND_RELEASE && (!origin || reply.is_release_superseded()) &&
      !client.is_closed()) {
    send_to_all_copies(client, volume, rpc::get_declaration<pb::RenewHolds>(), request,
                       Clock::now() + kHoldRenewalInterval);
  }
  CO_TRY(origin);
  // The server looks locks up by user, so it tells a logged-out client nothing about them.
  if (!reply.lost_lock_inodes().empty() && client.is_logged_out()) {
    co_return make_error(ErrorCode::kAccessDenied, "locks cannot be renewed without a login");
  }
  for (const auto& [inode, lock_token] : request.lock_tokens()) {
    OpenInode* file = find_open_file(volume, InodeId{inode});
    if (file == nullptr || file->grant.token != lock_token) continue;
    file->grant.expiry = std::max(file->grant.expiry, start_time + reply.hold_ms() * 1ms);
  }
  for (const uint64_t inode : reply.lost_lock_inodes()) {
    // A concurrent unlock also ends the token. If it was lost instead, that call reports it.
    const OpenInode* file = find_open_file(volume, InodeId{inode});
    if (file != nullptr && !file->pending_lock_call) {
      mark_lock_lost(volume, InodeId{inode}, (*request.mutable_lock_tokens())[inode]);
    }
  }
  co_return {};
}

// Even without holds, the call tells a restarted or new server that this client uses the volume.
Task<Result<>> renew_holds(ClientState& client, VolumeState& volume, CallOptions options,
                           uint64_t answered_sequence = 0) {
  std::deque<pb::RenewHolds::Request> requests = collect_holds(volume);
  // The answer lets the server delete the queried orphans that it has not heard of.
  requests.back().set_answered_sequence(answered_sequence);
  volume.hold_renewal_time = Clock::now();
  for (pb::RenewHolds::Request& request : requests) {
    while (true) {
      const Result<> result = co_await send_holds(client, volume, request, options);
      if (result) break;
      if (!client.needs_login(result.error(), options.login_wait) ||
          Clock::now() >= options.deadline)
        co_return result;
      co_await sleep_until(client.loop, Clock::now() + kLoginPollInterval, options.cancellation);
    }
  }
  co_return {};
}

// A failure needs no handling: the next renewal repeats the call.
Task<> renew_holds_in_background(ClientState& client, VolumeState& volume,
                                 uint64_t answered_sequence = 0) {
  std::ignore = co_await renew_holds(
      client, volume, client.make_background_options(kHoldRenewalInterval), answered_sequence);
}

// Returns their quota at once, in one call for all that are closed in this turn of the loop.
Task<> report_closed_orphans(ClientState& client, VolumeState& volume) {
  co_await sleep_until(client.loop, Clock::now(), &client.shutdown);
  if (!volume.closed_orphans.empty()) co_await renew_holds_in_background(client, volume);
}

void maintain_volume(ClientState& client, VolumeState& volume, TimePoint now) {
  if (now >= volume.hold_renewal_time + kHoldRenewalInterval || !volume.closed_orphans.empty()) {
    client.spawn_background(renew_holds_in_background(client, volume));
  }
  if (volume.callback_server != nullptr && !volume.open_files.empty()) {
    maintain_lease(client, *volume.callback_server, now);
  }
}

Task<> maintain_held_volumes(ClientState& client) {
  while (!client.held_volumes.empty()) {
    co_await sleep_until(client.loop, Clock::now() + kMaintenanceInterval, &client.shutdown);
    if (client.is_closed()) break;
    std::erase_if(client.held_volumes, [](const VolumeState* volume) {
      return volume->open_files.empty() && volume->closed_orphans.empty();
    });
    const TimePoint now = Clock::now();
    for (VolumeState* volume : client.held_volumes) maintain_volume(client, *volume, now);
  }
  client.is_renewing_holds = false;
}

void hold_volume(ClientState& client, VolumeState& volume) {
  client.held_volumes.insert(&volume);
  if (!std::exchange(client.is_renewing_holds, true)) {
    client.spawn_background(maintain_held_volumes(client));
  }
}

void forward_cancellation_later(Timer& timer, const CallOptions& options, Cancellation& target) {
  timer.start_at(Clock::now() + kLockInterruptDelay, [&] {
    is_cancelled(options) ? target.cancel() : forward_cancellation_later(timer, options, target);
  });
}

// Returns false if another session has taken the locks.
Task<Result<bool>> renew_lock(Client& client, const OpenInode& file, uint64_t lock_token,
                              const CallOptions& options) {
  pb::RenewHolds::Request request;
  (*request.mutable_lock_tokens())[std::to_underlying(file.inode)] = lock_token;
  CO_TRY_ASSIGN(const auto reply,
                co_await client.read<pb::RenewHolds>(file.view, request, options));
  co_return reply.lost_lock_inodes_size() == 0;
}

pb::SetLock::Request make_lock_request(const pb::FileLock& lock) {
  pb::SetLock::Request request;
  *request.mutable_lock() = lock;
  return request;
}

// All attempts share one request ID. Under a new one, a repeated unlock would find that its first
// execution has ended the token, and report the lock as lost.
Task<Result<pb::SetLock::Reply>> send_lock(Client& client, OpenInode& file,
                                           pb::SetLock::Request request,
                                           const CallOptions& options) {
  request.set_inode(std::to_underlying(file.inode));
  request.mutable_header()->set_reply_when_durable(true);
  Cancellation cancellation;
  Timer timer(client.get_loop());
  forward_cancellation_later(timer, options, cancellation);
  TimePoint start_time = Clock::now();
  CallOptions call_options = options;
  call_options.cancellation = &cancellation;
  const auto reply = co_await client.mutate<pb::SetLock>(file.view, request, call_options);
  if (!reply) {
    // The client no longer knows its locks on this file. Without renewals, they lapse.
    file.is_lock_lost |= reply.error().code == ErrorCode::kOutcomeUnknown && file.grant.token != 0;
    co_return std::unexpected(reply.error());
  }
  const bool is_unlock = !file.pending_unlocks.empty();
  // The hold begins before the commit, and nothing renews a new token until its reply arrives.
  if (!is_unlock && file.grant.token == 0 &&
      Clock::now() >= start_time + kInitialHoldDuration / 2) {
    start_time = Clock::now();
    CO_TRY_ASSIGN(const bool is_held,
                  co_await renew_lock(client, file, reply->lock_token(), call_options));
    if (!is_held) co_return co_await send_lock(client, file, std::move(request), options);
  }
  // The locks may have been forgotten during a repeated unlock.
  if (!is_unlock || file.grant.token != 0) file.grant.token = reply->lock_token();
  if (is_unlock) co_return reply;
  file.grant.expiry = std::max(file.grant.expiry, start_time + kInitialHoldDuration);
  file.grant.attributes = reply->status().attributes();
  co_return reply;
}

Task<Result<>> send_pending_unlocks(Client& client, OpenInode& file, const CallOptions& options) {
  std::list<pb::FileLock>& unlocks = file.pending_unlocks;
  while (!unlocks.empty() && file.grant.token != 0 && !file.is_lock_lost) {
    pb::SetLock::Request request = make_lock_request(unlocks.front());
    auto end = std::next(unlocks.begin());
    for (; end != unlocks.end() && request.more_locks_size() < kMaxMoreLockCount; ++end)
      *request.add_more_locks() = *end;
    CO_TRY_ASSIGN(const auto reply, co_await send_lock(client, file, std::move(request), options));
    unlocks.erase(unlocks.begin(),
                  reply.has_applied_more_locks() ? end : std::next(unlocks.begin()));
  }
  unlocks.clear();
  co_return {};
}

struct LockCall {
  std::vector<pb::FileLock> unlocks = {};
  std::optional<pb::SetLock::Request> acquisition = {};
};

// Sends the pending unlocks, and then `lock_call`. The reply is that of the acquisition.
Task<Result<pb::SetLock::Reply>> change_lock(Client& client, OpenInode& file, LockCall lock_call,
                                             const CallOptions& options) {
  while (file.pending_lock_call) {
    CO_TRY(co_await file.pending_lock_call->wait(client.get_loop(), options));
  }
  std::ranges::move(lock_call.unlocks, std::back_inserter(file.pending_unlocks));
  const SharedResult call = file.pending_lock_call.emplace();
  Result<pb::SetLock::Reply> reply;
  if (const Result<> result = co_await send_pending_unlocks(client, file, options); !result) {
    reply = std::unexpected(result.error());
  } else if (lock_call.acquisition) {
    reply = co_await send_lock(client, file, *std::move(lock_call.acquisition), options);
  }
  file.pending_lock_call.reset();
  call.set_result({});
  co_return reply;
}

Task<> repeat_unlocks(Client& client, ClientState& state, std::weak_ptr<OpenInode> weak_file) {
  for (bool is_repeating = true; is_repeating;) {
    co_await sleep_until(state.loop, Clock::now() + kMaintenanceInterval, &state.shutdown);
    const OpenFile file = weak_file.lock();
    if (!file || file->volume == nullptr || state.is_closed()) break;
    const CallOptions options{.deadline = Clock::now() + kNoTimeout,
                              .cancellation = &state.shutdown};
    std::ignore = co_await change_lock(client, *file, {}, options);
    is_repeating = file->is_repeating_unlocks = !file->pending_unlocks.empty();
  }
}

Task<Result<pb::SetLock::Reply>> run_lock_call(Client& client, ClientState& state, OpenFile file,
                                               LockCall lock_call, CallOptions options) {
  state.set_default_deadline(options);
  auto reply = co_await change_lock(client, *file, std::move(lock_call), options);
  if (!file->pending_unlocks.empty() && !std::exchange(file->is_repeating_unlocks, true))
    state.spawn_background(repeat_unlocks(client, state, file));
  co_return reply;
}

}  // namespace

OpenInode::~OpenInode() {
  const std::shared_ptr<ClientState> state = client.lock();
  if (!state || volume == nullptr) return;
  volume->open_files.erase(inode);
  if (!is_orphan) return;
  volume->closed_orphans.push_back(inode);
  if (volume->closed_orphans.size() == 1 && !state->is_closed()) {
    state->spawn_background(report_closed_orphans(*state, *volume));
  }
}

bool has_lock(const VolumeState& volume, InodeId inode) {
  const OpenInode* file = find_open_file(volume, inode);
  return file != nullptr && file->grant.token != 0;
}

Result<uint64_t> get_lock_token(const VolumeState& volume, InodeId inode) {
  const OpenInode* file = find_open_file(volume, inode);
  if (file == nullptr) return 0;
  if (!file->is_lock_lost) return file->grant.token;
  return make_error(ErrorCode::kLockLost, "the lock on inode {} of volume {} was lost",
                    std::to_underlying(inode), volume.location->name);
}

Task<Result<>> verify_lock(ClientState& client, VolumeState& volume, InodeId inode,
                           CallOptions options) {
  const OpenInode* file = find_open_file(volume, inode);
  if (file != nullptr && !file->is_lock_lost && Clock::now() >= file->grant.expiry) {
    CO_TRY(co_await renew_holds(client, volume, options));
  }
  CO_TRY(get_lock_token(volume, inode));
  co_return {};
}

Task<Result<>> await_unlock_call(ClientState& client, const VolumeState& volume, InodeId inode,
                                 CallOptions options) {
  const OpenInode* file = find_open_file(volume, inode);
  if (file == nullptr || !file->pending_lock_call || file->pending_unlocks.empty()) co_return {};
  co_return co_await file->pending_lock_call->wait(client.loop, options);
}

void mark_lock_lost(const VolumeState& volume, InodeId inode, uint64_t lock_token) {
  OpenInode* file = find_open_file(volume, inode);
  if (file == nullptr || lock_token == 0 || file->grant.token != lock_token) return;
  if (!file->is_lock_lost && file->lock_loss_handler && file->lock_loss_handler()) {
    file->grant.token = 0;
  } else {
    file->is_lock_lost = true;
  }
}

void hold_orphan(ClientState& client, VolumeState& volume, InodeId inode) {
  OpenInode* file = find_open_file(volume, inode);
  if (file == nullptr || std::exchange(file->is_orphan, true)) return;
  client.spawn_background(renew_holds_in_background(client, volume));
}

void answer_open_file_query(ClientState& client, std::string_view payload) {
  const auto query = rpc::Channel::parse_payload<pb::QueryOpenFiles::Request>(payload);
  VolumeState* volume = query ? find_volume(client, {VolumeId{query->volume_id()}}) : nullptr;
  if (volume == nullptr || client.is_closed()) return;
  for (const uint64_t number : query->inodes()) {
    const InodeId inode{number};
    if (OpenInode* file = find_open_file(*volume, inode)) {
      file->is_orphan = true;
    } else if (volume->cache.peek_inode(inode) != nullptr) {
      volume->cache.invalidate_inode(inode, Clock::now());  // A later open must ask the server.
    }
  }
  client.spawn_background(renew_holds_in_background(client, *volume, query->sequence()));
}

void handle_lease_recall(ClientState& client, std::string_view payload) {
  const auto recall = rpc::Channel::parse_payload<pb::RecallLease::Request>(payload);
  VolumeState* volume = recall ? find_volume(client, {VolumeId{recall->volume_id()}}) : nullptr;
  if (volume == nullptr || client.is_closed()) return;
  if (recall->inode() == 0 && client.write_behind)
    return client.write_behind->handle_recall(volume->view.volume);
  const OpenInode* file = find_open_file(*volume, InodeId{recall->inode()});
  if (file != nullptr && file->recall_handler) file->recall_handler(recall->is_in_cycle());
}

void detach_open_files(VolumeState& volume) {
  for (const auto& [inode, file] : volume.open_files) file->volume = nullptr;
  volume.open_files.clear();
  volume.closed_orphans.clear();
}

OpenFile Client::open_file(const View& view, InodeId inode) {
  VolumeState& volume = get_volume(*state_, view);
  follow_location(*state_, volume);
  const bool is_held = check_incarnation(volume, view.incarnation).has_value();
  OpenInode* existing = is_held ? find_open_file(volume, inode) : nullptr;
  if (existing != nullptr) return existing->shared_from_this();
  auto file = std::make_shared<OpenInode>();
  file->client = state_;
  file->view = view;
  file->inode = inode;
  if (is_held) {
    file->volume = &volume;
    volume.open_files.emplace(inode, file.get());
    hold_volume(*state_, volume);
  }
  return file;
}

OpenFile Client::open_created_file(const View& view, const pb::CreateFile::Reply& reply) {
  const pb::Attributes& attributes = reply.child().attributes();
  OpenFile file = open_file(view, InodeId{attributes.inode()});
  file->is_orphan |= attributes.link_count() == 0;
  if (reply.lock_token() != 0) {
    file->grant.token = reply.lock_token();
    // The reply may have waited for a lease, so part of the initial hold may have passed.
    file->grant.expiry = Clock::now() + kInitialHoldDuration / 2;
  }
  return file;
}

bool Client::is_lock_lost(const OpenFile& file) { return file->is_lock_lost; }

const LockGrant& Client::get_lock_grant(const OpenFile& file) { return file->grant; }

void Client::set_recall_handler(const OpenFile& file, std::function<void(bool)> handler) {
  file->recall_handler = std::move(handler);
}

void Client::set_lock_loss_handler(const OpenFile& file, std::function<bool()> handler) {
  file->lock_loss_handler = std::move(handler);
}

void Client::forget_locks(const OpenFile& file) {
  file->grant.token = 0;
  file->is_lock_lost = false;
}

Task<Result<>> Client::set_lock(OpenFile file, pb::FileLock lock, bool waits, CallOptions options) {
  pb::TestLock::Request poll;
  poll.set_inode(std::to_underlying(file->inode));
  *poll.mutable_lock() = lock;
  poll.set_max_wait_ms(to_milliseconds(kLockPollDuration));
  const LockCall lock_call = lock.mode() == pb::LOCK_MODE_UNLOCKED
                                 ? LockCall{.unlocks = {lock}}
                                 : LockCall{.acquisition = make_lock_request(lock)};
  while (true) {
    const auto reply = co_await run_lock_call(*this, *state_, file, lock_call, options);
    if (reply) co_return {};
    if (reply.error().code != ErrorCode::kLocked || !waits)
      co_return std::unexpected(reply.error());
    options.deadline = Clock::now() + kLockPollDuration + state_->options.timeout;
    CO_TRY(co_await read<pb::TestLock>(file->view, poll, options));
    options.deadline = {};
  }
}

Task<Result<bool>> Client::request_lock_delegation(OpenFile file, pb::FileLock lock,
                                                   CallOptions options) {
  LockCall lock_call{.acquisition = make_lock_request(lock)};
  lock_call.acquisition->set_requests_delegation(true);
  CO_TRY_ASSIGN(const auto reply,
                co_await run_lock_call(*this, *state_, file, std::move(lock_call), options));
  co_return reply.is_delegated();
}

Task<Result<>> Client::return_lock_delegation(OpenFile file, std::vector<pb::FileLock> locks,
                                              CallOptions options) {
  LockCall lock_call{.unlocks = std::move(locks)};
  CO_TRY(co_await run_lock_call(*this, *state_, file, std::move(lock_call), options));
  co_return {};
}

}  // namespace cellfs::client
