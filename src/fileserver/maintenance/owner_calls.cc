// The call of proto/owner.proto.
#include "base/names.h"
#include "fileserver/maintenance/handlers.h"
#include "fileserver/maintenance/hourly_plan.h"
#include "proto/owner.pb.h"

namespace cellfs::fileserver {
namespace {

// Each can retain a whole quota of deleted data.
constexpr size_t kMaxOwnerSnapshotCount = 4;

Result<> check_new_name(const pb::VolumeMetadata& metadata, const std::string& name) {
  if (name == kBackupLabel || name == metadata.volume().name() + ".backup" ||
      name.starts_with(*find_visible_name(kNightlyLabelPrefix)) ||
      name.starts_with(kHourlyLabelPrefix)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot name '{}' is reserved for automatic snapshots", name);
  }
  TRY(check_name_is_unused(metadata, std::string(kOwnerLabelPrefix) + name));
  if (list_labels(metadata, kOwnerLabelPrefix).size() < kMaxOwnerSnapshotCount) return {};
  return make_error(ErrorCode::kTooLarge,
                    "the owner of a volume can keep {} named snapshots: delete one first",
                    kMaxOwnerSnapshotCount);
}

ReplyTask<pb::ChangeOwnerSnapshot> commit_owner_snapshot(Context& context, std::string holder,
                                                         pb::ChangeOwnerSnapshot::Request request) {
  const std::string label = std::string(kOwnerLabelPrefix) + request.name();
  pb::ChangeOwnerSnapshot::Reply reply;
  const auto change_label = [&](volume::Transaction& transaction) -> Result<> {
    if (request.is_deletion()) {
      if (volume::find_snapshot(transaction.get_metadata(), label) == nullptr)
        return make_error(ErrorCode::kNotFound, "snapshot '{}' does not exist", request.name());
      transaction.remove_label(label);
      return {};
    }
    TRY(check_new_name(transaction.get_metadata(), request.name()));
    TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
    reply.set_snapshot_id(pin->id());
    return transaction.set_label(label, SnapshotId{pin->id()});
  };
  CO_TRY(co_await commit_under_claim(context, {VolumeId{request.volume_id()}, holder, "snapshot"},
                                     change_label));
  co_return reply;
}

ReplyTask<pb::ChangeOwnerSnapshot> change_owner_snapshot(Context& context, rpc::Call& call,
                                                         pb::ChangeOwnerSnapshot::Request request) {
  CO_TRY(validate_snapshot_name(request.name()));
  CO_TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(request.volume_id()));
  CO_TRY_ASSIGN(const StoredCopy copy, context.volumes.get_online_copy(*local));
  const auth::Identity& caller = call.get_identity();
  if (!caller.matches_principal(PrincipalId{copy.get_metadata()->settings().owner()})) {
    co_return make_error(ErrorCode::kAccessDenied,
                         "permission denied: {} neither owns volume {} nor has the operator role",
                         caller.name, local->get_name());
  }
  if (!request.is_deletion() &&
      is_short_of_space(copy.partition->get_storage().get_space_usage())) {
    co_return make_error(ErrorCode::kNoSpace, "the disk of volume {} is too full for a snapshot",
                         local->get_name());
  }
  CO_TRY(check_not_isolated(*local));
  auto reply = co_await run_unless_isolated(context, request.volume_id(),
                                            commit_owner_snapshot(context, caller.name, request));
  // The standby may have the commit.
  if (!reply && reply.error().code == ErrorCode::kUnavailable)
    reply.error().code = ErrorCode::kOutcomeUnknown;
  co_return reply;
}

}  // namespace

void add_owner_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::ChangeOwnerSnapshot>(server, context, change_owner_snapshot);
}

}  // namespace cellfs::fileserver
