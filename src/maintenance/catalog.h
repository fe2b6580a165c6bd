// An SQLite index over the packs' indexes. Everything in it can be derived from the packs.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <variant>
#include <vector>

#include "base/file.h"
#include "proto/repository.pb.h"

struct sqlite3;
struct sqlite3_stmt;

namespace cellfs::maintenance {

// Blocking and thread-safe; the processes of one host may share the file (catalog_lock.h). A
// damaged file gives kCorrupt.
class Catalog {
 public:
  static Result<std::unique_ptr<Catalog>> open(const Path& path);
  explicit Catalog(Path path) : path_(std::move(path)) {}
  ~Catalog();

  // Reads the whole file. A damaged index would otherwise omit rows without an error.
  [[nodiscard]] Result<> check_integrity();

  // Adding a pack again changes nothing.
  [[nodiscard]] Result<> add_pack(const pb::PackIndex& index);
  [[nodiscard]] Result<> remove_pack(uint64_t pack_id);
  [[nodiscard]] Result<> remove_dumps(std::span<const pb::DumpEntry> dumps);
  [[nodiscard]] Result<> set_is_unreadable(pb::DumpEntry dump, bool is_unreadable);
  // Saves the rows of a pack whose file is missing. Saving them again keeps the first version.
  [[nodiscard]] Result<> save_missing_pack(uint64_t pack_id);
  // Replaces the pack's rows by the saved ones, which it then discards.
  [[nodiscard]] Result<> restore_missing_pack(uint64_t pack_id);

  Result<uint64_t> get_last_run_number();
  Result<std::vector<uint64_t>> list_pack_ids();
  Result<std::vector<uint64_t>> list_missing_pack_ids();
  Result<std::vector<uint64_t>> list_volume_ids();
  // These list the oldest first.
  Result<std::vector<pb::DumpEntry>> list_volume_dumps(uint64_t volume_id);
  Result<std::vector<std::vector<pb::DumpEntry>>> list_volume_dumps(
      std::span<const uint64_t> volume_ids);
  Result<std::vector<pb::DumpEntry>> list_named_dumps(std::string_view volume_name,
                                                      uint64_t excluded_volume_id = 0);
  // In the order of the pack.
  Result<std::vector<pb::DumpEntry>> list_pack_dumps(uint64_t pack_id);

 private:
  using Parameter = std::variant<uint64_t, std::string_view>;

  Result<> execute(const char* sql, std::initializer_list<Parameter> parameters = {},
                   const std::function<void(sqlite3_stmt*)>& on_row = {});
  Result<std::vector<uint64_t>> select_ids(const char* sql);
  Result<std::vector<pb::DumpEntry>> select_dumps(const char* sql,
                                                  std::initializer_list<Parameter> parameters);
  // Of the rows in the pack of `dump` that have its DumpKey.
  Result<std::vector<uint64_t>> find_positions(const pb::DumpEntry& dump);
  Result<> run_transaction(const char* begin_sql, const std::function<Result<>()>& body);
  Result<> insert_dumps(const pb::PackIndex& index);
  std::unexpected<Error> make_sqlite_error(int status) const;

  const Path path_;
  std::recursive_mutex mutex_;
  sqlite3* database_ = nullptr;
  std::map<const char*, sqlite3_stmt*> statements_;  // By the address of their SQL literal.
};

}  // namespace cellfs::maintenance
