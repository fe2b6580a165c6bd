// The keys that volumes have in a store.
// docs/internals/formats/partition.md lists them with their values.
#pragma once

#include <boost/container_hash/hash.hpp>

#include "store/blob.h"
#include "store/key_range.h"
#include "volume/types.h"

namespace cellfs::volume {

// Names a volume within its partition, and is the prefix of its keys.
using StorageId = uint64_t;
inline constexpr StorageId kCatalogPrefix = 0;

// The snapshot with ID e shows the node versions with birth_epoch <= e < death_epoch.
using Epoch = uint64_t;
inline constexpr Epoch kLiveEpoch = UINT64_MAX;  // The death epoch of a live version.

using NodePtr = std::shared_ptr<const pb::Node>;

struct NodeKey {
  static constexpr uint64_t kFirstRecordNode = uint64_t{1} << 48;

  static NodeKey for_inode(InodeId inode) { return {inode, 0}; }
  static NodeKey for_page(InodeId inode, uint64_t page) { return {inode, page * 2}; }
  static NodeKey for_tree_node(InodeId inode, uint64_t index) { return {inode, index * 2 + 1}; }
  static NodeKey for_record(RecordTable table, uint64_t id) {
    return {InodeId{id}, kFirstRecordNode + std::to_underlying(table)};
  }

  bool is_record() const { return node >= kFirstRecordNode; }
  RecordTable get_table() const { return static_cast<RecordTable>(node - kFirstRecordNode); }
  bool is_page() const { return node % 2 == 0; }
  uint64_t get_page() const { return node / 2; }

  auto operator<=>(const NodeKey&) const = default;
  friend size_t hash_value(const NodeKey& key) {
    return boost::hash_value(std::pair(key.inode, key.node));
  }

  InodeId inode{};
  uint64_t node = 0;
};

struct VersionKey {
  NodeKey node;
  Epoch death_epoch = kLiveEpoch;

  auto operator<=>(const VersionKey&) const = default;
};

struct NodeVersion {
  VersionKey key;
  NodePtr node;
};

inline store::BlobOwner make_blob_owner(StorageId volume, NodeKey page) {
  return {volume, std::to_underlying(page.inode), page.node};
}
inline StorageId get_owner_volume(const store::BlobOwner& owner) { return owner[0]; }
inline NodeKey get_owner_node(const store::BlobOwner& owner) {
  return {InodeId{owner[1]}, owner[2]};
}

enum class CatalogKeyspace : char {
  kMetadata = 'M',
  kRequests = 'R',
  kUsage = 'U',
  kRemoved = 'X'
};
enum class VolumeKeyspace : char {
  kChanges = 'C',
  kMetadataCopy = 'M',
  kNodes = 'N',
  kRecords = 'R'
};

std::string make_catalog_key(CatalogKeyspace table, StorageId volume);
// Sorts with the volume's nodes, so that damage to the catalog does not cost the volume.
std::string make_metadata_copy_key(StorageId volume);
std::string make_request_key(SessionId session, uint64_t sequence);
store::KeyRange make_catalog_range(CatalogKeyspace table);
StorageId parse_catalog_key(std::string_view key);

std::string make_node_key(StorageId volume, const VersionKey& key);  // Of records too.
VersionKey parse_node_key(std::string_view key);
// The versions of `node` that die after `epoch`.
store::KeyRange make_version_range(StorageId volume, NodeKey node, Epoch epoch);

// The change index has a key for the first change of a node after a snapshot. key.death_epoch is
// the epoch of the change, so the key also names the version that was replaced, if there was one.
std::string make_change_key(StorageId volume, const VersionKey& key);
VersionKey parse_change_key(std::string_view key);
// The changes in the epochs (after, last].
store::KeyRange make_change_range(StorageId volume, Epoch after, Epoch last);

// The records of the tables in [first, end).
store::KeyRange make_record_range(StorageId volume, RecordTable first, RecordTable end);

store::KeyRange make_volume_range(StorageId volume, VolumeKeyspace table);
store::KeyRange make_volume_range(StorageId volume);  // All of its tables.

}  // namespace cellfs::volume
