#include "maintenance/dump_tree.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "base/ids.h"

namespace cellfs::maintenance {
namespace {

using InodeSet = boost::unordered_flat_set<uint64_t>;
using ChildTable = std::map<uint64_t, std::vector<uint64_t>>;  // By directory.

void add_record(DumpNode& node, pb::StreamRecord& record) {
  const pb::StreamRange& range = record.range();
  if (record.has_inode()) {
    node.inode = std::move(*record.mutable_inode());
  } else if (record.has_entry()) {
    node.children[record.entry().name()] = record.entry().inode();
  } else if (range.has_damaged_length()) {
    node.is_damaged = true;
  } else if (range.has_data()) {
    if (node.data_ranges.empty() || node.data_ranges.back().second != range.offset()) {
      node.data_ranges.emplace_back(range.offset(), range.offset());
    }
    node.data_ranges.back().second += range.data().size();
  }
}

// Calls visit(inode, record) for each record of an inode.
Result<> visit_inode_records(const SourceOpener& open_source, auto visit) {
  TRY_ASSIGN(const auto source, open_source());
  uint64_t inode = 0;
  return stream::visit_records(*source, [&](pb::StreamRecord& record) -> Result<> {
    if (record.header().base_snapshot_id() != 0) {
      return make_error(ErrorCode::kInvalidArgument, "cannot extract an incremental dump alone");
    }
    if (record.has_inode()) inode = record.inode().attributes().inode();
    if (inode != 0) visit(inode, record);
    return {};
  });
}

InodeSet list_unloaded_inodes(const DumpTree& tree, ChildTable children, uint64_t top_inode) {
  InodeSet inodes;
  for (std::deque queue = {top_inode}; !queue.empty(); queue.pop_front()) {
    const uint64_t inode = queue.front();
    if (!get_dump_node(tree, inode).inode.has_attributes()) inodes.insert(inode);
    if (const auto entry = children.extract(inode))
      queue.insert(queue.end(), entry.mapped().begin(), entry.mapped().end());
  }
  return inodes;
}

}  // namespace

std::vector<std::string> split_path(const std::string& volume_path) {
  std::vector<std::string> names;
  for (const Path& name : ("/" / Path(volume_path)).lexically_normal().relative_path()) {
    if (!name.empty()) names.push_back(name);
  }
  return names;
}

// An inode usually follows its entry, so the first pass loads those whose entry may lie in the
// subtree. Only files that are older than their directory need a second pass.
Result<DumpTree> read_dump_tree(const SourceOpener& open_source, const std::string& volume_path) {
  const std::vector<std::string> names = split_path(volume_path);
  DumpTree tree;
  ChildTable children;
  InodeSet selected;
  pb::StreamInode last_inode;
  TRY(visit_inode_records(open_source, [&](uint64_t inode, pb::StreamRecord& record) {
    if (names.empty()) return add_record(tree[inode], record);
    const bool is_selected = selected.contains(inode);
    const auto& entry = record.entry();
    if (record.has_entry()) {
      children[inode].push_back(entry.inode());
      if (is_selected || entry.name() == names.back()) selected.insert(entry.inode());
    }
    if (record.has_inode()) last_inode = record.inode();
    if (!is_selected && std::ranges::count(names, entry.name()) == 0) return;
    if (record.has_entry() && !tree[inode].inode.has_attributes()) tree[inode].inode = last_inode;
    add_record(tree[inode], record);
  }));
  TRY_ASSIGN(const uint64_t top_inode, find_dump_inode(tree, volume_path));
  selected = list_unloaded_inodes(tree, std::move(children), top_inode);
  if (selected.empty()) return tree;
  TRY(visit_inode_records(open_source, [&](uint64_t inode, pb::StreamRecord& record) {
    if (selected.contains(inode)) add_record(tree[inode], record);
  }));
  return tree;
}

const DumpNode& get_dump_node(const DumpTree& tree, uint64_t inode) {
  static const DumpNode empty_node;
  const auto entry = tree.find(inode);
  return entry != tree.end() ? entry->second : empty_node;
}

Result<uint64_t> find_dump_inode(DumpTree& tree, const std::string& volume_path) {
  uint64_t inode = std::to_underlying(kRootInode);
  for (const std::string& name : split_path(volume_path)) {
    const auto child = tree[inode].children.find(name);
    if (child == tree[inode].children.end())
      return make_error(ErrorCode::kNotFound, "the dump has no {}", volume_path);
    inode = child->second;
  }
  return inode;
}

std::vector<const DumpNode*> assign_paths(DumpTree& tree, uint64_t top_inode,
                                          const std::string& top_path) {
  std::vector<const DumpNode*> directories;
  for (std::deque queue = {std::pair(top_inode, top_path)}; !queue.empty(); queue.pop_front()) {
    const auto& [inode, path] = queue.front();
    DumpNode& node = tree[inode];
    const bool is_directory = node.inode.attributes().type() == pb::FILE_TYPE_DIRECTORY;
    if (is_directory && !node.paths.empty()) continue;  // A damaged volume may have a cycle.
    node.paths.push_back(path);
    if (!is_directory) continue;  // A path below a symlink would lead out of the tree.
    directories.push_back(&node);
    for (const auto& [name, child] : node.children) queue.emplace_back(child, path + "/" + name);
  }
  return directories;
}

}  // namespace cellfs::maintenance
