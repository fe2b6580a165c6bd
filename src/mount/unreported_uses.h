// Finds the uses of directories that the kernel does not report: descriptors with O_PATH, and on a
// shared mount working directories. It pins them in WorkingDirectories, so that the mount keeps the
// callbacks that report their moves.
#pragma once

#include <map>
#include <set>

#include "mount/directory_users.h"
#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"

namespace cellfs::mount {

struct MountState;

class UnreportedUses {
 public:
  explicit UnreportedUses(MountState& mount) : mount_(mount) {}

  // Only the processes that have recently looked a name up, or that hold a directory, are scanned,
  // and once each those that start meanwhile, because they may have inherited a descriptor.
  void record_lookup(pid_t thread_id);
  // Ends at shutdown.
  Task<> run_scans();

 private:
  // Returns its CPU time, except that for new processes. The elapsed time would make scans rare on
  // a busy machine.
  Task<Duration> scan_processes();
  // Those that have started since the previous call. It runs on the scan's thread.
  void queue_new_processes();
  // The newest first, within a limit of CPU time. It runs on the scan's thread.
  void scan_new_processes(dev_t device, std::vector<DirectoryReference>& references);
  // `holders` has a process for each inode number.
  void update_pins(const std::map<uint64_t, pid_t>& holders);

  MountState& mount_;
  std::map<pid_t, int> remaining_scan_counts_;
  pid_t last_process_id_ = 0;  // The newest at the previous scan, or before the first lookup.
  std::set<pid_t> listed_process_ids_;
  std::vector<pid_t> new_process_ids_;  // Not yet scanned, the newest last.
  std::map<uint64_t, std::vector<NodePointer>> pinned_directories_;  // By inode number.
  ElasticThreadPool threads_{"scan-o-path"};
};

}  // namespace cellfs::mount
