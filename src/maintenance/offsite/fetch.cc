#include "maintenance/offsite/fetch.h"

#include <ctime>
#include <ranges>

#include "maintenance/file_owner.h"
#include "maintenance/offsite/manifest.h"

namespace cellfs::maintenance {
namespace {

namespace fs = std::filesystem;

constexpr char kDownloadDirectory[] = "offsite-download";

// Nothing unless `name` is that of a series or an attempt.
std::optional<int64_t> parse_time_ns(const std::string& name) {
  std::tm time{};
  if (name.contains('/') || name.contains('\n') || name.size() < kAttemptNumberDigits ||
      strptime(&name[kAttemptNumberDigits], "-%Y%m%dT%H%M%S", &time) == nullptr) {
    return std::nullopt;
  }
  return Duration(timegm(&time) * 1s).count();
}

Result<Manifest> load_manifest(const OffsiteRemote& remote, const OffsiteCopy& copy) try {
  const std::string path = copy.name + "/" + kManifestFile;
  const Result<std::string> text = remote.download_text(path);
  if (!text) return add_context(text.error(), fmt::format("cannot read {} with this key", path));
  const auto json = nlohmann::json::parse(*text);
  if (json.at("version") > kManifestVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this release reads version {}", path,
                      json.at("version").dump(), kManifestVersion);
  }
  auto manifest = json.get<Manifest>();
  for (const auto& [pack_id, pack] : manifest.packs) {
    if (!parse_time_ns(pack.attempt))
      return make_error(ErrorCode::kCorrupt, "{} names an invalid directory", path);
  }
  return manifest;
} catch (const nlohmann::json::exception& error) {
  return make_error(ErrorCode::kCorrupt, "the manifest of {} is malformed: {}", copy.name,
                    error.what());
}

Result<> check_is_unused(const Path& repository) {
  TRY_ASSIGN(const std::vector<Path> paths, list_directory_paths(repository));
  const bool is_interrupted = fs::exists(repository / kDownloadDirectory);
  for (const Path& path : paths) {
    const Path name = path.filename();
    if (name == "lost+found" || name == kDownloadDirectory ||
        (is_interrupted && name == kNightlyReportFile)) {
      continue;
    }
    return make_error(ErrorCode::kNotEmpty, "{} is not empty: it has {}", repository.string(),
                      name.string());
  }
  return {};
}

Result<> move_durably(const Path& source, const Path& target) {
  TRY_ASSIGN(const File file, File::open(source, O_RDONLY));
  TRY(file.sync_data());
  if (::rename(source.c_str(), target.c_str()) != 0)
    return make_system_error(errno, "cannot create " + target.string());
  TRY_ASSIGN(const File moved, File::open(target, O_RDONLY));
  return inherit_owner(moved);
}

}  // namespace

Result<std::vector<OffsiteCopy>> list_offsite_copies(const OffsiteRemote& remote) {
  TRY_ASSIGN(const FileSizes sizes, remote.list_files(""));
  std::map<Path, uint64_t> bytes_by_attempt;
  for (const auto& [path, size] : sizes) bytes_by_attempt[Path(path).parent_path()] += size;
  // The ID changes with the certificate authority, while the series continues.
  std::map<Path, std::string> cell_ids_by_series;
  for (const auto& [attempt, byte_count] : bytes_by_attempt) {
    const std::string name = attempt.filename();
    if (name.size() > kCellIdOffset && parse_time_ns(name))
      cell_ids_by_series[attempt.parent_path()] = name.substr(kCellIdOffset);
  }
  std::vector<OffsiteCopy> copies;
  std::map<Path, uint64_t> bytes_by_series;
  for (const auto& [attempt, byte_count] : bytes_by_attempt) {
    const uint64_t series_bytes = bytes_by_series[attempt.parent_path()] += byte_count;
    const std::optional<int64_t> time_ns = parse_time_ns(attempt.filename());
    if (time_ns && std::ranges::distance(attempt) == 3 &&
        sizes.contains(attempt / kCompletionFile)) {
      copies.push_back({attempt, *attempt.begin(), cell_ids_by_series[attempt.parent_path()],
                        *time_ns, byte_count, series_bytes});
    }
  }
  return copies;
}

Result<OffsiteCopy> choose_newest_copy(const std::vector<OffsiteCopy>& copies) {
  const OffsiteCopy& newest = copies.back();
  if (copies.front().host != newest.host) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the remote has copies of several hosts, such as {} and {}: pass --host",
                      copies.front().host, newest.host);
  }
  for (const OffsiteCopy& copy : copies) {
    if (copy.cell_id.empty() || copy.cell_id == newest.cell_id) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the remote has copies of several cells, such as '{}' and '{}': pass --cell",
                      copy.cell_id, newest.cell_id);
  }
  const Path series = Path(newest.name).parent_path();
  for (const OffsiteCopy& copy : std::views::reverse(copies)) {
    const Path attempt = copy.name;
    if (attempt.parent_path() == series || attempt.filename() < series.filename()) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "two repositories have sent copies as {}, the last being {} and {}: pass --copy",
        newest.host, copy.name, newest.name);
  }
  return newest;
}

Result<std::vector<std::string>> fetch_offsite_copy(const OffsiteRemote& remote,
                                                    const OffsiteCopy& copy, const Path& repository,
                                                    bool accepts_loss) {
  TRY_ASSIGN(const Manifest manifest, load_manifest(remote, copy));
  TRY(make_directories(repository));
  TRY(check_is_unused(repository));
  const Path download = repository / kDownloadDirectory;
  TRY(make_repository_directory(download));
  std::vector<std::string> paths;
  for (const auto& [pack_id, pack] : manifest.packs)
    paths.push_back(get_offsite_path(pack_id, pack));
  const Result<> downloaded = remote.download_files(Path(copy.name).parent_path(), download, paths);

  std::map<uint64_t, Path> complete_paths;
  std::vector<std::string> lost_paths;
  for (const auto& [pack_id, pack] : manifest.packs) {
    const std::string path = get_offsite_path(pack_id, pack);
    std::error_code error;
    const bool is_complete = fs::file_size(download / path, error) == pack.size;
    is_complete ? void(complete_paths[pack_id] = download / path) : lost_paths.push_back(path);
  }
  if (!lost_paths.empty() && (!accepts_loss || complete_paths.empty())) {
    return make_error(ErrorCode::kIo,
                      "cannot download {} of {} packs, such as {} ({}): repeat the command, choose "
                      "another --copy, or pass --accept-loss",
                      lost_paths.size(), paths.size(), lost_paths.front(),
                      downloaded ? "it is missing or truncated" : downloaded.error().message);
  }

  const Path packs = download / "packs";
  fs::remove_all(packs);
  TRY(make_repository_directory(packs));
  for (const auto& [pack_id, path] : complete_paths)
    TRY(move_durably(path, get_pack_path(packs, pack_id)));
  TRY(sync_directory(packs));
  if (!manifest.nightly_report.empty())
    TRY(write_repository_file(repository / kNightlyReportFile, manifest.nightly_report));
  TRY(move_durably(packs, repository / "packs"));
  TRY(sync_directory(repository));
  fs::remove_all(download);
  std::vector<std::string> problems = manifest.problems;
  for (const std::string& path : lost_paths)
    problems.push_back(fmt::format("the pack {} is lost", path));
  return problems;
}

}  // namespace cellfs::maintenance
