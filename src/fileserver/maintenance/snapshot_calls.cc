#include <set>
#include <tuple>

#include "fileserver/maintenance/handlers.h"
#include "fileserver/volumes/labels.h"

namespace cellfs::fileserver {
namespace {

// Commits in flight for one call. They share a sync, which users' mutations also wait for.
constexpr size_t kCommitConcurrency = 128;
constexpr size_t kMaxLabelCount = 2048;  // Of one volume.
constexpr size_t kMaxHeldLabelCount = 4;
constexpr int kMaxNamedSnapshotCount = 1024;
constexpr Duration kMaxClaimWait = 200ms;

Result<> validate_label(std::string_view label) {
  if (label.empty() || label.size() > kMaxNameBytes || is_reserved_label(label)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot label '{:.64}' is empty, reserved or longer than {} bytes", label,
                      kMaxNameBytes);
  }
  return {};
}

// Without the operator role, a caller moves or removes only the labels of repositories.
Result<> check_label_role(const auth::Identity& caller, std::string_view label) {
  if (caller.has_role(pb::ROLE_OPERATOR) || label.starts_with(kRepositoryLabelPrefix)) return {};
  return make_error(ErrorCode::kAccessDenied, "changing snapshot '{:.64}' needs the operator role",
                    label);
}

Result<> check_clone_role(const auth::Identity& caller, const pb::CloneVolumes::Request& request) {
  const std::string& prefix = request.pruned_label_prefix();
  const bool prunes_nightly = prefix == kNightlyLabelPrefix && request.retained_label_count() > 0;
  if (!prefix.empty() && !prunes_nightly) TRY(check_label_role(caller, prefix));
  for (const std::string& label : request.labels()) {
    if (request.requires_new_labels() && label != kUnfinishedRestoreLabel) continue;
    if (label != kBackupLabel && !(prunes_nightly && label.starts_with(prefix)))
      TRY(check_label_role(caller, label));
  }
  return {};
}

Result<> apply_tool_labels(volume::Transaction& transaction, const LabelChanges& changes) {
  for (const auto& [label, snapshot] : changes) TRY(validate_label(label));
  TRY(apply_label_changes(transaction, changes));
  size_t label_count = 0;
  for (const pb::Snapshot& snapshot : transaction.get_metadata().snapshots()) {
    label_count += snapshot.labels_size();
  }
  if (label_count <= kMaxLabelCount) return {};
  return make_error(ErrorCode::kTooLarge, "a volume has at most {} snapshot labels",
                    kMaxLabelCount);
}

Result<> check_named_snapshot_count(const pb::VolumeMetadata& metadata) {
  const auto is_name = [](const std::string& label) {
    return label.starts_with(kUserLabelPrefix) && !label.starts_with(kNightlyLabelPrefix);
  };
  const auto count = std::ranges::count_if(metadata.snapshots(), [&](const pb::Snapshot& snapshot) {
    return std::ranges::any_of(snapshot.labels(), is_name);
  });
  if (count <= kMaxNamedSnapshotCount) return {};
  return make_error(ErrorCode::kTooLarge, "the volume has the maximum of {} named snapshots",
                    kMaxNamedSnapshotCount);
}

Result<> prune_labels(volume::Transaction& transaction, const pb::CloneVolumes::Request& request) {
  if (request.pruned_label_prefix().empty()) return {};
  const LabelChanges labels =
      list_labels(transaction.get_metadata(), request.pruned_label_prefix());
  // A wrong clock makes the date in a label wrong, so the snapshots' order comes first.
  std::set<std::tuple<SnapshotId, bool, std::string>> labels_by_age;
  for (const auto& [label, snapshot] : labels)
    labels_by_age.emplace(snapshot, std::ranges::count(request.labels(), label) > 0, label);
  LabelChanges removals;
  for (const auto& [snapshot, is_requested, label] : labels_by_age) {
    if (labels.size() - removals.size() > request.retained_label_count()) removals[label] = {};
  }
  return apply_tool_labels(transaction, removals);
}

// Keeps the backup snapshot that the transaction has replaced, if it has readers.
Result<> hold_replaced_backup(const Context& context, volume::Transaction& transaction,
                              SnapshotId replaced) {
  const pb::VolumeMetadata& metadata = transaction.get_metadata();
  if (replaced == SnapshotId{} || replaced == get_labelled_snapshot(metadata, kBackupLabel) ||
      list_labels(metadata, kHeldLabelPrefix).size() >= kMaxHeldLabelCount ||
      !context.files.is_snapshot_held(VolumeId{metadata.volume().id()}, replaced)) {
    return {};
  }
  return transaction.set_label(fmt::format("{}{}", kHeldLabelPrefix, std::to_underlying(replaced)),
                               replaced);
}

using CloneRequestPtr = std::shared_ptr<const pb::CloneVolumes::Request>;

// Sets `is_decided` when it commits, and does not commit if the caller has set it.
Task<Result<pb::CloneResult>> commit_clone(Context& context, ClaimRequest claim_request,
                                           CloneRequestPtr shared_request,
                                           std::shared_ptr<std::atomic<bool>> is_decided) {
  const pb::CloneVolumes::Request& request = *shared_request;
  pb::CloneResult result;
  const auto take_snapshot = [&](volume::Transaction& transaction) -> Result<> {
    TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
    *result.mutable_snapshot() = *pin;
    result.set_incarnation(transaction.get_metadata().volume().incarnation());
    LabelChanges labels;
    for (const std::string& label : request.labels()) {
      if (request.requires_new_labels())
        TRY(check_name_is_unused(transaction.get_metadata(), label));
      if (volume::find_snapshot(transaction.get_metadata(), label)) {
        const std::string& prefix = request.pruned_label_prefix();
        if (!prefix.empty() && label.starts_with(prefix)) continue;  // Only retention removes it.
      }
      labels[label] = SnapshotId{pin->id()};
    }
    const SnapshotId backup = get_labelled_snapshot(transaction.get_metadata(), kBackupLabel);
    TRY(apply_tool_labels(transaction, labels));
    TRY(hold_replaced_backup(context, transaction, backup));
    TRY(check_named_snapshot_count(transaction.get_metadata()));
    TRY(prune_labels(transaction, request));
    if (!is_decided->exchange(true)) return {};
    return make_error(ErrorCode::kCancelled, "the clone has already been reported as failed");
  };
  CO_TRY(co_await commit_under_claim(context, std::move(claim_request), take_snapshot));
  co_return result;
}

Task<> clone_volume(Context& context, const std::string& holder, CloneRequestPtr request,
                    pb::CloneResult& result) {
  const auto is_decided = std::make_shared<std::atomic<bool>>(false);
  Result<pb::CloneResult> cloned = co_await run_unless_isolated(
      context, result.volume_id(),
      commit_clone(context, {VolumeId{result.volume_id()}, holder, "clone"}, request, is_decided));
  // The standby may have the commit. Only a backup run prunes, and it can repeat the clone.
  if (is_decided->exchange(true) && !cloned && cloned.error().code == ErrorCode::kUnavailable &&
      request->pruned_label_prefix().empty()) {
    cloned.error().code = ErrorCode::kOutcomeUnknown;
  }
  if (cloned) result.MergeFrom(*cloned);
  if (!cloned) *result.mutable_error() = to_proto(cloned.error());
}

ReplyTask<pb::CloneVolumes> clone_volumes(Context& context, rpc::Call& call,
                                          pb::CloneVolumes::Request request) {
  CO_TRY(check_batch_size(request.volume_ids_size()));
  CO_TRY(check_clone_role(call.get_identity(), request));
  pb::CloneVolumes::Reply reply;
  for (const uint64_t volume_id : request.volume_ids())
    reply.add_results()->set_volume_id(volume_id);
  const auto shared_request = std::make_shared<const pb::CloneVolumes::Request>(std::move(request));
  co_await run_concurrently(reply.results_size(), kCommitConcurrency, [&](size_t index) {
    return clone_volume(context, call.get_identity().name, shared_request,
                        *reply.mutable_results(index));
  });
  co_return reply;
}

// Takes the claim, so that the end of a move cannot lose the change.
Task<> set_label(Context& context, const std::string& holder, const pb::SnapshotLabel& label,
                 pb::Error& error) {
  const Result<> result = co_await commit_under_claim(
      context, {VolumeId{label.volume_id()}, holder, "label"},
      [&](volume::Transaction& transaction) -> Result<> {
        if (label.must_exist() &&
            !volume::find_snapshot(transaction.get_metadata(), label.label())) {
          return make_error(ErrorCode::kNotFound, "snapshot '{}' does not exist", label.label());
        }
        return apply_tool_labels(transaction, {{label.label(), SnapshotId{label.snapshot_id()}}});
      });
  if (!result) error = to_proto(result.error());
}

ReplyTask<pb::SetSnapshotLabels> set_labels(Context& context, rpc::Call& call,
                                            pb::SetSnapshotLabels::Request request) {
  CO_TRY(check_batch_size(request.labels_size()));
  for (const pb::SnapshotLabel& label : request.labels()) {
    // The nightly check finishes its own restores.
    if (label.label() == kUnfinishedRestoreLabel && label.snapshot_id() == 0) continue;
    CO_TRY(check_label_role(call.get_identity(), label.label()));
  }
  pb::SetSnapshotLabels::Reply reply;
  while (reply.errors_size() < request.labels_size()) reply.add_errors();
  co_await run_concurrently(request.labels_size(), kCommitConcurrency, [&](size_t index) {
    return set_label(context, call.get_identity().name, request.labels(index),
                     *reply.mutable_errors(index));
  });
  co_return reply;
}

}  // namespace

Task<Result<>> commit_under_claim(Context& context, ClaimRequest request,
                                  volume::TransactionHook body) {
  const uint64_t volume_id = std::to_underlying(request.volume);
  CO_TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(volume_id));
  CO_TRY(check_not_isolated(*local));  // First, so that the caller looks for a promoted standby.
  CO_TRY(check_not_stalled(local->read_write));
  // A caller that only retried would starve behind holders that queue.
  request.wait_deadline = Clock::now() + kMaxClaimWait;
  CO_TRY_ASSIGN(const ScopedClaim claim,
                co_await context.claims.acquire_scoped_claim(std::move(request)));
  CO_TRY_ASSIGN(const StoredCopy copy, find_online_copy(context, volume_id));
  co_return co_await context.volumes.commit(copy,
                                            context.claims.make_guard(*claim, std::move(body)));
}

void add_snapshot_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::CloneVolumes>(server, context, clone_volumes);
  add_task_handler<pb::SetSnapshotLabels>(server, context, set_labels);
}

}  // namespace cellfs::fileserver
