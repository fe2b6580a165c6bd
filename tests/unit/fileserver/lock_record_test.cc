#include "fileserver/calls/lock_record.h"

#include <array>
#include <random>

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

constexpr SessionKey kFirst{SessionId{1}, PrincipalId{7}};
constexpr SessionKey kSecond{SessionId{2}, PrincipalId{7}};

bool is_always_alive(const SessionKey&) { return true; }

pb::FileLock make_lock(pb::LockMode mode, uint64_t offset, uint64_t length, uint64_t owner = 0) {
  pb::FileLock lock;
  lock.set_mode(mode);
  lock.set_offset(offset);
  lock.set_length(length);
  lock.set_owner(owner);
  return lock;
}

TEST(LockRecord, MatchesAModelOfEachByte) {
  constexpr size_t kByteCount = 16;
  std::array<std::array<pb::LockMode, kByteCount>, 4> modes_by_owner{};
  pb::LockRecord record;
  std::mt19937 random(1);
  for (int step = 0; step < 50'000; ++step) {
    const size_t owner = random() % modes_by_owner.size();
    const auto mode = static_cast<pb::LockMode>(random() % 4 % 3);
    const size_t offset = random() % kByteCount;
    const size_t length = random() % (kByteCount - offset);
    const size_t end = length == 0 ? kByteCount : offset + length;
    bool has_conflict = false;
    for (size_t other = 0; other < modes_by_owner.size(); ++other) {
      for (size_t index = offset; index < end; ++index) {
        has_conflict |= other != owner && mode + modes_by_owner[other][index] >=
                                              pb::LOCK_MODE_SHARED + pb::LOCK_MODE_EXCLUSIVE;
      }
    }
    const auto result = apply_lock(record, owner < 2 ? kFirst : kSecond,
                                   make_lock(mode, offset, length, owner % 2), 1, is_always_alive);
    ASSERT_EQ(!result, has_conflict) << "step " << step;
    if (result) std::fill_n(&modes_by_owner[owner][offset], end - offset, mode);
  }
}

TEST(LockRecord, KeepsTheTokenUntilTheLastUnlock) {
  pb::LockRecord record;
  ASSERT_OK(apply_lock(record, kFirst, make_lock(pb::LOCK_MODE_SHARED, 0, 1), 5, is_always_alive));
  ASSERT_OK(apply_lock(record, kFirst, make_lock(pb::LOCK_MODE_SHARED, 1, 1), 6, is_always_alive));
  EXPECT_EQ(record.holders(0).locks_size(), 1);
  EXPECT_EQ(get_lock_token(record, kFirst), 5);
  ASSERT_OK(
      apply_lock(record, kFirst, make_lock(pb::LOCK_MODE_UNLOCKED, 0, 0), 7, is_always_alive));
  EXPECT_TRUE(record.holders().empty());
}

TEST(LockRecord, FreesADeadSessionsLocksOnlyOnConflict) {
  const auto is_alive = [](const SessionKey& key) { return key != kFirst; };
  pb::LockRecord record;
  ASSERT_OK(apply_lock(record, kFirst, make_lock(pb::LOCK_MODE_EXCLUSIVE, 0, 10), 5, is_alive));
  ASSERT_OK(apply_lock(record, kSecond, make_lock(pb::LOCK_MODE_EXCLUSIVE, 10, 1), 1, is_alive));
  EXPECT_EQ(get_lock_token(record, kFirst), 5);
  ASSERT_OK(apply_lock(record, kSecond, make_lock(pb::LOCK_MODE_SHARED, 9, 1), 2, is_alive));
  EXPECT_EQ(get_lock_token(record, kFirst), 0);
}

TEST(LockRecord, RefusesAnOverflowingRangeAndTooManyLocks) {
  pb::LockRecord record;
  const auto add_lock = [&](uint64_t offset) {
    return apply_lock(record, kFirst, make_lock(pb::LOCK_MODE_SHARED, offset, 1), 1,
                      is_always_alive);
  };
  EXPECT_EQ(get_error_code(add_lock(UINT64_MAX)), ErrorCode::kInvalidArgument);
  for (size_t index = 0; index < kMaxLockCountPerFile; ++index) ASSERT_OK(add_lock(2 * index));
  EXPECT_EQ(get_error_code(add_lock(2 * kMaxLockCountPerFile)), ErrorCode::kTooLarge);
}

}  // namespace
}  // namespace cellfs::fileserver
