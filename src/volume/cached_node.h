#pragma once

#include "volume/keys.h"

namespace cellfs::volume {

// A node with the addresses of its separately allocated parts, so that their CPU cache misses
// overlap instead of following one another.
class CachedNode {
 public:
  CachedNode() = default;
  explicit CachedNode(NodePtr node);  // Null: the node does not exist.

  NodePtr get_node() && { return std::move(node_); }
  InodeId get_parent() const { return parent_; }  // 0 unless the node is an inode.
  void prefetch_parts() const;

 private:
  NodePtr node_;
  const pb::Attributes* attributes_ = nullptr;
  const std::string* contents_ = nullptr;  // The extents, or else the entries.
  const char* content_bytes_ = nullptr;
  InodeId parent_{};
};

size_t estimate_memory(const pb::Node& node);

}  // namespace cellfs::volume
