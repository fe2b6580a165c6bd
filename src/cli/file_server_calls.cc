#include "cli/file_server_calls.h"

#include "cli/bulk_outcome.h"

namespace cellfs::cli {

namespace {

Task<> record_outcome(Task<Result<>> task, Json item, BulkOutcome& outcome) {
  const Result<> result = co_await task;
  result ? outcome.add_success(std::move(item)) : outcome.add_failure(result.error());
}

}  // namespace

Task<Result<>> visit_file_servers(maintenance::Tool& tool, std::string server,
                                  std::function<Task<Result<>>(std::string)> visit) {
  if (!server.empty()) co_return co_await visit(server);
  BulkOutcome outcome;
  std::vector<Task<>> tasks;
  for (const auto& [name, entry] : tool.get_servers()) {
    tasks.push_back(record_outcome(visit(name), name, outcome));
  }
  co_await wait_for_all(std::move(tasks));
  co_return outcome.report_failures();
}

Task<Result<pb::LocalVolume>> fetch_local_volume(maintenance::Tool& tool, std::string server,
                                                 const pb::VolumeEntry& entry, bool is_replica) {
  CO_TRY_ASSIGN(const auto volumes, co_await tool.list_volumes(server, {entry.id()}));
  const auto found = std::ranges::find(volumes, is_replica, &pb::LocalVolume::is_replica);
  if (found != volumes.end()) co_return *found;
  co_return make_error(ErrorCode::kNoSuchVolume, "{} has no {} copy of volume {}", server,
                       is_replica ? "read-only" : "read-write", entry.name());
}

}  // namespace cellfs::cli
