// Disk errors must not cost intact data or space.
#include "store/checkpoint_file.h"
#include "support/file_damage.h"
#include "support/read_faults.h"
#include "unit/volume/volume_fixture.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

class DiskErrorTest : public VolumeFixture {
 protected:
  ~DiskErrorTest() override { clear_bad_sector(); }

  store::Store& get_store() const { return volume_->get_state().get_store(); }
  Path get_first_bulk_segment() const { return find_files(options_.directory, ".bulk").front(); }
};

TEST_F(DiskErrorTest, AcceptLossKeepsDataThatBecomesReadableAgain) {
  const std::string data = make_random_data(200 * kKiB);
  const InodeId file = create_file("file", data);
  set_bad_sector(get_first_bulk_segment(), 1000, /*failure_count=*/40);
  EXPECT_TRUE(get_value(accept_data_loss(*volume_)).empty());
  clear_bad_sector();
  EXPECT_TRUE(get_value(read_whole_file(get_reader(), file)) == data);
}

TEST_F(DiskErrorTest, BadSectorIsReplaced) {
  const std::string data = make_random_data(200 * kKiB);
  const InodeId file = create_file("file", data);
  set_bad_sector(get_first_bulk_segment(), 1000, kPermanent);
  google::protobuf::RepeatedPtrField<pb::ReplacementData> replacements;
  replacements.Add()->set_inode(std::to_underlying(file));
  replacements[0].set_data(data);
  EXPECT_EQ(get_value(replace_damaged_data(*volume_, replacements)), 1);
  EXPECT_TRUE(get_value(read_whole_file(get_reader(), file)) == data);
}

TEST_F(DiskErrorTest, CleanerRemovesNoSegmentThatTheCheckpointNeeds) {
  create_file("file", make_random_data(200 * kKiB));
  create_file("garbage", make_random_data(kMiB));
  const Path cleaned_segment = get_first_bulk_segment();
  remove_file("garbage");
  ASSERT_OK(partition_->reclaim_space());
  ASSERT_FALSE(std::filesystem::exists(cleaned_segment));
  const auto checkpoint = get_value(store::read_checkpoint_file(options_.directory)).value();
  for (const auto& [segment, live_bytes] : store::list_live_bytes(checkpoint))
    EXPECT_TRUE(live_bytes == 0 || std::filesystem::exists(get_store().get_segment_path(segment)));
}

TEST_F(DiskErrorTest, OverwritingAnUnwrittenBlobIsNoChecksumFailure) {
  const InodeId file = create_file("file", make_random_data(128 * kKiB));
  mutate([&](Transaction& transaction) -> Result<> {
    TRY(transaction.write_file(file, 0, make_random_data(128 * kKiB)));
    return transaction.write_file(file, 0, make_random_data(60 * kKiB));
  });
  EXPECT_EQ(get_store().get_blob_reader().get_checksum_failure_count(), 0);
}

TEST_F(DiskErrorTest, CleanerKeepsABlobThatFailsVerification) {
  const std::string data = make_random_data(200 * kKiB);
  const InodeId file = create_file("file", data);
  create_file("garbage", make_random_data(kMiB));
  const Path segment = get_first_bulk_segment();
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
  batch.erase(make_catalog_key(CatalogKeyspace::kMetadata, volume_->get_state().get_id()));
  ASSERT_OK(get_store().commit_and_wait(std::move(batch)));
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
