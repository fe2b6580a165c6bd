#include "fileserver/calls/volume_lease_calls.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/busy_error.h"
#include "base/quota.h"
#include "base/write_behind_limits.h"
#include "fileserver/calls/volume_lease.h"
#include "volume/change_set.h"

namespace cellfs::fileserver {
namespace {

constexpr uint64_t kReservedInodeCount = 16'384;
constexpr size_t kMaxLockedInodeCount = 1024;
constexpr auth::Rights kLeaseRights = auth::kReadRight | auth::kLookupRight | auth::kInsertRight |
                                      auth::kDeleteRight | auth::kWriteRight;
// A holder checks the quota, but cannot know when other volumes fill the partition.
constexpr uint64_t kMinAvailableBytes = 4 * kMaxBacklogBytes;
constexpr uint64_t kMaxCredit = uint64_t{1} << 60;  // Sums of a few do not overflow.
// Each write that a client has merged into another has taken a version.
constexpr uint64_t kMaxVersionStep = 2 * kMaxBatchDataBytes;
// A mount confirms the end of its callbacks only when its kernel's entries have expired, which is
// this long after its last lookup. Changes of what it had cached would wait for that.
constexpr Duration kMinIdleDuration = 1s;
// A small change can rewrite a chunk or a large inode. A commit must fit in one call to a standby,
// and the partition's other commits wait for it.
constexpr uint64_t kMaxCommitBytes = 2 * kMiB;
constexpr Duration kMaxClockSkew = 1min;
// No file has this inode, so its waiters are only the batches that wait for their predecessors.
constexpr InodeId kBatchOrderInode = kRootInode;

constexpr uint64_t kRecordId = std::to_underlying(kVolumeLeaseInode);

Result<pb::LockRecord> load_lease(MutationContext& context) {
  if (!context.transaction.get_metadata().has_volume_lease()) return {};
  return parse_lock_record(context.transaction.get_record(volume::RecordTable::kLocks, kRecordId));
}

Result<> store_lease(MutationContext& context, const pb::LockRecord& record) {
  return context.transaction.set_record(volume::RecordTable::kLocks, kRecordId,
                                        record.SerializeAsString());
}

std::unexpected<Error> make_parked_error(std::string_view message) {
  auto error = make_busy_error(1ms, std::string(message));
  error.error().detail = kParkedCallDetail;
  return error;
}

std::unexpected<Error> make_recall_error() {
  return make_parked_error("another client has not yet returned its lease on the volume");
}

// A caller without any access must not be able to end a lease. Its call fails anyway.
Result<bool> has_volume_access(const AccessChecker& access) {
  const Result<> result = AccessChecker(access).require_volume_access();
  if (!result && result.error().code == ErrorCode::kAccessDenied) return false;
  TRY(result);
  return true;
}

bool has_same_settings(const MutationContext& context, const pb::VolumeLeaseTerms& terms) {
  return terms.settings().SerializeAsString() ==
         context.transaction.get_metadata().settings().SerializeAsString();
}

bool is_partition_nearly_full(MutationContext& context) {
  store::Store& store = context.transaction.get_change_set().get_state().get_store();
  return store.get_disk_space().get_usage().available_bytes < kMinAvailableBytes;
}

void fill_lease_status(MutationContext& context, const pb::VolumeLeaseTerms& terms,
                       pb::VolumeLeaseStatus& status) {
  status.set_server_time_ns(get_wall_time_ns());
  status.set_is_recalled(!has_same_settings(context, terms) || is_partition_nearly_full(context));
  if (const uint64_t quota = get_file_quota(context.transaction.get_metadata().settings())) {
    status.set_available_files(quota - std::min(quota, context.transaction.get_usage().file_count));
  }
}

// The calls that have recalled a lease run before the next grant, also that to the same holder.
Result<> require_idle_clients(MutationContext& context) {
  const VolumeId volume = context.make_key(kWholeVolume).volume;
  const TimePoint idle_time = std::max(context.callbacks.find_last_use(volume, context.session),
                                       context.holds.find_volume_recall_time(volume)) +
                              kMinIdleDuration;
  const TimePoint now = Clock::now();
  if (now >= idle_time) return {};
  return std::unexpected(
      Error{.code = ErrorCode::kLocked,
            .message = "another client is using the volume",
            .retry_delay = std::chrono::ceil<std::chrono::milliseconds>(idle_time - now)});
}

// A new grant would restart the limit on the renewals of a recalled lease.
Result<> require_no_recalled_lease(MutationContext& context) {
  TRY_ASSIGN(const pb::LockRecord record, load_lease(context));
  const VolumeId volume = context.make_key(kVolumeLeaseInode).volume;
  if (get_lock_token(record, context.session_key) == 0 ||
      context.holds.find_volume_recall_time(volume) == TimePoint::min()) {
    return {};
  }
  return make_error(ErrorCode::kLocked, "the caller must first return its recalled lease");
}

// The durable records lack the latest locks, and the holds those from before a restart or a move.
Result<std::set<InodeId>> list_foreign_locks(MutationContext& context) {
  const std::vector<InodeId> held_files = context.holds.list_foreign_holds(
      context.make_key(kVolumeLeaseInode).volume, context.session_key);
  std::set<InodeId> files(held_files.begin(), held_files.end());
  TRY_ASSIGN(const std::vector<InodeId> locked_files, context.transaction.list_locked_inodes());
  for (const InodeId file : locked_files) {
    TRY_ASSIGN(const pb::LockRecord record,
               parse_lock_record(context.transaction.get_record(volume::RecordTable::kLocks,
                                                                std::to_underlying(file))));
    if (std::ranges::any_of(record.holders(), [&](const pb::LockHolder& holder) {
          return get_session_key(holder) != context.session_key;
        })) {
      files.insert(file);
    }
  }
  files.erase(kVolumeLeaseInode);
  if (files.size() <= kMaxLockedInodeCount) return files;
  return make_error(ErrorCode::kLocked, "other clients have locks on over {} files of the volume",
                    kMaxLockedInodeCount);
}

size_t count_data_bytes(const pb::LoggedChange& change) {
  size_t byte_count = change.create().data().size() + change.write().data().size();
  for (const auto& extent : change.write().more_extents()) byte_count += extent.data().size();
  return byte_count;
}

// No program could be told of a refusal. Since the holder's check, removed files of up to the
// quota's size may have turned out to be open, or the quota may have been lowered.
void add_quota_credit(MutationContext& context, const pb::VolumeLeaseTerms& terms) {
  const pb::VolumeSettings& settings = context.transaction.get_metadata().settings();
  context.transaction.add_quota_credit(
      {std::min(settings.quota_bytes(), kMaxCredit) + kMaxBacklogBytes,
       std::min(get_file_quota(settings), kMaxCredit) + kMaxBacklogChangeCount});
  if (has_same_settings(context, terms)) return;
  // The holder learns of the change from the reply, and until then can fill its backlog.
  if (terms.late_change_count() <= 2 * kMaxBacklogChangeCount &&
      terms.late_byte_count() <= 2 * kMaxBacklogBytes) {
    context.transaction.add_quota_credit({kMaxCredit, kMaxCredit});
  }
}

// Refuses what has effects that a batch cannot report.
Result<> validate_change(MutationContext& context, const pb::LoggedChange& change) {
  if (change.create().has_lock() || change.create().mode() == pb::CREATE_MODE_UNNAMED ||
      change.write().is_write_back() || change.write().attributes().has_size() ||
      change.remove().removes_descendant() || change.link().publishes_unnamed()) {
    return make_error(ErrorCode::kInvalidArgument, "a logged change has an unsupported option");
  }
  if (change.has_link()) {
    TRY_ASSIGN(const auto file, context.transaction.get_inode(InodeId{change.link().inode()}));
    if (file->attributes().link_count() == 0)
      return make_error(ErrorCode::kNotFound, "inode {} was removed", change.link().inode());
  }
  const pb::SetAttributes::Request& request = change.set_attributes();
  if (!request.changes().has_size()) return {};
  TRY_ASSIGN(const auto file, context.transaction.get_inode(InodeId{request.inode()}));
  const uint64_t size = file->attributes().size();
  if (size - std::min(size, request.changes().size()) <= kMaxLoggedTruncationBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "a logged truncation removes over {} bytes",
                    kMaxLoggedTruncationBytes);
}

// The volume's transactions are serial, so this ends no hold of a later grant.
Result<> record_expiry(volume::Transaction& transaction, HoldTable& holds, const ResolvedView& view,
                       ObjectKey key, const SessionKey& holder) {
  TRY(view.check_writable());
  if (holds.is_lock_holder_alive(key, holder, Clock::now(), view.find_service_start())) return {};
  TRY_ASSIGN(pb::LockRecord record,
             parse_lock_record(transaction.get_record(volume::RecordTable::kLocks, kRecordId)));
  if (get_lock_token(record, holder) != 0) {
    record.mutable_holders(0)->mutable_volume_lease()->set_is_expired(true);
    TRY(transaction.set_record(volume::RecordTable::kLocks, kRecordId, record.SerializeAsString()));
  }
  holds.release_locks(key, holder);
  return {};
}

Result<ResolvedView> resolve_read_write_view(ServiceState& state, VolumeId volume) {
  pb::VolumeView name;
  name.set_volume_id(std::to_underlying(volume));
  return state.volumes.resolve_view(name);
}

Result<> recall_holder(ServiceState& state, VolumeId volume, const ResolvedView& view,
                       pb::LockRecord& record, const SessionKey& caller) {
  const LeaseCheck check =
      check_volume_lease(record, caller, view.copy->incarnation, [&](const SessionKey& holder) {
        return state.holds.is_lock_holder_alive({volume, kVolumeLeaseInode}, holder, Clock::now(),
                                                view.find_service_start());
      });
  if (!check.live_holder) return {};
  state.holds.record_volume_recall(volume, *check.live_holder, Clock::now());
  pb::RecallLease::Request recall;
  recall.set_volume_id(std::to_underlying(volume));
  if (const auto holder = state.sessions.find_session(*check.live_holder))
    holder->send_recall(recall);
  return make_recall_error();
}

// Executes the changes of one ApplyChanges, and merges their effects.
class BatchExecutor {
 public:
  explicit BatchExecutor(MutationContext& context) : context_(context) {}

  Result<> execute_change(const pb::LoggedChange& change) {
    switch (change.request_case()) {
      case pb::LoggedChange::kCreate:
        return execute_request<pb::CreateFile>(change.create());
      case pb::LoggedChange::kWrite:
        return execute_request<pb::WriteFile>(change.write());
      case pb::LoggedChange::kSetAttributes:
        return execute_request<pb::SetAttributes>(change.set_attributes());
      case pb::LoggedChange::kRemove:
        return execute_request<pb::RemoveFile>(change.remove());
      case pb::LoggedChange::kRename:
        return execute_request<pb::RenameFile>(change.rename());
      case pb::LoggedChange::kLink:
        return execute_request<pb::LinkFile>(change.link());
      default:
        return make_error(ErrorCode::kInvalidArgument, "a logged change has no known request");
    }
  }

  uint64_t estimate_commit_bytes() const {
    return context_.transaction.get_change_set().get_batch().get_stored_bytes() + inode_byte_count_;
  }

  // Other sessions have callbacks only if they have read after the lease expired.
  Result<> report_changes(pb::ApplyChanges::Reply& reply) {
    MutationEffects& effects = context_.effects;
    for (const InodeId inode : changed_inodes_) {
      pb::Invalidation& change = *effects.changes.Add();
      change.set_inode(std::to_underlying(inode));
      change.set_is_orphan(effects.batch_orphan_byte_counts.contains(inode));
    }
    effects.is_resize = true;
    context_.access.forget_rights();
    for (const auto& [inode, previous] : previous_attributes_)
      TRY(context_.report_status(previous, *reply.add_statuses()));
    return {};
  }

 private:
  template <typename Method>
  Result<> execute_request(const Method::Request& request) {
    MutationEffects& effects = context_.effects;
    typename Method::Reply reply;
    context_.access.forget_rights();
    const Result<> result = execute_call(context_, request, reply);
    const std::vector<pb::FileStatus*> statuses = std::exchange(effects.statuses, {});
    TRY(result);
    for (const pb::FileStatus* status : statuses) {
      const auto [entry, is_new] = previous_attributes_.try_emplace(status->attributes().inode());
      pb::Attributes& previous = entry->second;
      previous.set_inode(status->attributes().inode());
      previous.set_version(status->attributes().version());  // For an inode that is deleted later.
      if (!is_new) continue;
      previous.set_data_version(status->previous_data_version());
      TRY_ASSIGN(const auto inode, context_.transaction.get_inode(InodeId{previous.inode()}));
      inode_byte_count_ += inode->ByteSizeLong();
    }
    for (const pb::Invalidation& change : effects.changes) {
      changed_inodes_.insert(InodeId{change.inode()});
      if (change.is_orphan())
        effects.batch_orphan_byte_counts[InodeId{change.inode()}] = effects.orphan_byte_count;
    }
    effects.changes.Clear();
    return {};
  }

  MutationContext& context_;
  std::set<InodeId> changed_inodes_;
  uint64_t inode_byte_count_ = 0;
  std::map<uint64_t, pb::Attributes> previous_attributes_;  // As far as report_status needs them.
};

}  // namespace

Result<> recall_volume_lease(ReadContext& context) {
  TRY_ASSIGN(pb::LockRecord record, parse_lock_record(context.get_reader().get_record(
                                        volume::RecordTable::kLocks, kRecordId)));
  const SessionKey caller = get_session_key(context.call);
  if (get_lock_token(record, caller) != 0) return {};
  // An operator can release the volume, and first has its holder store the backlog.
  TRY_ASSIGN(const bool has_access, has_volume_access(context.access));
  if (!has_access && !context.call.get_identity().has_role(pb::ROLE_OPERATOR)) return {};
  return recall_holder(context.state, context.make_key(kVolumeLeaseInode).volume, context.view,
                       record, caller);
}

Result<> recall_volume_lease(ServiceState& state, VolumeId volume,
                             volume::Transaction& transaction) {
  if (!transaction.get_metadata().has_volume_lease()) return {};
  TRY_ASSIGN(const ResolvedView view, resolve_read_write_view(state, volume));
  TRY_ASSIGN(pb::LockRecord record,
             parse_lock_record(transaction.get_record(volume::RecordTable::kLocks, kRecordId)));
  return recall_holder(state, volume, view, record, SessionKey{});
}

Result<> await_volume_lease(MutationContext& context) {
  TRY_ASSIGN(pb::LockRecord record, load_lease(context));
  if (get_lock_token(record, context.session_key) != 0) return {};
  TRY_ASSIGN(const bool has_access, has_volume_access(context.access));
  if (!has_access) return {};
  const LeaseCheck check = check_volume_lease(
      record, context.session_key, context.transaction.get_metadata().volume().incarnation(),
      [&](const SessionKey& holder) {
        return context.holds.is_lock_holder_alive(context.make_key(kVolumeLeaseInode), holder,
                                                  Clock::now(), context.service_start);
      });
  if (!check.live_holder) return store_lease(context, record);
  context.holds.record_volume_recall(context.make_key(kVolumeLeaseInode).volume, *check.live_holder,
                                     Clock::now());
  context.effects.lease_conflict = {kVolumeLeaseInode, *check.live_holder};
  return make_recall_error();
}

void record_expired_volume_leases(ServiceState& state) {
  for (const auto& [key, holder] : state.holds.list_lapsed_volume_holds(Clock::now())) {
    const Result<ResolvedView> view = resolve_read_write_view(state, key.volume);
    if (!view) continue;
    // The next call repeats it after a failure.
    std::ignore = view->copy->volume->mutate_and_wait([&](volume::Transaction& transaction) {
      return record_expiry(transaction, state.holds, *view, key, holder);
    });
  }
}

Result<> execute_call(MutationContext& context, const pb::AcquireVolumeLease::Request&,
                      pb::AcquireVolumeLease::Reply& reply) {
  volume::Transaction& transaction = context.transaction;
  TRY_ASSIGN(const volume::InodePtr root, transaction.get_inode(kRootInode));
  TRY_ASSIGN(const auth::Rights rights, context.access.get_rights(*root));
  if ((rights & kLeaseRights) != kLeaseRights || context.identity.user == auth::kAnonymousUser) {
    return make_error(ErrorCode::kAccessDenied,
                      "permission denied: the lease needs a login, and the rights '{}' on the root",
                      auth::format_rights(kLeaseRights));
  }
  if (context.session == nullptr || context.header.sequence() == 0)
    return make_error(ErrorCode::kInvalidArgument, "the lease needs callbacks and a request ID");
  if (is_partition_nearly_full(context)) {
    return make_error(ErrorCode::kNoSpace, "the partition has less than {} free bytes",
                      kMinAvailableBytes);
  }
  TRY(require_no_recalled_lease(context));
  TRY(require_idle_clients(context));
  TRY_ASSIGN(const std::set<InodeId> locked_files, list_foreign_locks(context));
  for (const InodeId file : locked_files) reply.add_locked_inodes(std::to_underlying(file));

  pb::VolumeLeaseTerms terms;
  terms.set_incarnation(transaction.get_metadata().volume().incarnation());
  terms.set_grant_time_ns(get_wall_time_ns());
  terms.set_next_inode(std::to_underlying(transaction.reserve_inodes(kReservedInodeCount)));
  terms.set_end_inode(terms.next_inode() + kReservedInodeCount);
  *terms.mutable_settings() = transaction.get_metadata().settings();
  TRY(store_lease(context,
                  make_volume_lease(context.session_key, context.header.sequence(), terms)));
  context.holds.hold_locks(context.make_key(kVolumeLeaseInode), context.session_key, Clock::now());
  context.effects.changes.Add()->set_inode(std::to_underlying(kWholeVolume));

  fill_lease_status(context, terms, *reply.mutable_lease());
  reply.set_lease_token(context.header.sequence());
  reply.set_first_inode(terms.next_inode());
  reply.set_end_inode(terms.end_inode());
  reply.set_volume_version(transaction.get_usage().version);
  reply.set_foreign_version(transaction.get_foreign_version());
  reply.set_is_administrator(context.identity.has_role(pb::ROLE_ADMINISTRATOR));
  return {};
}

Result<> execute_call(MutationContext& context, const pb::ApplyChanges::Request& request,
                      pb::ApplyChanges::Reply& reply) {
  size_t byte_count = 0;
  for (const pb::LoggedChange& change : request.changes()) byte_count += count_data_bytes(change);
  if (request.changes_size() > kMaxBatchChangeCount || byte_count > kMaxBatchDataBytes) {
    return make_error(ErrorCode::kTooLarge,
                      "the batch has {} changes and {} bytes of data; the limits are {} and {}",
                      request.changes_size(), byte_count, kMaxBatchChangeCount, kMaxBatchDataBytes);
  }
  TRY_ASSIGN(pb::LockRecord record, load_lease(context));
  TRY_ASSIGN(pb::VolumeLeaseTerms* const terms,
             admit_changes(record, context.session_key, request.lease_token(),
                           request.first_index(), request.changes_size()));
  if (terms == nullptr) {
    context.effects.lease_conflict = {kBatchOrderInode, context.session_key};
    return make_parked_error("an earlier batch has not arrived yet");
  }
  add_quota_credit(context, *terms);
  const bool is_late = !has_same_settings(context, *terms);

  const uint64_t max_version = context.transaction.get_usage().version + kMaxVersionStep;
  const int64_t max_time_ns = get_wall_time_ns() + kMaxClockSkew.count();
  volume::ChangeStamp stamp{.is_part_of_bulk_write = byte_count >= volume::kMinBulkWriteBytes};
  BatchExecutor executor(context);
  context.is_in_batch = true;
  for (const pb::LoggedChange& change : request.changes()) {
    if (executor.estimate_commit_bytes() >= kMaxCommitBytes) {
      reply.set_unapplied_change_count(reply.unapplied_change_count() + 1);
      continue;
    }
    if (change.version() <= stamp.version || change.version() > max_version) {
      return make_error(ErrorCode::kInvalidArgument, "version {} is outside the range ({}, {}]",
                        change.version(), stamp.version, max_version);
    }
    stamp.version = change.version();
    stamp.time_ns = std::max(terms->grant_time_ns(), std::min(change.time_ns(), max_time_ns));
    context.transaction.set_stamp(stamp);
    TRY(validate_change(context, change));
    if (change.has_create()) TRY(use_reserved_inode(*terms, change.new_inode()));
    context.reserved_inode = InodeId{change.new_inode()};
    TRY(executor.execute_change(change));
    if (!is_late) continue;
    terms->set_late_change_count(terms->late_change_count() + 1);
    terms->set_late_byte_count(terms->late_byte_count() + count_data_bytes(change));
  }
  terms->set_applied_change_count(terms->applied_change_count() - reply.unapplied_change_count());
  TRY(executor.report_changes(reply));
  fill_lease_status(context, *terms, *reply.mutable_lease());
  context.effects.returned_lease = kBatchOrderInode;
  return store_lease(context, record);
}

Result<> execute_call(MutationContext& context, const pb::ReleaseVolumeLease::Request& request,
                      pb::ReleaseVolumeLease::Reply&) {
  TRY_ASSIGN(const pb::LockRecord record, load_lease(context));
  if (!may_write_back(record, context.session_key, request.lease_token())) return {};
  context.holds.release_locks(context.make_key(kVolumeLeaseInode), context.session_key);
  context.effects.returned_lease = kVolumeLeaseInode;
  return store_lease(context, {});
}

}  // namespace cellfs::fileserver
