#include "volume/reservation.h"

#include "unit/volume/volume_fixture.h"

namespace cellfs::volume {
namespace {

class ReservationTest : public VolumeFixture {
 protected:
  void set_quota(uint64_t quota_bytes) {
    mutate([&](Transaction& transaction) -> Result<> {
      pb::VolumeSettings settings;
      settings.set_quota_bytes(quota_bytes);
      transaction.set_settings(settings);
      return {};
    });
  }

  Result<> allocate_range(uint64_t offset, uint64_t length, bool keeps_size = false,
                          bool erases_data = false) {
    pb::AllocateRange::Request request;
    request.set_inode(std::to_underlying(file_));
    request.set_offset(offset);
    request.set_length(length);
    request.set_keeps_size(keeps_size);
    request.set_erases_data(erases_data);
    return volume_->mutate_and_wait(
        [&](Transaction& transaction) { return transaction.allocate_range(request); });
  }

  Result<> write_range(uint64_t offset, size_t length) {
    return volume_->mutate_and_wait([&](Transaction& transaction) {
      return transaction.write_file(file_, offset, std::string(length, 'x'));
    });
  }

  void punch_hole(uint64_t offset, uint64_t length) {
    mutate([&](Transaction& transaction) { return transaction.punch_hole(file_, offset, length); });
  }

  void set_size(uint64_t size) {
    pb::AttributeChanges changes;
    changes.set_size(size);
    mutate([&](Transaction& transaction) { return transaction.set_attributes(file_, changes); });
  }

  uint64_t get_used_bytes() const { return volume_->get_info().usage.used_bytes; }

  const InodeId file_ = create_file("file");
};

TEST_F(ReservationTest, OnlyWritesIntoTheRangeSucceedInAFullVolume) {
  set_quota(kMiB);
  ASSERT_OK(allocate_range(kMiB, kMiB, /*keeps_size=*/true));
  EXPECT_EQ(get_error_code(allocate_range(0, 1)), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(get_error_code(write_range(kMiB - 1, 2)), ErrorCode::kQuotaExceeded);
  reopen_partition();
  set_quota(1);
  for (uint64_t offset = kMiB; offset < kMiB + 64 * kKiB; offset += 700)
    ASSERT_OK(write_range(offset, 100));
  ASSERT_OK(write_range(kMiB, kMiB));
  EXPECT_EQ(get_used_bytes(), kMiB);
  EXPECT_EQ(get_value(get_reader().get_inode(file_))->extended_attributes_size(), 0);
}

// Units of 4 KiB leave no hole that a rewrite fills.
TEST_F(ReservationTest, UsageCountsEachWrittenOrReservedByteOnce) {
  constexpr uint64_t kUnit = 4 * kKiB;
  std::vector<char> is_charged(400);
  uint64_t size = 0;
  for (int step = 0; step < 400; ++step) {
    const uint64_t begin = random_() % (is_charged.size() - 100);
    const uint64_t end = begin + 1 + random_() % 100;
    const auto mark_units = [&](uint64_t last, bool value) {
      for (uint64_t index = begin; index < last; ++index) is_charged[index] = value ? 1 : 0;
    };
    const uint64_t choice = random_() % 8;
    if (choice < 4) {
      ASSERT_OK(allocate_range(begin * kUnit, (end - begin) * kUnit, choice < 2, choice % 2 == 1));
    } else if (choice < 6) {
      ASSERT_OK(write_range(begin * kUnit, (end - begin) * kUnit));
    } else if (choice == 6) {
      punch_hole(begin * kUnit, (end - begin) * kUnit);
      mark_units(std::min(end, size), false);
    } else {
      set_size(begin * kUnit);
      if (begin <= std::exchange(size, begin)) mark_units(is_charged.size(), false);
    }
    if (choice < 6) mark_units(end, true);
    if (choice >= 2 && choice < 6) size = std::max(size, end);
    ASSERT_EQ(get_used_bytes(), std::ranges::count(is_charged, 1) * kUnit) << step;
  }
  expect_healthy(*volume_);
  remove_file("file");
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(ReservationTest, MovesWithItsVolume) {
  ASSERT_OK(allocate_range(0, kMiB));
  ASSERT_OK(write_range(0, 1000));
  const VolumePtr copy = create_empty_volume(kVolumeId + 1, /*is_replica=*/false);
  ASSERT_OK(stage_records(copy, read_difference(*volume_, {}, create_snapshot("move"))));
  publish_with_label(*copy, "move");
  volume_ = copy;
  EXPECT_EQ(get_used_bytes(), kMiB);
  set_quota(kMiB);
  EXPECT_OK(write_range(0, kMiB));
  expect_healthy(*volume_);
}

TEST_F(ReservationTest, HasLimits) {
  EXPECT_EQ(get_error_code(allocate_range(0, kMaxFileBytes)), ErrorCode::kNoSpace);
  for (uint64_t index = 0; index < kMaxReservedRangeCount; ++index)
    ASSERT_OK(allocate_range(index * 4, 3));
  EXPECT_EQ(get_error_code(allocate_range(kMiB, 1)), ErrorCode::kNoSpace);
  ASSERT_OK(write_range(1, 1));
  punch_hole(1, 1);
  EXPECT_EQ(get_used_bytes(), 3 * kMaxReservedRangeCount);
}

}  // namespace
}  // namespace cellfs::volume
