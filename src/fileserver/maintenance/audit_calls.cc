#include "fileserver/audit/audit_query.h"
#include "fileserver/maintenance/handlers.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kPageBytes = 256 * kKiB;
constexpr size_t kMaxPageVolumeCount = 1000;

bool may_list(const auth::Identity& caller, const StoredCopy& copy) {
  return caller.has_role(pb::ROLE_ADMINISTRATOR) ||
         caller.matches_principal(PrincipalId{copy.get_metadata()->settings().owner()});
}

ReplyTask<pb::ListFileAudit> list_volume(Context& context, const auth::Identity& caller,
                                         uint64_t volume_id,
                                         const pb::ListFileAudit::Request& request) {
  CO_TRY_ASSIGN(const StoredCopy copy, find_online_copy(context, volume_id));
  if (!may_list(caller, copy)) {
    co_return make_error(ErrorCode::kAccessDenied,
                         "only an administrator or the owner of volume {} can list its audit log",
                         copy.get_metadata()->volume().name());
  }
  co_return co_await context.workers.run_work(*copy.partition, WorkKind::kDump, [&] {
    return query_audit_log(*copy.volume, caller, request, kPageBytes);
  });
}

ReplyTask<pb::ListFileAudit> list_volumes(Context& context, const auth::Identity& caller,
                                          pb::ListFileAudit::Request request) {
  pb::ListFileAudit::Reply reply;
  reply.set_after_volume_id(request.after_volume_id());
  const auto& volumes = context.volumes.get_volumes();
  auto position = volumes.upper_bound(VolumeId{request.after_volume_id()});
  for (size_t count = 0; position != volumes.end() && count < kMaxPageVolumeCount &&
                         reply.ByteSizeLong() < kPageBytes;
       ++position, ++count) {
    const LocalVolume& local = position->second;
    const uint64_t id = std::to_underlying(local.id);
    if (local.read_write && may_list(caller, local.read_write)) {
      const auto listed = co_await list_volume(context, caller, id, request);
      if (listed) reply.MergeFrom(*listed);
      if (!listed)
        reply.add_problems(fmt::format("volume {}: {}", local.get_name(), listed.error().message));
      if (reply.has_before()) {
        reply.set_after_volume_id(id - 1);
        break;
      }
    }
    request.clear_before();
    reply.set_after_volume_id(id);
  }
  reply.set_has_more(position != volumes.end());
  co_return reply;
}

// One listing at a time for each user, so that nobody occupies all of a partition's workers.
ReplyTask<pb::ListFileAudit> list_file_audit(std::shared_ptr<std::set<PrincipalId>> listing_users,
                                             Context& context, rpc::Call& call,
                                             pb::ListFileAudit::Request request) {
  const auth::Identity& caller = call.get_identity();
  if (!listing_users->insert(caller.user).second)
    co_return make_busy_error(50ms, "another audit listing of this user is running");
  const ScopeGuard guard = make_scope_guard([&] { listing_users->erase(caller.user); });
  if (request.volume_id() == 0) co_return co_await list_volumes(context, caller, request);
  CO_TRY_ASSIGN(auto reply, co_await list_volume(context, caller, request.volume_id(), request));
  reply.set_has_more(reply.has_before());
  co_return reply;
}

}  // namespace

void add_audit_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::ListFileAudit>(
      server, context, std::bind_front(list_file_audit, std::make_shared<std::set<PrincipalId>>()));
}

}  // namespace cellfs::fileserver
