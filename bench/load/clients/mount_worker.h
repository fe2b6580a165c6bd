// The worker of the group that --mounts adds: a `cellfs mount` process and a thread for each
// client.
#pragma once

#include <mutex>

#include "load/clients/group_meter.h"
#include "load/testbed/shell.h"

namespace cellfs::load {

class MountUser;

// Blocking. The mounts end with this object, or with the process.
class MountWorker {
 public:
  MountWorker(const RunPlan& plan, const ClientGroup& group, std::vector<uint32_t> client_indexes,
              Path directory);

  [[nodiscard]] Result<> start_mounts();
  Result<pb::RunReport> run_clients();

 private:
  // Returns the mount's root. Each `instance` of a client has its own session and cache.
  Result<Path> start_mount(uint32_t client_index, std::string_view instance) const;
  Result<pb::RunReport> run_client(uint32_t client_index, const Path& root);
  void perform_operation(MountUser& user, const Path& root, OperationOutcome outcome);
  uint32_t get_volume(uint32_t client_index) const;

  const RunPlan& plan_;
  const ClientGroup& group_;
  std::vector<uint32_t> client_indexes_;
  Path directory_;
  std::string server_;
  std::vector<Path> roots_;
  std::unique_ptr<CleanupScript> cleanup_;
  std::mutex mutex_;  // Guards report_ and meter_ while the clients run.
  pb::RunReport report_;
  GroupMeter meter_;
};

}  // namespace cellfs::load
