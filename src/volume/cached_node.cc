#include "volume/cached_node.h"

#include "base/prefetch.h"

namespace cellfs::volume {

CachedNode::CachedNode(NodePtr node) : node_(std::move(node)) {
  if (!node_) return;
  attributes_ = &node_->attributes();
  contents_ = node_->extents().empty() ? &node_->entries() : &node_->extents();
  content_bytes_ = contents_->data();
  parent_ = InodeId{attributes_->parent()};
}

void CachedNode::prefetch_parts() const {
  constexpr size_t kTypicalContentBytes = 128;
  if (!node_) return;
  prefetch_shared_object(node_.get());
  prefetch_object(attributes_);
  prefetch_object(contents_);
  prefetch_memory(content_bytes_, kTypicalContentBytes);
}

size_t estimate_memory(const pb::Node& node) {
  constexpr size_t kFixedBytes = 400;
  constexpr size_t kAclEntryBytes = 56;
  constexpr size_t kExtendedAttributeBytes = 160;
  size_t size = kFixedBytes + node.extents().capacity() + node.entries().capacity() +
                node.record().size() + node.attributes().target().size() +
                node.acl().entries_size() * kAclEntryBytes;
  for (const pb::ExtendedAttribute& attribute : node.extended_attributes()) {
    size += kExtendedAttributeBytes + attribute.name().size() + attribute.value().size();
  }
  return size;
}

}  // namespace cellfs::volume
