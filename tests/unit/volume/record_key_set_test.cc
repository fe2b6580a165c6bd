#include "volume/record_key_set.h"

#include "unit/volume/volume_fixture.h"

namespace cellfs::volume {
namespace {

class RecordLookupTest : public VolumeFixture {
 protected:
  void set_records(uint64_t count, const std::string& value) {
    mutate([&](Transaction& transaction) -> Result<> {
      for (uint64_t id = 0; id < count; ++id)
        TRY(transaction.set_record(RecordTable::kServer, id, value));
      return {};
    });
  }

  Result<std::string> get_record(uint64_t id, ReadMode mode) const {
    return volume_->get_reader(mode, kLiveView).get_record(RecordTable::kServer, id);
  }
};

TEST_F(RecordLookupTest, AMissingRecordNeedsNoReadAfterTheFirstLookup) {
  set_records(2, "value");
  EXPECT_EQ(get_value(get_record(5, ReadMode::kMemoryOnly)), "");
  reopen_partition();
  EXPECT_EQ(get_value(get_record(6, ReadMode::kBlocking)), "");
  EXPECT_EQ(get_value(get_record(7, ReadMode::kMemoryOnly)), "");
  EXPECT_EQ(get_value(get_record(1, ReadMode::kBlocking)), "value");
}

TEST_F(RecordLookupTest, FindsEveryRecordBeyondTheKeyLimit) {
  constexpr uint64_t kRecordCount = RecordKeySet::kMaxKeyCount + 10;
  set_records(kRecordCount, "value");
  for (int round = 0; round < 2; ++round) {
    for (uint64_t id = 0; id < kRecordCount; ++id)
      ASSERT_EQ(get_value(get_record(id, ReadMode::kBlocking)), "value");
    reopen_partition();
  }
}

TEST(RecordKeySet, IgnoresAScanThatOverlappedAnOverflow) {
  RecordKeySet keys(/*is_known_empty=*/false);
  const uint64_t token = keys.start_scan().value_or(UINT64_MAX);
  ASSERT_NE(token, UINT64_MAX);
  for (uint64_t id = 0; id <= RecordKeySet::kMaxKeyCount; ++id)
    keys.apply_change(NodeKey::for_record(RecordTable::kLocks, id), true);
  keys.finish_scan(token, {});
  EXPECT_TRUE(keys.may_contain(NodeKey::for_record(RecordTable::kLocks, 0)));
}

}  // namespace
}  // namespace cellfs::volume
