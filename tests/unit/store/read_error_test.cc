// Read errors that come and go, as from a loose cable. And bad sectors.
#include "support/read_faults.h"
#include "unit/store/store_fixture.h"

namespace cellfs::store {
namespace {

constexpr uint64_t kKeyCount = 1000;
constexpr int kTableCount = 6;  // Enough for a compaction.

// Writes tables and compares every answer with the model. After an error, it opens them again.
class TableWorkload {
 public:
  void run() {
    for (int index = 0; index < kTableCount; ++index) {
      std::vector<TableUpdate> updates;
      for (uint64_t number = index; number < kKeyCount; number += index + 1) {
        const std::string value = fmt::format("{}{}", random_(), random_());
        const auto entry = expected_.insert_or_assign(make_key(number), value).first;
        updates.push_back({entry->first, entry->second});
      }
      repeat_until_success([&] { return tables_->ingest(updates); });
      generation_ = tables_->get_generation();
      repeat_until_success([&] { return check_contents(); });
    }
    EXPECT_FALSE(get_value(tables_->read_salvage_report()));
  }

 private:
  Result<> check_contents() {
    TRY_ASSIGN(const auto entries, tables_->scan({make_key(0), make_key(kKeyCount)}, SIZE_MAX));
    Contents contents;
    for (const KeyValue& entry : entries) contents[entry.key] = entry.value;
    EXPECT_TRUE(contents == expected_);
    const std::string key = make_key(random_() % kKeyCount);
    TRY_ASSIGN(const auto value, tables_->get(key));
    EXPECT_EQ(value, expected_.at(key));
    return {};
  }

  void repeat_until_success(const std::function<Result<>()>& operation) {
    for (int attempt = 0; !tables_ || !operation(); ++attempt) {
      CHECK(attempt < 10);
      if (attempt == 2) reads_until_error = error_period = 0;
      tables_.reset();
      tables_ = TableSet::open(directory_.get_path(), kMiB, generation_).value_or(nullptr);
    }
  }

  TemporaryDirectory directory_;
  std::mt19937_64 random_{1};
  Contents expected_;
  uint64_t generation_ = 0;
  std::unique_ptr<TableSet> tables_;
};

TEST(ReadErrorTest, NoSingleErrorChangesAnAnswer) {
  for (int64_t read_index = 1; reads_until_error <= 0; ++read_index) {
    SCOPED_TRACE(read_index);
    reads_until_error = read_index;
    TableWorkload().run();
  }
  reads_until_error = 0;
}

TEST(ReadErrorTest, IntermittentErrorsLoseNothing) {
  for (const int64_t period : {5, 7, 11}) {
    SCOPED_TRACE(period);
    error_period = period;
    reads_until_error = 40;
    TableWorkload().run();
  }
  reads_until_error = error_period = 0;
}

// The log has two commits after its checkpoint, each with a blob of several blocks.
class BadLogSectorTest : public StoreFixture {
 protected:
  BadLogSectorTest() {
    options_.bad_sector_timeout = 0s;
    crash_store();
    std::filesystem::resize_file(segment_, get_end_offset());  // Drops a confirmation frame.
  }
  ~BadLogSectorTest() override { clear_bad_sector(); }

  uint64_t get_end_offset() const { return get_frame_offset(last_) + 4 * kBlockBytes; }
  static uint64_t get_frame_offset(const BlobPointer& blob) {
    return blob.offset / kBlockBytes * kBlockBytes;
  }

  Result<> open_with_bad_sector(uint64_t offset, int64_t failure_count) {
    set_bad_sector(segment_, offset, failure_count);
    store_.reset();
    TRY_ASSIGN(store_, Store::open(options_));
    return {};
  }

  void expect_outcome(size_t commit_count, bool is_rolled_back) {
    EXPECT_EQ(read_contents().size(), commit_count);
    EXPECT_EQ(store_->get_identity().is_rolled_back, is_rolled_back);
  }

  // A pending confirmation frame could separate the next blob from its commit.
  BlobPointer put_confirmed_blob() {
    const uint64_t confirmed_position = store_->get_durable_position() + 2;
    const BlobPointer blob = put_blob(1, Stream::kLog, data_);
    while (store_->get_durable_position() < confirmed_position) std::this_thread::sleep_for(10ms);
    return blob;
  }

  const std::string data_ = std::string(3 * kBlockBytes, 'x');
  const BlobPointer first_ = put_confirmed_blob();
  const BlobPointer last_ = put_blob(2, Stream::kLog, data_);
  const Path segment_ = store_->get_segment_path(last_.segment);
};

TEST_F(BadLogSectorTest, CostsNoCommitInTheMiddleOfTheLog) {
  ASSERT_OK(open_with_bad_sector(get_frame_offset(first_), kPermanent));
  expect_outcome(2, /*is_rolled_back=*/false);
}

TEST_F(BadLogSectorTest, IsARollbackInTheMiddleOfTheLogIfTheNextFrameIsDamagedToo) {
  flip_bit(segment_, get_frame_offset(first_) + 4 * kBlockBytes);
  ASSERT_OK(open_with_bad_sector(get_frame_offset(first_), kPermanent));
  expect_outcome(0, /*is_rolled_back=*/true);
}

TEST_F(BadLogSectorTest, IsARollbackInTheLastFrameEvenIfItLaterBecomesReadable) {
  for (const int64_t failure_count : {kPermanent, int64_t{0}}) {
    ASSERT_OK(open_with_bad_sector(get_frame_offset(last_), failure_count));
    expect_outcome(1, /*is_rolled_back=*/true);
    crash_store();
  }
}

TEST_F(BadLogSectorTest, IsARollbackInABlobOfTheLastFrame) {
  ASSERT_OK(open_with_bad_sector(last_.offset + kBlockBytes, kPermanent));
  expect_outcome(1, /*is_rolled_back=*/true);
}

TEST_F(BadLogSectorTest, OneWrongReadOfAFrameCostsNothing) {
  inverts_bad_byte = true;
  ASSERT_OK(open_with_bad_sector(get_frame_offset(last_), 1));
  expect_outcome(2, /*is_rolled_back=*/false);
}

TEST_F(BadLogSectorTest, OneWrongReadOfABlobCostsNothing) {
  inverts_bad_byte = true;
  ASSERT_OK(open_with_bad_sector(last_.offset + kBlockBytes, 1));
  expect_outcome(2, /*is_rolled_back=*/false);
}

TEST_F(BadLogSectorTest, CostsNothingInUnusedSpace) {
  std::filesystem::resize_file(segment_, get_end_offset() + 3 * kBlockBytes);
  ASSERT_OK(open_with_bad_sector(get_end_offset() + kBlockBytes, kPermanent));
  expect_outcome(2, /*is_rolled_back=*/false);
}

TEST_F(BadLogSectorTest, CostsNothingIfItBecomesReadableWithinTheTimeout) {
  options_.bad_sector_timeout = 1h;
  EXPECT_EQ(get_error_code(open_with_bad_sector(get_frame_offset(first_), 30)), ErrorCode::kIo);
  ASSERT_OK(open_with_bad_sector(get_frame_offset(first_), 3));
  expect_outcome(2, /*is_rolled_back=*/false);
}

TEST_F(BadLogSectorTest, CostsNothingIfTheCheckpointIsUnreadableToo) {
  const Path detached = directory_.get_path() / "detached";
  on_bad_read = [&] {
    if (!std::filesystem::exists(detached)) std::filesystem::copy(options_.directory, detached);
    for (const char* name : {"checkpoint", "checkpoint.copy"})
      std::filesystem::resize_file(options_.directory / name, 1);
  };
  EXPECT_FALSE(open_with_bad_sector(get_frame_offset(last_), kPermanent));
  std::filesystem::copy(
      detached, options_.directory,
      std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive);
  ASSERT_OK(open_with_bad_sector(0, 0));
  expect_outcome(2, /*is_rolled_back=*/false);
}

}  // namespace
}  // namespace cellfs::store
