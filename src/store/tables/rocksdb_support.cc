#include "store/tables/rocksdb_support.h"

#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <array>

#include "base/limits.h"
#include "base/log.h"
#include "base/resource_errors.h"
#include "store/background_work.h"
#include "store/tables/ingestion_guard.h"

namespace cellfs::store {
namespace {

// Replaces RocksDB's own log file, which aborts the process after a write to it has failed.
class ErrorLogger : public rocksdb::Logger {
 public:
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level != rocksdb::ERROR_LEVEL && level != rocksdb::FATAL_LEVEL) return;
    std::array<char, 1024> text{};
    if (vsnprintf(text.data(), text.size(), format, arguments) > 0)
      log_warning("RocksDB: {}", text.data());
  }

  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// Keeps every key. It is the only code of ours that a compaction runs often.
class YieldingFilter : public rocksdb::CompactionFilter {
 public:
  explicit YieldingFilter(DiskQueue* disk_queue) : disk_queue_(disk_queue) {}

  bool Filter(int /*level*/, const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/,
              std::string* /*new_value*/, bool* /*is_changed*/) const override {
    set_background_account(disk_queue_, sched::kUrgentAccount);
    yield_to_users();
    return false;
  }

  const char* Name() const override { return "YieldingFilter"; }

 private:
  DiskQueue* disk_queue_;
};

}  // namespace

std::unique_ptr<rocksdb::CompactionFilter> make_yielding_filter(DiskQueue* disk_queue) {
  return std::make_unique<YieldingFilter>(disk_queue);
}

rocksdb::Options make_database_options(std::shared_ptr<rocksdb::Cache> block_cache) {
  rocksdb::BlockBasedTableOptions table;
  table.checksum = rocksdb::kXXH3;  // Debian's build computes CRC32C in software.
  table.block_size = 8 * kKiB;
  table.block_cache = std::move(block_cache);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Partitioned indexes and filters in the cache keep memory independent of the key count.
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;

  rocksdb::Options options;
  options.env = get_guarded_environment();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  // Each checkpoint spans all keys, so each compaction of level 0 rewrites the whole next level.
  options.max_bytes_for_level_base = 64 * kMiB;
  options.level0_file_num_compaction_trigger = 8;  // Or at the size above.
  options.target_file_size_base = 32 * kMiB;
  options.max_background_compactions = kCompactionThreadCount;
  options.soft_pending_compaction_bytes_limit = 0;  // Or it uses one thread until it is far behind.
  options.max_open_files = 512;
  options.bytes_per_sync = kMiB;  // A large burst of writeback would delay the log's syncs.
  options.compaction_readahead_size = kMiB;
  options.avoid_unnecessary_blocking_io = true;
  options.skip_stats_update_on_db_open = true;
  // After ENOSPC, RocksDB resumes only when this much is free. The reserve file must be enough.
  options.write_buffer_size = 64 * kKiB;
  options.allow_fallocate = false;
  options.info_log = std::make_shared<ErrorLogger>();
  // Every change writes a new manifest, so the mirror never copies one that has decayed.
  options.max_manifest_file_size = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

Result<std::unique_ptr<rocksdb::DB>> open_database(const rocksdb::Options& options,
                                                   const Path& directory) {
  rocksdb::DB* database = nullptr;
  TRY(to_result(rocksdb::DB::Open(options, directory, &database)));
  return std::unique_ptr<rocksdb::DB>(database);
}

Result<> to_result(const rocksdb::Status& status) {
  if (status.ok()) return {};
  auto result = make_error(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo,
                           "metadata tables: {}", status.ToString());
  if (status.IsNoSpace() || is_resource_exhausted(result.error())) {
    const bool has_stopped = status.severity() >= rocksdb::Status::Severity::kFatalError;
    result.error().code = has_stopped ? ErrorCode::kOffline : ErrorCode::kNoSpace;
  }
  return result;
}

bool is_resource_exhausted(const Error& error) {
  return error.code == ErrorCode::kNoSpace || has_errno(error, EDQUOT) ||
         is_descriptor_or_memory_error(error);
}

}  // namespace cellfs::store
