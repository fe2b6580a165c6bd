// What the logged changes of one volume have made of the inodes that they touch. Below it lies the
// stored state: the server's, at any time since the last retired change. Each change overwrites a
// name, a range or attributes, so the overlay gives the same result over all those states. No I/O.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <list>
#include <map>
#include <unordered_map>

#include "client/write_behind/change.h"

namespace cellfs::client {

struct LocalStatus {
  // Only a regular file outlives its last name.
  bool is_deleted() const {
    return attributes.link_count() == 0 && attributes.type() != pb::FILE_TYPE_REGULAR;
  }

  pb::Attributes attributes;
  uint32_t rights = 0;
  // A file with several links may now follow the ACL of another directory.
  bool has_uncertain_rights = false;
  bool is_new = false;       // Created locally, so no entry or extended attribute is stored.
  uint64_t stored_size = 0;  // Of a file, before its first logged change.
};

// A range of a file, apart from the bytes that the stored state supplies.
struct PartialRead {
  // `stored_data` starts at the same offset.
  void fill_missing_ranges(std::string_view stored_data);

  std::string data;
  boost::icl::interval_set<uint64_t> missing_ranges;  // Within `data`.
};

class Overlay {
 public:
  // By name. InodeId{} is a removed one.
  using Entries = std::map<std::string, DirectoryEntry, std::less<>>;

  void set_status(LocalStatus status);
  // After set_status of its inodes. `change` must stay valid until retire_change.
  void add_change(const Change& change);
  // In order. Calls `on_removal` with each inode that leaves the overlay.
  void retire_change(const Change& change,
                     const std::function<void(const LocalStatus&)>& on_removal);
  void clear() { inodes_.clear(); }

  bool is_empty() const { return inodes_.empty(); }
  const LocalStatus* find_status(InodeId inode) const;
  // Empty if the stored state decides. InodeId{} for a missing name.
  std::optional<InodeId> find_name(InodeId directory, std::string_view name) const;
  // These two need an inode that is in the overlay.
  const Entries& get_entries(InodeId directory) const { return inodes_.at(directory).entries; }
  PartialRead read_file(InodeId file, uint64_t offset, size_t length) const;

 private:
  struct PendingInode {
    LocalStatus status;
    size_t change_count = 0;
    Entries entries;  // Also those of retired changes, so a new directory has all.
    std::list<const Change*> data_changes;
  };

  std::unordered_map<InodeId, PendingInode> inodes_;
};

// `stored_entries` and the result are in ascending order.
std::vector<DirectoryEntry> merge_entries(std::span<const DirectoryEntry> stored_entries,
                                          const Overlay::Entries& changed_entries);

}  // namespace cellfs::client
