// Disk errors must not cost intact data or space.
#include "support/file_damage.h"
#include "unit/volume/volume_fixture.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

using DiskErrorTest = VolumeFixture;

TEST_F(DiskErrorTest, CleanerKeepsABlobThatFailsVerification) {
  const std::string data = make_random_data(200 * kKiB);
  const InodeId file = create_file("file", data);
  create_file("garbage", make_random_data(kMiB));
  const Path segment = find_files(options_.directory, ".bulk").front();
  flip_bit(segment, 1000);
  remove_file("garbage");
  ASSERT_OK(partition_->reclaim_space());
  ASSERT_TRUE(std::filesystem::exists(segment));
  flip_bit(segment, 1000);
  EXPECT_TRUE(get_value(read_whole_file(get_reader(), file)) == data);
}

TEST_F(DiskErrorTest, VolumeOutlastsTheLossOfItsCatalogRecord) {
  const InodeId file = create_file("file", "data");
  store::Batch batch;
  batch.erase(make_catalog_key(CatalogTable::kMetadata, volume_->get_state().get_id()));
  ASSERT_OK(volume_->get_state().get_store().commit_and_wait(std::move(batch)));
  reopen_partition();
  ASSERT_NE(volume_, nullptr);
  EXPECT_EQ(get_value(read_whole_file(get_reader(), file)), "data");
}

using PunchedHoleTest = VolumeFixture;

TEST_F(PunchedHoleTest, FreesTheChunkInWhichItEnds) {
  const std::string data = make_random_data(128 * kKiB);
  const InodeId file = create_file("file", data);
  mutate(
      [&](Transaction& transaction) { return transaction.punch_hole(file, 0, data.size() - 1); });
  EXPECT_LT(partition_->get_space_usage().live_bytes, kKiB);
  EXPECT_EQ(get_value(read_whole_file(get_reader(), file)).back(), data.back());
}

}  // namespace
}  // namespace cellfs::volume
