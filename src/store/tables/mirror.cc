#include "store/tables/mirror.h"

#include <rocksdb/sst_file_reader.h>
#include <unistd.h>

#include <set>
#include <sstream>

#include "base/limits.h"
#include "base/log.h"
#include "store/background_work.h"
#include "store/read_retry.h"

namespace cellfs::store {
namespace {

constexpr char kListName[] = "files";  // Names the mirror's files, one a line. Replaced last.

Path get_copy_path(const Path& mirror, const std::string& name) {
  return mirror / (name + ".copy");
}

constexpr char kStagedSuffix[] = ".staged";

Path get_staged_path(const Path& mirror, const std::string& name) {
  return mirror / (name + kStagedSuffix);
}

// Whether `path` is, or is becoming, the staged copy of a table that the database still has.
bool is_staged_copy(const Path& path, const Path& database_directory) {
  const std::string name = path.filename();
  const size_t suffix_offset = name.find(kStagedSuffix);
  return suffix_offset != std::string::npos &&
         access((database_directory / name.substr(0, suffix_offset)).c_str(), F_OK) == 0;
}

// Compares a copy with a second read of its source, so that one wrong read is not stored.
Result<> verify_copy(const File& source, const File& copy, uint64_t size) {
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    std::string expected(std::min(size - offset, kMiB), '\0');
    std::string actual = expected;
    TRY(retry_read([&] { return source.read_at(offset, expected); }));
    TRY(retry_read([&] { return copy.read_at(offset, actual); }));
    if (actual != expected)
      return make_error(ErrorCode::kIo, "two reads of {} differ", source.get_path().string());
    yield_to_users();
  }
  return {};
}

// Syncs as it goes, because a burst of writeback would delay the log's syncs.
Result<> copy_durably(const Path& source_path, const Path& target_path, uint64_t size) {
  TRY_ASSIGN(const File source, File::open(source_path, O_RDONLY));
  const Path temporary_path = target_path.string() + ".tmp";
  TRY_ASSIGN(const File target, File::open(temporary_path, O_RDWR | O_CREAT | O_TRUNC));
  std::string buffer;
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    buffer.resize(std::min(size - offset, kMiB));
    TRY_ASSIGN(const size_t read_size, source.read(buffer));
    if (read_size < buffer.size())
      return make_error(ErrorCode::kCorrupt, "{} is truncated", source_path.string());
    TRY(target.write(buffer));
    TRY(target.sync_data());
    yield_to_users();
  }
  TRY(verify_copy(source, target, size));
  posix_fadvise(target.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  if (rename(temporary_path.c_str(), target_path.c_str()) != 0)
    return make_system_error(errno, "create " + target_path.string());
  return {};
}

class TableStager : public rocksdb::EventListener {
 public:
  explicit TableStager(Path mirror) : mirror_(std::move(mirror)) {}

  // After a failure, update_mirror copies the table and reports the error.
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& table) override {
    if (!table.status.ok() || table.file_size == 0) return;
    const Path path = table.file_path;
    const Path staged_path = get_staged_path(mirror_, path.filename());
    if (!copy_durably(path, staged_path, table.file_size))
      unlink((staged_path.string() + ".tmp").c_str());
  }

 private:
  Path mirror_;
};

// A file that is missing or unreadable counts as damaged.
Result<std::string> read_mirror_file(const Path& path) {
  Result<std::string> contents = read_file(path);
  if (!contents && !is_resource_exhausted(contents.error()))
    contents.error().code = ErrorCode::kCorrupt;
  return contents;
}

Result<bool> is_intact_table(const rocksdb::Options& options, const Path& path) {
  rocksdb::SstFileReader reader(options);
  Result<> result = to_result(reader.Open(path));
  if (result) result = to_result(reader.VerifyChecksum());
  if (!result && is_resource_exhausted(result.error())) return std::unexpected(result.error());
  return result.has_value();
}

Result<> copy_live_files(rocksdb::DB& database, const Path& mirror) {
  std::vector<rocksdb::LiveFileStorageInfo> files;
  TRY(to_result(database.GetLiveFilesStorageInfo({.wal_size_for_flush = UINT64_MAX}, &files)));
  std::string list;
  std::set<Path> retained_paths{mirror / kListName};
  for (const rocksdb::LiveFileStorageInfo& file : files) {
    const bool is_table = file.file_type == rocksdb::kTableFile;
    if (!is_table && file.file_type != rocksdb::kDescriptorFile) continue;
    const Path copy_path = get_copy_path(mirror, file.relative_filename);
    const Path staged_path = get_staged_path(mirror, file.relative_filename);
    if (!is_table || (access(copy_path.c_str(), F_OK) != 0 &&
                      rename(staged_path.c_str(), copy_path.c_str()) != 0)) {
      TRY(copy_durably(Path(file.directory) / file.relative_filename, copy_path, file.size));
    }
    list += file.relative_filename + '\n';
    retained_paths.insert(copy_path);
  }
  TRY(sync_directory(mirror));
  TRY(write_file_atomically(mirror / kListName, list));

  std::error_code error;  // What remains is removed by the next update.
  for (std::filesystem::directory_iterator entry(mirror, error), end; entry != end;
       entry.increment(error)) {
    const Path& path = entry->path();
    if (!retained_paths.contains(path) && !is_staged_copy(path, database.GetName()))
      std::filesystem::remove(path, error);
  }
  return {};
}

Result<bool> is_intact_on_disk(const rocksdb::Options& options, const Path& path) {
  if (const Result<File> file = File::open(path, O_RDONLY))
    posix_fadvise(file->get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return is_intact_table(options, path);
}

Result<> scrub_table(const rocksdb::Options& options, const rocksdb::LiveFileMetaData& table,
                     const Path& mirror) {
  const Path path = Path(table.directory) / table.relative_filename;
  const Path copy_path = get_copy_path(mirror, table.relative_filename);
  // The next update of the mirror copies the output of a compaction.
  if (access(copy_path.c_str(), F_OK) != 0) return {};
  TRY_ASSIGN(const bool is_intact, is_intact_on_disk(options, path));
  TRY_ASSIGN(const bool is_copy_intact, is_intact_on_disk(options, copy_path));
  if (is_copy_intact)
    return is_intact ? Result<>() : make_error(ErrorCode::kCorrupt, "{} is damaged", path.string());
  log_error("{} is damaged{}", copy_path.string(), is_intact ? "" : ", and so is its original");
  return is_intact ? copy_durably(path, copy_path, table.size) : Result<>();
}

Result<> run_without_deletions(rocksdb::DB& database, const std::function<Result<>()>& operation) {
  TRY(to_result(database.DisableFileDeletions()));
  const Result<> result = operation();
  // RocksDB disables deletions too, while a failed manifest write leaves the live files uncertain.
  TRY(to_result(database.EnableFileDeletions(/*force=*/false)));
  return result;
}

}  // namespace

Result<std::shared_ptr<rocksdb::EventListener>> make_table_stager(const Path& mirror) {
  // RocksDB can reuse the file numbers of a compaction that did not finish.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(mirror, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == kStagedSuffix && unlink(entry->path().c_str()) != 0)
      return make_system_error(errno, "remove " + entry->path().string());
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return make_system_error(error.value(), "list " + mirror.string());
  return std::make_shared<TableStager>(mirror);
}

Result<> update_mirror(rocksdb::DB& database, const Path& mirror) {
  TRY(make_directories(mirror));
  return run_without_deletions(database, [&] { return copy_live_files(database, mirror); });
}

Result<> scrub_next_table(rocksdb::DB& database, const rocksdb::Options& options,
                          const Path& mirror, TableScrub& scrub) {
  return run_without_deletions(database, [&]() -> Result<> {
    std::vector<rocksdb::LiveFileMetaData> tables;
    database.GetLiveFilesMetaData(&tables);
    scrub.table_count = tables.size();
    if (tables.empty()) return {};
    // Descending, so that new tables do not keep a pass from ending.
    std::ranges::sort(tables, std::greater(), &rocksdb::LiveFileMetaData::file_number);
    auto table = std::ranges::upper_bound(tables, scrub.file_number, std::greater(),
                                          &rocksdb::LiveFileMetaData::file_number);
    if (table == tables.end()) table = tables.begin();
    scrub.file_number = table->file_number;
    return scrub_table(options, *table, mirror);
  });
}

Result<bool> restore_from_mirror(const rocksdb::Options& options, const Path& primary,
                                 const Path& mirror, const Path& output) {
  TRY(make_directories(output));
  TRY_ASSIGN(const std::string list, read_mirror_file(mirror / kListName));
  bool is_intact = true;
  std::istringstream names(list);
  for (std::string name; std::getline(names, name);) {
    Path source = get_copy_path(mirror, name);
    if (name.starts_with("MANIFEST")) {
      TRY_ASSIGN(const std::string manifest, read_mirror_file(source));
      TRY(write_file_atomically(output / name, manifest));
      TRY(write_file_atomically(output / "CURRENT", name + '\n'));
      continue;
    }
    TRY_ASSIGN(const bool is_primary_intact, is_intact_table(options, primary / name));
    if (is_primary_intact) {
      source = primary / name;
    } else if (is_intact) {
      TRY_ASSIGN(is_intact, is_intact_table(options, source));
    }
    if (link(source.c_str(), (output / name).c_str()) != 0) {
      if (errno != ENOENT) return make_system_error(errno, "link " + source.string());
      return make_error(ErrorCode::kCorrupt, "{} is missing", source.string());
    }
  }
  TRY(sync_directory(output));
  return is_intact;
}

}  // namespace cellfs::store
