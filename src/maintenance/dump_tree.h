// The names and metadata of a full change stream, without its data. Blocking.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "stream/stream.h"

namespace cellfs::maintenance {

struct DumpNode {
  pb::StreamInode inode;
  std::map<std::string, uint64_t> children;
  std::vector<std::pair<uint64_t, uint64_t>> data_ranges;  // Start and end.
  bool is_damaged = false;
  std::vector<std::string> paths;  // In the output. Empty outside the selected subtree.
};

using DumpTree = std::map<uint64_t, DumpNode>;

// Opens the same stream at each call.
using SourceOpener = std::function<Result<std::unique_ptr<stream::RecordSource>>()>;

inline constexpr size_t kMaxTreePassCount = 2;  // How often read_dump_tree may open the stream.

std::vector<std::string> split_path(const std::string& volume_path);
// Returns the nodes at and below `volume_path`, and its ancestors with the entries that lead to it.
Result<DumpTree> read_dump_tree(const SourceOpener& open_source, const std::string& volume_path);
// Returns an empty node if `tree` lacks `inode`.
const DumpNode& get_dump_node(const DumpTree& tree, uint64_t inode);
// Follows no symlink.
Result<uint64_t> find_dump_inode(DumpTree& tree, const std::string& volume_path);
// Sets the paths below `top_inode`, and returns the directories, parents first.
std::vector<const DumpNode*> assign_paths(DumpTree& tree, uint64_t top_inode,
                                          const std::string& top_path);

}  // namespace cellfs::maintenance
