// Read errors that come and go, as from a loose cable. The data on the disk stays intact.
#include <sys/syscall.h>
#include <unistd.h>

#include "unit/store/store_fixture.h"

namespace {

std::atomic<int64_t> reads_until_error = 0;
std::atomic<int64_t> error_period = 0;  // 0: the error does not recur.

}  // namespace

// Replaces the C library's function in this program, also for RocksDB.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  if (--reads_until_error != 0) return syscall(SYS_pread64, descriptor, data, size, offset);
  reads_until_error = error_period.load();
  errno = EIO;
  return -1;
}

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

}  // namespace
}  // namespace cellfs::store
