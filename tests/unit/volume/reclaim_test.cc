// The kinds of background work are independent, and each resumes after a restart.
#include <thread>

#include "store/cursor.h"
#include "support/file_damage.h"
#include "unit/volume/volume_fixture.h"
#include "volume/extent.h"
#include "volume/reclaim/volume_purge.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

class ReclaimTest : public VolumeFixture {
 protected:
  store::Store& get_store() const { return volume_->get_state().get_store(); }

  static void wait_until(const std::function<bool()>& is_done) {
    for (const TimePoint deadline = Clock::now() + 120s; !is_done();) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
  }

  // Each file has one byte of data.
  VolumePtr fill_other_volume(int file_count, size_t attribute_bytes) {
    VolumePtr other = create_volume(kVolumeId + 1);
    for (int first = 0; first < file_count; first += 100) {
      EXPECT_OK(other->mutate_and_wait([&](Transaction& transaction) -> Result<> {
        for (int index = first; index < first + 100; ++index) {
          TRY_ASSIGN(const InodeId file,
                     transaction.create_inode(kRootInode, std::to_string(index), {}));
          TRY(transaction.write_file(file, 0, "x"));
          TRY(transaction.set_extended_attribute(file, "name", make_random_data(attribute_bytes)));
        }
        return {};
      }));
    }
    return other;
  }

  void remove_volume(const VolumePtr& other) {
    mutate([&](Transaction& transaction) -> Result<> {
      transaction.remove_volume(*other);
      return {};
    });
  }

  bool has_keys(StorageId id) const {
    store::Cursor cursor(get_store().get_index(), make_volume_range(id));
    return get_value(cursor.read_next()) != nullptr;
  }

  size_t count_large_files(const char* suffix) const {
    return std::ranges::count_if(find_files(options_.directory, suffix), [](const Path& path) {
      std::error_code error;
      const uint64_t size = std::filesystem::file_size(path, error);
      return !error && size / kMiB == 32;
    });
  }
};

TEST_F(ReclaimTest, StuckSnapshotDeletionDelaysNeitherErasureNorPurge) {
  const InodeId file = create_file("sparse");
  create_snapshot("old");
  mutate([&](Transaction& transaction) -> Result<> {
    for (uint64_t page = 0; page < 2000; ++page)
      TRY(transaction.write_file(file, page * kPageBytes, "x"));
    return {};
  });
  const VolumePtr other = fill_other_volume(1000, 1);
  const std::lock_guard lock(volume_->get_state().get_context().history_mutex);
  remove_label("old");
  remove_volume(other);
  remove_file("sparse");
  wait_until([&] {
    return volume_->get_info().usage.file_count == 1 && !has_keys(other->get_state().get_id());
  });
  EXPECT_EQ(volume_->get_info().metadata->snapshots_size(), 1);
}

TEST_F(ReclaimTest, PurgeThatRestartsAfterAnyStepReleasesEachBlobOnce) {
  // Unlike the partition's own catalog, this one does not start a purge.
  Catalog catalog(volume_->get_state().get_context());
  create_file("kept", "x");
  const uint64_t live_bytes = partition_->get_space_usage().live_bytes;
  const VolumePtr other = fill_other_volume(2000, 1);
  Result<bool> has_more = true;
  for (int step_count = 1; has_more.value_or(false); ++step_count) {
    VolumeTask purge = make_purge_task(catalog, other);
    MutationGroup commits(1);
    for (int step = 0; step < step_count && has_more.value_or(false); ++step)
      has_more = purge(commits);
  }
  ASSERT_OK(has_more);
  EXPECT_FALSE(has_keys(other->get_state().get_id()));
  EXPECT_EQ(partition_->get_space_usage().live_bytes, live_bytes);
}

TEST_F(ReclaimTest, PurgeDropsWholeTablesAndLeavesNoKeyForTheNextVolume) {
  options_.checkpoint_interval = 1h;
  reopen_partition();
  const InodeId kept = create_file("kept", "data");
  VolumePtr other = fill_other_volume(1800, 60 * kKiB);
  const StorageId id = other->get_state().get_id();
  // The mirror has a table of that size only once a compaction has installed it.
  wait_until([&] {
    EXPECT_OK(get_store().write_checkpoint());
    create_directory(std::to_string(random_()));
    return count_large_files(".sst.copy") >= 2;
  });
  const uint64_t position = get_store().get_durable_position();
  remove_volume(std::exchange(other, nullptr));
  wait_until([&] { return !has_keys(id); });
  EXPECT_GT(get_store().get_checkpoint_position(), position) << "no table was dropped";
  ASSERT_OK(partition_->reclaim_space());
  close_partition();
  std::filesystem::remove(options_.directory / "tables/CURRENT");  // Forces the use of the mirror.
  open_partition();
  EXPECT_FALSE(has_keys(id));
  EXPECT_EQ(get_value(read_whole_file(get_reader(), kept)), "data");
  expect_healthy(*volume_);
  other = create_volume(kVolumeId + 2);
  EXPECT_EQ(other->get_state().get_id(), id);
  expect_healthy(*other);
}

}  // namespace
}  // namespace cellfs::volume
