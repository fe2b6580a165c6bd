#include "mount/node_table.h"

#include <gtest/gtest.h>

namespace cellfs::mount {
namespace {

constexpr VolumeId kVolume{7};

NodeKey make_key(pb::ViewKind kind, uint64_t number, pb::FileType type, uint64_t version,
                 NodeId scope = kRootNodeId) {
  pb::Attributes attributes;
  attributes.set_inode(5);
  attributes.set_type(type);
  attributes.set_version(version);
  return make_node_key({kVolume, kind, number, 1}, attributes, scope);
}

TEST(NodeKey, ReleaseGivesOnlyChangedFilesANewIdentity) {
  const NodeKey file = make_key(pb::VIEW_KIND_RELEASE, 1, pb::FILE_TYPE_REGULAR, 10);
  EXPECT_EQ(file, make_key(pb::VIEW_KIND_RELEASE, 2, pb::FILE_TYPE_REGULAR, 10));
  EXPECT_NE(file, make_key(pb::VIEW_KIND_RELEASE, 2, pb::FILE_TYPE_REGULAR, 11));
  EXPECT_EQ(make_key(pb::VIEW_KIND_RELEASE, 1, pb::FILE_TYPE_DIRECTORY, 10),
            make_key(pb::VIEW_KIND_RELEASE, 2, pb::FILE_TYPE_DIRECTORY, 11));
}

// So many blocks have dozens of equal hashes.
TEST(InodeNumbers, AreUniqueConstantAndExactAsDoubles) {
  std::vector<NodeKey> keys;
  for (const uint64_t first_volume : {1ULL, 1'800'000'000'000ULL}) {
    for (uint64_t volume = first_volume; volume < first_volume + 30'000; ++volume) {
      for (const uint64_t inode : {1ULL, (1ULL << 24) + 1, (1ULL << 60) + 1}) {
        keys.push_back({VolumeId{volume}, pb::VIEW_KIND_READ_WRITE, InodeId{inode}});
        keys.push_back({VolumeId{volume}, pb::VIEW_KIND_SNAPSHOT, InodeId{inode}, volume});
      }
    }
  }
  InodeNumbers table;
  std::vector<uint64_t> numbers;
  numbers.reserve(keys.size());
  for (const NodeKey& key : keys) numbers.push_back(table.get_number(key));
  for (size_t index = 0; index < keys.size(); ++index)
    ASSERT_EQ(table.get_number(keys[index]), numbers[index]);
  EXPECT_EQ(InodeNumbers().get_number(keys[100]), numbers[100]);
  std::ranges::sort(numbers);
  EXPECT_EQ(std::ranges::adjacent_find(numbers), numbers.end());
  EXPECT_GT(numbers.front(), 0);
  EXPECT_LT(numbers.back(), uint64_t{1} << 53);
}

TEST(NodeTable, VersionsOfAReleaseFileHaveDifferentInodeNumbers) {
  NodeTable table("#root");
  std::set<uint64_t> numbers;
  for (const uint64_t version : {1UL, 1 + InodeNumbers::kVersionCount, 2UL}) {
    const NodeKey key = make_key(pb::VIEW_KIND_RELEASE, 1, pb::FILE_TYPE_REGULAR, version);
    EXPECT_TRUE(numbers.insert(table.add_lookup(key)->inode_number).second) << version;
  }
}

TEST(NodeTable, KeepsANodeUntilEveryLookupIsForgotten) {
  NodeTable table("#root");
  const NodeKey key = make_key(pb::VIEW_KIND_READ_WRITE, 0, pb::FILE_TYPE_REGULAR, 1);
  const NodeId id = table.add_lookup(key)->id;
  EXPECT_EQ(table.add_lookup(key)->id, id);
  table.forget_lookups(id, 1);
  EXPECT_NE(table.find_node(id), nullptr);
  table.forget_lookups(id, 1);
  EXPECT_EQ(table.find_node(id), nullptr);
  EXPECT_GT(table.add_lookup(key)->id, id);
}

TEST(NodeTable, ListsEveryNodeThatStandsForAnInode) {
  NodeTable table("#root");
  for (const NodeId scope : {100, 200}) {
    table.add_lookup(make_key(pb::VIEW_KIND_READ_WRITE, 0, pb::FILE_TYPE_DIRECTORY, 1, scope));
  }
  const NodePointer root = table.find_node(kRootNodeId);
  table.set_mount_target(*root, {kVolume});
  EXPECT_EQ(table.list_nodes(kVolume, pb::VIEW_KIND_READ_WRITE, InodeId{5}).size(), 2);
  EXPECT_EQ(table.list_nodes(kVolume, pb::VIEW_KIND_READ_WRITE).size(), 3);
  table.set_mount_target(*root, {kVolume, pb::VIEW_KIND_RELEASE});
  EXPECT_EQ(table.list_nodes(kVolume, pb::VIEW_KIND_READ_WRITE).size(), 2);
  EXPECT_EQ(table.list_nodes(kVolume, pb::VIEW_KIND_RELEASE, kRootInode), std::vector{root});
}

TEST(EntryExpiries, PruningKeepsCachedNames) {
  EntryExpiries entries;
  const KernelTime start;
  entries.extend_expiry("kept", start + 1h, start);
  entries.extend_expiry("kept", start + 1s, start);
  for (int index = 0; index < 1000; ++index) {
    entries.extend_expiry(std::to_string(index), start + (index + 1) * 1s, start + index * 1s);
  }
  EXPECT_EQ(entries.get_expiry("0"), KernelTime{});
  EXPECT_EQ(entries.list_cached_names(start + 1000s), std::vector<std::string>{"kept"});
}

}  // namespace
}  // namespace cellfs::mount
