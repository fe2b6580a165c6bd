#include "mount/directory_link.h"

#include "mount/node_table.h"

namespace cellfs::mount {
namespace {

void propagate_expiry(const DirectoryLink& link) {
  const TimePoint expiry = link.pinned_children.empty()
                               ? link.expiry
                               : std::min(link.expiry, link.min_descendant_expiry);
  for (Node* ancestor = link.parent.get(); ancestor != nullptr;
       ancestor = ancestor->link->parent.get()) {
    TimePoint& min_expiry = ancestor->link->min_descendant_expiry;
    min_expiry = std::min(min_expiry, expiry);
  }
}

void pin_parent(Node& directory) {
  const NodePointer& parent = directory.link->parent;
  if (!parent) return;
  parent->link->pinned_children.insert(&directory);
  if (parent->link->pin_count++ > 0) return propagate_expiry(*directory.link);
  parent->link->min_descendant_expiry = {};
  pin_parent(*parent);
}

void unpin_parent(Node& directory) {
  const NodePointer& parent = directory.link->parent;
  if (!parent) return;
  parent->link->pinned_children.erase(&directory);
  unpin_directory(*parent);
}

// Returns a lower bound of the descendants' expiries.
TimePoint add_expired_descendants(DirectoryLink& link, TimePoint now,
                                  std::vector<NodePointer>& descendants) {
  if (now < link.min_descendant_expiry) return link.min_descendant_expiry;
  TimePoint min_expiry = TimePoint::max();
  for (Node* child : link.pinned_children) {
    if (now >= child->link->expiry) descendants.push_back(child->shared_from_this());
    min_expiry = std::min(
        {min_expiry, child->link->expiry, add_expired_descendants(*child->link, now, descendants)});
  }
  return link.min_descendant_expiry = min_expiry;
}

}  // namespace

bool is_movable(const Node& directory) {
  return directory.key.view_kind == pb::VIEW_KIND_READ_WRITE;
}

void set_link(Node& directory, Node* parent, const std::string& name) {
  DirectoryLink& link = *directory.link;
  if (link.parent.get() != parent) {
    if (parent != nullptr && find_distance(*parent, directory)) return;
    if (link.pin_count > 0) unpin_parent(directory);
    link.parent = parent != nullptr ? parent->shared_from_this() : nullptr;
    if (link.pin_count > 0) pin_parent(directory);
  }
  link.name = name;
}

void set_link_expiry(Node& directory, TimePoint expiry) {
  DirectoryLink& link = *directory.link;
  if (expiry < std::exchange(link.expiry, expiry) && link.pin_count > 0) propagate_expiry(link);
}

void pin_directory(Node& directory) {
  if (directory.link->pin_count++ == 0) pin_parent(directory);
}

void unpin_directory(Node& directory) {
  if (--directory.link->pin_count == 0) unpin_parent(directory);
}

std::vector<NodePointer> list_expired_descendants(Node& directory, TimePoint now) {
  std::vector<NodePointer> descendants;
  add_expired_descendants(*directory.link, now, descendants);
  return descendants;
}

std::optional<size_t> find_distance(const Node& directory, const Node& ancestor) {
  size_t distance = 0;
  for (const Node* node = &directory; node != nullptr; node = node->link->parent.get()) {
    if (node == &ancestor) return distance;
    ++distance;
  }
  return std::nullopt;
}

}  // namespace cellfs::mount
