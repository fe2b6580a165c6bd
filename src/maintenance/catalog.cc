#include "maintenance/catalog.h"

#include <sqlite3.h>

#include "base/checksum.h"
#include "maintenance/history.h"

namespace cellfs::maintenance {
namespace {

Result<History> sort_dumps(Result<History> dumps) {
  if (!dumps) return dumps;
  // An insertion sort stays within bounds even if wrong clocks make the order cyclic.
  for (auto next = dumps->begin(); next != dumps->end(); ++next)
    std::rotate(std::upper_bound(dumps->begin(), next, *next, is_older), next, next + 1);
  return dumps;
}

// `row` begins with the entry and its checksum, because SQLite has no checksums of its own.
bool parse_row(sqlite3_stmt* row, pb::DumpEntry& dump) {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(row, 0));
  const size_t size = sqlite3_column_bytes(row, 0);
  const uint64_t checksum = sqlite3_column_int64(row, 1);
  return compute_checksum({data, size}) == checksum && dump.ParseFromArray(data, size);
}

}  // namespace

Result<std::unique_ptr<Catalog>> Catalog::open(const Path& path) {
  auto catalog = std::make_unique<Catalog>(path);
  if (const int status = sqlite3_open(path.c_str(), &catalog->database_); status != SQLITE_OK) {
    return catalog->make_sqlite_error(status);
  }
  // A commit that a power cut undoes is made again from its pack, so it needs no sync.
  for (const char* sql : {
           "PRAGMA busy_timeout = 60000",
           "PRAGMA journal_mode = WAL",
           "PRAGMA synchronous = NORMAL",
           ("CREATE TABLE IF NOT EXISTS dumps (pack_id INTEGER, position INTEGER, "
            "volume_id INTEGER, volume_name BLOB, time_ns INTEGER, entry BLOB, checksum INTEGER, "
            "PRIMARY KEY (pack_id, position))"),
           "CREATE INDEX IF NOT EXISTS dumps_by_volume ON dumps (volume_id, time_ns)",
           "CREATE INDEX IF NOT EXISTS dumps_by_name ON dumps (volume_name, time_ns)",
           "CREATE TABLE IF NOT EXISTS missing_dumps AS SELECT * FROM dumps WHERE 0",
           ("CREATE UNIQUE INDEX IF NOT EXISTS missing_dumps_by_pack "
            "ON missing_dumps (pack_id, position)"),
           "CREATE TABLE IF NOT EXISTS runs (run_number INTEGER PRIMARY KEY)",
       }) {
    TRY(catalog->execute(sql));
  }
  return catalog;
}

Catalog::~Catalog() {
  for (const auto& [sql, statement] : statements_) sqlite3_finalize(statement);
  sqlite3_close(database_);
}

Result<> Catalog::check_integrity() {
  TRY_ASSIGN(
      const auto counts,
      select_ids("SELECT COUNT(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'"));
  return counts.front() == 0 ? Result<>() : make_sqlite_error(SQLITE_CORRUPT);
}

Result<> Catalog::add_pack(const pb::PackIndex& index) {
  return run_transaction("BEGIN IMMEDIATE", [&] { return insert_dumps(index); });
}

Result<> Catalog::run_transaction(const char* begin_sql, const std::function<Result<>()>& body) {
  const std::lock_guard lock(mutex_);
  TRY(execute(begin_sql));
  Result<> result = body();
  if (result) result = execute("COMMIT");
  if (!result) (void)execute("ROLLBACK");  // Fails if the error has ended the transaction.
  return result;
}

Result<> Catalog::insert_dumps(const pb::PackIndex& index) {
  uint64_t position = 0;
  for (const pb::DumpEntry& dump : index.dumps()) {
    const std::string entry = dump.SerializeAsString();
    TRY(execute("INSERT OR IGNORE INTO dumps VALUES (?, ?, ?, ?, ?, ?, ?)",
                {dump.pack_id(), position++, dump.volume_id(), dump.volume_name(),
                 static_cast<uint64_t>(dump.time_ns()), entry, compute_checksum(entry)}));
    TRY(execute("INSERT OR IGNORE INTO runs VALUES (?)", {dump.run_number()}));
  }
  return {};
}

Result<> Catalog::remove_pack(uint64_t pack_id) {
  TRY(execute("DELETE FROM missing_dumps WHERE pack_id = ?", {pack_id}));
  return execute("DELETE FROM dumps WHERE pack_id = ?", {pack_id});
}

Result<> Catalog::save_missing_pack(uint64_t pack_id) {
  return execute("INSERT OR IGNORE INTO missing_dumps SELECT * FROM dumps WHERE pack_id = ?",
                 {pack_id});
}

Result<> Catalog::restore_missing_pack(uint64_t pack_id) {
  return run_transaction("BEGIN IMMEDIATE", [&]() -> Result<> {
    TRY(execute("REPLACE INTO dumps SELECT * FROM missing_dumps WHERE pack_id = ?", {pack_id}));
    return execute("DELETE FROM missing_dumps WHERE pack_id = ?", {pack_id});
  });
}

Result<std::vector<uint64_t>> Catalog::find_positions(const pb::DumpEntry& dump) {
  std::vector<uint64_t> positions;
  bool is_intact = true;
  TRY(
      execute("SELECT entry, checksum, position FROM dumps INDEXED BY dumps_by_volume "
              "WHERE volume_id = ? AND time_ns = ?",
              {dump.volume_id(), static_cast<uint64_t>(dump.time_ns())}, [&](sqlite3_stmt* row) {
                pb::DumpEntry stored;
                is_intact &= parse_row(row, stored);
                if (get_dump_key(stored) == get_dump_key(dump))
                  positions.push_back(sqlite3_column_int64(row, 2));
              }));
  if (!is_intact) return make_sqlite_error(SQLITE_CORRUPT);
  return positions;
}

Result<> Catalog::remove_dumps(std::span<const pb::DumpEntry> dumps) {
  if (dumps.empty()) return {};
  return run_transaction("BEGIN IMMEDIATE", [&]() -> Result<> {
    for (const pb::DumpEntry& dump : dumps) {
      TRY_ASSIGN(const auto positions, find_positions(dump));
      for (const uint64_t position : positions)
        TRY(execute("DELETE FROM dumps WHERE pack_id = ? AND position = ?",
                    {dump.pack_id(), position}));
    }
    return {};
  });
}

Result<> Catalog::set_is_unreadable(pb::DumpEntry dump, bool is_unreadable) {
  dump.set_is_unreadable(is_unreadable);
  const std::string entry = dump.SerializeAsString();
  return run_transaction("BEGIN IMMEDIATE", [&]() -> Result<> {
    TRY_ASSIGN(const auto positions, find_positions(dump));
    for (const uint64_t position : positions) {
      TRY(execute("UPDATE dumps SET entry = ?, checksum = ? WHERE pack_id = ? AND position = ?",
                  {entry, compute_checksum(entry), dump.pack_id(), position}));
    }
    return {};
  });
}

Result<uint64_t> Catalog::get_last_run_number() {
  TRY_ASSIGN(const auto numbers, select_ids("SELECT IFNULL(MAX(run_number), 0) FROM runs"));
  return numbers.front();
}

Result<std::vector<uint64_t>> Catalog::list_pack_ids() {
  return select_ids("SELECT DISTINCT pack_id FROM dumps");
}

Result<std::vector<uint64_t>> Catalog::list_missing_pack_ids() {
  return select_ids("SELECT DISTINCT pack_id FROM missing_dumps");
}

Result<std::vector<uint64_t>> Catalog::list_volume_ids() {
  return select_ids("SELECT DISTINCT volume_id FROM dumps ORDER BY volume_id");
}

Result<std::vector<pb::DumpEntry>> Catalog::list_volume_dumps(uint64_t volume_id) {
  return sort_dumps(
      select_dumps("SELECT entry, checksum FROM dumps WHERE volume_id = ?", {volume_id}));
}

Result<std::vector<std::vector<pb::DumpEntry>>> Catalog::list_volume_dumps(
    std::span<const uint64_t> volume_ids) {
  std::vector<std::vector<pb::DumpEntry>> histories;
  TRY(run_transaction("BEGIN", [&]() -> Result<> {
    for (const uint64_t volume_id : volume_ids) {
      TRY_ASSIGN(histories.emplace_back(), list_volume_dumps(volume_id));
    }
    return {};
  }));
  return histories;
}

Result<std::vector<pb::DumpEntry>> Catalog::list_named_dumps(std::string_view volume_name,
                                                             uint64_t excluded_volume_id) {
  return sort_dumps(
      select_dumps("SELECT entry, checksum FROM dumps WHERE volume_name = ? AND volume_id != ?",
                   {volume_name, excluded_volume_id}));
}

Result<std::vector<pb::DumpEntry>> Catalog::list_pack_dumps(uint64_t pack_id) {
  return select_dumps("SELECT entry, checksum FROM dumps WHERE pack_id = ? ORDER BY position",
                      {pack_id});
}

Result<std::vector<uint64_t>> Catalog::select_ids(const char* sql) {
  std::vector<uint64_t> ids;
  TRY(execute(sql, {}, [&](sqlite3_stmt* row) { ids.push_back(sqlite3_column_int64(row, 0)); }));
  return ids;
}

Result<std::vector<pb::DumpEntry>> Catalog::select_dumps(
    const char* sql, std::initializer_list<Parameter> parameters) {
  std::vector<pb::DumpEntry> dumps;
  bool is_intact = true;
  TRY(execute(sql, parameters,
              [&](sqlite3_stmt* row) { is_intact &= parse_row(row, dumps.emplace_back()); }));
  if (!is_intact) return make_sqlite_error(SQLITE_CORRUPT);
  return dumps;
}

Result<> Catalog::execute(const char* sql, std::initializer_list<Parameter> parameters,
                          const std::function<void(sqlite3_stmt*)>& on_row) {
  const std::lock_guard lock(mutex_);
  sqlite3_stmt*& statement = statements_[sql];
  int status = statement ? SQLITE_OK : sqlite3_prepare_v2(database_, sql, -1, &statement, nullptr);
  if (status != SQLITE_OK) return make_sqlite_error(status);
  int index = 0;
  for (const Parameter& parameter : parameters) {
    if (const auto* bytes = std::get_if<std::string_view>(&parameter)) {
      sqlite3_bind_blob(statement, ++index, bytes->data(), bytes->size(), SQLITE_STATIC);
    } else {
      sqlite3_bind_int64(statement, ++index, std::get<uint64_t>(parameter));
    }
  }
  while ((status = sqlite3_step(statement)) == SQLITE_ROW) {
    if (on_row) on_row(statement);
  }
  sqlite3_reset(statement);
  if (status != SQLITE_DONE) return make_sqlite_error(status);
  return {};
}

std::unexpected<Error> Catalog::make_sqlite_error(int status) const {
  if (status == SQLITE_CORRUPT || status == SQLITE_NOTADB) {
    return make_error(ErrorCode::kCorrupt,
                      "{} is damaged; remove it, and it is rebuilt from the packs", path_.string());
  }
  return make_error(status == SQLITE_FULL ? ErrorCode::kNoSpace : ErrorCode::kIo, "{}: {}",
                    path_.string(), sqlite3_errstr(status));
}

}  // namespace cellfs::maintenance
