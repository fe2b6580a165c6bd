#include "mount/page_expiries.h"

#include <sys/mman.h>

#include <array>
#include <atomic>

#include "base/result.h"

namespace cellfs::mount {

struct PageExpiries::Table {
  struct Slot {
    Entry load_entry() const { return {node, expiry}; }

    std::atomic<NodeId> node;
    std::atomic<TimePoint> expiry;
  };

  std::atomic<size_t> slot_count;
  std::array<Slot, kMaxFileCount> slots;
};

PageExpiries::PageExpiries()
    : table_(static_cast<Table*>(mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE,
                                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  CHECK(table_ != MAP_FAILED);
}

PageExpiries::~PageExpiries() { munmap(table_, sizeof(Table)); }

void PageExpiries::set_entry(const Entry& entry) {
  const NodeId node = entry.node;
  if (indexes_by_node_.size() == kMaxFileCount && !indexes_by_node_.contains(node)) return;
  const size_t index = indexes_by_node_.try_emplace(node, indexes_by_node_.size()).first->second;
  Table::Slot& slot = table_->slots[index];
  slot.node = node;
  slot.expiry = entry.expiry;
  table_->slot_count = indexes_by_node_.size();
}

void PageExpiries::remove_node(NodeId node) {
  const auto index = indexes_by_node_.find(node);
  if (index == indexes_by_node_.end()) return;
  const Table::Slot& last_slot = table_->slots[indexes_by_node_.size() - 1];
  indexes_by_node_.at(last_slot.node) = index->second;
  set_entry(last_slot.load_entry());
  indexes_by_node_.erase(node);
  table_->slot_count = indexes_by_node_.size();
}

std::set<PageExpiries::Entry> PageExpiries::list_entries_before(TimePoint time) const {
  std::set<Entry> entries;
  // Descending, because a concurrent removal moves the last entry to a lower index.
  for (size_t index = table_->slot_count; index-- > 0;) {
    const Entry entry = table_->slots[index].load_entry();
    if (entry.expiry < time) entries.insert(entry);
  }
  return entries;
}

}  // namespace cellfs::mount
