// A backup repository: a directory of packs, and a catalog that is rebuilt from them.
#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "maintenance/catalog.h"
#include "maintenance/catalog_lock.h"
#include "maintenance/history.h"
#include "maintenance/pack.h"
#include "stream/stream.h"

namespace cellfs::maintenance {

// The outcome of pruning or verification.
struct RepositoryReport {
  void add_problem(const pb::DumpEntry& dump, const Error& error);

  uint64_t dump_count = 0;
  uint64_t byte_count = 0;
  std::vector<std::string> problems;
};

// Blocking and thread-safe. Any number of processes may read and add at once. A crash at any point
// leaves every sealed pack in place.
class Repository {
 public:
  // kNotFound unless `directory` is a repository. With `may_create`, an empty or missing directory
  // becomes one. Each wait for a lock ends after `lock_timeout` with kLocked, naming the holders.
  static Result<std::unique_ptr<Repository>> open(const Path& directory, bool may_create,
                                                  Duration lock_timeout);

  Repository(Path directory, std::string id, File lock_file, Duration lock_timeout)
      : directory_(std::move(directory)),
        id_(std::move(id)),
        lock_file_(std::move(lock_file)),
        lock_timeout_(lock_timeout) {}

  const Path& get_directory() const { return directory_; }
  const std::string& get_id() const { return id_; }
  Path get_pack_directory() const { return directory_ / "packs"; }
  Catalog& get_catalog() const { return *catalog_; }
  // On a full or read-only disk, and while another host uses the stored catalog, it is rebuilt in
  // memory, without verification's marks.
  bool has_stored_catalog() const { return catalog_lock_.has_value(); }

  Result<std::unique_ptr<PackWriter>> create_pack() const;
  [[nodiscard]] Result<> commit_pack(PackWriter& pack) const;

  [[nodiscard]] Result<> read_chunks(
      const pb::DumpEntry& dump, const std::function<Result<>(std::string_view)>& on_chunk) const;
  // The merged records of consecutive dumps.
  Result<std::unique_ptr<stream::RecordSource>> open_chain(
      std::span<const pb::DumpEntry> chain) const;

  // The chain to the newest state that was backed up no later than `time_ns`.
  Result<Chain> find_chain_by_id(uint64_t volume_id, int64_t time_ns) const;
  Result<Chain> find_chain_by_name(const std::string& volume_name, int64_t time_ns) const;
  // kOutcomeUnknown, meaning partly done, if those may have missed a newer dump.
  [[nodiscard]] Result<> check_catalog_is_complete() const;

  // Waits until no other process has the repository open, and keeps them out. Removing needs it.
  // After a failure, only the chains that are already open may be used.
  [[nodiscard]] Result<> lock_exclusively() const;
  // Tombstones name the removed dumps whose packs still exist. Writing them removes all those dumps
  // atomically, so that a crash leaves no dump without its base.
  Result<History> read_tombstones() const;
  [[nodiscard]] Result<> write_tombstones(const History& dumps) const;
  // Succeeds if the pack is already gone.
  [[nodiscard]] Result<> remove_pack(uint64_t pack_id) const;

  Result<std::vector<uint64_t>> list_pack_files() const;

 private:
  Result<> load_catalog();
  Result<> rebuild_catalog();
  Result<> update_catalog() const;

  Path directory_;
  std::string id_;
  File lock_file_;
  Duration lock_timeout_;
  std::optional<CatalogLock> catalog_lock_;  // Outlives `catalog_`.
  std::unique_ptr<Catalog> catalog_;
  mutable std::atomic<uint64_t> skipped_pack_id_ = 0;  // One of those that the catalog lacks.
};

}  // namespace cellfs::maintenance
