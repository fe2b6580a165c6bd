#include "volume/keys.h"

#include "store/encoding.h"

namespace cellfs::volume {
namespace {

using store::append_ordered;
using store::take_ordered;

// Greater than every ordered integer, and short enough to keep typical keys free of allocation.
constexpr char kLiveMarker = '\x7f';

std::string make_key(StorageId prefix, auto table, std::initializer_list<uint64_t> fields) {
  std::string key;
  append_ordered(key, prefix);
  key.push_back(std::to_underlying(table));
  for (const uint64_t field : fields) append_ordered(key, field);
  return key;
}

// Consumes the prefix and the table.
char take_table(std::string_view& key) {
  take_ordered(key);
  return store::take_fixed<char>(key);
}

NodeKey take_node(std::string_view& key) { return {InodeId{take_ordered(key)}, take_ordered(key)}; }

}  // namespace

std::string make_catalog_key(CatalogKeyspace table, StorageId volume) {
  return make_key(kCatalogPrefix, table, {volume});
}

std::string make_metadata_copy_key(StorageId volume) {
  return make_key(volume, VolumeKeyspace::kMetadataCopy, {});
}

std::string make_request_key(SessionId session, uint64_t sequence) {
  return make_key(kCatalogPrefix, CatalogKeyspace::kRequests,
                  {std::to_underlying(session), sequence});
}

store::KeyRange make_catalog_range(CatalogKeyspace table) {
  return store::make_prefix_range(make_key(kCatalogPrefix, table, {}));
}

StorageId parse_catalog_key(std::string_view key) {
  take_table(key);
  return take_ordered(key);
}

std::string make_node_key(StorageId volume, const VersionKey& key) {
  const auto [inode, node] = key.node;
  if (key.node.is_record()) {
    return make_key(volume, VolumeKeyspace::kRecords,
                    {node - NodeKey::kFirstRecordNode, std::to_underlying(inode)});
  }
  std::string result = make_key(volume, VolumeKeyspace::kNodes, {std::to_underlying(inode), node});
  if (key.death_epoch == kLiveEpoch) {
    result.push_back(kLiveMarker);
  } else {
    append_ordered(result, key.death_epoch);
  }
  return result;
}

VersionKey parse_node_key(std::string_view key) {
  if (VolumeKeyspace{take_table(key)} == VolumeKeyspace::kRecords) {
    const auto table = static_cast<RecordTable>(take_ordered(key));
    return {NodeKey::for_record(table, take_ordered(key))};
  }
  const NodeKey node = take_node(key);
  return {node, key.starts_with(kLiveMarker) ? kLiveEpoch : take_ordered(key)};
}

store::KeyRange make_version_range(StorageId volume, NodeKey node, Epoch epoch) {
  return {make_node_key(volume, {node, epoch + 1}),
          store::get_successor(make_node_key(volume, {node}))};
}

std::string make_change_key(StorageId volume, const VersionKey& key) {
  return make_key(volume, VolumeKeyspace::kChanges,
                  {key.death_epoch, std::to_underlying(key.node.inode), key.node.node});
}

VersionKey parse_change_key(std::string_view key) {
  take_table(key);
  const Epoch epoch = take_ordered(key);
  return {take_node(key), epoch};
}

store::KeyRange make_change_range(StorageId volume, Epoch after, Epoch last) {
  return {make_key(volume, VolumeKeyspace::kChanges, {after + 1}),
          store::make_prefix_range(make_key(volume, VolumeKeyspace::kChanges, {last})).end};
}

store::KeyRange make_record_range(StorageId volume, RecordTable first, RecordTable end) {
  return {make_key(volume, VolumeKeyspace::kRecords, {std::to_underlying(first)}),
          make_key(volume, VolumeKeyspace::kRecords, {std::to_underlying(end)})};
}

store::KeyRange make_volume_range(StorageId volume, VolumeKeyspace table) {
  return store::make_prefix_range(make_key(volume, table, {}));
}

store::KeyRange make_volume_range(StorageId volume) {
  std::string prefix;
  append_ordered(prefix, volume);
  return store::make_prefix_range(prefix);
}

}  // namespace cellfs::volume
