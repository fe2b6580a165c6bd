#include "client/reads.h"

#include <algorithm>
#include <functional>

#include "auth/acl.h"
#include "client/coherence.h"
#include "client/directory_prefetch.h"
#include "client/disk_cache.h"
#include "client/open_files.h"
#include "client/prefetch.h"
#include "client/shared_miss.h"
#include "client/start_history.h"
#include "client/stored_listings.h"
#include "client/views.h"
#include "client/write_behind/write_behind.h"
#include "proto/access.pb.h"

namespace cellfs::client {
namespace {

// Rule 8 of proto/file.proto.
constexpr Duration kFixedViewRightsLifetime = 5s;
// How long the observer may cache a release for which no copy answers.
constexpr Duration kDisconnectedCacheTime = 1s;
// How long a read waits for a copy to confirm the cached rights in a release.
constexpr Duration kRightsCheckTimeout = 1s;
constexpr size_t kEntriesPerCall = 4096;
// Later entries come without attributes, which would only evict the earlier ones.
constexpr size_t kMaxEntriesWithStatus = 64 * 1024;

// Opening a private directory breaks no callback, but shares the files that have a link in it.
bool may_become_shared(const VolumeState& volume, const CachedInode& inode) {
  return !volume.cache.is_immutable && inode.attributes.type() == pb::FILE_TYPE_REGULAR &&
         inode.attributes.link_count() > 1 && (inode.rights & auth::kReadRight) == 0;
}

// Until when the cached status may be served.
TimePoint get_validity_end(const VolumeState& volume, const CachedInode& inode) {
  if (!inode.has_callback()) return {};
  if (volume.is_fixed()) return inode.callback_time + kFixedViewRightsLifetime;
  return volume.release_watch ? TimePoint::max() : volume.callback_server->lease.get_expiry();
}

TimePoint compute_cache_expiry(const VolumeState& volume, const CachedInode* inode) {
  if (inode == nullptr) return {};
  const TimePoint validity_end = get_validity_end(volume, *inode);
  if (validity_end != TimePoint::max()) return validity_end;
  if (const auto& change = volume.release_watch->pending_switch) {
    const InodeId id{inode->attributes.inode()};
    if (may_have_changed(change->changed_inodes, id)) return {};
  }
  const TimePoint minimum = Clock::now() + kDisconnectedCacheTime;
  const ServerState* server = volume.callback_server;
  return server == nullptr ? minimum : std::max(minimum, server->lease.get_expiry());
}

TimePoint compute_cache_expiry(const VolumeState& volume, const ReadOrigin& origin,
                               const pb::Attributes& attributes) {
  if (!origin.is_cacheable) return {};
  const CachedInode* inode = volume.cache.peek_inode(InodeId{attributes.inode()});
  if (inode == nullptr || inode->attributes.version() != attributes.version()) return {};
  return compute_cache_expiry(volume, inode);
}

Status make_cached_status(const VolumeState& volume, const CachedInode& inode) {
  return {volume.view, inode.attributes, inode.rights, compute_cache_expiry(volume, &inode)};
}

// Moves the attributes out of `status`, which store_status has seen.
Status take_status(const VolumeState& volume, const ReadOrigin& origin, pb::FileStatus& status) {
  const TimePoint cache_expiry = compute_cache_expiry(volume, origin, status.attributes());
  return {origin.view, std::move(*status.mutable_attributes()), status.rights(), cache_expiry};
}

// After a suspension, `volume` may have moved on from an exact `view`.
bool serves_view(const VolumeState& volume, const View& view) {
  return (view.number == 0 || view.number == volume.view.number) &&
         (view.incarnation == 0 || view.incarnation == volume.view.incarnation);
}

bool has_open_files(const ClientState& client, const View& view) {
  const auto volume = client.volumes.find({view.volume, view.kind, view.number});
  return volume != client.volumes.end() && !volume->second->open_files.empty();
}

CachedInode* find_permitted_inode(ClientState& client, const VolumeState& volume, const View& view,
                                  InodeId id, auth::Rights rights) {
  CachedInode* inode = serves_view(volume, view) ? find_valid_inode(client, volume, id) : nullptr;
  return inode != nullptr && (inode->rights & rights) == rights ? inode : nullptr;
}

std::optional<LookupResult> find_cached_name(ClientState& client, const VolumeState& volume,
                                             const View& view, InodeId directory_id,
                                             std::string_view name) {
  const CachedInode* directory = find_permitted_inode(client, volume, view, directory_id, 0);
  if (directory == nullptr || (directory->rights & auth::kLookupOrTraverse) == 0)
    return std::nullopt;
  const auto child_id = directory->entries.find_name(name);
  if (!child_id) return std::nullopt;
  LookupResult result{.view = volume.view, .cache_expiry = compute_cache_expiry(volume, directory)};
  if (*child_id == InodeId{}) return result;
  const CachedInode* child = find_valid_inode(client, volume, *child_id);
  if (child == nullptr) return std::nullopt;
  result.child = make_cached_status(volume, *child);
  return result;
}

std::optional<Listing> find_cached_listing(ClientState& client, const VolumeState& volume,
                                           const View& view, InodeId id) {
  CachedInode* directory = find_permitted_inode(client, volume, view, id, auth::kLookupRight);
  if (directory == nullptr || !directory->entries.is_complete()) return std::nullopt;
  return Listing{make_cached_status(volume, *directory), directory->entries.find_listing()};
}

std::optional<ReadResult> find_cached_data(ClientState& client, const VolumeState& volume,
                                           const View& view, InodeId id, uint64_t offset,
                                           size_t length, const CallOptions& options) {
  const CachedInode* file = find_permitted_inode(client, volume, view, id, auth::kReadRight);
  if (file == nullptr || file->attributes.type() != pb::FILE_TYPE_REGULAR) return std::nullopt;
  if (options.shares_cached_data) {
    auto slices = file->data.share_range(offset, length);
    if (!slices) return std::nullopt;
    return ReadResult{.status = make_cached_status(volume, *file), .slices = *std::move(slices)};
  }
  std::optional<std::string> data = file->data.read_range(offset, length);
  if (!data) return std::nullopt;
  return ReadResult{make_cached_status(volume, *file), *std::move(data), {}};
}

Task<Result<Status>> fetch_status(ClientState& client, VolumeState& volume, View view,
                                  InodeId inode, const CallOptions& options) {
  pb::GetAttributes::Request request;
  request.set_inode(std::to_underlying(inode));
  pb::GetAttributes::Reply reply;
  CO_TRY_ASSIGN(const ReadOrigin origin, co_await send_read<pb::GetAttributes>(
                                             client, volume, view, request, reply, options));
  store_status(client, volume, origin, reply.status());
  start_revalidation(client, volume);
  co_return take_status(volume, origin, *reply.mutable_status());
}

// Whether `inode` is of a release, and only its rights, which are this user's, are due
// for a check.
bool has_unconfirmed_rights(const ClientState& client, const VolumeState& volume,
                            const CachedInode* inode) {
  return volume.view.kind == pb::VIEW_KIND_RELEASE && inode != nullptr &&
         inode->is_probably_current() && inode->callback_time > client.user_change_time &&
         Clock::now() >= get_validity_end(volume, *inode);
}

// Rule 8 of proto/file.proto: if no copy confirms the rights in time, the cached ones apply.
Task<> confirm_rights(ClientState& client, VolumeState& volume, InodeId inode,
                      CallOptions options) {
  if (!has_unconfirmed_rights(client, volume, volume.cache.peek_inode(inode)) ||
      Clock::now() < volume.next_rights_check_time) {
    co_return;
  }
  options.deadline = std::min(options.deadline, Clock::now() + kRightsCheckTimeout);
  options.stall_timeout = {};
  options.login_wait = LoginWait::kNever;
  const auto status = co_await fetch_status(client, volume, volume.view, inode, options);
  if (status || classify_error(status.error()) == ErrorKind::kFinal) co_return;
  volume.next_rights_check_time = Clock::now() + kFixedViewRightsLifetime;
}

Task<> confirm_lookup_rights(ClientState& client, VolumeState& volume, InodeId directory,
                             std::string_view name, const CallOptions& options) {
  co_await confirm_rights(client, volume, directory, options);
  const CachedInode* cached = find_valid_inode(client, volume, directory);
  if (cached == nullptr) co_return;
  if (const std::optional<InodeId> child = cached->entries.find_name(name)) {
    co_await confirm_rights(client, volume, *child, options);
  }
}

// Whether asking for the status first is likely to save the transfer of the range.
bool is_worth_revalidating(const VolumeState& volume, InodeId id, uint64_t offset, size_t length) {
  const CachedInode* file = volume.cache.peek_inode(id);
  return file != nullptr && file->is_probably_current() && file->data.has_range(offset, length);
}

// The rest of a block is unlikely to be used before it is evicted or the file changes.
bool is_random_read_of_large_file(const ClientState& client, const VolumeState& volume,
                                  InodeId id) {
  const CachedInode* file = volume.cache.peek_inode(id);
  return client.options.prefetches && !volume.cache.is_immutable && file != nullptr &&
         file->sequential_bytes == 0 && file->attributes.size() > client.cache.get_max_file_bytes();
}

Task<Result<ReadResult>> fetch_data(ClientState& client, VolumeState& volume, View view,
                                    InodeId inode, uint64_t offset, size_t length,
                                    const CallOptions& options) {
  // Only whole blocks are cached.
  size_t prefix_length = offset % kBlockBytes;
  size_t fetch_length = (prefix_length + length + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
  if (!client.has_cache() || fetch_length > kMaxIoBytes ||
      is_random_read_of_large_file(client, volume, inode)) {
    prefix_length = 0;
    fetch_length = length;
  }
  const SharedMiss miss(volume, inode, offset - prefix_length, options);
  if (miss.is_duplicate()) {
    co_await miss.await_earlier_miss(client);
    auto cached = find_cached_data(client, volume, view, inode, offset, length, options);
    if (cached) co_return *std::move(cached);
  }
  pb::ReadFile::Request request;
  request.set_inode(std::to_underlying(inode));
  request.set_offset(offset - prefix_length);
  request.set_length(fetch_length);
  pb::ReadFile::Reply reply;
  CO_TRY_ASSIGN(const ReadOrigin origin,
                co_await send_read<pb::ReadFile>(client, volume, view, request, reply, options));
  store_file_data(client, volume, origin, reply.status(), request.offset(), reply.data());
  std::string& data = *reply.mutable_data();
  data.resize(std::min(data.size(), prefix_length + length));
  data.erase(0, prefix_length);
  co_return ReadResult{take_status(volume, origin, *reply.mutable_status()), std::move(data), {}};
}

// Moves the names out of `page`.
void take_entries(ClientState& client, VolumeState& volume, const ReadOrigin& origin,
                  pb::ListDirectory::Reply& page, std::vector<DirectoryEntry>& entries) {
  for (pb::DirectoryEntry& entry : *page.mutable_entries()) {
    if (entry.has_status()) store_status(client, volume, origin, entry.status());
    entries.push_back({std::move(*entry.mutable_name()), InodeId{entry.inode()}, entry.type()});
  }
}

void store_whole_listing(ClientState& client, VolumeState& volume, const ReadOrigin& origin,
                         pb::ListDirectory::Reply& page) {
  const auto entries = std::make_shared<std::vector<DirectoryEntry>>();
  store_status(client, volume, origin, page.directory());
  take_entries(client, volume, origin, page, *entries);
  client.cache.store_entries(volume.cache, page.directory().attributes(),
                             [&](CachedEntries& cached) { cached.set_listing(entries); });
}

Task<Result<ReadOrigin>> fetch_page(ClientState& client, VolumeState& volume, View view,
                                    pb::ListDirectory::Request request,
                                    pb::ListDirectory::Reply& page, const CallOptions& options,
                                    ListingExtras& extras) {
  if (request.includes_status() && serves_view(volume, view)) {
    const auto origin = co_await load_listing_page(client, volume, InodeId{request.directory()},
                                                   request.after_name(), page, options);
    if (origin) co_return *origin;
  }
  if (extras.call_count++ == 0 && request.after_name().empty()) {
    for (const InodeId id : extras.directories)
      request.add_extra_directories(std::to_underlying(id));
    request.set_includes_descendants(extras.includes_descendants);
  }
  CO_TRY_ASSIGN(const ReadOrigin origin, co_await send_read<pb::ListDirectory>(
                                             client, volume, view, request, page, options));
  const uint64_t identity_digest = page.header().identity_digest();
  for (pb::ListDirectory::Reply& extra : *page.mutable_extra_listings()) {
    extras.received_entry_count += extra.entries_size() + 1;
    store_listing_page(client, origin, identity_digest, "", extra);
    if (origin.is_cacheable) store_whole_listing(client, volume, origin, extra);
  }
  page.clear_header();
  page.clear_extra_listings();
  if (request.includes_status())
    store_listing_page(client, origin, identity_digest, request.after_name(), page);
  co_return origin;
}

void fill_release_options(const ClientState& client, const VolumeState& volume, ReadCall& read) {
  // With nothing cached there is nothing to switch, so any reply can bring a new release.
  read.call.accepts_newer_release =
      read.call.follows_releases && (!client.has_cache() || volume.view.number == 0);
  read.header.set_accepts_newer_release(read.call.accepts_newer_release);
  read.header.set_replica_generation(volume.location->replica_generation);
  read.header.clear_expected_volume_name();
  if (volume.release_watch && needs_release_check(client, volume.view))
    read.header.set_expected_volume_name(volume.location->name);
}

}  // namespace

Task<Result<ReadOrigin>> send_read(ClientState& client, VolumeState& volume, View view,
                                   ReadCall read, const CallOptions& options) {
  const auto pin = volume.shared_from_this();  // For background reads.
  const bool follows_releases = view.kind == pb::VIEW_KIND_RELEASE && view.number == 0;
  read.call.follows_releases = follows_releases;
  read.call.is_for_open_file =
      view.kind == pb::VIEW_KIND_RELEASE && !follows_releases && has_open_files(client, view);
  // In an immutable view, this renews the lease, and a lookup returns its directory.
  read.header.set_requests_callback(client.has_cache());
  read.header.set_requires_callback(options.requires_callback);
  View reported_view;  // By read.call.server_with_release.
  while (true) {
    CO_TRY(check_incarnation(volume, view.incarnation));
    ReadOrigin origin{.view = volume.view};
    if (!follows_releases) origin.view.number = view.number;
    if (client.has_cache()) origin.interval.start_time = Clock::now();
    volume.location->fill_view(origin.view, *read.header.mutable_view());
    client.fill_session_options(read.header);
    if (view.kind == pb::VIEW_KIND_RELEASE) fill_release_options(client, volume, read);
    const auto call_volume = view.kind == pb::VIEW_KIND_RELEASE ? call_replicas : call_primary;
    Result<Attempt> attempt = co_await call_volume(client, volume, read.call, options);

    if (follows_releases && client.has_cache() && !attempt && origin.view == volume.view) {
      const bool is_stale =
          attempt.error().code == ErrorCode::kStale && read.call.server_with_release != nullptr;
      if (is_stale || attempt.error().code == ErrorCode::kReleaseMissing) {
        // The read can have waited long enough for its server to drop the release. So an inode is
        // stale only if that server has reported the release both before and after its answer.
        CO_TRY(co_await await_current_release(client, volume, options));
        const bool is_same_report =
            read.call.server_with_release == volume.callback_server && reported_view == volume.view;
        read.call.server_with_release = volume.callback_server;
        reported_view = volume.view;
        if (!is_stale || !is_same_report) continue;
      }
    }
    if (origin.view.incarnation != volume.view.incarnation) continue;
    const pb::ReadReplyHeader& header = read.get_reply_header(read.call.reply);
    if (attempt) apply_routing_hints(client, volume, *attempt->server, header);
    if (attempt && client.has_cache() && volume.release_watch)
      apply_release_reply(client, volume, origin.interval.start_time, *attempt, header);
    if (attempt && read.call.accepts_newer_release) {
      origin.view.number = header.release();
      if (!client.has_cache()) volume.view.number = std::max(volume.view.number, header.release());
      if (volume.view.number == 0) CO_TRY(co_await await_current_release(client, volume, options));
    }
    // Another operation may have shown a newer release meanwhile.
    if (follows_releases && origin.view != volume.view) continue;
    if (!attempt) co_return std::unexpected(std::move(attempt).error());

    if (client.has_cache() && origin.view == volume.view) {
      if (volume.cache.is_immutable)
        extend_lease(client, *attempt->server, header.lease(), attempt->send_time);
      origin.is_cacheable =
          volume.cache.is_immutable ||
          accept_lease(client, volume, *attempt->server, header.lease(), attempt->send_time);
      origin.interval.end_time = Clock::now();
      client.read_burst.record_call(origin.interval.start_time, origin.interval.end_time);
      volume.prefetch_window.record_call(attempt->send_time, origin.interval.end_time);
    }
    co_return origin;
  }
}

CachedInode* find_valid_inode(ClientState& client, const VolumeState& volume, InodeId inode) {
  CachedInode* cached = client.cache.find_inode(volume.cache, inode);
  if (cached == nullptr) return nullptr;
  const TimePoint validity_end = get_validity_end(volume, *cached);
  if (validity_end == TimePoint::max()) return cached;
  const TimePoint now = Clock::now();
  if (now >= validity_end) {
    // A miss would renew an expired lease too, but only after its wait for credit.
    if (!volume.is_fixed() && cached->has_callback() && volume.callback_server->is_busy(now))
      maintain_lease(client, *volume.callback_server, now);
    const bool is_usable =
        now < volume.next_rights_check_time && has_unconfirmed_rights(client, volume, cached);
    return is_usable ? cached : nullptr;
  }
  if (!volume.is_fixed()) maintain_lease(client, *volume.callback_server, now);
  return cached;
}

void store_status(ClientState& client, VolumeState& volume, const ReadOrigin& origin,
                  const pb::FileStatus& status) {
  if (origin.is_cacheable) client.cache.store_status(volume.cache, status, origin.interval);
  // The file may have been opened after the answer to QueryOpenFiles.
  if (status.has_attributes() && status.attributes().link_count() == 0) {
    hold_orphan(client, volume, InodeId{status.attributes().inode()});
  }
  if (status.has_data() && client.options.disk_cache) {
    client.options.disk_cache->store_data(origin.view, status, 0, status.data(), nullptr);
  }
}

void store_file_data(ClientState& client, VolumeState& volume, const ReadOrigin& origin,
                     const pb::FileStatus& status, uint64_t offset, std::string_view data,
                     const SharedBuffer& buffer) {
  const pb::Attributes& attributes = status.attributes();
  store_status(client, volume, origin, status);
  if (origin.is_cacheable) client.cache.store_data(volume.cache, attributes, offset, data, buffer);
  if (client.options.disk_cache) {
    client.options.disk_cache->store_data(origin.view, status, offset, data, buffer);
  }
}

Task<Result<Listing>> fetch_listing(ClientState& client, VolumeState& volume, View view,
                                    InodeId directory, ListingPart part, CallOptions options,
                                    ListingExtras& extras) {
  const auto entries = std::make_shared<std::vector<DirectoryEntry>>();
  Listing listing{.entries = entries};
  pb::ListDirectory::Request request;
  request.set_directory(std::to_underlying(directory));
  const size_t status_count =
      kMaxEntriesWithStatus - std::min(kMaxEntriesWithStatus, part.skipped_count);
  while (true) {
    request.set_after_name(entries->empty() ? part.after_name : entries->back().name);
    request.set_max_entries(std::min(kEntriesPerCall, part.max_count - entries->size()));
    request.set_includes_status(client.options.prefetches && entries->size() < status_count);
    pb::ListDirectory::Reply reply;
    CO_TRY_ASSIGN(const ReadOrigin origin,
                  co_await fetch_page(client, volume, view, request, reply, options, extras));
    store_status(client, volume, origin, reply.directory());
    const pb::Attributes& attributes = listing.directory.attributes;
    if (entries->empty()) {
      listing.directory = take_status(volume, origin, *reply.mutable_directory());
    } else if (origin.view != listing.directory.view) {
      entries->clear();  // A listing never mixes releases.
      continue;
    } else if (reply.directory().attributes().data_version() != attributes.data_version()) {
      listing.is_atomic = false;
    }
    take_entries(client, volume, origin, reply, *entries);
    listing.is_complete = reply.is_complete();
    if (!listing.is_complete && entries->size() < part.max_count) continue;
    if (origin.is_cacheable && listing.is_atomic && listing.is_complete &&
        part.after_name.empty()) {
      client.cache.store_entries(volume.cache, attributes,
                                 [&](CachedEntries& cached) { cached.set_listing(entries); });
    }
    listing.directory.cache_expiry = compute_cache_expiry(volume, origin, attributes);
    co_return listing;
  }
}

void Client::store_listing(const Listing& listing) {
  VolumeState* volume = find_volume(*state_, listing.directory.view);
  if (volume == nullptr || !serves_view(*volume, listing.directory.view) || !listing.is_atomic)
    return;
  state_->cache.store_entries(volume->cache, listing.directory.attributes,
                              [&](CachedEntries& cached) { cached.set_listing(listing.entries); });
}

Task<> Client::prefetch_statuses(View view, std::vector<InodeId> inodes) {
  VolumeState* volume = find_volume(*state_, view);
  if (volume == nullptr || !serves_view(*volume, view)) co_return;
  const auto pin = volume->shared_from_this();
  co_await fetch_statuses(*state_, *volume, std::move(inodes), /*max_data_bytes=*/0);
}

std::optional<Status> Client::find_status(const View& view, InodeId inode) {
  if (state_->write_behind && state_->write_behind->has_local_changes(view, inode))
    return state_->write_behind->find_status(view, inode);
  const VolumeState* volume = find_volume(*state_, view);
  if (volume == nullptr) return std::nullopt;
  const CachedInode* cached = find_permitted_inode(*state_, *volume, view, inode, 0);
  if (cached == nullptr) return std::nullopt;
  return make_cached_status(*volume, *cached);
}

TimePoint Client::get_cache_expiry(const View& view, InodeId inode) {
  if (state_->write_behind && state_->write_behind->has_local_changes(view, inode))
    return find_status(view, inode).value_or(Status()).cache_expiry;
  const VolumeState* volume = find_volume(*state_, view);
  if (volume == nullptr || !serves_view(*volume, view)) return {};
  return compute_cache_expiry(*volume, volume->cache.peek_inode(inode));
}

Task<Result<Status>> Client::get_status(View view, InodeId inode, CallOptions options) {
  if (uses_write_behind(*state_, view, options))
    co_return co_await state_->write_behind->get_status(view, inode, options);
  if (can_defer_release_check(*state_, view, options)) {
    co_return co_await read_before_release_check(
        *state_, view, options, std::bind_front(&Client::get_status, this, view, inode));
  }
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(*state_, view, options));
  if (state_->has_cache() && volume->cache.is_immutable)
    co_await confirm_rights(*state_, *volume, inode, options);
  const CachedInode* cached = find_permitted_inode(*state_, *volume, view, inode, 0);
  if (cached != nullptr && !may_become_shared(*volume, *cached))
    co_return make_cached_status(*volume, *cached);
  const SharedMiss miss(*volume, inode, SharedMiss::kStatusItem, options);
  if (miss.is_duplicate()) {
    co_await miss.await_earlier_miss(*state_);
    cached = find_permitted_inode(*state_, *volume, view, inode, 0);
    if (cached != nullptr) co_return make_cached_status(*volume, *cached);
  }
  co_return co_await fetch_status(*state_, *volume, view, inode, options);
}

Task<Result<LookupResult>> Client::lookup_name(View view, InodeId directory, std::string name,
                                               CallOptions options) {
  if (uses_write_behind(*state_, view, options))
    co_return co_await state_->write_behind->lookup_name(view, directory, std::move(name), options);
  if (name.size() > kMaxNameBytes) {
    co_return make_error(ErrorCode::kNameTooLong, "a name has {} bytes; the limit is {}",
                         name.size(), kMaxNameBytes);
  }
  if (can_defer_release_check(*state_, view, options)) {
    co_return co_await read_before_release_check(
        *state_, view, options, std::bind_front(&Client::lookup_name, this, view, directory, name));
  }
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(*state_, view, options));
  record_use(*state_, *volume, directory);
  auto cached = find_cached_name(*state_, *volume, view, directory, name);
  if (!cached && state_->has_cache() && volume->cache.is_immutable) {
    co_await confirm_lookup_rights(*state_, *volume, directory, name, options);
    cached = find_cached_name(*state_, *volume, view, directory, name);
  }
  if (!cached && state_->options.prefetches) {
    co_await prefetch_for_lookup(*state_, *volume, directory, name, options);
    cached = find_cached_name(*state_, *volume, view, directory, name);
  }
  if (cached) co_return *std::move(cached);
  const SharedMiss miss(*volume, directory, std::hash<std::string>()(name), options);
  if (miss.is_duplicate()) {
    co_await miss.await_earlier_miss(*state_);
    cached = find_cached_name(*state_, *volume, view, directory, name);
    if (cached) co_return *std::move(cached);
  }

  pb::Lookup::Request request;
  request.set_directory(std::to_underlying(directory));
  request.set_name(std::move(name));
  pb::Lookup::Reply reply;
  CO_TRY_ASSIGN(const ReadOrigin origin,
                co_await send_read<pb::Lookup>(*state_, *volume, view, request, reply, options));
  if (origin.is_cacheable) {
    store_status(*state_, *volume, origin, reply.directory());
    store_status(*state_, *volume, origin, reply.child());
    const pb::Attributes& child = reply.child().attributes();
    state_->cache.store_entries(
        volume->cache, reply.directory().attributes(), [&](CachedEntries& entries) {
          entries.set_entry({request.name(), InodeId{child.inode()}, child.type()});
        });
    start_revalidation(*state_, *volume);
  }
  LookupResult result{
      .view = origin.view,
      .cache_expiry = compute_cache_expiry(*volume, origin, reply.directory().attributes())};
  if (reply.has_child()) result.child = take_status(*volume, origin, *reply.mutable_child());
  co_return result;
}

Task<Result<Listing>> Client::list_directory(View view, InodeId directory, CallOptions options,
                                             ListingPart part) {
  if (uses_write_behind(*state_, view, options))
    co_return co_await state_->write_behind->list_directory(view, directory, options,
                                                            std::move(part));
  if (can_defer_release_check(*state_, view, options)) {
    co_return co_await read_before_release_check(*state_, view, options, [&](CallOptions changed) {
      return list_directory(view, directory, changed, part);
    });
  }
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(*state_, view, options));
  ListingExtras extras;
  if (!part.after_name.empty()) {
    co_return co_await fetch_listing(*state_, *volume, view, directory, std::move(part), options,
                                     extras);
  }
  record_use(*state_, *volume, directory);
  extras.includes_descendants = start_tree_prefetch(*state_, *volume, directory);
  if (state_->has_cache() && volume->cache.is_immutable)
    co_await confirm_rights(*state_, *volume, directory, options);
  auto cached = find_cached_listing(*state_, *volume, view, directory);
  if (const CachedInode* known = volume->cache.peek_inode(directory);
      !cached && known != nullptr && known->entries.is_complete() && known->is_probably_current()) {
    CO_TRY(co_await get_status(view, directory, options));
    cached = find_cached_listing(*state_, *volume, view, directory);
  }
  if (cached) co_return *std::move(cached);
  const SharedMiss miss(*volume, directory, SharedMiss::kListingItem, options);
  if (miss.is_duplicate()) {
    co_await miss.await_earlier_miss(*state_);
    cached = find_cached_listing(*state_, *volume, view, directory);
    if (cached) co_return *std::move(cached);
  }
  auto listing =
      co_await fetch_listing(*state_, *volume, view, directory, std::move(part), options, extras);
  record_fetched_listing(*state_, *volume, extras);
  co_return listing;
}

Task<Result<ReadResult>> Client::read_file(View view, InodeId inode, uint64_t offset, size_t length,
                                           CallOptions options) {
  if (uses_write_behind(*state_, view, options))
    co_return co_await state_->write_behind->read_file(view, inode, offset, length, options);
  if (length > kMaxIoBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "length {} exceeds {}", length, kMaxIoBytes);
  }
  if (can_defer_release_check(*state_, view, options)) {
    co_return co_await read_before_release_check(
        *state_, view, options,
        std::bind_front(&Client::read_file, this, view, inode, offset, length));
  }
  offset = std::min(offset, kMaxFileBytes);
  ClientState& client = *state_;
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(client, view, options));
  if (has_lock(*volume, inode)) CO_TRY(co_await verify_lock(client, *volume, inode, options));
  record_use(client, *volume, inode);
  const bool is_first_read = record_small_file_read(client, *volume, inode);
  std::optional<ReadResult> cached;
  if (client.has_cache()) {
    if (volume->cache.is_immutable) co_await confirm_rights(client, *volume, inode, options);
    start_read_ahead(client, *volume, inode, offset, length, options);
    cached = find_cached_data(client, *volume, view, inode, offset, length, options);
    if (!cached && find_valid_inode(client, *volume, inode) == nullptr &&
        is_worth_revalidating(*volume, inode, offset, length)) {
      CO_TRY(co_await get_status(view, inode, options));
      cached = find_cached_data(client, *volume, view, inode, offset, length, options);
    }
    if (!cached && (client.options.prefetches || client.options.disk_cache)) {
      co_await prefetch_data(client, *volume, inode, offset, length, options);
      cached = find_cached_data(client, *volume, view, inode, offset, length, options);
    }
  }
  if (!cached) {
    CO_TRY_ASSIGN(cached,
                  co_await fetch_data(client, *volume, view, inode, offset, length, options));
  }
  if (is_first_read) client.prefetch_budget.record_read_end(Clock::now());
  co_return *std::move(cached);
}

template <typename Method>
Task<Result<typename Method::Reply>> Client::read(View view, Method::Request request,
                                                  CallOptions options) {
  if (uses_write_behind(*state_, view, options))
    co_return co_await state_->write_behind->read<Method>(view, std::move(request), options);
  CO_TRY_ASSIGN(const auto volume, co_await prepare_volume(*state_, view, options));
  typename Method::Reply reply;
  CO_TRY_ASSIGN([[maybe_unused]] const ReadOrigin origin,
                co_await send_read<Method>(*state_, *volume, view, request, reply, options));
  if constexpr (requires { reply.status(); }) {
    store_status(*state_, *volume, origin, reply.status());
  } else if constexpr (std::is_same_v<Method, pb::GetVolumeInfo>) {
    const uint64_t quota = reply.settings().quota_bytes();
    if (reply.has_available_bytes()) {
      volume->available_bytes = reply.available_bytes();
    } else if (!reply.is_usage_hidden()) {
      volume->available_bytes =
          quota == 0 ? UINT64_MAX : quota - std::min(quota, reply.used_bytes());
    }
  }
  co_return reply;
}

#define INSTANTIATE_READ(Method)                                                               \
  template Task<Result<pb::Method::Reply>> Client::read<pb::Method>(View, pb::Method::Request, \
                                                                    CallOptions)
INSTANTIATE_READ(GetAcl);
INSTANTIATE_READ(GetAttributes);
INSTANTIATE_READ(GetExtendedAttributes);
INSTANTIATE_READ(GetManyAttributes);
INSTANTIATE_READ(GetVolumeInfo);
INSTANTIATE_READ(ListChanges);
INSTANTIATE_READ(ListDirectory);
INSTANTIATE_READ(ListSubdirectories);
INSTANTIATE_READ(SelectPrivateInodes);
INSTANTIATE_READ(Lookup);
INSTANTIATE_READ(ReadFile);
INSTANTIATE_READ(RenewHolds);
INSTANTIATE_READ(SeekFile);
INSTANTIATE_READ(TestLock);

}  // namespace cellfs::client
