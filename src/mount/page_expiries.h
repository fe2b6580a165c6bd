#pragma once

#include <set>
#include <unordered_map>

#include "base/clock.h"
#include "mount/node_table.h"

namespace cellfs::mount {

// Until when a lease covers the kernel's pages of each open file. The table is in shared
// memory: the process that created it writes the entries, and a forked child may read them at any
// time.
class PageExpiries {
 public:
  struct Entry {
    NodeId node = 0;
    TimePoint expiry;

    auto operator<=>(const Entry&) const = default;
  };

  // Further files are not recorded.
  static constexpr size_t kMaxFileCount = size_t{1} << 20;

  PageExpiries();
  PageExpiries(const PageExpiries&) = delete;
  ~PageExpiries();

  void set_entry(const Entry& entry);
  void remove_node(NodeId node);

  std::set<Entry> list_entries_before(TimePoint time) const;

 private:
  struct Table;

  Table* table_;
  std::unordered_map<NodeId, size_t> indexes_by_node_;
};

}  // namespace cellfs::mount
