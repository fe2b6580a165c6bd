#include "location/storage/data_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/log.h"
#include "base/record_format.h"
#include "location/storage/snapshot.h"

namespace cellfs::location {
namespace {

constexpr std::string_view kLogKind = "log";

Result<int64_t> get_change_time_ns(const File& file) {
  struct stat status = {};
  if (fstat(file.get_descriptor(), &status) != 0) return make_system_error(errno, "stat the log");
  return (status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns).count();
}

}  // namespace

DataDirectory::DataDirectory(Path path, const Path& runtime_directory)
    : path_(std::move(path)),
      log_path_(path_ / "log"),
      snapshot_path_(path_ / "snapshot"),
      proof_path_(runtime_directory / "location.position") {}

Result<> DataDirectory::lock() {
  TRY(make_directories(path_));
  TRY_ASSIGN(lock_file_, File::open(path_ / "lock", O_WRONLY | O_CREAT));
  return lock_file_->try_lock();
}

// The new disk is unproven, so initializing one member of an existing cell by mistake is harmless.
Result<> DataDirectory::initialize(const pb::RaftConfiguration& members) {
  TRY(lock());
  if (std::filesystem::exists(snapshot_path_)) {
    return make_error(ErrorCode::kExists, "{} already holds a database", path_.string());
  }
  std::filesystem::remove(proof_path_);
  Database database = create_database(members);
  pb::LogWrite log;
  *log.mutable_base() = database.applied;
  // Terms that start at the time differ between cells, which exposes a disk of an earlier cell.
  log.mutable_hard_state()->set_term(Duration(get_wall_time_ns()) / 1s);
  TRY(write_log(std::move(log), /*is_current=*/false));
  return write_snapshot(encode_snapshot(database));
}

Result<StoredState> DataDirectory::load() {
  TRY(lock());
  // A process that was killed may have left a rename that is not yet durable.
  TRY(sync_directory(path_));
  StoredState state;
  const Result<> loaded = load_files(state);
  if (!loaded) {
    const ErrorCode code = loaded.error().code;
    if (code != ErrorCode::kNotFound && code != ErrorCode::kCorrupt) {
      return add_context(loaded.error(), path_.string());
    }
    log_warning("{} holds no usable database ({}): fetching it from the other members",
                path_.string(), loaded.error().message);
    TRY(rename_files(".damaged"));
    state = {};
  }
  TRY_ASSIGN(state.disk_state, load_proof());
  if (!loaded) state.disk_state = raft::DiskState::kStale;
  return state;
}

Result<> DataDirectory::load_files(StoredState& state) {
  TRY(load_log(state.log));
  const uint64_t base_index = state.log.base().position().index();
  if (base_index == 0 && !std::filesystem::exists(snapshot_path_)) return {};
  TRY_ASSIGN(const std::string data, read_file(snapshot_path_));
  TRY_ASSIGN(state.database, decode_snapshot(data));
  state.snapshot_bytes = data.size();
  if (state.database.applied.position().index() < base_index) {
    return make_error(ErrorCode::kCorrupt, "the snapshot precedes log entry {}", base_index);
  }
  return {};
}

Result<> DataDirectory::load_log(pb::LogWrite& log) {
  TRY_ASSIGN(const std::string data, read_file(log_path_));
  std::string_view remainder = data;
  TRY(take_file_header(remainder, kLogKind));
  while (true) {
    pb::LogWrite write;
    if (!take_record(remainder, write)) break;
    raft::merge_write(log, std::move(write));
  }
  // Each record is synced before the next is written, so a crash can tear only the last.
  const size_t intact_bytes = data.size() - remainder.size();
  if (!log.has_base() || contains_record(remainder)) {
    return make_error(ErrorCode::kCorrupt, "the log is damaged at offset {}", intact_bytes);
  }
  sequence_ = log.sequence();
  TRY_ASSIGN(log_, File::open(log_path_, O_WRONLY | O_APPEND));
  if (remainder.empty()) {
    TRY_ASSIGN(loaded_change_time_ns_, get_change_time_ns(*log_));
  } else if (ftruncate(log_->get_descriptor(), static_cast<off_t>(intact_bytes)) != 0) {
    return make_system_error(errno, "truncate " + log_path_.string());
  }
  return log_->sync_data();
}

Result<> DataDirectory::rename_files(std::string_view suffix) const {
  for (const Path& path : {log_path_, snapshot_path_}) {
    if (rename(path.c_str(), path.string().append(suffix).c_str()) != 0 && errno != ENOENT) {
      return make_system_error(errno, "rename " + path.string());
    }
  }
  return {};
}

// The proof is not synced, so after a reboot it can expose a rollback but cannot exclude one.
Result<raft::DiskState> DataDirectory::load_proof() {
  TRY_ASSIGN(const std::string boot_id, read_file("/proc/sys/kernel/random/boot_id"));
  boot_id_ = compute_checksum(boot_id);
  TRY(make_directories(proof_path_.parent_path()));
  TRY_ASSIGN(proof_, File::open(proof_path_, O_WRONLY | O_CREAT));
  TRY_ASSIGN(const std::string data, read_file(proof_path_));
  std::string_view remainder = data;
  pb::DiskProof proof;
  if (!take_record(remainder, proof)) {
    // The new proof must also expose another disk that this member has used before.
    sequence_ = std::max<uint64_t>(sequence_, get_wall_time_ns());
    return raft::DiskState::kUnproven;
  }
  if (proof.sequence() > sequence_) {
    log_warning("{} is at write {}, but had reached write {}", path_.string(), sequence_,
                proof.sequence());
    sequence_ = proof.sequence();
    return raft::DiskState::kStale;
  }
  // A log that was restored together with its proof has a new ctime. So has one whose last write a
  // crash separated from its proof.
  const bool is_same_log = sequence_ == proof.sequence()
                               ? proof.log_change_time_ns() == 0 || loaded_change_time_ns_ == 0 ||
                                     proof.log_change_time_ns() == loaded_change_time_ns_
                               : sequence_ == proof.sequence() + 1;
  const bool is_current = proof.boot_id() == boot_id_ && is_same_log;
  TRY(write_proof(is_current));
  return is_current ? raft::DiskState::kCurrent : raft::DiskState::kUnproven;
}

Result<> DataDirectory::write_proof(bool is_current) const {
  if (!proof_) return {};
  pb::DiskProof proof;
  proof.set_boot_id(is_current ? boot_id_ : 0);
  proof.set_sequence(sequence_);
  if (log_) {
    TRY_ASSIGN(const int64_t change_time_ns, get_change_time_ns(*log_));
    proof.set_log_change_time_ns(change_time_ns);
  }
  std::string data;
  append_record(data, proof);
  return proof_->write_at(0, data);
}

Result<> DataDirectory::write_log(pb::LogWrite write, bool is_current) {
  write.set_sequence(++sequence_);
  std::string data = write.has_base() ? make_file_header(kLogKind) : "";
  append_record(data, write);
  if (write.has_base()) {
    TRY(write_file_atomically(log_path_, data));
    TRY_ASSIGN(log_, File::open(log_path_, O_WRONLY | O_APPEND));
  } else {
    TRY(log_->write(data));
    TRY(log_->sync_data());
  }
  return write_proof(is_current);
}

Result<> DataDirectory::write_snapshot(std::string_view data) const {
  return write_file_atomically(snapshot_path_, data);
}

Result<std::string> DataDirectory::read_snapshot(uint64_t offset, size_t max_bytes) const {
  TRY_ASSIGN(const File file, File::open(snapshot_path_, O_RDONLY));
  std::string data(max_bytes, '\0');
  TRY_ASSIGN(const size_t size, file.read_at(offset, data));
  data.resize(size);
  return data;
}

}  // namespace cellfs::location
