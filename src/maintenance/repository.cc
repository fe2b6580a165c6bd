#include "maintenance/repository.h"

#include <sys/file.h>
#include <unistd.h>

#include <set>

#include "base/limits.h"
#include "base/log.h"
#include "base/random.h"
#include "base/repeated_field.h"
#include "base/units.h"
#include "maintenance/file_lock.h"
#include "maintenance/file_owner.h"
#include "maintenance/index_copies.h"
#include "maintenance/space_reserve.h"
#include "stream/merge.h"

namespace cellfs::maintenance {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kFormatVersion = 1;
constexpr char kDescriptionFile[] = "repository.toml";
constexpr char kCatalogFile[] = "catalog.sqlite";
constexpr char kCatalogLockFile[] = "catalog.lock";
constexpr char kTombstoneFile[] = "tombstones";
constexpr uint64_t kMinCatalogBytes = 256 * kKiB;

bool is_writable(const Path& path) { return ::access(path.c_str(), W_OK) == 0; }

bool has_packs(const Path& directory) {
  std::error_code ignored;
  return std::ranges::any_of(fs::directory_iterator(directory / "packs", ignored),
                             [](const Path& path) { return path.extension() == kPackExtension; });
}

// Empty for a copy of the packs alone on read-only storage.
Result<std::string> load_repository_id(const Path& directory, bool may_create) {
  const Path path = directory / kDescriptionFile;
  if (!fs::exists(path)) {
    const bool is_copy = has_packs(directory);
    if (is_copy && !is_writable(directory)) return "";
    const bool is_unused =
        std::ranges::all_of(fs::directory_iterator(directory), [](const Path& entry) {
          return entry.filename() == "lost+found" || entry.filename() == "packs" ||
                 entry.filename() == kLastNightFile || entry.extension() == ".tmp";
        });
    if (!is_copy && (!may_create || !is_unused)) {
      return make_error(ErrorCode::kNotFound, "{} is not a backup repository{}", directory.string(),
                        may_create ? ", and is not empty" : "");
    }
    TRY(write_repository_file(path, fmt::format("version = {}\nid = \"{:016x}\"\n", kFormatVersion,
                                                generate_random_id())));
  }
  TRY_ASSIGN(const ConfigTable table, ConfigTable::load_file(path));
  if (const int64_t version = table.get_integer("version", 1, INT64_MAX);
      version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this release reads version {}", directory.string(),
                      version, kFormatVersion);
  }
  std::string id = table.get_string("id");
  TRY(table.check_keys());
  return id;
}

Result<pb::DumpEntry> find_newest_dump(const History& history, int64_t time_ns,
                                       std::string_view volume) {
  if (const pb::DumpEntry* dump = find_dump_as_of(history, time_ns)) return *dump;
  return make_error(
      ErrorCode::kNotFound, "the repository has no dump of {}{}", volume,
      history.empty() ? "" : " from before " + format_wall_time(history.front().time_ns()));
}

// A volume's newest dump stays, as unreadable. Otherwise its predecessor would pass for the newest.
Result<> remove_missing_dumps(Catalog& catalog, const std::set<uint64_t>& missing_pack_ids) {
  for (const uint64_t pack_id : missing_pack_ids) {
    TRY(catalog.save_missing_pack(pack_id));
    TRY_ASSIGN(const History dumps, catalog.list_pack_dumps(pack_id));
    History superseded;
    for (const pb::DumpEntry& dump : dumps) {
      TRY_ASSIGN(const History history, catalog.list_volume_dumps(dump.volume_id()));
      const auto supersedes_dump = [&](const pb::DumpEntry& other) {
        return !missing_pack_ids.contains(other.pack_id()) && !is_older(other, dump);
      };
      if (std::ranges::any_of(history, supersedes_dump)) {
        superseded.push_back(dump);
      } else if (!dump.is_unreadable()) {
        log_warning("pack {:016x} is missing, which had the newest dump of volume {}", pack_id,
                    dump.volume_id());
        TRY(catalog.set_is_unreadable(dump, true));
      }
    }
    TRY(catalog.remove_dumps(superseded));
  }
  return {};
}

Result<> add_live_dumps(Catalog& catalog, pb::PackIndex index,
                        const std::set<DumpKey>& removed_keys) {
  erase_elements(*index.mutable_dumps(), [&](const pb::DumpEntry& dump) {
    return removed_keys.contains(get_dump_key(dump));
  });
  return catalog.add_pack(index);
}

// The saved rows, unlike the pack's index, have the unreadable marks that verification set.
Result<> restore_returned_pack(Catalog& catalog, uint64_t pack_id,
                               const std::set<DumpKey>& removed_keys) {
  TRY(catalog.restore_missing_pack(pack_id));
  TRY_ASSIGN(History removed, catalog.list_pack_dumps(pack_id));
  std::erase_if(removed, [&](const pb::DumpEntry& dump) {
    return !removed_keys.contains(get_dump_key(dump));
  });
  return catalog.remove_dumps(removed);
}

}  // namespace

void RepositoryReport::add_problem(const pb::DumpEntry& dump, const Error& error) {
  problems.push_back(
      fmt::format("{} as of {}: {}",
                  dump.volume_id() == kDatabaseVolumeId ? "location database" : dump.volume_name(),
                  format_wall_time(dump.time_ns()), error.message));
}

Result<std::unique_ptr<Repository>> Repository::open(const Path& directory, bool may_create,
                                                     Duration lock_timeout) {
  if (may_create) TRY(make_directories(directory));
  // Creating the repository and rebuilding its catalog must not overlap between processes.
  TRY_ASSIGN(const File opening_lock, File::open(directory, O_RDONLY | O_DIRECTORY));
  TRY(wait_for_lock(opening_lock, LOCK_EX, lock_timeout));
  TRY_ASSIGN(std::string id, load_repository_id(directory, may_create));
  // On NFS, an exclusive flock needs a writable descriptor.
  const Path lock_path = directory / (id.empty() ? "packs" : kDescriptionFile);
  TRY_ASSIGN(File lock_file,
             File::open(lock_path, !id.empty() && is_writable(lock_path) ? O_RDWR : O_RDONLY));
  // Otherwise the next process would name this one as the holder, instead of the pruning one.
  flock(opening_lock.get_descriptor(), LOCK_UN);
  TRY(wait_for_lock(lock_file, LOCK_SH, lock_timeout));
  TRY(wait_for_lock(opening_lock, LOCK_EX, lock_timeout));

  auto repository =
      std::make_unique<Repository>(directory, std::move(id), std::move(lock_file), lock_timeout);
  TRY(make_repository_directory(repository->get_pack_directory()));
  // SQLite cannot open a database in WAL mode without creating files beside it.
  SpaceReserve reserve(directory);
  if (reserve.get_available_bytes() < kMinCatalogBytes) reserve.release_space(kMinCatalogBytes);
  if (is_writable(directory) && reserve.get_available_bytes() >= kMinCatalogBytes) {
    TRY_ASSIGN(repository->catalog_lock_,
               CatalogLock::acquire(directory / kCatalogLockFile, lock_timeout));
  }
  Result<> loaded = repository->load_catalog();
  // A backup that misses a row only chooses an older base.
  if (loaded && !may_create) loaded = repository->catalog_->check_integrity();
  if (!loaded && loaded.error().code == ErrorCode::kCorrupt && repository->has_stored_catalog())
    loaded = repository->rebuild_catalog();
  TRY(loaded);
  return repository;
}

// While another process has the damaged file open, a later one replaces it.
Result<> Repository::rebuild_catalog() {
  catalog_.reset();
  const auto remove_files = [this] {
    for (const std::string suffix : {"", "-wal", "-shm"})
      ::unlink((directory_ / (kCatalogFile + suffix)).c_str());
  };
  TRY_ASSIGN(const bool is_removed, catalog_lock_->run_exclusively(remove_files));
  if (!is_removed) catalog_lock_.reset();
  return load_catalog();
}

Result<> Repository::load_catalog() {
  const bool is_stored = has_stored_catalog();
  // SQLite gives its other files the owner of this one.
  if (is_stored && !fs::exists(directory_ / kCatalogFile))
    TRY(write_repository_file(directory_ / kCatalogFile, ""));
  TRY_ASSIGN(catalog_, Catalog::open(is_stored ? directory_ / kCatalogFile : ":memory:"));
  return update_catalog();
}

Result<> Repository::update_catalog() const {
  TRY_ASSIGN(const History tombstones, read_tombstones());
  TRY(catalog_->remove_dumps(tombstones));
  std::set<DumpKey> removed_keys;
  for (const pb::DumpEntry& dump : tombstones) removed_keys.insert(get_dump_key(dump));

  // In this order, a pack that another process commits meanwhile is not taken for a missing one.
  const IndexCopies index_copies(directory_);
  const std::vector<uint64_t> copy_ids = index_copies.list_pack_ids();
  TRY_ASSIGN(const auto catalog_ids, catalog_->list_pack_ids());
  TRY_ASSIGN(const auto file_ids, list_pack_files());
  TRY_ASSIGN(const auto previously_missing_ids, catalog_->list_missing_pack_ids());
  std::set<uint64_t> missing_ids(catalog_ids.begin(), catalog_ids.end());
  for (const uint64_t pack_id : file_ids) {
    const bool has_returned = std::ranges::count(previously_missing_ids, pack_id) > 0;
    if (has_returned) TRY(restore_returned_pack(*catalog_, pack_id, removed_keys));
    if (missing_ids.erase(pack_id) || has_returned) continue;
    auto index = read_pack_index(get_pack_path(get_pack_directory(), pack_id));
    if (!index && index.error().code == ErrorCode::kCorrupt) {
      log_warning("skipping a pack: {}", index.error().message);
      skipped_pack_id_ = pack_id;
      continue;
    }
    TRY(index);
    TRY(add_live_dumps(*catalog_, *std::move(index), removed_keys));
  }
  // These packs were already missing when the catalog was rebuilt.
  std::set<uint64_t> unknown_ids(copy_ids.begin(), copy_ids.end());
  for (const auto* known_ids : {&catalog_ids, &file_ids, &previously_missing_ids}) {
    for (const uint64_t pack_id : *known_ids) unknown_ids.erase(pack_id);
  }
  for (const uint64_t pack_id : unknown_ids) {
    auto index = index_copies.read_index(pack_id);
    if (!index) {
      log_warning("pack {:016x} is missing, and {}", pack_id, index.error().message);
      skipped_pack_id_ = pack_id;
      continue;
    }
    TRY(add_live_dumps(*catalog_, *std::move(index), removed_keys));
    missing_ids.insert(pack_id);
  }
  return remove_missing_dumps(*catalog_, missing_ids);
}

// Also removes what crashed writers left. An empty partial file may not have its lock yet.
Result<std::vector<uint64_t>> Repository::list_pack_files() const {
  std::vector<uint64_t> ids;
  for (const fs::directory_entry& entry : fs::directory_iterator(get_pack_directory())) {
    const Path& path = entry.path();
    if (path.extension() == kPackExtension) {
      ids.push_back(std::strtoull(path.stem().c_str(), nullptr, 16));
    } else if (path.extension() == kPartialPackExtension) {
      const Result<File> file = File::open(path, O_RDONLY);
      if (file && file->get_size().value_or(0) > 0 && !file->is_locked()) ::unlink(path.c_str());
    }
  }
  return ids;
}

Result<std::unique_ptr<PackWriter>> Repository::create_pack() const {
  return PackWriter::create(get_pack_directory());
}

Result<> Repository::commit_pack(PackWriter& pack) const {
  TRY_ASSIGN(const pb::PackIndex index, pack.seal());
  // The pack is durable, so its dumps count. Verification writes a missing copy.
  if (const Result<> saved = IndexCopies(directory_).save_index(index); !saved)
    log_warning("cannot copy the index of a pack: {}", saved.error().message);
  return catalog_->add_pack(index);
}

Result<> Repository::read_chunks(const pb::DumpEntry& dump,
                                 const std::function<Result<>(std::string_view)>& on_chunk) const {
  TRY_ASSIGN(DumpReader reader, DumpReader::open(get_pack_directory(), dump));
  while (true) {
    TRY_ASSIGN(const auto chunk, reader.read_chunk());
    if (!chunk) return {};
    TRY(on_chunk(*chunk));
  }
}

Result<std::unique_ptr<stream::RecordSource>> Repository::open_chain(
    std::span<const pb::DumpEntry> chain) const {
  std::vector<std::unique_ptr<stream::RecordSource>> sources;
  for (const pb::DumpEntry& dump : chain) {
    TRY_ASSIGN(DumpReader reader, DumpReader::open(get_pack_directory(), dump));
    sources.push_back(stream::decode_chunks(
        [reader = std::move(reader)]() mutable { return reader.read_chunk(); }));
  }
  return stream::merge_streams(std::move(sources));
}

Result<Chain> Repository::find_chain_by_id(uint64_t volume_id, int64_t time_ns) const {
  TRY_ASSIGN(const History history, catalog_->list_volume_dumps(volume_id));
  TRY_ASSIGN(const pb::DumpEntry dump, find_newest_dump(history, time_ns,
                                                        volume_id == kDatabaseVolumeId
                                                            ? "the location database"
                                                            : fmt::format("volume {}", volume_id)));
  return find_any_chain(history, dump.state_id());
}

Result<Chain> Repository::find_chain_by_name(const std::string& volume_name,
                                             int64_t time_ns) const {
  TRY_ASSIGN(const History history, catalog_->list_named_dumps(volume_name));
  const auto dump = find_newest_dump(history, time_ns, volume_name);
  if (history.empty()) return std::unexpected(dump.error());
  // Before `time_ns`, the first volume that got this name may have had another.
  return find_chain_by_id(dump.value_or(history.front()).volume_id(), time_ns);
}

Result<> Repository::check_catalog_is_complete() const {
  if (skipped_pack_id_ == 0) return {};
  return make_error(ErrorCode::kOutcomeUnknown,
                    "done, but {} is unreadable and may hold a newer backup",
                    get_pack_path(get_pack_directory(), skipped_pack_id_).string());
}

Result<> Repository::lock_exclusively() const {
  TRY(wait_for_lock(lock_file_, LOCK_EX, lock_timeout_));
  // Another process may have sealed a pack that it did not add to this catalog.
  return update_catalog();
}

Result<History> Repository::read_tombstones() const {
  const Path path = directory_ / kTombstoneFile;
  if (!fs::exists(path)) return {};
  TRY_ASSIGN(const std::string bytes, read_file(path));
  pb::PackIndex tombstones;
  if (!tombstones.ParseFromString(bytes)) {
    log_warning("ignoring {}, which is damaged", path.string());
    return {};
  }
  return History(tombstones.dumps().begin(), tombstones.dumps().end());
}

Result<> Repository::write_tombstones(const History& dumps) const {
  pb::PackIndex tombstones;
  tombstones.mutable_dumps()->Assign(dumps.begin(), dumps.end());
  TRY(write_repository_file(directory_ / kTombstoneFile, tombstones.SerializeAsString()));
  return catalog_->remove_dumps(dumps);
}

Result<> Repository::remove_pack(uint64_t pack_id) const {
  const Path path = get_pack_path(get_pack_directory(), pack_id);
  const std::optional<Path> spilled_path = find_spilled_path(path);
  TRY(IndexCopies(directory_).remove_index(pack_id));  // First, or a crash would look like a loss.
  if (::unlink(path.c_str()) != 0 && errno != ENOENT)
    return make_system_error(errno, "cannot remove " + path.string());
  TRY(sync_directory(get_pack_directory()));  // Keeps removals in order across a power loss.
  if (spilled_path) ::unlink(spilled_path->c_str());
  return catalog_->remove_pack(pack_id);
}

}  // namespace cellfs::maintenance
