#include "maintenance/offsite/send.h"

#include <fmt/chrono.h>
#include <sys/file.h>
#include <unistd.h>

#include <charconv>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/random.h"
#include "maintenance/file_lock.h"
#include "maintenance/file_owner.h"
#include "maintenance/offsite/manifest.h"
#include "maintenance/offsite/remote.h"
#include "maintenance/repository.h"

namespace cellfs::maintenance {
namespace {

namespace fs = std::filesystem;

constexpr char kSeriesFile[] = "offsite-series";
constexpr char kContentsFile[] = "offsite-contents";
constexpr char kLockFile[] = "offsite.lock";
constexpr char kStagingDirectory[] = "offsite-staging";
// An interruption repeats at most one batch.
constexpr uint64_t kBatchBytes = 2 * kGiB;
constexpr size_t kBatchPackCount = 256;

struct Series {
  std::string fingerprint;
  std::string directory;  // HOST/SERIES
  int64_t start_time_ns = 0;
  OffsitePacks uploaded_packs;  // Also those of attempts that failed later.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, fingerprint, directory, start_time_ns, uploaded_packs)

// Of the last complete copy.
struct Contents {
  std::string directory;
  OffsitePacks packs;
  // Sorted, one for each dump that the repository had. The copy has a chain to its state.
  std::vector<uint64_t> dump_digests;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Contents, directory, packs, dump_digests)

// Losing either file only costs a full copy. It is CBOR after its checksum.
template <typename State>
State load_state(const Path& path) try {
  const std::string bytes = read_file(path).value_or("");
  const std::string_view value =
      std::string_view(bytes).substr(std::min(bytes.size(), sizeof(uint64_t)));
  if (!bytes.starts_with(as_bytes(compute_checksum(value)))) return {};
  return nlohmann::json::from_cbor(value).get<State>();
} catch (const nlohmann::json::exception&) {
  return {};
}

Result<> save_state(const Path& path, const nlohmann::json& state) {
  std::string value;
  nlohmann::json::to_cbor(state, value);
  return write_repository_file(path, std::string(as_bytes(compute_checksum(value))) + value);
}

// Merging and compaction change none of these fields.
uint64_t compute_digest(const pb::DumpEntry& dump) {
  const std::array<uint64_t, 5> fields{dump.volume_id(), dump.state_id(), dump.run_number(),
                                       static_cast<uint64_t>(dump.time_ns()), dump.length() == 0};
  return compute_checksum(as_bytes(fields));
}

// Two cells can have the same name, and the location database's ID changes with a restore.
Result<std::string> make_cell_id(const CellConfig& cell) {
  constexpr size_t kMaxNameBytes = 40;
  TRY_ASSIGN(const std::string authority, read_file(cell.certificate_authority_file));
  std::string name = cell.name.substr(0, kMaxNameBytes);
  std::ranges::replace_if(
      name,
      [](unsigned char byte) { return std::isalnum(byte) == 0 && byte != '.' && byte != '-'; },
      '_');
  return fmt::format("{}-{:08x}", name, static_cast<uint32_t>(compute_checksum(authority)));
}

// It sorts after every attempt of `host` that the remote has.
Result<std::string> make_attempt_name(const OffsiteRemote& remote, const std::string& cell_id,
                                      const std::string& host) {
  constexpr uint32_t kMaxAttemptNumber = 99'999'999;
  TRY_ASSIGN(const FileSizes sizes, remote.list_files(host));
  uint32_t last_number = 0;
  for (const auto& [path, size] : sizes) {
    const std::string name = Path(path).parent_path().filename();
    uint32_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    last_number = std::clamp(number, last_number, kMaxAttemptNumber - 1);
  }
  return fmt::format("{:0{}}-{:%Y%m%dT%H%M%S}Z-{:08x}-{}", last_number + 1, kAttemptNumberDigits,
                     fmt::gmtime(Duration(get_wall_time_ns()) / 1s),
                     static_cast<uint32_t>(generate_random_id()), cell_id);
}

class OffsiteSender {
 public:
  OffsiteSender(Path directory, OffsiteRemote remote)
      : directory_(std::move(directory)), remote_(std::move(remote)) {}
  OffsiteSender(const OffsiteSender&) = delete;
  ~OffsiteSender() { remove_staging(); }

  Result<> choose_series(const std::string& cell_id, const std::string& host,
                         Duration full_copy_period) {
    remove_staging();
    TRY_ASSIGN(attempt_, make_attempt_name(remote_, cell_id, host));
    series_ = load_state<Series>(directory_ / kSeriesFile);
    contents_ = load_state<Contents>(directory_ / kContentsFile);
    // The age is negative if the clock was ahead at the start.
    const Duration age(get_wall_time_ns() - series_.start_time_ns);
    const bool is_due =
        contents_.directory == series_.directory && std::chrono::abs(age) >= full_copy_period;
    bool continues = !is_due && series_.fingerprint == remote_.get_fingerprint() &&
                     series_.directory.starts_with(host + "/");
    if (continues) {
      TRY_ASSIGN(continues, is_series_intact());
    }
    if (!continues) {
      series_ = {remote_.get_fingerprint(), host + "/" + attempt_, get_wall_time_ns(), {}};
    }
    if (contents_.directory != series_.directory) contents_ = {.directory = series_.directory};
    report_ = {.copy = series_.directory + "/" + attempt_, .is_full = contents_.packs.empty()};
    return {};
  }

  // Hard links keep the packs through a pruning, which therefore need not wait for the upload.
  Result<> stage_packs(Duration lock_timeout) {
    TRY_ASSIGN(const auto repository,
               Repository::open(directory_, /*may_create=*/false, lock_timeout));
    nightly_report_ = read_file(directory_ / kNightlyReportFile).value_or("");
    TRY(make_repository_directory(staging_));
    std::vector<uint64_t> digests;
    TRY_ASSIGN(const std::vector<uint64_t> pack_ids, repository->get_catalog().list_pack_ids());
    for (const uint64_t pack_id : pack_ids) {
      TRY_ASSIGN(const History dumps, repository->get_catalog().list_pack_dumps(pack_id));
      bool has_new_dump = false;
      for (const pb::DumpEntry& dump : dumps) {
        const uint64_t digest = compute_digest(dump);
        const bool is_new = !std::ranges::binary_search(contents_.dump_digests, digest);
        if (is_new && dump.is_unreadable()) {
          TRY(record_lost_dump(*repository, dump));
          continue;
        }
        digests.push_back(digest);
        has_new_dump |= is_new;
      }
      if (has_new_dump) TRY(stage_pack(repository->get_pack_directory(), pack_id));
    }
    if (!repository->check_catalog_is_complete())
      losses_.problems.emplace_back("a pack was unreadable, which may have had newer dumps");
    if (digests.empty())
      return make_error(ErrorCode::kNotFound, "{} has no backup yet", directory_.string());
    std::ranges::sort(digests);
    contents_.dump_digests = std::move(digests);
    return {};
  }

  Result<> upload_packs() {
    for (std::span pack_ids = staged_pack_ids_; !pack_ids.empty();) {
      std::vector<std::string> names;
      uint64_t byte_count = 0;
      for (; !pack_ids.empty() && byte_count < kBatchBytes && names.size() < kBatchPackCount;
           pack_ids = pack_ids.subspan(1)) {
        names.push_back(get_pack_path("", pack_ids.front()));
        const OffsitePack& pack = contents_.packs.at(pack_ids.front());
        series_.uploaded_packs[pack_ids.front()] = pack;
        byte_count += pack.size;
      }
      TRY(remote_.upload_files(staging_, report_.copy, names));
      TRY(save_state(directory_ / kSeriesFile, series_));
      for (const std::string& name : names) ::unlink((staging_ / name).c_str());
      report_.sent_pack_count += names.size();
      report_.sent_bytes += byte_count;
    }
    return {};
  }

  Result<OffsiteSendReport> complete_copy() {
    // rclone skips a file that has vanished, such as a spilled pack.
    TRY_ASSIGN(const bool is_intact, is_series_intact());
    if (!is_intact)
      return make_error(ErrorCode::kIo, "the remote lacks packs that were sent to it");
    const nlohmann::json manifest = Manifest{
        .packs = contents_.packs, .nightly_report = nightly_report_, .problems = losses_.problems};
    for (const auto& [name, text] :
         {std::pair(kManifestFile,
                    manifest.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)),
          std::pair(kCompletionFile, std::string("\n"))}) {
      TRY(write_repository_file(staging_ / name, text));
      TRY(remote_.upload_files(staging_, report_.copy, {name}));
    }
    TRY(save_state(directory_ / kContentsFile, contents_));
    const auto report = nlohmann::json::parse(nightly_report_, nullptr, /*allow_exceptions=*/false);
    const auto end_time = report.find("end_time_s");
    TRY(write_repository_file(directory_ / kOffsiteTimeFile,
                              end_time != report.end()
                                  ? end_time->dump()
                                  : std::to_string(Duration(get_wall_time_ns()) / 1s)));
    return report_;
  }

 private:
  // The remote's expiry rule may be too short, or someone may have deleted files there.
  Result<bool> is_series_intact() const {
    TRY_ASSIGN(const FileSizes sizes, remote_.list_files(series_.directory));
    for (const auto& [pack_id, pack] : series_.uploaded_packs) {
      const std::string path = get_offsite_path(pack_id, pack);
      if (const auto found = sizes.find(path); found == sizes.end() || found->second != pack.size) {
        log_warning("the remote lacks {}/{}, so a full copy is due", series_.directory, path);
        return false;
      }
    }
    return true;
  }

  // Otherwise the previous dump would pass for the newest. Verification finds any other gap.
  Result<> record_lost_dump(const Repository& repository, const pb::DumpEntry& dump) {
    TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(dump.volume_id()));
    if (get_dump_key(history.back()) == get_dump_key(dump)) {
      losses_.add_problem(dump, {.code = ErrorCode::kCorrupt,
                                 .message = "the backup host lost this dump before sending it"});
    }
    return {};
  }

  Result<> stage_pack(const Path& pack_directory, uint64_t pack_id) {
    const Path path = get_pack_path(pack_directory, pack_id);
    TRY_ASSIGN(const File file, File::open(path, O_RDONLY));
    TRY_ASSIGN(const uint64_t size, file.get_size());
    const auto uploaded = series_.uploaded_packs.find(pack_id);
    if (uploaded != series_.uploaded_packs.end() && uploaded->second.size == size) {
      contents_.packs[pack_id] = uploaded->second;
      return {};
    }
    // A spilled pack is on another disk, and some file systems have no hard links.
    const Path staged_path = get_pack_path(staging_, pack_id);
    if (::linkat(AT_FDCWD, path.c_str(), AT_FDCWD, staged_path.c_str(), AT_SYMLINK_FOLLOW) != 0 &&
        ::symlink(fs::absolute(path).c_str(), staged_path.c_str()) != 0) {
      return make_system_error(errno, "cannot create " + staged_path.string());
    }
    contents_.packs[pack_id] = {attempt_, size};
    staged_pack_ids_.push_back(pack_id);
    return {};
  }

  void remove_staging() const {
    std::error_code ignored;
    fs::remove_all(staging_, ignored);
  }

  const Path directory_;
  const Path staging_ = directory_ / kStagingDirectory;
  const OffsiteRemote remote_;
  std::string attempt_;
  Series series_;
  Contents contents_;
  std::vector<uint64_t> staged_pack_ids_;
  std::string nightly_report_;
  RepositoryReport losses_;
  OffsiteSendReport report_;
};

}  // namespace

Result<OffsiteSendReport> send_offsite_copy(const Path& repository, const OffsiteConfig& config,
                                            const CellConfig& cell, const std::string& host,
                                            Duration lock_timeout) {
  TRY_ASSIGN(const std::string cell_id, make_cell_id(cell));
  TRY_ASSIGN(OffsiteRemote remote, OffsiteRemote::open(config));
  // Otherwise the lock file would land on the mount point of a disk that is not mounted.
  if (!fs::exists(repository / "packs"))
    return make_error(ErrorCode::kNotFound, "{} is not a backup repository", repository.string());
  TRY_ASSIGN(const File lock_file, File::open(repository / kLockFile, O_RDWR | O_CREAT));
  TRY(inherit_owner(lock_file));
  TRY(wait_for_lock(lock_file, LOCK_EX, lock_timeout));
  OffsiteSender sender(repository, std::move(remote));
  TRY(sender.choose_series(cell_id, host, config.full_copy_period));
  TRY(sender.stage_packs(lock_timeout));
  TRY(sender.upload_packs());
  return sender.complete_copy();
}

}  // namespace cellfs::maintenance
