#include "store/table_set.h"

#include <rocksdb/sst_file_writer.h>

#include "store/rocksdb_support.h"

namespace cellfs::store {

Result<std::unique_ptr<TableSet>> TableSet::open(const Path& directory, size_t cache_bytes,
                                                 bool is_new) {
  rocksdb::Options options = make_database_options(cache_bytes);
  options.create_if_missing = is_new;
  TRY_ASSIGN(auto database, open_database(options, directory));
  return std::make_unique<TableSet>(std::move(database));
}

TableSet::TableSet(std::unique_ptr<rocksdb::DB> database) : database_(std::move(database)) {}

TableSet::~TableSet() = default;

Result<std::optional<std::string>> TableSet::get(std::string_view key) const {
  std::string value;
  const rocksdb::Status status = database_->Get({}, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  TRY(to_result(status));
  return value;
}

Result<std::vector<KeyValue>> TableSet::scan(const KeyRange& range, size_t max_count) const {
  const rocksdb::Slice end(range.end);
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  std::vector<KeyValue> entries;
  for (iterator->Seek(range.begin); iterator->Valid(); iterator->Next()) {
    entries.push_back({iterator->key().ToString(), iterator->value().ToString()});
    if (entries.size() == max_count) break;
  }
  TRY(to_result(iterator->status()));
  return entries;
}

Result<> TableSet::ingest(std::span<const TableUpdate> updates) {
  const std::string path = database_->GetName() + "/checkpoint.tmp";
  // After a crash, the name may still be a hard link to an ingested table.
  std::remove(path.c_str());
  rocksdb::SstFileWriter writer({}, database_->GetOptions(), nullptr,
                                /*invalidate_page_cache=*/false);
  TRY(to_result(writer.Open(path)));
  for (const auto& [key, value] : updates) {
    TRY(to_result(value ? writer.Put(key, *value) : writer.Delete(key)));
  }
  TRY(to_result(writer.Finish()));

  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  return to_result(database_->IngestExternalFile({path}, options));
}

}  // namespace cellfs::store
