#include "mount/unreported_uses.h"

#include <algorithm>

#include "mount/directory_users.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kScanInterval = 1s;
// They outlast the entries that the thread has cached, and end before the lookup's lease.
constexpr int kScanCountAfterLookup = 3;
constexpr int kIdleTimeFactor = 20;  // Limits the CPU time for processes with many descriptors.

}  // namespace

void UnreportedUses::record_lookup(pid_t thread_id) {
  remaining_scan_counts_[thread_id] = kScanCountAfterLookup;
}

Task<> UnreportedUses::run_scans() {
  while (!mount_.shutdown.is_cancelled()) {
    const TimePoint start_time = Clock::now();
    co_await scan_processes();
    const Duration delay = std::max(kScanInterval, (Clock::now() - start_time) * kIdleTimeFactor);
    co_await client::sleep_until(mount_.loop, Clock::now() + delay, &mount_.shutdown);
  }
}

Task<> UnreportedUses::scan_processes() {
  const std::optional<dev_t> device = mount_.root.get_device();
  std::vector<pid_t> thread_ids;
  for (auto& [thread_id, scan_count] : remaining_scan_counts_) {
    thread_ids.push_back(thread_id);
    --scan_count;
  }
  std::erase_if(remaining_scan_counts_, [](const auto& item) { return item.second == 0; });
  if (!device || thread_ids.empty()) co_return;
  std::vector<DirectoryReference> references;
  const Completion<> done;
  threads_.post([&, done] {
    references = list_unreported_references(thread_ids, *device, mount_.options.is_shared);
    mount_.loop.post([done] { done.set_value(); });
  });
  co_await done;
  std::map<uint64_t, pid_t> holders;
  for (const auto& [process_id, inode_number] : references) {
    holders.emplace(inode_number, process_id);
    remaining_scan_counts_.try_emplace(process_id, 1);
  }
  update_pins(holders);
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
