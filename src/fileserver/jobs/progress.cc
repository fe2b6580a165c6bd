#include "fileserver/jobs/progress.h"

namespace cellfs::fileserver {

std::optional<pb::JobProgress> describe_transfer(const LocalVolume& local) {
  if (!local.entry || !local.read_write || local.sent_bytes + local.required_bytes == 0)
    return std::nullopt;
  pb::JobProgress progress;
  progress.set_job_id(local.entry->job().id());
  if (local.sent_bytes == 0) {
    progress.set_step("measuring");
    progress.set_done_bytes(local.required_bytes);
    return progress;
  }
  progress.set_step("copying");
  progress.set_done_bytes(local.sent_bytes);
  if (local.entry->job().kind() == pb::JOB_KIND_MOVE) {
    progress.set_total_bytes(std::max(local.sent_bytes, local.required_bytes));
  } else if (local.entry->release() == 0) {  // The size of a difference is not known in advance.
    const uint64_t used_bytes = local.read_write.volume->get_info().usage.used_bytes;
    progress.set_total_bytes(std::max(local.sent_bytes, used_bytes * local.entry->replicas_size()));
  }
  return progress;
}

}  // namespace cellfs::fileserver
