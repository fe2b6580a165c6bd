#include "store/tables/table_set.h"

#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/experimental.h>
#include <rocksdb/sst_file_writer.h>

#include <algorithm>
#include <mutex>

#include "base/log.h"
#include "store/background_work.h"
#include "store/encoding.h"
#include "store/tables/ingestion_guard.h"
#include "store/tables/mirror.h"
#include "store/tables/read_retries.h"
#include "store/tables/salvage.h"
#include "store/tables/table_scanner.h"

namespace cellfs::store {
namespace {

// The greatest prefix, which callers do not use.
constexpr std::string_view kGenerationKey = "\x08\xff\xff\xff\xff\xff\xff\xff\xff";
constexpr uint64_t kMinErasuresForCompaction = 10'000;

std::atomic<int> table_set_count = 0;

Result<> remove_tree(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return make_system_error(error.value(), "remove " + path.string());
  return {};
}

Result<> rename_directory(const Path& source, const Path& target) {
  if (rename(source.c_str(), target.c_str()) != 0)
    return make_system_error(errno, "rename " + source.string());
  return sync_directory(target.parent_path());
}

uint64_t get_property(rocksdb::DB& database, const std::string& name) {
  uint64_t value = 0;
  CHECK(database.GetIntProperty(name, &value));
  return value;
}

// 0 if the database has none.
Result<uint64_t> read_generation(rocksdb::DB& database) {
  std::string value;
  const rocksdb::Status status = database.Get({}, kGenerationKey, &value);
  if (status.IsNotFound()) return 0;
  TRY(to_result(status));
  std::string_view bytes = value;
  return take_fixed<uint64_t>(bytes);
}

// Fails with kNoSpace, which callers retry, if `error` is no sign of damage.
Result<> check_resources(const Error& error) {
  if (!is_resource_exhausted(error)) return {};
  return make_error(ErrorCode::kNoSpace, "{}", error.message);
}

std::unexpected<Error> make_outdated_error(const Path& path) {
  return make_error(ErrorCode::kCorrupt, "{} lacks the latest tables", path.string());
}

}  // namespace

Result<std::unique_ptr<TableSet>> TableSet::open(const Path& directory, size_t cache_bytes,
                                                 uint64_t generation, DiskQueue* disk_queue) {
  std::unique_ptr<TableSet> tables(new TableSet(directory, cache_bytes, generation));
  tables->compaction_filter_ = make_yielding_filter(disk_queue);
  TRY(tables->open_or_recover());
  return tables;
}

void TableSet::set_cache_bytes(size_t cache_bytes) { block_cache_->SetCapacity(cache_bytes); }

TableSet::TableSet(const Path& directory, size_t cache_bytes, uint64_t generation)
    : primary_path_(directory / "tables"),
      mirror_path_(primary_path_ / "mirror"),
      restored_path_(directory / "tables.restored"),
      salvaged_path_(directory / "tables.salvaged"),
      replaced_path_(directory / "tables.replaced"),
      damage_marker_path_(directory / "needs-salvage"),
      report_path_(directory / "salvage-report"),
      block_cache_(rocksdb::NewLRUCache(cache_bytes)),
      scanner_(std::make_unique<TableScanner>()),
      generation_(generation) {
  // RocksDB has one pool for the process. A slow disk must not occupy the threads of the others.
  rocksdb::Env::Default()->IncBackgroundThreadsIfNeeded(++table_set_count * kCompactionThreadCount,
                                                        rocksdb::Env::LOW);
}

TableSet::~TableSet() { --table_set_count; }

void TableSet::close_database() {
  const std::unique_lock lock(mutex_);
  is_restorable_ = false;
  scanner_->discard_iterators();
  database_.reset();
}

template <typename Operation>
auto TableSet::run_with_recovery(Operation operation) -> decltype(operation()) {
  const auto attempt = [&]() -> decltype(operation()) {
    if (!database_) return make_error(ErrorCode::kIo, "{} is not open", primary_path_.string());
    return operation();
  };
  std::shared_lock shared_lock(mutex_);
  const uint64_t restore_count = restore_count_;
  auto result = attempt();
  if (result || !is_restorable_) return result;
  if (result.error().code != ErrorCode::kOffline) TRY(check_resources(result.error()));
  shared_lock.unlock();

  const std::unique_lock lock(mutex_);
  if (restore_count_ == restore_count && is_restorable_) {
    ++restore_count_;
    log_error("restoring {} from its mirror: {}", primary_path_.string(), result.error().message);
    if (const Result<> restored = restore(); !restored) {
      TRY(check_resources(restored.error()));
      log_error("the next start will salvage {}: {}", primary_path_.string(),
                restored.error().message);
      is_restorable_ = false;
      TRY(write_file_atomically(damage_marker_path_, {}));
    }
  }
  return attempt();
}

Result<std::optional<std::string>> TableSet::get(std::string_view key) {
  return run_with_recovery([&]() -> Result<std::optional<std::string>> {
    std::string value;
    const rocksdb::Status status = database_->Get({}, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    TRY(to_result(status));
    return value;
  });
}

Result<std::vector<KeyValue>> TableSet::scan(const KeyRange& range, size_t max_count) {
  return run_with_recovery([&]() -> Result<std::vector<KeyValue>> {
    return scanner_->scan(*database_, range, max_count);
  });
}

uint64_t TableSet::get_uncompacted_bytes() {
  const std::shared_lock lock(mutex_);
  if (!database_ || get_property(*database_, rocksdb::DB::Properties::kNumRunningCompactions) == 0)
    return 0;
  rocksdb::ColumnFamilyMetaData metadata;
  database_->GetColumnFamilyMetaData(&metadata);
  return metadata.levels.front().size;
}

bool TableSet::has_tables_within(const KeyRange& range) {
  const std::shared_lock lock(mutex_);
  std::vector<rocksdb::LiveFileMetaData> tables;
  if (database_) database_->GetLiveFilesMetaData(&tables);
  return std::ranges::any_of(tables, [&](const rocksdb::LiveFileMetaData& table) {
    return range.begin <= table.smallestkey && table.largestkey < range.end;
  });
}

Result<> TableSet::drop_tables(const KeyRange& range) {
  return run_with_recovery([&] {
    const rocksdb::Slice begin(range.begin);
    const rocksdb::Slice end(range.end);
    const rocksdb::Status status = rocksdb::DeleteFilesInRange(
        database_.get(), database_->DefaultColumnFamily(), &begin, &end, /*include_end=*/false);
    scanner_->discard_iterators();
    return to_result(status);
  });
}

Result<> TableSet::ingest(std::span<const TableUpdate> updates, pb::StoreCheckpoint checkpoint) {
  checkpoint.set_table_generation(generation_ + 1);
  TRY(run_with_recovery([&]() -> Result<> {
    TRY(write_table(updates, checkpoint));
    compact_after_erasures(updates);
    return write_mirror();
  }));
  ++generation_;
  return {};
}

Result<pb::StoreCheckpoint> TableSet::read_checkpoint() {
  TRY_ASSIGN(const std::optional<std::string> value, get(kGenerationKey));
  pb::StoreCheckpoint checkpoint;
  if (value && !checkpoint.ParseFromString(value->substr(sizeof(uint64_t))))
    return make_error(ErrorCode::kCorrupt, "the checkpoint in {} is malformed",
                      primary_path_.string());
  return checkpoint;
}

Result<> TableSet::refresh_mirror() {
  {
    // A restore must not close the database while its iterators are being destroyed.
    const std::shared_lock lock(mutex_);
    scanner_->discard_iterators();  // They keep the input of compactions on the disk.
  }
  return generation_ == 0 ? Result<>() : force_mirror_update();
}

Result<> TableSet::force_mirror_update() {
  return run_with_recovery([this] { return write_mirror(); });
}

Result<size_t> TableSet::scrub_next_table() {
  rocksdb::Options options = make_database_options(rocksdb::NewLRUCache(0));
  options.env = get_retrying_environment();
  TableScrub scrub{.file_number = scrubbed_file_number_};
  Result<> result;
  // Only damage to the original calls for a restore from the mirror.
  TRY(run_with_recovery([&]() -> Result<> {
    result = store::scrub_next_table(*database_, options, mirror_path_, scrub);
    scrubbed_file_number_ = scrub.file_number;
    return !result && result.error().code == ErrorCode::kCorrupt ? result : Result<>();
  }));
  TRY(result);
  return scrub.table_count;
}

Result<> TableSet::write_table(std::span<const TableUpdate> updates,
                               const pb::StoreCheckpoint& checkpoint) {
  const Path path = primary_path_ / kIngestedTableName;
  TRY(remove_tree(path));  // After a crash, it may still be a hard link to an ingested table.
  rocksdb::SstFileWriter writer({}, database_->GetOptions(), nullptr,
                                /*invalidate_page_cache=*/false);
  TRY(to_result(writer.Open(path)));
  for (const auto& [key, value] : updates) {
    yield_to_users();
    TRY(to_result(value ? writer.Put(key, *value) : writer.Delete(key)));
  }
  TRY(to_result(writer.Put(
      kGenerationKey, std::string(as_bytes(generation_ + 1)) + checkpoint.SerializeAsString())));
  TRY(to_result(writer.Finish()));

  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.verify_checksums_before_ingest = true;  // Damage would give a wrong key range.
  options.write_global_seqno = false;
  const rocksdb::Status status = database_->IngestExternalFile({path}, options);
  scanner_->discard_iterators();
  return to_result(status);
}

Result<> TableSet::write_mirror() {
  const uint64_t version =
      get_property(*database_, rocksdb::DB::Properties::kCurrentSuperVersionNumber);
  if (version != mirrored_version_) TRY(update_mirror(*database_, mirror_path_));
  mirrored_version_ = version;
  return {};
}

// RocksDB compacts only as tables accumulate, so an idle store would keep its erased keys.
void TableSet::compact_after_erasures(std::span<const TableUpdate> updates) {
  erasure_count_ +=
      std::ranges::count_if(updates, [](const TableUpdate& update) { return !update.value; });
  const uint64_t key_count = get_property(*database_, rocksdb::DB::Properties::kEstimateNumKeys);
  if (erasure_count_ < std::max(key_count, kMinErasuresForCompaction)) return;
  erasure_count_ = 0;
  rocksdb::experimental::SuggestCompactRange(database_.get(), nullptr, nullptr)
      .PermitUncheckedError();
}

Result<> TableSet::open_or_recover() {
  std::error_code error;
  if (std::filesystem::exists(replaced_path_, error)) {  // install_database was interrupted.
    TRY(std::filesystem::exists(primary_path_, error)
            ? remove_tree(replaced_path_)
            : rename_directory(replaced_path_, primary_path_));
  }
  if (!std::filesystem::exists(damage_marker_path_, error)) {
    auto database = open_current(primary_path_);
    if (database || is_resource_exhausted(database.error())) {
      TRY_ASSIGN(database_, std::move(database));
      return {};
    }
    log_error("restoring {} from its mirror: {}", primary_path_.string(), database.error().message);
  }
  if (Result<> restored = restore(); !restored) {
    // A salvage discards data, so only damage justifies it. The next start may meet no I/O error.
    if (restored.error().code != ErrorCode::kCorrupt) return restored;
    log_error("salvaging {}: {}", primary_path_.string(), restored.error().message);
    TRY(salvage());
  }
  return remove_tree(damage_marker_path_);
}

Result<std::unique_ptr<rocksdb::DB>> TableSet::open_current(const Path& path) const {
  rocksdb::Options options = make_database_options(block_cache_);
  options.compaction_filter = compaction_filter_.get();
  TRY_ASSIGN(auto stager, make_table_stager(path / mirror_path_.filename()));
  options.listeners.push_back(std::move(stager));
  options.create_if_missing = generation_ == 0;
  if (options.create_if_missing) TRY(make_directories(path));  // Otherwise RocksDB logs an error.
  TRY_ASSIGN(auto database, open_database(options, path));
  TRY_ASSIGN(const uint64_t generation, read_generation(*database));
  if (generation < generation_) return make_outdated_error(path);
  return database;
}

Result<> TableSet::restore() {
  TRY(remove_tree(restored_path_));
  if (generation_ == 0) return install_database(restored_path_);  // Empty, and without a mirror.
  rocksdb::Options options = make_database_options(rocksdb::NewLRUCache(0));
  options.env = get_retrying_environment();
  TRY_ASSIGN(const bool is_intact,
             restore_from_mirror(options, primary_path_, mirror_path_, restored_path_));
  if (!is_intact) return make_error(ErrorCode::kCorrupt, "both copies of a table are damaged");
  return install_database(restored_path_);
}

Result<> TableSet::salvage() {
  rocksdb::Options options = make_database_options(block_cache_);
  options.env = get_retrying_environment();
  options.paranoid_checks = false;
  options.disable_auto_compactions = true;
  const auto open_damaged = [&](const Path& path) -> Result<std::unique_ptr<rocksdb::DB>> {
    TRY_ASSIGN(auto database, open_database(options, path));
    if (read_generation(*database).value_or(UINT64_MAX) < generation_)
      return make_outdated_error(path);
    return database;
  };
  pb::SalvageReport report;
  {
    // The failed restore has the better copy of each table, unless it stopped early.
    auto damaged = open_damaged(restored_path_);
    if (!damaged) damaged = open_damaged(primary_path_);
    if (!damaged) return add_context(damaged.error(), "neither copy of the tables is usable");
    options = make_database_options(block_cache_);
    options.create_if_missing = true;
    options.write_buffer_size = rocksdb::Options().write_buffer_size;  // Only a salvage fills it.
    TRY(remove_tree(salvaged_path_));
    TRY_ASSIGN(const auto output, open_database(options, salvaged_path_));
    TRY_ASSIGN(report, salvage_database(**damaged, *output));
    TRY_ASSIGN(const auto earlier_report, read_salvage_report());
    if (earlier_report) report.MergeFrom(*earlier_report);
    TRY(to_result(output->Put({}, kGenerationKey, as_bytes(generation_.load()))));
    TRY(to_result(output->Flush({})));
  }
  // The disk works now, so a read error that was transient must not cost its key range.
  if (const Result<> restored = restore();
      restored || restored.error().code != ErrorCode::kCorrupt) {
    TRY(restored);
    return remove_tree(salvaged_path_);
  }
  TRY(write_file_atomically(report_path_, report.SerializeAsString()));
  TRY(remove_tree(restored_path_));
  return install_database(salvaged_path_);
}

// The old mirror goes with its directory, since its file numbers mean other tables from now on.
// The new one comes first, because a failed sync can leave RocksDB without a manifest.
Result<> TableSet::install_database(const Path& path) {
  TRY_ASSIGN(auto replacement, open_current(path));
  TRY(update_mirror(*replacement, path / mirror_path_.filename()));
  replacement.reset();
  TRY(make_directories(primary_path_));
  scanner_->discard_iterators();
  database_.reset();
  // Not RENAME_EXCHANGE, which ZFS lacks before version 2.2.
  TRY(remove_tree(replaced_path_));
  TRY(rename_directory(primary_path_, replaced_path_));
  TRY(rename_directory(path, primary_path_));
  TRY(remove_tree(replaced_path_));
  TRY_ASSIGN(database_, open_current(primary_path_));
  mirrored_version_ = 0;
  return {};
}

Result<std::optional<pb::SalvageReport>> TableSet::read_salvage_report() const {
  const Result<std::string> contents = read_file(report_path_);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return std::nullopt;
  TRY(contents);
  pb::SalvageReport report;
  if (!report.ParseFromString(*contents))
    return make_error(ErrorCode::kCorrupt, "{} is damaged", report_path_.string());
  return report;
}

Result<> TableSet::remove_salvage_report() const { return remove_tree(report_path_); }

}  // namespace cellfs::store
