#include <sys/resource.h>

#include "unit/store/store_fixture.h"

namespace cellfs::store {
namespace {

// Two tables: the newer one overwrites a third of the keys and erases another third.
class TableDamageTest : public StoreFixture {
 protected:
  static constexpr uint64_t kKeyCount = 9000;

  TableDamageTest() {
    write_table(1);
    write_table(3);
  }

  void write_table(uint64_t stride) {
    Batch batch;
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      const std::string key = make_key(number);
      if (number % stride == 0) {
        batch.put(key, expected_[key] = fmt::format("{}{}{}", random_(), random_(), random_()));
      } else if (number % stride == 1) {
        batch.erase(key);
        expected_.erase(key);
      }
    }
    ASSERT_OK(store_->commit_and_wait(std::move(batch)));
    ASSERT_OK(store_->write_checkpoint());
  }

  std::vector<Path> get_tables() const { return find_files(options_.directory, ".sst"); }
  std::vector<Path> get_copies() const { return find_files(options_.directory, ".sst.copy"); }
  static void flip_middle_bit(const Path& path) {
    flip_bit(path, std::filesystem::file_size(path) / 2);
  }

  void expect_no_loss() {
    EXPECT_TRUE(read_contents() == expected_);
    EXPECT_FALSE(get_value(store_->read_salvage_report()));
    EXPECT_OK(store_->check_health());
  }

  // Returns the number of lost keys.
  size_t verify_salvage() {
    const Contents contents = read_contents();
    EXPECT_TRUE(std::ranges::includes(expected_, contents));
    const pb::SalvageReport report = get_value(store_->read_salvage_report()).value();
    for (const auto& [key, value] : expected_) {
      const auto covers_key = [&](const auto& range) {
        return range.begin() <= key && key < range.end();
      };
      EXPECT_TRUE(contents.contains(key) || std::ranges::any_of(report.lost_ranges(), covers_key));
    }
    return expected_.size() - contents.size();
  }

  std::mt19937_64 random_{1};
  Contents expected_;
};

TEST_F(TableDamageTest, ReadRestoresAFlippedBit) {
  flip_middle_bit(get_tables().back());
  expect_no_loss();
}

TEST_F(TableDamageTest, UndoesAnInterruptedReplacementOfTheTables) {
  store_.reset();
  std::filesystem::rename(options_.directory / "tables", options_.directory / "tables.replaced");
  open_store();
  expect_no_loss();
}

TEST_F(TableDamageTest, RestoresDifferentTablesFromEachCopy) {
  flip_middle_bit(get_tables().back());
  flip_middle_bit(get_copies().front());
  expect_no_loss();
}

TEST_F(TableDamageTest, ScrubReplacesEachDamagedCopyBeforeTheOtherFails) {
  options_.table_scrub_period = 0s;
  open_store();
  const auto are_copies_equal = [&] {
    return std::ranges::equal(get_tables(), get_copies(), [](const Path& table, const Path& copy) {
      const Result<std::string> contents = read_file(table);
      return contents && *contents == read_file(copy).value_or("");
    });
  };
  for (const bool damages_mirror : {true, false, true}) {
    flip_middle_bit(damages_mirror ? get_copies().front() : get_tables().front());
    const TimePoint deadline = Clock::now() + 30s;
    while (!are_copies_equal() && Clock::now() < deadline) std::this_thread::sleep_for(50ms);
    ASSERT_TRUE(are_copies_equal());
  }
  expect_no_loss();
}

TEST_F(TableDamageTest, CompactionThatMeetsDamageStopsNoWrite) {
  flip_middle_bit(get_tables().front());
  for (int round = 0; round < 10; ++round) write_table(100);
  expect_no_loss();
}

TEST_F(TableDamageTest, OpenRestoresEachTruncatedFile) {
  for (const char* pattern : {".sst", "MANIFEST", "CURRENT"}) {
    write_table(100);
    store_.reset();
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory / "tables")) {
      if (entry.path().filename().string().contains(pattern)) truncate_to_half(entry.path());
    }
    open_store();
    expect_no_loss();
  }
}

TEST(TableSetTest, SurvivesTheLossOfItsManifestAtEveryStart) {
  const TemporaryDirectory directory;
  const std::string key = make_key(1);
  for (const uint64_t generation : {0, 0, 1, 1}) {
    {
      const auto tables = get_value(TableSet::open(directory.get_path(), kMiB, generation));
      EXPECT_EQ(get_value(tables->get(key)).has_value(), generation == 1);
      const TableUpdate update{key, "value"};
      if (generation == 0) ASSERT_OK(tables->ingest({&update, 1}));
    }
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path() / "tables")) {
      if (entry.path().filename().string().starts_with("MANIFEST")) std::filesystem::remove(entry);
    }
  }
}

// Some limit makes RocksDB fail to create a manifest, after which it refuses every ingestion.
TEST(TableSetTest, IngestsAgainAfterALackOfDescriptors) {
  const TemporaryDirectory directory;
  const auto tables = get_value(TableSet::open(directory.get_path(), kMiB, 0));
  const std::string key = make_key(1);
  const TableUpdate update{key, "value"};
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  for (rlim_t free_count = 0; free_count < 6; ++free_count) {
    ASSERT_OK(tables->ingest({&update, 1})) << free_count;
    const int lowest_free_descriptor = FileDescriptor(dup(STDERR_FILENO)).get();
    const rlimit limit{lowest_free_descriptor + free_count, original_limit.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
    std::ignore = tables->ingest({&update, 1});
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  }
  EXPECT_EQ(get_value(tables->get(key)), "value");
}

TEST_F(TableDamageTest, SalvageLosesOneBlockAndRevivesNoOldValue) {
  flip_middle_bit(get_tables().back());
  flip_middle_bit(get_copies().back());
  size_t failure_count = 0;
  for (const auto& [key, value] : expected_) {
    const auto result = store_->get_index().get(key);
    failure_count += !result;
    ASSERT_TRUE(result ? *result == value : result.error().code == ErrorCode::kCorrupt);
  }
  open_store();
  EXPECT_EQ(verify_salvage(), failure_count);
  EXPECT_GT(failure_count, 0);
  EXPECT_LT(failure_count, 150);
}

TEST_F(TableDamageTest, SalvageOfATruncatedTableKeepsNewerTables) {
  store_.reset();
  truncate_to_half(get_tables().front());
  truncate_to_half(get_copies().front());
  open_store();
  EXPECT_EQ(verify_salvage(), kKeyCount / 3);
}

}  // namespace
}  // namespace cellfs::store
