#include "client/cached_contents.h"

#include <random>

#include "support/testing.h"

namespace cellfs::client {
namespace {

TEST(CachedDataTest, MatchesAModelUnderRandomWritesTruncationsAndEvictions) {
  std::mt19937_64 random(1);
  // Half of the offsets are at or next to a block boundary.
  const auto draw_offset = [&]() -> size_t {
    return random() % 2 == 0 ? random() % (4 * kBlockBytes)
                             : random() % 4 * kBlockBytes + random() % 2;
  };
  std::string model;
  CachedData data;
  std::vector<SharedSlice> slices;
  std::string expected_shared_bytes;
  size_t hit_count = 0;
  for (int step = 0; step < 20000; ++step) {
    const size_t offset = draw_offset();
    const size_t length = draw_offset();
    if (const uint64_t action = random() % 8; action < 2) {
      model.resize(std::max(model.size(), offset + length));
      model.replace(offset, length, length, static_cast<char>(step));
      data.resize_file(model.size());
      data.write_range(offset, std::string_view(model).substr(offset, length));
    } else if (action == 2) {
      model.resize(offset);
      data.resize_file(offset);
    } else if (action == 3) {
      data.shrink_to(length, offset);
      ASSERT_LE(data.get_byte_count(), length);
    } else if (action == 4 && offset <= model.size()) {
      data.add_buffer(offset, std::make_shared<std::string>(model.substr(offset, length)));
    } else if (const auto cached = data.read_range(offset, length)) {
      // The previous slices have outlived all changes since the last hit.
      std::string shared_bytes;
      for (const SharedSlice& slice : slices) shared_bytes += slice.bytes;
      ASSERT_TRUE(shared_bytes == std::exchange(expected_shared_bytes, *cached)) << step;
      slices = data.share_range(offset, length).value();
      ASSERT_TRUE(*cached == model.substr(std::min(offset, model.size()), length)) << step;
      hit_count += !cached->empty();
    }
  }
  EXPECT_GT(hit_count, 1000U);
  data.resize_file(0);
  EXPECT_EQ(data.get_byte_count(), 0U);
}

TEST(CachedDataTest, SharesABufferOfMissingBlocksAndKeepsItsOtherBlocksAfterAWrite) {
  const auto buffer = std::make_shared<const std::string>(3 * kBlockBytes, 'a');
  CachedData data(buffer->size());
  data.add_buffer(0, buffer);
  EXPECT_EQ(data.share_range(1, 2 * kBlockBytes).value().at(0).buffer, buffer);
  data.write_range(kBlockBytes, "b");
  EXPECT_EQ(data.read_range(kBlockBytes - 1, 3), "aba");
  EXPECT_TRUE(data.has_range(0, buffer->size()));
  EXPECT_EQ(buffer.use_count(), 1);
}

TEST(CachedDataTest, KeepsUnalignedAppendsCached) {
  CachedData data;
  for (size_t size = 0; size < 3 * kBlockBytes; size += 1000) {
    data.resize_file(size + 1000);
    data.write_range(size, std::string(1000, 'x'));
    ASSERT_TRUE(data.has_range(0, size + 1000)) << size;
  }
}

TEST(CachedEntriesTest, KnowsAMissingNameOnlyIfItWasRecordedOrTheListingIsComplete) {
  CachedEntries entries;
  entries.set_entry({.name = "missing"});
  EXPECT_EQ(entries.find_name("missing"), InodeId{});
  EXPECT_EQ(entries.find_name("other"), std::nullopt);
  EXPECT_EQ(entries.find_listing(), nullptr);
  entries.set_listing(std::make_shared<std::vector<DirectoryEntry>>());
  EXPECT_EQ(entries.find_name("other"), InodeId{});
}

TEST(CachedEntriesTest, MergesChangesWithoutModifyingASharedListing) {
  CachedEntries entries;
  const auto original = std::make_shared<std::vector<DirectoryEntry>>(
      std::vector<DirectoryEntry>{{"a", InodeId{2}}, {"c", InodeId{3}}, {"\xff", InodeId{4}}});
  entries.set_listing(original);
  entries.set_entry({.name = "a"});
  entries.set_entry({"b", InodeId{5}});
  entries.set_entry({"c", InodeId{6}});
  std::vector<InodeId> inodes;
  const auto merged = entries.find_listing();
  for (const DirectoryEntry& entry : *merged) inodes.push_back(entry.inode);
  EXPECT_THAT(inodes, testing::ElementsAre(InodeId{5}, InodeId{6}, InodeId{4}));
  EXPECT_EQ(original->front().name, "a");
}

}  // namespace
}  // namespace cellfs::client
