// Mutations: request IDs, and rules 5 and 6 of proto/file.proto.
#include "base/busy_error.h"
#include "client/calls.h"
#include "client/coherence.h"
#include "client/disk_cache.h"
#include "client/open_files.h"
#include "client/views.h"
#include "client/write_behind/write_behind.h"

namespace cellfs::client {
namespace {

constexpr Duration kFencePollInterval = 20ms;

// Repeats a mutation in the cache.
class CacheUpdate {
 public:
  CacheUpdate(ClientState& client, VolumeState& volume, CallInterval interval)
      : cache_(client.cache), volume_(volume.cache), interval_(interval) {}

  void apply(const pb::CreateFile::Request& request, const pb::CreateFile::Reply& reply) {
    const pb::Attributes& child = reply.child().attributes();
    change_entry(reply.directory(), request.name(),
                 request.mode() == pb::CREATE_MODE_UNNAMED ? pb::Attributes() : child);
    replace_status(reply.child());
    replace_status(reply.replaced());
    if (reply.is_existing()) return;
    if (child.type() == pb::FILE_TYPE_DIRECTORY) {
      cache_.store_entries(volume_, child, [](CachedEntries& entries) {
        entries.set_listing(std::make_shared<std::vector<DirectoryEntry>>());
      });
    } else {
      cache_.store_data(volume_, child, 0, request.data());
    }
  }

  void apply(const pb::WriteFile::Request& request, const pb::WriteFile::Reply& reply) {
    cache_.apply_mutation(volume_, reply.status(), interval_);
    cache_.store_written_data(volume_, reply.status().attributes(), reply.offset(), request.data());
    for (const auto& extent : request.more_extents())
      cache_.store_written_data(volume_, reply.status().attributes(), extent.offset(),
                                extent.data());
  }

  void apply(const pb::SetAttributes::Request&, const pb::SetAttributes::Reply& reply) {
    cache_.apply_mutation(volume_, reply.status(), interval_);
  }

  void apply(const pb::AllocateRange::Request& request, const pb::AllocateRange::Reply& reply) {
    request.erases_data() ? replace_status(reply.status())
                          : cache_.apply_mutation(volume_, reply.status(), interval_);
  }

  void apply(const pb::RemoveFile::Request& request, const pb::RemoveFile::Reply& reply) {
    change_entry(reply.directory(), request.name(), {});
    replace_status(reply.child());
  }

  void apply(const pb::RenameFile::Request& request, const pb::RenameFile::Reply& reply) {
    const pb::FileStatus& source = reply.source_directory();
    const bool is_same_directory = request.source_directory() == request.target_directory();
    const pb::FileStatus& target = is_same_directory ? source : reply.target_directory();
    const pb::Attributes& child = reply.child().attributes();
    if (child.type() != pb::FILE_TYPE_DIRECTORY && child.link_count() > 1) {
      // If both names are links to this inode, the rename left both.
      replace_status(source);
      replace_status(target);
    } else {
      const bool is_exchange = request.mode() == pb::RENAME_MODE_EXCHANGE;
      change_entry(source, request.source_name(),
                   is_exchange ? reply.replaced().attributes() : pb::Attributes());
      change_entry(target, request.target_name(), child);
    }
    replace_status(reply.child());
    replace_status(reply.replaced());
  }

  void apply(const pb::LinkFile::Request& request, const pb::LinkFile::Reply& reply) {
    change_entry(reply.directory(), request.name(), reply.child().attributes());
    replace_statuses(reply);
  }

  // The caller stores the contents. See write_behind/cached_state.h.
  void apply(const pb::ApplyChanges::Request&, const pb::ApplyChanges::Reply& reply) {
    for (const pb::FileStatus& status : reply.statuses()) {
      status.attributes().link_count() == 0 ? replace_status(status)
                                            : cache_.apply_mutation(volume_, status, interval_);
    }
  }

  template <typename Request, typename Reply>
  void apply(const Request&, const Reply& reply) {
    replace_statuses(reply);
  }

  // Stores every status in `reply`, and drops the contents that it shows to have changed.
  template <typename Reply>
  void replace_statuses(const Reply& reply) {
    if constexpr (requires { reply.status(); }) replace_status(reply.status());
    if constexpr (requires { reply.statuses(); }) {
      for (const pb::FileStatus& status : reply.statuses()) replace_status(status);
    }
    if constexpr (requires { reply.directory(); }) replace_status(reply.directory());
    if constexpr (requires { reply.child(); }) replace_status(reply.child());
    if constexpr (requires { reply.replaced(); }) replace_status(reply.replaced());
    if constexpr (requires { reply.source_directory(); }) {
      replace_status(reply.source_directory());
      replace_status(reply.target_directory());
    }
  }

 private:
  void replace_status(const pb::FileStatus& status) {
    if (!status.has_attributes()) return;
    cache_.store_status(volume_, status, interval_);
    if (status.attributes().link_count() == 0) {
      volume_.invalidate_inode(InodeId{status.attributes().inode()}, interval_.end_time);
    }
  }

  // Empty `child` attributes remove the name.
  void change_entry(const pb::FileStatus& directory, const std::string& name,
                    const pb::Attributes& child) {
    cache_.apply_mutation(volume_, directory, interval_);
    cache_.store_entries(volume_, directory.attributes(), [&](CachedEntries& entries) {
      entries.set_entry({name, InodeId{child.inode()}, child.type()});
    });
  }

  InodeCache& cache_;
  CachedVolume& volume_;
  CallInterval interval_;
};

// A later mutation can overtake an abandoned one, in the connection or in the server's queues. The
// server refuses sequences below the watermark, so the later one waits for a higher watermark.
bool can_fence_abandoned_mutations(const VolumeState& volume) {
  return volume.pending_sequences.empty() ||
         *volume.pending_sequences.begin() > volume.abandoned_sequence;
}

// Gives the mutation its request ID, and sends it until it is answered or abandoned.
Task<Result<Attempt>> send_mutation(ClientState& client, VolumeState& volume, Call call,
                                    pb::MutationHeader& header, const CallOptions& options) {
  // A retired server that reaches only an outdated location server would never redirect the client.
  client.locations->start_refresh(volume.view.volume, kLocationRefreshInterval);
  while (!can_fence_abandoned_mutations(volume)) {
    co_await sleep_until(client.loop, Clock::now() + kFencePollInterval, options.cancellation);
    CO_TRY(RetrySchedule(client, volume, options).check_progress(Clock::now()));
  }
  const uint64_t sequence = ++client.last_sequence;
  const auto pending = volume.pending_sequences.insert(volume.pending_sequences.end(), sequence);
  volume.location->fill_view(volume.view, *header.mutable_view());
  call.sequence = sequence;
  header.set_sequence(sequence);
  header.set_watermark(*volume.pending_sequences.begin());
  header.set_retains_result(client.options.waits_for_offline_volumes);
  header.set_requests_callback(client.has_cache());
  client.fill_session_options(header);
  Result<Attempt> attempt = co_await call_primary(client, volume, call, options);
  volume.pending_sequences.erase(pending);
  if (!attempt && attempt.error().detail == kParkedCallDetail && !is_cancelled(options) &&
      volume.abandoned_sequence > sequence) {
    co_return co_await send_mutation(client, volume, call, header, options);
  }
  if (attempt || attempt.error().code != ErrorCode::kOutcomeUnknown) co_return attempt;
  volume.abandoned_sequence = std::max(volume.abandoned_sequence, sequence);
  if (client.has_cache()) {
    client.abandoned_sequence = std::max(client.abandoned_sequence, sequence);
    client.spawn_background(end_callbacks(client, volume));
  }
  co_return attempt;
}

// The same, under the token of the session's locks on `inode`.
Task<Result<Attempt>> send_fenced_mutation(ClientState& client, VolumeState& volume, InodeId inode,
                                           const Call& call, pb::MutationHeader& header,
                                           const CallOptions& options) {
  const uint64_t incarnation = volume.view.incarnation;
  while (true) {
    CO_TRY_ASSIGN(const uint64_t lock_token, get_lock_token(volume, inode));
    header.set_lock_token(lock_token);
    Result<Attempt> attempt = co_await send_mutation(client, volume, call, header, options);
    if (attempt || attempt.error().code != ErrorCode::kLockLost || lock_token == 0)
      co_return attempt;
    // The session's own last unlock also ends the token. The mutation is then sent again.
    if (&call.method != &rpc::get_declaration<pb::SetLock>()) {
      CO_TRY(co_await await_unlock_call(client, volume, inode, options));
    }
    CO_TRY(check_incarnation(volume, incarnation));
    // A closed file no longer shows whether its lock was lost.
    if (!volume.open_files.contains(inode)) co_return attempt;
    mark_lock_lost(volume, inode, lock_token);
  }
}

void keep_receipt(ServerState& server, const pb::Receipt& receipt) {
  pb::Receipt& latest = server.receipts[receipt.store_id()];
  if (std::pair(receipt.store_incarnation(), receipt.position()) >=
      std::pair(latest.store_incarnation(), latest.position())) {
    latest = receipt;
  }
}

// Returns whether the reply's statuses belong in the cache.
bool accept_reply_header(ClientState& client, VolumeState& volume, const Attempt& attempt,
                         const pb::MutationReplyHeader& header) {
  if (header.has_receipt()) keep_receipt(*attempt.server, header.receipt());
  volume.available_bytes = header.has_available_bytes() ? header.available_bytes() : UINT64_MAX;
  if (!client.has_cache()) return false;
  if (accept_lease(client, volume, *attempt.server, header.lease(), attempt.send_time)) return true;
  client.spawn_background(end_callbacks(client, volume));
  return false;
}

// Such an error can reveal another client's change before its invalidation arrives.
template <typename Request>
void invalidate_contradicted_entries(CachedVolume& cache, const Request& request, ErrorCode code) {
  if (code != ErrorCode::kExists && code != ErrorCode::kNotFound &&
      code != ErrorCode::kIsDirectory && code != ErrorCode::kNotDirectory &&
      code != ErrorCode::kConflict) {
    return;
  }
  if constexpr (requires { request.directory(); })
    cache.invalidate_inode(InodeId{request.directory()}, Clock::now());
  if constexpr (requires { request.source_directory(); }) {
    cache.invalidate_inode(InodeId{request.source_directory()}, Clock::now());
    cache.invalidate_inode(InodeId{request.target_directory()}, Clock::now());
  }
}

template <typename Method>
constexpr bool kIsFencedByLocks =
    std::is_same_v<Method, pb::WriteFile> || std::is_same_v<Method, pb::SetAttributes> ||
    std::is_same_v<Method, pb::PunchHole> || std::is_same_v<Method, pb::AllocateRange> ||
    std::is_same_v<Method, pb::SetLock>;

}  // namespace

template <typename Method>
Task<Result<typename Method::Reply>> Client::mutate_in_place(View view, Method::Request& request,
                                                             CallOptions options) {
  if (view.kind != pb::VIEW_KIND_READ_WRITE) {
    co_return make_error(ErrorCode::kReadOnly, "releases and snapshots are read-only");
  }
  ClientState& client = *state_;
  if constexpr (!kIsVolumeLeaseCall<Method>) {
    if (uses_write_behind(client, view, options))
      co_return co_await client.write_behind->mutate<Method>(view, request, options);
  }
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(client, view, options));
  view = volume->view;
  const TimePoint start_time = Clock::now();
  typename Method::Reply reply;
  const Call call{rpc::get_declaration<Method>(), request, reply, /*is_mutation=*/true};
  pb::MutationHeader& header = *request.mutable_header();
  Result<Attempt> attempt;
  if constexpr (kIsFencedByLocks<Method>) {
    attempt = co_await send_fenced_mutation(client, *volume, InodeId{request.inode()}, call, header,
                                            options);
  } else {
    attempt = co_await send_mutation(client, *volume, call, header, options);
  }
  if (!attempt) {
    if (client.has_cache())
      invalidate_contradicted_entries(volume->cache, request, attempt.error().code);
    co_return std::unexpected(std::move(attempt).error());
  }
  if (options.trace != nullptr) {
    options.trace->has_waited_for_lease |= reply.header().waited_for_lease_expiry();
  }
  if (reply.header().is_server_isolated()) {
    // If the volume was restored elsewhere, the change is lost and must not be acknowledged.
    co_await client.locations->confirm_location(view.volume);
    follow_location(client, *volume);
    if (const Result<> current = check_incarnation(*volume, view.incarnation); !current) {
      co_return make_error(ErrorCode::kOutcomeUnknown, "the change was executed, but {}",
                           current.error().message);
    }
  }
  if (view != volume->view) co_return reply;

  if (accept_reply_header(client, *volume, *attempt, reply.header())) {
    CacheUpdate update(client, *volume, {start_time, Clock::now()});
    // The reply to a duplicate may describe a later state than the mutation left.
    attempt->may_be_duplicate ? update.replace_statuses(reply) : update.apply(request, reply);
  }
  if constexpr (std::is_same_v<Method, pb::SetAcl>) {
    client.spawn_background(end_callbacks(client, *volume));
  }
  co_return reply;
}

#define INSTANTIATE_MUTATION(Method)                                            \
  template Task<Result<pb::Method::Reply>> Client::mutate_in_place<pb::Method>( \
      View, pb::Method::Request&, CallOptions)
INSTANTIATE_MUTATION(AcquireVolumeLease);
INSTANTIATE_MUTATION(AllocateRange);
INSTANTIATE_MUTATION(ApplyChanges);
INSTANTIATE_MUTATION(CreateFile);
INSTANTIATE_MUTATION(LinkFile);
INSTANTIATE_MUTATION(PunchHole);
INSTANTIATE_MUTATION(ReleaseVolumeLease);
INSTANTIATE_MUTATION(RemoveFile);
INSTANTIATE_MUTATION(RenameFile);
INSTANTIATE_MUTATION(SetAcl);
INSTANTIATE_MUTATION(SetAttributes);
INSTANTIATE_MUTATION(SetExtendedAttribute);
INSTANTIATE_MUTATION(SetLock);
INSTANTIATE_MUTATION(WriteFile);

Task<Result<>> Client::await_acknowledgement(View view, std::vector<InodeId> inodes,
                                             CallOptions options) {
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(*state_, view, options));
  pb::AwaitAcknowledgement::Request request;
  volume->location->fill_view(volume->view, *request.mutable_view());
  for (const InodeId inode : inodes) request.add_inodes(std::to_underlying(inode));
  pb::AwaitAcknowledgement::Reply reply;
  const Call call{rpc::get_declaration<pb::AwaitAcknowledgement>(), request, reply};
  CO_TRY(co_await call_primary(*state_, *volume, call, options));
  co_return {};
}

std::optional<uint64_t> Client::find_available_bytes(VolumeId volume) const {
  const VolumeState* state = find_volume(*state_, {volume});
  return state == nullptr ? std::nullopt : state->available_bytes;
}

}  // namespace cellfs::client
