#include "client/write_behind/write_behind.h"

#include "auth/acl.h"
#include "client/views.h"
#include "client/write_behind/backlog.h"

namespace cellfs::client {
namespace {

template <typename Method>
constexpr bool kCanBeLocal = requires(LocalExecution execution, Method::Request request) {
  execution.execute_request(request);
};

// Whether the mutation is a change whose error a program gets.
bool has_waiting_program(const pb::WriteFile::Request& request) { return !request.is_write_back(); }
bool has_waiting_program(const pb::SetLock::Request&) { return false; }
bool has_waiting_program(const rpc::Message&) { return true; }

// Replaces `result` only after a failure.
Task<> drain_backlog(Backlog& backlog, CallOptions options, Result<>& result) {
  if (Result<> drained = co_await backlog.drain_changes(options); !drained) result = drained;
}

}  // namespace

WriteBehind::WriteBehind(Client& client, ClientState& state) : client_(client), state_(state) {}

WriteBehind::~WriteBehind() = default;

Backlog* WriteBehind::find_backlog(const View& view) const {
  const auto backlog = backlogs_.find(view.volume);
  return backlog == backlogs_.end() || view.kind != pb::VIEW_KIND_READ_WRITE
             ? nullptr
             : backlog->second.get();
}

Backlog& WriteBehind::get_backlog(VolumeState& volume) {
  std::unique_ptr<Backlog>& backlog = backlogs_[volume.view.volume];
  if (!backlog) backlog = std::make_unique<Backlog>(client_, state_, volume.shared_from_this());
  return *backlog;
}

bool WriteBehind::has_local_changes(const View& view, InodeId inode) const {
  const Backlog* backlog = find_backlog(view);
  return backlog != nullptr && backlog->serves_view(view) &&
         backlog->get_overlay().find_status(inode) != nullptr;
}

Result<Status> WriteBehind::get_local_status(const View& view, InodeId inode) const {
  const Backlog& backlog = *find_backlog(view);
  const LocalStatus& status = *backlog.get_overlay().find_status(inode);
  if (status.is_deleted())
    return make_error(ErrorCode::kStale, "inode {} does not exist", std::to_underlying(inode));
  return Status{backlog.get_view(), status.attributes, status.rights, backlog.get_cache_expiry()};
}

std::optional<Status> WriteBehind::find_status(const View& view, InodeId inode) const {
  Result<Status> status = get_local_status(view, inode);
  if (!status || !find_backlog(view)->is_overlay_current()) return std::nullopt;
  return *std::move(status);
}

Task<Result<>> WriteBehind::await_current_overlay(View view, CallOptions& options) {
  options.bypasses_backlog = true;
  Backlog* backlog = find_backlog(view);
  if (backlog == nullptr || backlog->is_overlay_current()) co_return {};
  state_.set_default_deadline(options);
  co_return co_await backlog->await_current_overlay(options);
}

Task<Result<Status>> WriteBehind::get_status(View view, InodeId inode, CallOptions options) {
  CO_TRY(co_await await_current_overlay(view, options));
  if (!has_local_changes(view, inode)) {
    Result<Status> status = co_await client_.get_status(view, inode, options);
    if (!has_local_changes(view, inode)) co_return status;
  }
  co_return get_local_status(view, inode);
}

Task<Result<LookupResult>> WriteBehind::lookup_name(View view, InodeId directory, std::string name,
                                                    CallOptions options) {
  CO_TRY(co_await await_current_overlay(view, options));
  const auto find_local_name = [&]() -> std::optional<InodeId> {
    if (!has_local_changes(view, directory) || name.size() > kMaxNameBytes) return std::nullopt;
    return find_backlog(view)->get_overlay().find_name(directory, name);
  };
  const auto count_stored_changes = [&] {
    const Backlog* backlog = find_backlog(view);
    return backlog == nullptr ? 0 : backlog->get_stored_change_count();
  };
  LookupResult result;
  std::optional<InodeId> child = find_local_name();
  if (!child) {
    const uint64_t stored_change_count = count_stored_changes();
    CO_TRY_ASSIGN(result, co_await client_.lookup_name(view, directory, name, options));
    child = find_local_name();
    // The reply can predate a change of the child that has left the overlay meanwhile.
    if (!child && (!result.child || (count_stored_changes() == stored_change_count &&
                                     !has_local_changes(view, result.child->get_inode())))) {
      co_return result;
    }
  }
  if (child) {
    CO_TRY_ASSIGN(const Status status, get_local_status(view, directory));
    result = {.view = status.view, .cache_expiry = status.cache_expiry};
  } else if (result.child) {
    child = result.child->get_inode();
  }
  if (!child || child == InodeId{}) co_return result;
  const bool is_local = has_local_changes(view, *child);
  const bool is_cached = is_local || client_.find_status(view, *child);
  CO_TRY_ASSIGN(result.child, co_await get_status(view, *child, options));
  if (!is_cached) result.cache_expiry = {};  // An invalidation may have arrived meanwhile.
  co_return result;
}

Task<Result<Listing>> WriteBehind::list_directory(View view, InodeId directory, CallOptions options,
                                                  ListingPart part) {
  CO_TRY(co_await await_current_overlay(view, options));
  if (has_local_changes(view, directory) && part.after_name.empty()) {
    const Overlay& overlay = find_backlog(view)->get_overlay();
    Listing listing;
    CO_TRY_ASSIGN(listing.directory, get_local_status(view, directory));
    if (overlay.find_status(directory)->is_new) {
      listing.entries = std::make_shared<std::vector<DirectoryEntry>>(
          merge_entries({}, overlay.get_entries(directory)));
      co_return listing;
    }
    const Overlay::Entries changed_entries = overlay.get_entries(directory);
    CO_TRY_ASSIGN(const Listing stored,
                  co_await client_.list_directory(view, directory, options, part));
    if (stored.is_complete) {
      listing.entries = std::make_shared<std::vector<DirectoryEntry>>(
          merge_entries(*stored.entries, changed_entries));
      const std::optional<Status> current = client_.find_status(view, directory);
      listing.is_atomic = stored.is_atomic && current &&
                          current->attributes.version() == listing.directory.attributes.version();
      listing.directory.cache_expiry = listing.is_atomic ? current->cache_expiry : TimePoint{};
      co_return listing;
    }
  }
  // A directory that is listed in parts.
  CO_TRY(co_await store_inode(view, directory, /*accepts_new_inode=*/false, options));
  CO_TRY_ASSIGN(Listing listing,
                co_await client_.list_directory(view, directory, options, std::move(part)));
  if (has_local_changes(view, directory)) listing.directory.cache_expiry = {};
  co_return listing;
}

Task<Result<ReadResult>> WriteBehind::read_file(View view, InodeId inode, uint64_t offset,
                                                size_t length, CallOptions options) {
  CO_TRY(co_await await_current_overlay(view, options));
  CO_TRY(check_open_file(view, inode));
  if (has_local_changes(view, inode)) {
    CO_TRY_ASSIGN(Status status, get_local_status(view, inode));
    if (status.attributes.type() == pb::FILE_TYPE_REGULAR && length <= kMaxIoBytes &&
        (status.rights & auth::kReadRight) != 0) {
      PartialRead read = find_backlog(view)->get_overlay().read_file(inode, offset, length);
      if (!read.missing_ranges.empty()) {
        options.shares_cached_data = false;
        CO_TRY_ASSIGN(ReadResult stored,
                      co_await client_.read_file(view, inode, offset, length, options));
        status.cache_expiry = stored.status.cache_expiry = {};
        // It then has the logged changes, and later ones that they must not undo.
        if (stored.status.attributes.version() > status.attributes.version()) co_return stored;
        read.fill_missing_ranges(stored.data);
      }
      co_return ReadResult{std::move(status), std::move(read.data), {}};
    }
    CO_TRY(co_await store_inode(view, inode, /*accepts_new_inode=*/false, options));
  }
  CO_TRY_ASSIGN(ReadResult result,
                co_await client_.read_file(view, inode, offset, length, options));
  if (has_local_changes(view, inode)) result.status.cache_expiry = {};
  co_return result;
}

Task<Result<std::optional<Status>>> WriteBehind::store_inode(View view, InodeId inode,
                                                             bool accepts_new_inode,
                                                             CallOptions options) {
  if (!has_local_changes(view, inode)) co_return std::nullopt;
  Backlog& backlog = *find_backlog(view);
  if (accepts_new_inode && backlog.get_overlay().find_status(inode)->is_new) {
    if (std::optional<Status> status = find_status(view, inode)) co_return status;
  }
  state_.set_default_deadline(options);
  CO_TRY(co_await backlog.drain_changes(options));
  co_return std::nullopt;
}

template <typename Method>
Task<Result<typename Method::Reply>> WriteBehind::mutate(View view, Method::Request& request,
                                                         CallOptions options) {
  options.bypasses_backlog = true;
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(state_, view, options));
  view = volume->view;
  Backlog& backlog = get_backlog(*volume);
  if constexpr (requires { request.inode(); } && !std::same_as<Method, pb::SetLock>)
    CO_TRY(backlog.check_open_file(InodeId{request.inode()}));
  const uint64_t known_loss_count = backlog.get_known_loss_count();
  if constexpr (kCanBeLocal<Method>) {
    auto reply = co_await backlog.execute_locally<Method>(view, request, options);
    if (reply || reply.error().code != ErrorCode::kUnsupported) co_return reply;
  }
  const uint64_t mutation = backlog.begin_direct_mutation();
  Result<> result = co_await backlog.drain_changes(options);
  if (has_waiting_program(request)) {
    if (Result<> losses = backlog.check_losses(known_loss_count); !losses) result = losses;
  }
  Result<typename Method::Reply> reply;
  if (result) {
    reply = co_await client_.mutate_in_place<Method>(view, request, options);
  } else {
    reply = std::unexpected(std::move(result).error());
  }
  backlog.end_direct_mutation(mutation);
  co_return reply;
}

#define INSTANTIATE_MUTATION(Method)                                        \
  template Task<Result<pb::Method::Reply>> WriteBehind::mutate<pb::Method>( \
      View, pb::Method::Request&, CallOptions)
INSTANTIATE_MUTATION(AllocateRange);
INSTANTIATE_MUTATION(CreateFile);
INSTANTIATE_MUTATION(LinkFile);
INSTANTIATE_MUTATION(PunchHole);
INSTANTIATE_MUTATION(RemoveFile);
INSTANTIATE_MUTATION(RenameFile);
INSTANTIATE_MUTATION(SetAcl);
INSTANTIATE_MUTATION(SetAttributes);
INSTANTIATE_MUTATION(SetExtendedAttribute);
INSTANTIATE_MUTATION(SetLock);
INSTANTIATE_MUTATION(WriteFile);

Task<Result<bool>> WriteBehind::prepare_write(View view, InodeId file, CallOptions options) {
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(state_, view, options));
  co_return co_await get_backlog(*volume).prepare_write(file, options);
}

Task<Result<>> WriteBehind::flush_changes(CallOptions options) {
  state_.set_default_deadline(options);
  Result<> result;
  std::vector<Task<>> drains;
  for (const auto& [volume, backlog] : backlogs_) {
    if (backlog->get_size() > 0) drains.push_back(drain_backlog(*backlog, options, result));
  }
  co_await wait_for_all(std::move(drains));
  co_return result;
}

uint64_t WriteBehind::count_losses() const {
  uint64_t loss_count = 0;
  for (const auto& [volume, backlog] : backlogs_) loss_count += backlog->get_loss_count();
  return loss_count;
}

Result<> WriteBehind::check_open_file(const View& view, InodeId file) {
  Backlog* backlog = find_backlog(view);
  return backlog == nullptr ? Result<>() : backlog->check_open_file(file);
}

size_t WriteBehind::get_backlog_size() const {
  size_t size = 0;
  for (const auto& [volume, backlog] : backlogs_) size += backlog->get_size();
  return size;
}

Task<> WriteBehind::shut_down(Cancellation& cancellation) {
  std::vector<Task<>> tasks;
  tasks.reserve(backlogs_.size());
  for (const auto& [volume, backlog] : backlogs_) tasks.push_back(backlog->shut_down(cancellation));
  return wait_for_all(std::move(tasks));
}

void WriteBehind::handle_recall(VolumeId volume) {
  if (Backlog* backlog = find_backlog({volume})) backlog->handle_recall();
}

void WriteBehind::surrender_lease(VolumeId volume) {
  if (Backlog* backlog = find_backlog({volume})) backlog->surrender_lease();
}

}  // namespace cellfs::client
