#include "fileserver/standby/protocol.h"

namespace cellfs::fileserver {

const pb::StandbyEntry* find_paired_standby(const pb::VolumeEntry& entry,
                                            const pb::CopyState& primary) {
  const std::string& server = primary.paired_standby().server();
  if (server.empty()) {
    const bool is_known =
        entry.standby_term() == primary.paired_term() && entry.standby().is_in_sync();
    return is_known ? &entry.standby() : nullptr;
  }
  const bool is_named =
      server == entry.standby().server() || server == entry.former_standby().server();
  return is_named ? &primary.paired_standby() : nullptr;
}

bool is_moving_to_standby(const pb::VolumeEntry& entry) {
  return entry.has_standby() && entry.job().target_server() == entry.standby().server();
}

bool is_switchover(const pb::VolumeEntry& entry) {
  const uint64_t store_id = entry.job().target_store_id();
  return is_moving_to_standby(entry) && entry.standby().is_in_sync() &&
         (store_id == 0 || store_id == entry.standby().store_id());
}

bool needs_single_copy(const pb::VolumeEntry& entry) {
  const pb::Job& job = entry.job();
  return job.kind() == pb::JOB_KIND_CREATE || job.kind() == pb::JOB_KIND_REMOVE ||
         job.adopts_copy() || (is_moving_to_standby(entry) && !is_switchover(entry));
}

}  // namespace cellfs::fileserver
