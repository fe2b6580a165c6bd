#include "fileserver/partition_health.h"

#include "base/log.h"
#include "fileserver/jobs/move_protocol.h"

namespace cellfs::fileserver {
namespace {

Result<> mark_volumes_rolled_back(const ServedPartition& partition) {
  for (const volume::VolumePtr& volume : partition.get_storage().list_volumes()) {
    auto marked = volume->mutate_and_wait([](volume::Transaction& transaction) {
      edit_state(transaction, mark_rolled_back);
      return Result<>{};
    });
    if (!marked && marked.error().code != ErrorCode::kNoSuchVolume) return marked;
  }
  return {};
}

void republish_volumes(Context& context, const ServedPartition& partition) {
  for (auto& [id, local] : context.volumes.get_volumes()) {
    if (local.read_write.partition != &partition && local.replica.partition != &partition) continue;
    context.volumes.publish_volume(local);
    context.files.break_volume_callbacks(id, [] {});
    context.files.break_release_callbacks(id);
  }
}

}  // namespace

Task<> watch_partition(Context& context, ServedPartition& partition) {
  std::string reported_problem;
  while (true) {
    const Result<> health = partition.check_usable();
    const std::string problem = health ? "" : health.error().message;
    const bool has_changed = std::exchange(reported_problem, problem) != problem;
    if (has_changed) {
      if (!health) log_error("{}", problem);
      republish_volumes(context, partition);
    }
    if (partition.is_retired() ? has_changed : partition.is_rolled_back()) {
      const Result<> saved = co_await context.workers.run_work(partition, WorkKind::kUrgent, [&] {
        if (partition.is_retired()) return partition.save_state();
        return partition.handle_rollback([&] { return mark_volumes_rolled_back(partition); });
      });
      if (saved) continue;
      if (has_changed) log_error("{}", saved.error().message);
    }
    co_await context.loop.sleep_for(kHealthCheckInterval);
  }
}

ReplyTask<pb::RetireStore> retire_store(Context& context, rpc::Call& /*call*/,
                                        pb::RetireStore::Request request) {
  context.volumes.observe_retirement(request.store_id());
  for (const ServedPartition* partition : context.volumes.get_partitions()) {
    if (partition->get_store_id() == request.store_id()) republish_volumes(context, *partition);
  }
  co_return pb::RetireStore::Reply();
}

}  // namespace cellfs::fileserver
