#include "mount/unreported_uses.h"

#include <algorithm>

#include "base/cpu_time.h"
#include "mount/directory_users.h"
#include "mount/state.h"
#include "mount/thread_state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kScanInterval = 1s;
// They outlast the entries that the thread has cached, and end before the lookup's lease.
constexpr int kScanCountAfterLookup = 3;
constexpr int kIdleTimeFactor = 20;  // Limits the CPU time for processes with many descriptors.
constexpr Duration kMaxNewProcessCpuTime = kScanInterval / kIdleTimeFactor;  // For each scan.

pid_t read_last_process_id() {
  const std::string text = read_file("/proc/loadavg").value_or("");
  return std::atoi(text.c_str() + (text.rfind(' ') + 1));
}

}  // namespace

// Either test alone could miss one: IDs wrap around, and the first scan has no earlier list.
void UnreportedUses::queue_new_processes() {
  const pid_t start_id = std::exchange(last_process_id_, read_last_process_id());
  const auto get_distance = [start_id](pid_t id) { return static_cast<uint32_t>(id - start_id); };
  const std::vector<pid_t> current_ids = list_process_ids();
  for (const pid_t id : current_ids) {
    if ((id != start_id && get_distance(id) <= get_distance(last_process_id_)) ||
        (!listed_process_ids_.empty() && !listed_process_ids_.contains(id))) {
      new_process_ids_.push_back(id);
    }
  }
  listed_process_ids_ = {current_ids.begin(), current_ids.end()};
  std::erase_if(new_process_ids_, [this](pid_t id) { return !listed_process_ids_.contains(id); });
}

// Most never use the mount, so their descriptors must not delay the scans of those that do.
void UnreportedUses::scan_new_processes(dev_t device, std::vector<DirectoryReference>& references) {
  const Duration max_cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) + kMaxNewProcessCpuTime;
  while (!new_process_ids_.empty() && read_cpu_time(CLOCK_THREAD_CPUTIME_ID) < max_cpu_time) {
    std::ranges::copy(
        list_unreported_references({&new_process_ids_.back(), 1}, device, mount_.options.is_shared),
        std::back_inserter(references));
    new_process_ids_.pop_back();
  }
}

void UnreportedUses::record_lookup(pid_t thread_id) {
  if (remaining_scan_counts_.empty()) {
    last_process_id_ = read_last_process_id();
    listed_process_ids_.clear();
  }
  remaining_scan_counts_[thread_id] = kScanCountAfterLookup;
}

Task<> UnreportedUses::run_scans() {
  while (!mount_.shutdown.is_cancelled()) {
    const Duration cpu_time = co_await scan_processes();
    const Duration delay = std::max(kScanInterval, cpu_time * kIdleTimeFactor);
    co_await client::sleep_until(mount_.loop, Clock::now() + delay, &mount_.shutdown);
  }
}

Task<Duration> UnreportedUses::scan_processes() {
  const std::optional<dev_t> device = mount_.root.get_device();
  std::vector<pid_t> thread_ids;
  for (auto& [thread_id, scan_count] : remaining_scan_counts_) {
    thread_ids.push_back(thread_id);
    --scan_count;
  }
  if (thread_ids.empty() && new_process_ids_.empty()) co_return 0ns;
  std::vector<DirectoryReference> references;
  Duration cpu_time{};
  const Completion<> done;
  threads_.post([&, done] {
    const Duration start_cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    if (!thread_ids.empty()) queue_new_processes();
    if (device)
      references = list_unreported_references(thread_ids, *device, mount_.options.is_shared);
    cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
    if (device) scan_new_processes(*device, references);
    mount_.loop.post([done] { done.set_value(); });
  });
  co_await done;
  std::map<uint64_t, pid_t> holders;
  for (const auto& [process_id, inode_number] : references) {
    holders.emplace(inode_number, process_id);
    // One scan can miss both a process that forks and exits, and its child.
    remaining_scan_counts_[process_id] = kScanCountAfterLookup;
  }
  std::erase_if(remaining_scan_counts_, [](const auto& item) { return item.second == 0; });
  update_pins(holders);
  co_return cpu_time;
}

void UnreportedUses::update_pins(const std::map<uint64_t, pid_t>& holders) {
  WorkingDirectories& working_directories = mount_.working_directories;
  std::erase_if(pinned_directories_, [&](const auto& item) {
    if (holders.contains(item.first)) return false;
    for (const NodePointer& directory : item.second) working_directories.remove_handle(directory);
    return true;
  });
  std::set<uint64_t> new_inode_numbers;
  for (const auto& [inode_number, process_id] : holders) {
    if (pinned_directories_.try_emplace(inode_number).second)
      new_inode_numbers.insert(inode_number);
  }
  if (new_inode_numbers.empty()) return;
  for (const NodePointer& node : mount_.nodes.list_all_nodes()) {
    const uint64_t inode_number = node->attributes.st_ino;
    if (!node->link || !new_inode_numbers.contains(inode_number)) continue;
    pinned_directories_[inode_number].push_back(node);
    working_directories.add_handle(node, holders.at(inode_number));
  }
}

}  // namespace cellfs::mount
