#include "client/inode_cache.h"

#include "support/testing.h"

namespace cellfs::client {
namespace {

constexpr InodeId kFile{2};

TimePoint make_time(int seconds) { return TimePoint(seconds * 1s); }
CallInterval make_interval(int start, int end) { return {make_time(start), make_time(end)}; }

pb::FileStatus make_status(uint64_t version, const std::string& data = "", InodeId inode = kFile) {
  pb::FileStatus status;
  status.set_has_callback(true);
  if (!data.empty()) status.set_data(data);
  pb::Attributes& attributes = *status.mutable_attributes();
  attributes.set_inode(std::to_underlying(inode));
  attributes.set_type(pb::FILE_TYPE_REGULAR);
  attributes.set_size(3);
  attributes.set_version(version);
  attributes.set_data_version(version);
  return status;
}

class InodeCacheTest : public testing::Test {
 protected:
  CachedInode& get_file() { return *volume_.inodes.at(kFile); }

  void fill_cache() {
    for (uint64_t inode = 100; inode < 1000; ++inode) {
      cache_.store_status(volume_, make_status(1, "abc", InodeId{inode}), make_interval(1, 1));
    }
  }

  InodeCache cache_{64 * kKiB};
  CachedVolume volume_;
};

TEST_F(InodeCacheTest, OvertakenReplyBringsNoCallback) {
  volume_.invalidate_inode(kFile, make_time(2));  // The inode is not cached yet.
  cache_.store_status(volume_, make_status(1), make_interval(1, 3));
  EXPECT_FALSE(get_file().has_callback());
  volume_.invalidate_inode(kFile, make_time(5));
  cache_.store_status(volume_, make_status(2), make_interval(4, 6));
  EXPECT_FALSE(get_file().has_callback());
  volume_.invalidate_all(make_time(8));
  cache_.store_status(volume_, make_status(3), make_interval(7, 9));
  EXPECT_FALSE(get_file().has_callback());
  cache_.store_status(volume_, make_status(3), make_interval(10, 11));
  EXPECT_TRUE(get_file().has_callback());
}

TEST_F(InodeCacheTest, LateReadDoesNotUndoOwnMutationEvenAfterEviction) {
  cache_.apply_mutation(volume_, make_status(2), make_interval(3, 4));
  cache_.store_status(volume_, make_status(1, "old"), make_interval(2, 5));
  EXPECT_EQ(get_file().attributes.version(), 2U);
  EXPECT_FALSE(get_file().data.has_range(0, 3));

  fill_cache();
  ASSERT_EQ(volume_.peek_inode(kFile), nullptr);
  EXPECT_LE(cache_.get_byte_count(), 64 * kKiB);
  cache_.store_status(volume_, make_status(1, "old"), make_interval(2, 6));
  EXPECT_FALSE(get_file().has_callback());
}

TEST_F(InodeCacheTest, DataOutlivesItsCallbackButNotItsVersion) {
  cache_.store_status(volume_, make_status(1, "abc"), make_interval(1, 2));
  volume_.invalidate_all(make_time(3));
  cache_.store_status(volume_, make_status(1), make_interval(4, 5));
  EXPECT_EQ(get_file().data.read_range(0, 10), "abc");
  cache_.store_status(volume_, make_status(2), make_interval(6, 7));
  EXPECT_FALSE(get_file().data.has_range(0, 3));
}

TEST_F(InodeCacheTest, MutationKeepsDataOnlyIfItFollowsTheCachedVersion) {
  cache_.store_status(volume_, make_status(1, "abc"), make_interval(1, 2));
  pb::FileStatus status = make_status(2);
  status.set_previous_data_version(1);
  cache_.apply_mutation(volume_, status, make_interval(3, 4));
  EXPECT_TRUE(get_file().data.has_range(0, 3));
  status = make_status(4);
  status.set_previous_data_version(3);
  cache_.apply_mutation(volume_, status, make_interval(5, 6));
  EXPECT_FALSE(get_file().data.has_range(0, 3));
}

TEST_F(InodeCacheTest, MutationWithoutACallbackKeepsOnlyAnUnbrokenOne) {
  cache_.store_status(volume_, make_status(1), make_interval(1, 2));
  pb::FileStatus status = make_status(2);
  status.set_has_callback(false);
  cache_.apply_mutation(volume_, status, make_interval(3, 4));
  EXPECT_TRUE(get_file().has_callback());
  volume_.invalidate_inode(kFile, make_time(5));
  cache_.apply_mutation(volume_, status, make_interval(6, 7));
  EXPECT_FALSE(get_file().has_callback());
}

TEST_F(InodeCacheTest, EvictedRangeIsNoLongerCharged) {
  InodeCache cache(kMiB);
  CachedVolume volume;
  pb::FileStatus status = make_status(1, std::string(3 * kBlockBytes, 'x'));
  status.mutable_attributes()->set_size(3 * kBlockBytes);
  cache.store_status(volume, status, make_interval(1, 2));
  CachedInode& file = *volume.peek_inode(kFile);
  cache.evict_data(file, kBlockBytes, 2 * kBlockBytes);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(file.data.has_range(index * kBlockBytes, 1), index != 1);
  }
  EXPECT_LT(cache.get_byte_count(), 3 * kBlockBytes);
}

}  // namespace
}  // namespace cellfs::client
