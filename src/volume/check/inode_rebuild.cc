#include "volume/check/inode_rebuild.h"

#include <set>

#include "auth/acl.h"
#include "base/random.h"
#include "store/cursor.h"
#include "volume/entry_tree.h"
#include "volume/file_data.h"
#include "volume/inode_changes.h"

namespace cellfs::volume {
namespace {

constexpr std::string_view kRepairLabel = "repair";
// Marking a page as lost takes a node, so this bounds the work for a sparse file.
constexpr size_t kMaxLostPageCount = 1 << 18;

struct ReadableNodes {
  std::vector<Entry> names;
  std::set<uint64_t> listed_pages;
  std::map<uint64_t, NodePtr> pages;  // With page 0, the inode.
  std::set<NodeKey> tree_nodes;
  std::set<NodeKey> referenced_tree_nodes;

  bool has_inode() const { return pages.contains(0); }
};

Result<ReadableNodes> load_readable_nodes(const VolumeState& state, InodeId inode) {
  const InodeId next_inode{std::to_underlying(inode) + 1};
  const store::KeyRange range{make_node_key(state.get_id(), {NodeKey::for_inode(inode), 0}),
                              make_node_key(state.get_id(), {NodeKey::for_inode(next_inode), 0})};
  ReadableNodes nodes;
  TRY(store::for_each_key(
      state.get_store().get_index(), range, [&](const store::KeyValue& stored) -> Result<> {
        const auto [key, death_epoch] = parse_node_key(stored.key);
        if (death_epoch != kLiveEpoch) return {};
        TRY_ASSIGN(const NodePtr node, parse_node(stored.value));
        if (key.is_page()) {
          nodes.pages[key.get_page()] = node;
        } else {
          nodes.tree_nodes.insert(key);
        }
        for (Entry& entry : get_node_entries(*node)) {
          if (node->tree_height() > 0) {
            nodes.referenced_tree_nodes.insert({inode, std::to_underlying(entry.inode)});
          } else if (entry.type == pb::FILE_TYPE_UNSPECIFIED) {
            nodes.listed_pages.insert(std::to_underlying(entry.inode));
          } else {
            nodes.names.push_back(std::move(entry));
          }
        }
        return {};
      }));
  return nodes;
}

Result<> rebuild_file(ChangeSet& changes, pb::Attributes& attributes, ReadableNodes nodes) {
  const InodeId inode{attributes.inode()};
  attributes.set_allocated_bytes(0);
  for (const auto& [page, node] : nodes.pages) {
    const Extents extents = get_extents(node.get());
    if (page > 0) TRY(put_entry(changes, inode, make_page_entry(page)));
    if (extents.empty()) continue;
    attributes.set_allocated_bytes(attributes.allocated_bytes() + get_total_length(extents));
    attributes.set_size(std::max(attributes.size(), page * kPageBytes + extents.back().get_end()));
  }

  // Without the whole list of pages, a hole cannot be told from a lost page.
  if (!nodes.has_inode() || nodes.referenced_tree_nodes != nodes.tree_nodes) {
    if (attributes.size() / kPageBytes > nodes.pages.size() + kMaxLostPageCount) {
      return make_error(ErrorCode::kCorrupt,
                        "over {} pages of inode {} may be lost; restore the volume",
                        kMaxLostPageCount, attributes.inode());
    }
    for (uint64_t page = 0; page * kPageBytes < attributes.size(); ++page)
      nodes.listed_pages.insert(page);
  }
  for (const uint64_t page : nodes.listed_pages) {
    if (nodes.pages.contains(page)) continue;
    TRY(mark_data_lost(changes, inode, page * kPageBytes,
                       std::min((page + 1) * kPageBytes, attributes.size())));
  }
  return {};
}

}  // namespace

Result<pb::Node*> add_private_inode(ChangeSet& changes, InodeId inode, pb::FileType type) {
  const int32_t owner = changes.get_metadata().settings().owner();
  const uint32_t mode = type == pb::FILE_TYPE_DIRECTORY ? 0700 : 0600;
  TRY_ASSIGN(pb::Node* const node,
             add_inode(changes, inode, kRootInode, {.type = type, .mode = mode, .owner = owner}));
  if (is_directory(*node) && owner != 0) {
    pb::AclEntry& entry = *node->mutable_acl()->add_entries();
    entry.set_principal(owner);
    entry.set_rights(auth::kAllRights);
  }
  return node;
}

Result<> rebuild_inode(ChangeSet& changes, InodeId inode) {
  TRY_ASSIGN(ReadableNodes nodes, load_readable_nodes(changes.get_state(), inode));
  if (!nodes.has_inode()) {
    const bool was_directory = !nodes.names.empty() || inode == kRootInode;
    TRY(add_private_inode(changes, inode,
                          was_directory ? pb::FILE_TYPE_DIRECTORY : pb::FILE_TYPE_REGULAR));
  }
  TRY_ASSIGN(pb::Attributes* const attributes, touch_contents(changes, inode));
  TRY_ASSIGN(pb::Node* const root, changes.edit_node(NodeKey::for_inode(inode)));
  attributes->set_inode(std::to_underlying(inode));
  root->clear_entries();
  root->set_tree_height(0);
  for (const NodeKey key : nodes.tree_nodes) TRY(changes.erase_node(key));
  if (!is_directory(*root)) return rebuild_file(changes, *attributes, std::move(nodes));
  for (const Entry& entry : nodes.names) TRY(put_entry(changes, inode, entry));
  return {};
}

Result<> erase_all_nodes(ChangeSet& changes, InodeId inode) {
  TRY_ASSIGN(const ReadableNodes nodes, load_readable_nodes(changes.get_state(), inode));
  for (const NodeKey key : nodes.tree_nodes) TRY(changes.erase_node(key));
  for (const auto& [page, node] : nodes.pages)
    TRY(changes.erase_node(NodeKey::for_page(inode, page)));
  return {};
}

Result<> erase_incomplete_inode(const Volume& volume, const TransactionHook& guard) {
  const InodeId inode{volume.get_info().metadata->incomplete_inode()};
  if (inode == InodeId{}) return {};
  return volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(run_hook(guard, transaction));
    ChangeSet& changes = transaction.get_change_set();
    changes.raise_version();
    changes.edit_metadata().clear_incomplete_inode();
    return erase_all_nodes(changes, inode);
  });
}

Result<> begin_repair(Transaction& transaction, const SnapshotPin& snapshot) {
  transaction.get_change_set().edit_metadata().set_repair_id(generate_random_id());
  return transaction.set_label(kRepairLabel, SnapshotId{snapshot->id()});
}

}  // namespace cellfs::volume
