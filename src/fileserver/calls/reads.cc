#include "fileserver/calls/reads.h"

#include <sys/stat.h>

#include "base/busy_error.h"
#include "fileserver/calls/exclusive_leases.h"
#include "fileserver/calls/hard_links.h"
#include "fileserver/calls/listing_cursor.h"
#include "fileserver/calls/visible_changes.h"

namespace cellfs::fileserver {
namespace {

using auth::Rights;
using volume::InodePtr;

// Page sizes, which bound how long one call occupies an event loop.
constexpr size_t kMaxEntryCount = 1024;
constexpr size_t kMaxStatusCount = 256;
constexpr size_t kMaxChangeCount = 16'384;

constexpr Duration kMaxLockWait = 30s;
constexpr size_t kMaxRequestedStatusCount = 1024;
constexpr size_t kMaxHoldCount = 16'384;

// Refuses a list that is too long, and moves a long one off the event loop.
Result<> check_list_size(const ReadContext& context, std::string_view field, size_t size,
                         size_t max_size) {
  TRY(check_count(field, size, max_size));
  if (size > kMaxStatusCount && context.mode == volume::ReadMode::kMemoryOnly)
    return store::make_would_block_error();
  return {};
}

Result<> describe_inode(ReadContext& context, InodeId id, uint32_t max_data_bytes,
                        pb::FileStatus& status) {
  TRY_ASSIGN(const InodePtr inode, context.get_reader().get_inode(id));
  TRY_ASSIGN(const Rights rights, context.access.require_visibility(*inode));
  context.fill_status(*inode, rights, status);
  context.await_deletion(status);
  return context.inline_data(max_data_bytes, status);
}

// An inode that is missing, inaccessible or damaged does not fail the others of its call.
Result<> ignore_inode_error(Result<> result) {
  return !result && result.error().code == ErrorCode::kWouldBlock ? std::move(result) : Result<>();
}

Result<> describe_listing(ReadContext& context, const pb::ListDirectory::Request& request,
                          volume::Listing& listing, pb::ListDirectory::Reply& reply) {
  TRY_ASSIGN(const Rights rights,
             context.access.require_rights(*listing.directory, auth::kLookupRight));
  context.fill_status(*listing.directory, rights, *reply.mutable_directory());
  reply.set_is_complete(listing.is_complete);
  reply.mutable_entries()->Reserve(listing.entries.size());
  for (volume::Entry& entry : listing.entries) {
    pb::DirectoryEntry& result = *reply.add_entries();
    result.set_name(std::move(entry.name));
    result.set_inode(std::to_underlying(entry.inode));
    result.set_type(entry.type);
    if (!request.includes_status()) continue;
    TRY(ignore_inode_error(
        describe_inode(context, entry.inode, request.max_data_bytes(), *result.mutable_status())));
    if (!result.status().has_attributes()) result.clear_status();
  }
  return {};
}

// Breadth first. Each directory counts as one entry, and the first that does not fit ends the work.
Result<> add_extra_listings(ReadContext& context, const pb::ListDirectory::Request& request,
                            size_t entry_count, pb::ListDirectory::Reply& reply) {
  std::vector<uint64_t> queue(request.extra_directories().begin(),
                              request.extra_directories().end());
  const auto queue_subdirectories = [&](const pb::ListDirectory::Reply& listing) {
    if (!request.includes_descendants()) return;
    for (const pb::DirectoryEntry& entry : listing.entries()) {
      if (entry.type() == pb::FILE_TYPE_DIRECTORY) queue.push_back(entry.inode());
    }
  };
  queue_subdirectories(reply);
  for (size_t index = 0; index < queue.size() && entry_count > 1; ++index) {
    auto listing = context.get_reader().list_directory(InodeId{queue[index]}, "", --entry_count);
    if (!listing) {
      TRY(ignore_inode_error(std::unexpected(listing.error())));
      continue;
    }
    if (!listing->is_complete) break;
    entry_count -= listing->entries.size();
    pb::ListDirectory::Reply extra;
    const Result<> result = describe_listing(context, request, *listing, extra);
    TRY(ignore_inode_error(result));
    if (!result) continue;
    queue_subdirectories(extra);
    *reply.add_extra_listings() = std::move(extra);
  }
  return {};
}

// A writer learns of a nearly exhausted quota in any case, and its mount must not buffer beyond it.
Result<> reveal_available_bytes(ReadContext& context, InodeId written_inode, uint64_t quota_bytes,
                                uint64_t used_bytes, pb::GetVolumeInfo::Reply& reply) {
  const bool names_inode = written_inode != InodeId{};
  if (!names_inode) {
    const auto session = context.state.sessions.find_session(get_session_key(context.call));
    if (session) written_inode = session->get_writable_inode();
  }
  TRY_ASSIGN(const bool is_writer, context.access.may_change(written_inode));
  if (!is_writer) return {};
  const uint64_t available_bytes =
      quota_bytes == 0
          ? UINT64_MAX
          : std::min(quota_bytes - std::min(quota_bytes, used_bytes), kMaxRevealedAvailableBytes);
  if (names_inode) {
    reply.set_available_bytes(available_bytes);
  } else if (available_bytes < kMaxRevealedAvailableBytes) {
    // A mount of 0.7.0 names no inode, and knows only these fields. If they contradict a mutation's
    // reply, a page fault at the quota never ends.
    reply.mutable_settings()->set_quota_bytes(kMaxRevealedAvailableBytes);
    reply.set_used_bytes(kMaxRevealedAvailableBytes - available_bytes);
  }
  return {};
}

// Leaves what a path walk needs, and the versions, by which a client validates its cache.
void hide_attributes(pb::Attributes& directory, PrincipalId volume_owner) {
  pb::Attributes shown;
  shown.set_inode(directory.inode());
  shown.set_type(directory.type());
  shown.set_parent(directory.parent());
  shown.set_version(directory.version());
  shown.set_data_version(directory.data_version());
  shown.set_mode(S_IRWXU | S_IXGRP | S_IXOTH);
  shown.set_owner(std::to_underlying(volume_owner));
  shown.set_link_count(2);
  directory = std::move(shown);
}

Result<pb::LockRecord> load_locks(const ReadContext& context, uint64_t inode) {
  return parse_lock_record(context.get_reader().get_record(volume::RecordTable::kLocks, inode));
}

}  // namespace

ReadContext::ReadContext(ServiceState& state, const rpc::Call& call, const pb::ReadHeader& header,
                         const ResolvedView& view, std::shared_ptr<Session> session,
                         volume::ReadMode mode)
    : state(state),
      call(call),
      header(header),
      view(view),
      mode(mode),
      source_(*view.copy, mode, view.snapshot),
      live_source_(*view.copy, mode, volume::kLiveView),
      live_access_(call.get_identity(), live_source_),
      access(call.get_identity(), source_,
             header.view().kind() == pb::VIEW_KIND_SNAPSHOT ? &live_access_ : nullptr) {
  if (!session) return;
  grant_time_ = Clock::now();
  grant_ = state.begin_call(std::move(session), header.view(), access, grant_time_);
  if (header.reports_open_files()) state.track_open_files(grant_.session, header.view(), access);
  grant_.request.is_required = header.requires_callback();
  grant_.request.delays_other_writers =
      state.delays_other_writers(call, VolumeId{header.view().volume_id()});
}

void ReadContext::fill_header(pb::ReadReplyHeader& reply_header) {
  if (grant_.session) *reply_header.mutable_lease() = grant_.lease;
  reply_header.set_release(view.release);
  if (grant_.session && view.release != 0) {
    reply_header.set_has_release_callback(header.has_expected_volume_name() &&
                                          header.expected_volume_name() == view.copy->name &&
                                          add_release_callback());
    reply_header.set_identity_digest(compute_identity_digest(call.get_identity()) ^
                                     uint64_t{access.is_volume_owner()});
  }
  reply_header.set_server_load(static_cast<uint32_t>(call.get_server_load()));
  if (view.replica_list != nullptr && header.replica_generation() != 0 &&
      view.replica_list->generation() > header.replica_generation()) {
    *reply_header.mutable_replica_list() = *view.replica_list;
  }
}

void ReadContext::fill_status(const volume::Inode& inode, Rights rights, pb::FileStatus& status) {
  *status.mutable_attributes() = inode.attributes();
  status.set_rights(rights);
  if (header.view().kind() == pb::VIEW_KIND_READ_WRITE) {
    state.grant_callback(grant_, VolumeId{header.view().volume_id()}, get_reader(), status,
                         grant_time_);
  }
  if (rights == auth::kTraverseRight)
    hide_attributes(*status.mutable_attributes(), view.copy->owner);
}

void ReadContext::await_deletion(const pb::FileStatus& status) {
  if (!header.reports_open_files() || view.snapshot != volume::kLiveView ||
      status.attributes().type() != pb::FILE_TYPE_REGULAR) {
    return;
  }
  const InodeId file{status.attributes().inode()};
  const bool is_being_deleted = state.open_files.is_being_deleted(make_key(file));
  const Result<InodePtr> inode = get_reader().get_inode(file);
  if (is_being_deleted || (!inode && inode.error().code == ErrorCode::kStale)) awaited_file = file;
}

Result<> ReadContext::inline_data(uint32_t max_data_bytes, pb::FileStatus& status) {
  const pb::Attributes& attributes = status.attributes();
  if (max_data_bytes == 0 || attributes.type() != pb::FILE_TYPE_REGULAR ||
      (status.rights() & auth::kReadRight) == 0 ||
      attributes.size() > std::min<size_t>(max_data_bytes, remaining_inline_bytes_)) {
    return {};
  }
  std::string data;
  const Result<InodePtr> inode =
      get_reader().read_file(InodeId{attributes.inode()}, 0, attributes.size(), data);
  if (!inode) return ignore_inode_error(std::unexpected(inode.error()));
  if ((*inode)->attributes().version() == attributes.version()) {
    remaining_inline_bytes_ -= data.size();
    status.set_data(std::move(data));
    TRY(mark_public_file(**inode, status));
  }
  return {};
}

Result<> ReadContext::mark_public_file(const volume::Inode& file, pb::FileStatus& status) {
  static const auth::Identity anonymous_identity;
  if (view.release == 0 || !header.requests_callback()) return {};
  if (!anonymous_access_) anonymous_access_.emplace(anonymous_identity, source_);
  const Result<Rights> rights = anonymous_access_->get_rights(file);
  if (!rights) return ignore_inode_error(std::unexpected(rights.error()));
  status.set_is_public((*rights & auth::kReadRight) != 0);
  return {};
}

bool ReadContext::add_release_callback() {
  if (!grant_.session ||
      !state.callbacks.add_callback({grant_.session, grant_.lease, true}, make_key(kCurrentRelease),
                                    false, grant_time_)) {
    return false;
  }
  const Result<ResolvedView> current = state.volumes.resolve_view(header.view(), true);
  return current && current->release == view.release && current->copy->name == view.copy->name;
}

Result<> execute_call(ReadContext& context, const pb::GetAttributes::Request& request,
                      pb::GetAttributes::Reply& reply) {
  return describe_inode(context, InodeId{request.inode()}, 0, *reply.mutable_status());
}

Result<> execute_call(ReadContext& context, const pb::GetManyAttributes::Request& request,
                      pb::GetManyAttributes::Reply& reply) {
  TRY(check_list_size(context, "inodes", request.inodes_size(), kMaxRequestedStatusCount));
  for (const uint64_t inode : request.inodes()) {
    TRY(ignore_inode_error(
        describe_inode(context, InodeId{inode}, request.max_data_bytes(), *reply.add_statuses())));
  }
  return {};
}

Result<> execute_call(ReadContext& context, const pb::Lookup::Request& request,
                      pb::Lookup::Reply& reply) {
  TRY_ASSIGN(const volume::LookupResult found,
             context.get_reader().lookup(InodeId{request.directory()}, request.name()));
  TRY_ASSIGN(const Rights rights,
             context.access.require_rights(*found.directory, auth::kLookupOrTraverse));
  TRY_ASSIGN(const Rights child_rights,
             found.child ? context.access.get_rights(*found.child) : Result<Rights>(0));
  if ((rights & auth::kLookupRight) == 0 && (child_rights == 0 || !is_directory(*found.child)))
    return {};
  if (request.header().requests_callback())
    context.fill_status(*found.directory, rights, *reply.mutable_directory());
  if (!found.child) return {};
  context.fill_status(*found.child, child_rights, *reply.mutable_child());
  context.await_deletion(reply.child());
  return context.inline_data(request.max_data_bytes(), *reply.mutable_child());
}

Result<> execute_call(ReadContext& context, const pb::ListDirectory::Request& request,
                      pb::ListDirectory::Reply& reply) {
  TRY(check_count("extra_directories", request.extra_directories_size(), kMaxStatusCount));
  size_t max_count = request.includes_status() ? kMaxStatusCount : kMaxEntryCount;
  if (request.max_entries() != 0) max_count = std::min<size_t>(max_count, request.max_entries());
  TRY_ASSIGN(volume::Listing listing,
             context.get_reader().list_directory(InodeId{request.directory()}, request.after_name(),
                                                 max_count));
  TRY(describe_listing(context, request, listing, reply));
  if (!request.includes_status() || !listing.is_complete) return {};
  return add_extra_listings(context, request, max_count - listing.entries.size(), reply);
}

Result<> execute_call(ReadContext& context, const pb::ListSubdirectories::Request& request,
                      pb::ListSubdirectories::Reply& reply) {
  TRY(context.access.require_volume_owner());
  TRY_ASSIGN(const std::string after_name, decrypt_cursor(request.cursor()));
  TRY_ASSIGN(const volume::Listing listing,
             context.get_reader().list_directory(InodeId{request.directory()}, after_name,
                                                 kMaxEntryCount));
  for (const volume::Entry& entry : listing.entries) {
    if (entry.type == pb::FILE_TYPE_DIRECTORY) reply.add_inodes(std::to_underlying(entry.inode));
  }
  if (!listing.is_complete) reply.set_cursor(encrypt_cursor(listing.entries.back().name));
  return {};
}

Result<> execute_call(ReadContext& context, const pb::ReadFile::Request& request,
                      pb::ReadFile::Reply& reply) {
  if (request.length() > kMaxIoBytes) {
    return make_error(ErrorCode::kInvalidArgument, "length {} exceeds the limit of {} bytes",
                      request.length(), kMaxIoBytes);
  }
  TRY_ASSIGN(const InodePtr inode,
             context.get_reader().read_file(InodeId{request.inode()}, request.offset(),
                                            request.length(), *reply.mutable_data()));
  TRY_ASSIGN(const Rights rights, context.access.require_rights(*inode, auth::kReadRight));
  context.fill_status(*inode, rights, *reply.mutable_status());
  return context.mark_public_file(*inode, *reply.mutable_status());
}

Result<> execute_call(ReadContext& context, const pb::GetAcl::Request& request,
                      pb::GetAcl::Reply& reply) {
  TRY_ASSIGN(const InodePtr inode, context.get_reader().get_inode(InodeId{request.directory()}));
  if (!context.access.is_volume_owner())
    TRY(context.access.require_rights(*inode, auth::kLookupRight | auth::kAdministerRight));
  if (!is_directory(*inode))
    return make_error(ErrorCode::kNotDirectory, "only a directory has an ACL");
  *reply.mutable_acl() = inode->acl();
  return {};
}

Result<> execute_call(ReadContext& context, const pb::GetExtendedAttributes::Request& request,
                      pb::GetExtendedAttributes::Reply& reply) {
  TRY_ASSIGN(const InodePtr inode, context.get_reader().get_inode(InodeId{request.inode()}));
  TRY_ASSIGN(const Rights rights,
             context.access.require_rights(
                 *inode, is_directory(*inode) ? auth::kLookupRight : auth::kReadRight));
  context.fill_status(*inode, rights, *reply.mutable_status());
  for (const pb::ExtendedAttribute& attribute : inode->extended_attributes()) {
    if (!attribute.name().starts_with(volume::kReservedAttributePrefix))
      *reply.add_attributes() = attribute;
  }
  return {};
}

Result<> execute_call(ReadContext& context, const pb::SeekFile::Request& request,
                      pb::SeekFile::Reply& reply) {
  const InodeId id{request.inode()};
  TRY_ASSIGN(const InodePtr inode, context.get_reader().get_inode(id));
  TRY(context.access.require_rights(*inode, auth::kReadRight));
  TRY_ASSIGN(const auto offset,
             context.get_reader().seek_file(id, request.offset(), request.seeks_hole(),
                                            request.counts_reserved_as_data()));
  if (offset) reply.set_offset(*offset);
  return {};
}

// Anyone learns what is needed to address the volume, which the location database also tells.
Result<> execute_call(ReadContext& context, const pb::GetVolumeInfo::Request& request,
                      pb::GetVolumeInfo::Reply& reply) {
  const pb::ViewKind kind = request.header().view().kind();
  reply.set_incarnation(context.view.copy->incarnation);
  reply.set_release(context.view.release);
  reply.set_has_callback(kind == pb::VIEW_KIND_RELEASE ? context.add_release_callback()
                                                       : context.has_volume_callback());
  reply.set_has_other_name(!request.expected_name().empty() &&
                           request.expected_name() != context.view.copy->name);
  reply.set_server_time_ns(get_wall_time_ns());
  reply.set_latest_release(context.view.copy->latest_release);
  if (request.base_release() != 0 && request.base_release() < context.view.release) {
    pb::ListChanges::Request changes;
    *changes.mutable_header() = request.header();
    changes.set_base_number(request.base_release());
    TRY(ignore_inode_error(execute_call(context, changes, *reply.mutable_changes())));
  }

  const volume::VolumeInfo info = context.view.copy->volume->get_info();
  const Result<> access = context.access.require_volume_access();
  if (!access && !context.call.get_identity().has_role(pb::ROLE_OPERATOR)) {
    return kind == pb::VIEW_KIND_SNAPSHOT ? access : ignore_inode_error(access);
  }
  OpenFileTable::UnheldUsage unheld;
  if (kind == pb::VIEW_KIND_READ_WRITE) {
    unheld =
        context.state.open_files.get_unheld_usage(VolumeId{request.header().view().volume_id()});
  }
  const uint64_t used_bytes =
      info.usage.used_bytes - std::min(info.usage.used_bytes, unheld.byte_count);
  TRY_ASSIGN(const bool may_inspect, context.access.may_inspect_volume());
  if (!may_inspect) {
    reply.set_is_usage_hidden(true);
    if (kind == pb::VIEW_KIND_SNAPSHOT)
      return list_visible_snapshots(context, *info.metadata, *reply.mutable_snapshots());
    if (kind != pb::VIEW_KIND_READ_WRITE) return {};
    return reveal_available_bytes(context, InodeId{request.written_inode()},
                                  info.metadata->settings().quota_bytes(), used_bytes, reply);
  }
  reply.set_volume_version(info.usage.version);
  reply.set_used_bytes(used_bytes);
  reply.set_file_count(info.usage.file_count - std::min(info.usage.file_count, unheld.file_count));
  *reply.mutable_settings() = info.metadata->settings();
  if (kind != pb::VIEW_KIND_SNAPSHOT) return {};
  for (const pb::Snapshot& snapshot : info.metadata->snapshots()) {
    if (!snapshot.labels().empty()) *reply.add_snapshots() = snapshot;
  }
  return {};
}

Result<> execute_call(ReadContext& context, const pb::ListChanges::Request& request,
                      pb::ListChanges::Reply& reply) {
  TRY(context.access.require_volume_access());
  const ServedCopy& copy = *context.view.copy;
  SnapshotId base{request.base_number()};
  if (request.header().view().kind() == pb::VIEW_KIND_RELEASE) {
    const auto release = copy.releases.find(request.base_number());
    if (release == copy.releases.end())
      return make_error(ErrorCode::kStale, "release {} is no longer retained",
                        request.base_number());
    base = release->second;
  }
  // A rollback publishes an older snapshot under a newer number.
  const auto [older, newer] = std::minmax(base, context.view.snapshot);
  if (older == volume::kLiveView)
    return make_error(ErrorCode::kInvalidArgument, "ListChanges needs two releases or snapshots");
  if (request.header().view().kind() == pb::VIEW_KIND_SNAPSHOT) {
    TRY_ASSIGN(const bool may_inspect, context.access.may_inspect_volume());
    if (!may_inspect)
      return list_visible_changes(context, older, newer, InodeId{request.after_inode()}, reply);
  }
  TRY_ASSIGN(const auto inodes,
             copy.volume->list_changed_inodes(older, newer, InodeId{request.after_inode()},
                                              kMaxChangeCount, context.mode));
  for (const InodeId inode : inodes) reply.add_inodes(std::to_underlying(inode));
  reply.set_is_complete(inodes.size() < kMaxChangeCount);
  return {};
}

Result<> execute_call(ReadContext& context, const pb::TestLock::Request& request,
                      pb::TestLock::Reply& reply) {
  const ObjectKey file = context.make_key(InodeId{request.inode()});
  TRY(validate_lock(request.lock()));
  TRY_ASSIGN(const InodePtr inode, context.get_reader().get_inode(file.inode));
  TRY(context.access.require_rights(*inode,
                                    auth::kReadRight | auth::kWriteRight | auth::kLockRight));
  if (context.view.snapshot != volume::kLiveView) return {};
  TRY_ASSIGN(pb::LockRecord record, load_locks(context, request.inode()));
  const auto is_alive = [&](const SessionKey& holder) {
    return context.state.holds.is_lock_holder_alive(file, holder, Clock::now(),
                                                    context.view.find_service_start());
  };
  const SessionKey caller = get_session_key(context.call);
  const Duration wait = Clock::now() - context.call.get_arrival_time();
  if (const auto key = check_lease(record, caller, FileAccess::kFindLocks, is_alive).live_holder) {
    pb::RecallLease::Request recall;
    recall.set_volume_id(std::to_underlying(file.volume));
    recall.set_inode(request.inode());
    if (const auto holder = context.state.sessions.find_session(*key)) holder->send_recall(recall);
    // Without kParkedCallDetail, which a client of 0.6 expects only for a mutation.
    if (wait >= kMaxParkDuration)
      return make_busy_error(1ms, "another client has not yet returned the file's locks");
    context.awaited_file = file.inode;
  } else if (auto conflict = find_lock_conflict(record, caller, request.lock(), is_alive)) {
    *reply.mutable_conflict() = *std::move(conflict);
    // The holder of a delegation waits for its own locks by itself.
    if (wait < std::min<Duration>(1ms * request.max_wait_ms(), kMaxLockWait) &&
        !has_delegation(record, caller)) {
      context.awaited_file = file.inode;
    }
  }
  return {};
}

Result<> execute_call(ReadContext& context, const pb::RenewHolds::Request& request,
                      pb::RenewHolds::Reply& reply) {
  TRY(check_list_size(context, "lock_tokens", request.lock_tokens_size(), kMaxHoldCount));
  TRY(check_list_size(context, "open_orphans", request.open_orphans_size(), kMaxHoldCount));
  TRY(check_list_size(context, "closed_orphans", request.closed_orphans_size(), kMaxHoldCount));
  TRY(context.access.require_volume_access());
  HoldTable& holds = context.state.holds;
  const VolumeId volume{request.header().view().volume_id()};
  const SessionKey session = get_session_key(context.call);
  const TimePoint now = Clock::now();
  reply.set_hold_ms(to_milliseconds(HoldTable::kHoldDuration));
  if (context.view.release != 0) {
    holds.hold_release(volume, context.view.release, now);
    reply.set_is_release_superseded(context.view.release <
                                    context.view.copy->releases.rbegin()->first);
  }
  if (context.view.snapshot != volume::kLiveView) return {};

  for (const auto& [inode, token] : request.lock_tokens()) {
    TRY_ASSIGN(const pb::LockRecord record, load_locks(context, inode));
    if (token == 0 || get_lock_token(record, session) != token ||
        !holds.renew_locks({volume, InodeId{inode}}, session, now)) {
      reply.add_lost_lock_inodes(inode);
    }
  }
  context.state.orphans.track_volume(volume);
  context.state.open_files.apply_report(volume, session, request, now);
  return {};
}

}  // namespace cellfs::fileserver
