#include "client/open_files.h"

#include "client/coherence.h"
#include "client/prefetch.h"
#include "client/reads.h"
#include "client/views.h"

namespace cellfs::client {

struct OpenInode : std::enable_shared_from_this<OpenInode> {
  ~OpenInode();

  std::weak_ptr<ClientState> client;
  VolumeState* volume = nullptr;  // Null unless the file is in its open_files.
  View view;
  InodeId inode{};
  bool is_orphan = false;

  uint64_t lock_token = 0;
  TimePoint lock_expiry;  // The server keeps the locks at least until then.
  bool is_lock_lost = false;
  std::optional<SharedResult> pending_lock_call;
};

namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kHoldRenewalInterval = 5s;
constexpr Duration kInitialHoldDuration = 20s;
constexpr size_t kMaxClosedOrphansPerCall = 16384;
// SetLock is not interrupted for this long, so that a signal rarely leaves its outcome unknown.
constexpr Duration kLockInterruptDelay = 2s;
constexpr Duration kLockPollDuration = 20s;

OpenInode* find_open_file(const VolumeState& volume, InodeId inode) {
  const auto file = volume.open_files.find(inode);
  return file == volume.open_files.end() ? nullptr : file->second;
}

pb::RenewHolds::Request collect_holds(VolumeState& volume) {
  pb::RenewHolds::Request request;
  for (const auto& [inode, file] : volume.open_files) {
    if (file->is_orphan) request.add_open_orphans(std::to_underlying(inode));
    if (file->lock_token != 0 && !file->is_lock_lost) {
      (*request.mutable_lock_tokens())[std::to_underlying(inode)] = file->lock_token;
    }
  }
  // If the call fails, the server deletes these when their hold lapses.
  for (size_t count = 0; count < kMaxClosedOrphansPerCall && !volume.closed_orphans.empty();
       ++count) {
    request.add_closed_orphans(std::to_underlying(volume.closed_orphans.back()));
    volume.closed_orphans.pop_back();
  }
  return request;
}

Task<Result<>> renew_holds(ClientState& client, VolumeState& volume, CallOptions options) {
  const TimePoint start_time = Clock::now();
  pb::RenewHolds::Request request = collect_holds(volume);
  if (volume.view.kind == pb::VIEW_KIND_READ_WRITE && request.ByteSizeLong() == 0) co_return {};
  volume.hold_renewal_time = start_time;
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
  for (const auto& [inode, lock_token] : request.lock_tokens()) {
    OpenInode* file = find_open_file(volume, InodeId{inode});
    if (file == nullptr || file->lock_token != lock_token) continue;
    file->lock_expiry = std::max(file->lock_expiry, start_time + reply.hold_ms() * 1ms);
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

// A failure needs no handling: the next renewal repeats the call.
Task<> renew_holds_in_background(ClientState& client, VolumeState& volume) {
  std::ignore =
      co_await renew_holds(client, volume, client.make_background_options(kHoldRenewalInterval));
}

// A server keeps a file that another client removes only for those who have a callback on it.
void restore_callbacks(ClientState& client, VolumeState& volume) {
  std::vector<InodeId> inodes;
  for (const auto& [inode, file] : volume.open_files) {
    const CachedInode* cached = volume.cache.peek_inode(inode);
    const bool is_linked =
        cached != nullptr && cached->has_callback() && cached->attributes.link_count() > 0;
    if (!file->is_orphan && !is_linked) inodes.push_back(inode);
  }
  client.spawn_background(fetch_statuses(client, volume, std::move(inodes), 0));
}

// Returns when it must run again.
TimePoint maintain_volume(ClientState& client, VolumeState& volume, TimePoint now) {
  if (now >= volume.hold_renewal_time + kHoldRenewalInterval || !volume.closed_orphans.empty()) {
    client.spawn_background(renew_holds_in_background(client, volume));
  }
  if (volume.callback_server == nullptr || volume.open_files.empty()) return TimePoint::max();
  maintain_lease(client, *volume.callback_server, now);
  const TimePoint lease_expiry = volume.callback_server->lease.get_expiry();
  const bool was_reported = std::exchange(volume.has_reported_lease_expiry, now >= lease_expiry);
  if (now < lease_expiry) {
    restore_callbacks(client, volume);
    return lease_expiry;
  }
  if (!was_reported && client.options.observer != nullptr) {
    client.options.observer->handle_lease_expiry(volume.view.volume);
  }
  return TimePoint::max();
}

Task<> maintain_held_volumes(ClientState& client) {
  TimePoint next_time = Clock::now() + kMaintenanceInterval;
  while (!client.held_volumes.empty()) {
    co_await sleep_until(client.loop, next_time, &client.shutdown);
    if (client.is_closed()) break;
    std::erase_if(client.held_volumes, [](const VolumeState* volume) {
      return volume->open_files.empty() && volume->closed_orphans.empty();
    });
    const TimePoint now = Clock::now();
    next_time = now + kMaintenanceInterval;
    for (VolumeState* volume : client.held_volumes) {
      next_time = std::min(next_time, maintain_volume(client, *volume, now));
    }
  }
  client.is_renewing_holds = false;
}

void hold_volume(ClientState& client, VolumeState& volume) {
  client.held_volumes.insert(&volume);
  if (!std::exchange(client.is_renewing_holds, true)) {
    client.spawn_background(maintain_held_volumes(client));
  }
}

void forward_cancellation_later(rpc::Timer& timer, const CallOptions& options,
                                Cancellation& target) {
  timer.start_at(Clock::now() + kLockInterruptDelay, [&] {
    is_cancelled(options) ? target.cancel() : forward_cancellation_later(timer, options, target);
  });
}

// All attempts share one request ID. Under a new one, a repeated unlock would find that its first
// execution has ended the token, and report the lock as lost.
Task<Result<>> send_lock(Client& client, OpenInode& file, const pb::FileLock& lock,
                         const CallOptions& options) {
  pb::SetLock::Request request;
  request.set_inode(std::to_underlying(file.inode));
  *request.mutable_lock() = lock;
  request.mutable_header()->set_reply_when_durable(true);
  Cancellation cancellation;
  rpc::Timer timer(client.get_loop());
  forward_cancellation_later(timer, options, cancellation);
  const TimePoint start_time = Clock::now();
  const auto reply = co_await client.mutate<pb::SetLock>(
      file.view, request, {options.deadline, options.trace, &cancellation});
  if (!reply) {
    // The client no longer knows its locks on this file. Without renewals, they lapse.
    file.is_lock_lost |= reply.error().code == ErrorCode::kOutcomeUnknown && file.lock_token != 0;
    co_return std::unexpected(reply.error());
  }
  file.lock_token = reply->lock_token();
  if (lock.mode() != pb::LOCK_MODE_UNLOCKED) file.lock_expiry = start_time + kInitialHoldDuration;
  co_return {};
}

Task<Result<>> change_lock(Client& client, OpenInode& file, const pb::FileLock& lock,
                           const CallOptions& options) {
  while (file.pending_lock_call) {
    CO_TRY(co_await file.pending_lock_call->wait(client.get_loop(), options));
  }
  const bool is_unlock = lock.mode() == pb::LOCK_MODE_UNLOCKED;
  if (is_unlock && (file.lock_token == 0 || file.is_lock_lost)) co_return {};
  const SharedResult call = file.pending_lock_call.emplace();
  const Result<> result = co_await send_lock(client, file, lock, options);
  file.pending_lock_call.reset();
  call.set_result({});
  co_return result;
}

}  // namespace

OpenInode::~OpenInode() {
  if (client.expired() || volume == nullptr) return;
  volume->open_files.erase(inode);
  if (is_orphan) volume->closed_orphans.push_back(inode);
}

bool has_lock(const VolumeState& volume, InodeId inode) {
  const OpenInode* file = find_open_file(volume, inode);
  return file != nullptr && file->lock_token != 0;
}

Result<uint64_t> get_lock_token(const VolumeState& volume, InodeId inode) {
  const OpenInode* file = find_open_file(volume, inode);
  if (file == nullptr) return 0;
  if (!file->is_lock_lost) return file->lock_token;
  return make_error(ErrorCode::kLockLost, "the lock on inode {} of volume {} was lost",
                    std::to_underlying(inode), volume.location->name);
}

Task<Result<>> verify_lock(ClientState& client, VolumeState& volume, InodeId inode,
                           CallOptions options) {
  const OpenInode* file = find_open_file(volume, inode);
  if (file != nullptr && !file->is_lock_lost && Clock::now() >= file->lock_expiry) {
    CO_TRY(co_await renew_holds(client, volume, options));
  }
  CO_TRY(get_lock_token(volume, inode));
  co_return {};
}

Task<Result<>> await_lock_call(ClientState& client, const VolumeState& volume, InodeId inode,
                               CallOptions options) {
  const OpenInode* file = find_open_file(volume, inode);
  if (file == nullptr || !file->pending_lock_call) co_return {};
  co_return co_await file->pending_lock_call->wait(client.loop, options);
}

void mark_lock_lost(const VolumeState& volume, InodeId inode, uint64_t lock_token) {
  OpenInode* file = find_open_file(volume, inode);
  if (file != nullptr && lock_token != 0 && file->lock_token == lock_token) {
    file->is_lock_lost = true;
  }
}

void hold_orphan(ClientState& client, VolumeState& volume, const pb::Attributes& attributes) {
  if (attributes.inode() == 0 || attributes.link_count() > 0) return;
  if (OpenInode* file = find_open_file(volume, InodeId{attributes.inode()})) {
    file->is_orphan = true;
  } else {
    volume.closed_orphans.push_back(InodeId{attributes.inode()});
    hold_volume(client, volume);
  }
}

void hold_remote_orphan(ClientState& client, VolumeState& volume, InodeId inode) {
  OpenInode* file = find_open_file(volume, inode);
  if (file == nullptr || std::exchange(file->is_orphan, true)) return;
  client.spawn_background(renew_holds_in_background(client, volume));
}

void detach_open_files(VolumeState& volume) {
  for (const auto& [inode, file] : volume.open_files) file->volume = nullptr;
  volume.open_files.clear();
  volume.closed_orphans.clear();
}

OpenFile Client::open_file(const View& view, InodeId inode) {
  VolumeState& volume = get_volume(*state_, view);
  follow_location(*state_, volume);
  const bool is_held = view.kind != pb::VIEW_KIND_SNAPSHOT &&
                       check_incarnation(volume, view.incarnation).has_value();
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
    file->lock_token = reply.lock_token();
    // The reply may have waited for a lease, so part of the initial hold may have passed.
    file->lock_expiry = Clock::now() + kInitialHoldDuration / 2;
  }
  return file;
}

bool Client::is_lock_lost(const OpenFile& file) { return file->is_lock_lost; }

Task<Result<>> Client::set_lock(OpenFile file, pb::FileLock lock, bool waits, CallOptions options) {
  pb::TestLock::Request poll;
  poll.set_inode(std::to_underlying(file->inode));
  *poll.mutable_lock() = lock;
  poll.set_max_wait_ms(to_milliseconds(kLockPollDuration));
  while (true) {
    state_->set_default_deadline(options);
    const Result<> result = co_await change_lock(*this, *file, lock, options);
    if (result || result.error().code != ErrorCode::kLocked || !waits) co_return result;
    options.deadline = Clock::now() + kLockPollDuration + state_->options.timeout;
    CO_TRY(co_await read<pb::TestLock>(file->view, poll, options));
    options.deadline = {};
  }
}

}  // namespace cellfs::client
