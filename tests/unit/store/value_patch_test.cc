#include "store/checkpoint_file.h"
#include "unit/store/store_fixture.h"

namespace cellfs::store {
namespace {

class ValuePatchTest : public StoreFixture, public ::testing::WithParamInterface<int> {
 protected:
  // Returns a batch with one change, which model_ has already.
  Batch change_value(uint64_t number) {
    const std::string key = make_key(number);
    Batch batch;
    const auto entry = model_.find(key);
    if (entry == model_.end()) {
      std::string& value = model_[key];
      value.resize(300 + random_() % 1000);
      std::ranges::generate(value, std::ref(random_));
      batch.insert(key, value);
    } else if (random_() % 16 == 0) {
      model_.erase(entry);
      batch.erase(key);
    } else {
      const std::string base = entry->second;
      entry->second.replace(random_() % base.size(), random_() % 40, std::to_string(random_()));
      store_->get_patch_encoder().replace_value(batch, key, entry->second,
                                                [&] { return std::string_view(base); });
    }
    return batch;
  }

  // A checkpoint between the encoding and the commit leaves a patch whose base is in the tables.
  void commit_changes(bool has_checkpoint) {
    for (int count = 0; count < 20; ++count)
      store_->commit(change_value(random_() % 6), 0, [](const auto&) {});
    Batch batch = change_value(random_() % 6);
    if (has_checkpoint) {
      ASSERT_OK(store_->commit_and_wait({}));
      ASSERT_OK(store_->write_checkpoint());
    }
    ASSERT_OK(store_->commit_and_wait(std::move(batch)));
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  Contents model_;
};

TEST_P(ValuePatchTest, ReplayRestoresEveryValue) {
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    commit_changes(/*has_checkpoint=*/round % 3 != 0);
    const auto checkpoint = get_value(read_checkpoint_file(options_.directory)).value();
    const bool is_checkpoint_interrupted = round % 2 == 1;
    commit_changes(is_checkpoint_interrupted);
    commit_changes(/*has_checkpoint=*/false);
    EXPECT_EQ(read_contents(), model_);
    crash_store();
    ASSERT_OK(write_checkpoint_file(options_.directory, checkpoint));
    open_store();
    EXPECT_EQ(read_contents(), model_);
  }
}

TEST_P(ValuePatchTest, OnlyTheFirstChangeAfterACheckpointLogsTheWholeValue) {
  std::string value(2000, '\0');
  std::ranges::generate(value, std::ref(random_));
  ASSERT_OK(put_value(1, value));
  const auto measure_change = [&] {
    const std::string base = value;
    value.insert(random_() % value.size(), "a new entry");
    Batch batch;
    store_->get_patch_encoder().replace_value(batch, make_key(1), value,
                                              [&] { return std::string_view(base); });
    const uint64_t logged_bytes = batch.get_logged_bytes();
    EXPECT_OK(store_->commit_and_wait(std::move(batch)));
    return logged_bytes;
  };
  EXPECT_GT(measure_change(), 2000);
  EXPECT_LT(measure_change(), 100);
  ASSERT_OK(store_->write_checkpoint());
  EXPECT_GT(measure_change(), 2000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ValuePatchTest, ::testing::Range(0, 4));

}  // namespace
}  // namespace cellfs::store
