#include "volume/entry_tree.h"

#include "store/encoding.h"
#include "volume/change_set.h"

namespace cellfs::volume {
namespace {

// Every change rewrites one leaf and the root. A full node has at least seven entries.
constexpr size_t kMaxNodeBytes = 2048;

// Encoded as the name's size (1 byte), the type (1), the value (8) and the name. In an interior
// node, the name is the lower bound of a child; the first child has no lower bound.
struct PackedEntry {
  std::string_view name;
  uint64_t value = 0;
  pb::FileType type{};

  bool operator==(const PackedEntry&) const = default;
  Entry to_entry() const { return {std::string(name), InodeId{value}, type}; }
};

PackedEntry take_entry(std::string_view& entries) {
  const auto name_size = store::take_fixed<uint8_t>(entries);
  const auto type = static_cast<pb::FileType>(store::take_fixed<uint8_t>(entries));
  const auto value = store::take_fixed<uint64_t>(entries);
  return {store::take_bytes(entries, name_size), value, type};
}

std::string encode_entry(const PackedEntry& entry) {
  std::string bytes{static_cast<char>(entry.name.size()), static_cast<char>(entry.type)};
  bytes.append(as_bytes(entry.value)).append(entry.name);
  return bytes;
}

// A byte range of a node's entries. It is empty where a missing name would be inserted.
struct Slot {
  NodeKey node;
  size_t offset = 0;
  size_t size = 0;
  uint64_t value = 0;
};
using TreePath = boost::container::small_vector<Slot, 4>;  // From the root to a leaf.

Slot find_slot(NodeKey key, const pb::Node& node, std::string_view name) {
  Slot slot{key};
  int order = 1;
  for (std::string_view rest = node.entries(); !rest.empty() && order != 0;) {
    const size_t offset = node.entries().size() - rest.size();
    const PackedEntry entry = take_entry(rest);
    order = node.tree_height() > 0 && offset == 0 ? 1 : name.compare(entry.name);
    if (order < 0) break;
    slot = {key, offset, node.entries().size() - rest.size() - offset, entry.value};
  }
  if (node.tree_height() == 0 && order != 0) return {key, slot.offset + slot.size};
  return slot;
}

Result<NodePtr> get_child_node(NodeSource& source, NodeKey key, const pb::Node& parent) {
  TRY_ASSIGN(NodePtr node, source.get_node(key));
  if (node && node->tree_height() + 1 == parent.tree_height()) return node;
  return make_error(ErrorCode::kCorrupt, "tree node {} of inode {} is missing", key.node,
                    std::to_underlying(key.inode));
}

Result<TreePath> find_path(NodeSource& source, NodePtr node, std::string_view name) {
  NodeKey key = NodeKey::for_inode(get_inode_id(*node));
  TreePath path{find_slot(key, *node, name)};
  while (node->tree_height() > 0) {
    key.node = path.back().value;
    TRY_ASSIGN(node, get_child_node(source, key, *node));
    path.push_back(find_slot(key, *node, name));
  }
  return path;
}

Result<> collect_entries(NodeSource& source, NodeKey key, const pb::Node& node,
                         std::string_view after_name, size_t max_count,
                         std::vector<Entry>& entries) {
  const Slot slot = find_slot(key, node, after_name);
  std::string_view rest = node.entries();
  rest.remove_prefix(node.tree_height() == 0 ? slot.offset + slot.size : slot.offset);
  while (!rest.empty() && entries.size() < max_count) {
    const PackedEntry entry = take_entry(rest);
    if (node.tree_height() == 0) {
      entries.push_back(entry.to_entry());
      continue;
    }
    const NodeKey child_key{key.inode, entry.value};
    TRY_ASSIGN(const NodePtr child, get_child_node(source, child_key, node));
    TRY(collect_entries(source, child_key, *child, after_name, max_count, entries));
  }
  return {};
}

// Stores `entries` in a new node, and returns the entry that its parent needs.
Result<std::string> create_tree_node(ChangeSet& changes, InodeId owner, std::string_view entries,
                                     uint32_t height) {
  TRY_ASSIGN(pb::Node* const root, changes.edit_node(NodeKey::for_inode(owner)));
  const NodeKey key = NodeKey::for_tree_node(owner, root->allocated_tree_node_count());
  root->set_allocated_tree_node_count(root->allocated_tree_node_count() + 1);
  pb::Node& node = changes.create_node(key);
  node.mutable_entries()->assign(entries);
  node.set_tree_height(height);
  return encode_entry({take_entry(entries).name, key.node});
}

size_t find_split_offset(std::string_view entries) {
  std::string_view upper_half = entries;
  while (upper_half.size() > entries.size() / 2) take_entry(upper_half);
  return entries.size() - upper_half.size();
}

Result<> erase_descendants(ChangeSet& changes, InodeId owner, const pb::Node& node) {
  if (node.tree_height() == 0) return {};
  for (const Entry& entry : get_node_entries(node)) {
    const NodeKey key{owner, std::to_underlying(entry.inode)};
    TRY_ASSIGN(const NodePtr child, get_child_node(changes, key, node));
    TRY(erase_descendants(changes, owner, *child));
    TRY(changes.erase_node(key));
  }
  return {};
}

}  // namespace

Result<std::optional<InodeId>> find_entry(NodeSource& source, const InodePtr& owner,
                                          std::string_view name) {
  TRY_ASSIGN(const TreePath path, find_path(source, owner, name));
  if (path.back().size == 0) return std::nullopt;
  return InodeId{path.back().value};
}

Result<std::vector<Entry>> list_entries(NodeSource& source, const InodePtr& owner,
                                        std::string_view after_name, size_t max_count) {
  std::vector<Entry> entries;
  TRY(collect_entries(source, NodeKey::for_inode(get_inode_id(*owner)), *owner, after_name,
                      max_count, entries));
  return entries;
}

std::vector<Entry> get_node_entries(const pb::Node& node) {
  std::vector<Entry> entries;
  for (std::string_view rest = node.entries(); !rest.empty();)
    entries.push_back(take_entry(rest).to_entry());
  return entries;
}

void compare_leaves(const pb::Node* base, const pb::Node* target, std::vector<Entry>& base_entries,
                    std::vector<Entry>& target_entries) {
  const auto get_leaf_bytes = [](const pb::Node* node) {
    return node != nullptr && node->tree_height() == 0 ? std::string_view(node->entries())
                                                       : std::string_view();
  };
  std::string_view base_rest = get_leaf_bytes(base);
  for (std::string_view target_rest = get_leaf_bytes(target); !target_rest.empty();) {
    const PackedEntry entry = take_entry(target_rest);
    bool is_common = false;
    for (std::string_view rest = base_rest; !rest.empty() && !is_common; base_rest = rest) {
      const PackedEntry old_entry = take_entry(rest);
      if (old_entry.name > entry.name) break;
      is_common = old_entry == entry;
      if (!is_common) base_entries.push_back(old_entry.to_entry());
    }
    if (!is_common) target_entries.push_back(entry.to_entry());
  }
  while (!base_rest.empty()) base_entries.push_back(take_entry(base_rest).to_entry());
}

Result<> put_entry(ChangeSet& changes, InodeId owner, const Entry& entry) {
  TRY_ASSIGN(InodePtr root, changes.get_inode(owner));
  TRY_ASSIGN(TreePath path, find_path(changes, std::move(root), entry.name));
  TRY_ASSIGN(pb::Node * node, changes.edit_node(path.back().node));
  node->mutable_entries()->replace(
      path.back().offset, path.back().size,
      encode_entry({entry.name, std::to_underlying(entry.inode), entry.type}));
  while (node->entries().size() > kMaxNodeBytes) {
    const std::string_view entries = node->entries();
    const size_t split_offset = find_split_offset(entries);
    const uint32_t height = node->tree_height();
    TRY_ASSIGN(const std::string upper,
               create_tree_node(changes, owner, entries.substr(split_offset), height));
    node->mutable_entries()->resize(split_offset);
    path.pop_back();
    if (path.empty()) {
      TRY_ASSIGN(const std::string lower,
                 create_tree_node(changes, owner, node->entries(), height));
      node->set_entries(lower + upper);
      node->set_tree_height(height + 1);
    } else {
      TRY_ASSIGN(node, changes.edit_node(path.back().node));
      node->mutable_entries()->insert(path.back().offset + path.back().size, upper);
    }
  }
  return {};
}

Result<> erase_entry(ChangeSet& changes, InodeId owner, std::string_view name) {
  TRY_ASSIGN(InodePtr root, changes.get_inode(owner));
  TRY_ASSIGN(TreePath path, find_path(changes, std::move(root), name));
  for (; !path.empty(); path.pop_back()) {
    const Slot& slot = path.back();
    TRY_ASSIGN(pb::Node* const node, changes.edit_node(slot.node));
    if (!node->mutable_entries()->erase(slot.offset, slot.size).empty()) break;
    node->set_tree_height(0);
    if (path.size() > 1) TRY(changes.erase_node(slot.node));
  }
  return {};
}

Result<> erase_all_entries(ChangeSet& changes, InodeId owner) {
  TRY_ASSIGN(pb::Node* const root, changes.edit_node(NodeKey::for_inode(owner)));
  TRY(erase_descendants(changes, owner, *root));
  root->clear_entries();
  root->set_tree_height(0);
  return {};
}

}  // namespace cellfs::volume
