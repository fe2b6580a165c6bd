#include "maintenance/abandon.h"

#include "maintenance/backup.h"

namespace cellfs::maintenance {
namespace {

constexpr size_t kConcurrency = 16;  // For each server.

class LabelRemover : public VolumeVisitor {
 public:
  LabelRemover(Tool& tool, const std::string& repository_id, AbandonReport& report)
      : tool_(tool),
        labels_{make_base_label(repository_id), make_pending_label(repository_id)},
        report_(report) {}

  Task<> visit_volumes(std::string server, std::vector<pb::LocalVolume> volumes,
                       size_t /*partition_count*/, ResultRecorder record_result) override {
    std::erase_if(volumes, [](const pb::LocalVolume& volume) { return volume.is_replica(); });
    co_await run_concurrently(volumes.size(), kConcurrency, [&](size_t index) {
      return visit_volume(server, volumes[index], record_result);
    });
  }

 private:
  Task<> visit_volume(const std::string& server, const pb::LocalVolume& volume,
                      const ResultRecorder& record_result) {
    record_result(volume.id(), co_await remove_labels(server, volume));
  }

  Task<Result<>> remove_labels(const std::string& server, const pb::LocalVolume& volume) {
    pb::SetSnapshotLabels::Request request;
    for (const pb::Snapshot& snapshot : volume.snapshots()) {
      for (const std::string& label : snapshot.labels()) {
        if (!labels_.contains(label)) continue;
        pb::SnapshotLabel& removal = *request.add_labels();
        removal.set_volume_id(volume.id());
        removal.set_label(label);
      }
    }
    if (request.labels().empty()) co_return {};
    CO_TRY_ASSIGN(const auto reply, co_await tool_.call<pb::SetSnapshotLabels>(server, request));
    for (const pb::Error& error : reply.errors()) {
      if (error.code() != 0) co_return std::unexpected(from_proto(error));
    }
    ++report_.changed_count;
    co_return {};
  }

  Tool& tool_;
  std::set<std::string> labels_;
  AbandonReport& report_;
};

}  // namespace

Task<Result<AbandonReport>> abandon_repository(Tool& tool, std::string repository_id,
                                               ProgressCallback on_progress) {
  AbandonReport report;
  LabelRemover remover(tool, repository_id, report);
  CO_TRY_ASSIGN(report.sweep, co_await sweep_volumes(tool, {}, remover, std::move(on_progress)));
  co_return report;
}

}  // namespace cellfs::maintenance
