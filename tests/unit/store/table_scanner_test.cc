// The reuse of iterators between scans, through TableSet and Store.
#include <thread>

#include "unit/store/store_fixture.h"

namespace cellfs::store {
namespace {

class TableScannerTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kKeyCount = 3000;

  // One table, which replaces a tenth of the keys and erases another tenth.
  void ingest_random_table() {
    std::map<std::string, std::optional<std::string>> changes;
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      const std::string key = make_key(number);
      if (const uint64_t choice = random_() % 10; choice == 0) {
        changes[key] = expected_[key] = fmt::format("{:x<200}", random_());
      } else if (choice == 1) {
        changes[key].reset();
        expected_.erase(key);
      }
    }
    std::vector<TableUpdate> updates;
    updates.reserve(changes.size());
    for (const auto& [key, value] : changes) updates.push_back({key, value});
    ASSERT_OK(tables_->ingest(updates));
  }

  void verify_scan(const KeyRange& range, size_t max_count) {
    auto expected = expected_.lower_bound(range.begin);
    const std::vector<KeyValue> entries = get_value(tables_->scan(range, max_count));
    for (const KeyValue& entry : entries) {
      ASSERT_TRUE(expected != expected_.end() && entry.key < range.end);
      ASSERT_EQ(std::pair(entry.key, entry.value), std::pair(expected->first, expected->second));
      ++expected;
    }
    ASSERT_TRUE(entries.size() == max_count || expected == expected_.lower_bound(range.end));
  }

  const KeyRange all_keys_{make_key(0), make_key(kKeyCount)};
  std::mt19937_64 random_{1};
  Contents expected_;
  TemporaryDirectory directory_;
  std::unique_ptr<TableSet> tables_ = get_value(TableSet::open(directory_.get_path(), 0, 0));
};

TEST_F(TableScannerTest, EachScanHasItsOwnBoundsAndSeesEachIngestion) {
  for (int table_count = 0; table_count < 12; ++table_count) {
    ingest_random_table();
    uint64_t begin = 0;
    for (int scan_count = 0; scan_count < 500; ++scan_count) {
      begin = (begin + kKeyCount + random_() % 60 - 20) % kKeyCount;  // Often in the same block.
      const uint64_t length = random_() % (scan_count % 2 == 0 ? 8 : 400);
      ASSERT_NO_FATAL_FAILURE(
          verify_scan({make_key(begin), make_key(begin + length)}, 1 + random_() % 50));
    }
  }
}

TEST_F(TableScannerTest, ScanDoesNotSeeDroppedTables) {
  ingest_random_table();
  verify_scan(all_keys_, 1);
  ASSERT_OK(tables_->drop_tables({"", "\xff"}));
  EXPECT_TRUE(get_value(tables_->scan(all_keys_, 1)).empty());
}

TEST_F(TableScannerTest, RestoreAndCloseDiscardTheIteratorsOfOtherThreads) {
  ingest_random_table();
  const auto scan_on_other_thread = [&] {
    std::jthread([&] { verify_scan(all_keys_, 1); }).join();
  };
  scan_on_other_thread();
  const Path table = find_files(directory_.get_path(), ".sst").front();
  flip_bit(table, std::filesystem::file_size(table) / 2);
  verify_scan(all_keys_, kKeyCount);
  scan_on_other_thread();
  tables_->close_database();
  EXPECT_FALSE(tables_->scan(all_keys_, 1));
}

using ConcurrentScanTest = StoreFixture;

// A scan that overlaps an ingestion must not leave its iterator to the next one.
TEST_F(ConcurrentScanTest, SeesEveryCommitThatPrecedesIt) {
  constexpr uint64_t kKeyCount = 2000;
  Batch batch;
  for (uint64_t number = 0; number < kKeyCount; ++number) batch.put(make_key(number), "0");
  ASSERT_OK(store_->commit_and_wait(std::move(batch)));
  std::atomic<int> committed_value = 0;
  const std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const int min_value = committed_value;
      ASSERT_GE(std::stoi(read_contents(kKeyCount).at(make_key(0))), min_value);
    }
  });
  for (int value = 1; value <= 20; ++value) {
    ASSERT_OK(put_value(0, std::to_string(value)));
    committed_value = value;
    ASSERT_OK(store_->write_checkpoint());
  }
}

}  // namespace
}  // namespace cellfs::store
