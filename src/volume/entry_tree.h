// The entries of an inode, as a B+-tree whose root is the inode itself. A directory's entries are
// its names; a regular file's are the numbers of its pages. Nodes split when they are full and are
// removed when they are empty.
#pragma once

#include <vector>

#include "volume/node_source.h"

namespace cellfs::volume {

class ChangeSet;

Result<std::optional<InodeId>> find_entry(NodeSource& source, const InodePtr& owner,
                                          std::string_view name);
// Up to `max_count` entries above `after_name`, ascending.
Result<std::vector<Entry>> list_entries(NodeSource& source, const InodePtr& owner,
                                        std::string_view after_name, size_t max_count);
// The entries of one node. In an interior node, Entry::inode is the node number of a child.
std::vector<Entry> get_node_entries(const pb::Node& node);
// Appends the entries that only one of two versions of a leaf has. Null or interior nodes have
// none.
void compare_leaves(const pb::Node* base, const pb::Node* target, std::vector<Entry>& base_entries,
                    std::vector<Entry>& target_entries);

// Inserts or replaces.
Result<> put_entry(ChangeSet& changes, InodeId owner, const Entry& entry);
// Does nothing if the name does not exist.
Result<> erase_entry(ChangeSet& changes, InodeId owner, std::string_view name);
Result<> erase_all_entries(ChangeSet& changes, InodeId owner);

}  // namespace cellfs::volume
