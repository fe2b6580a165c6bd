#include "maintenance/offsite/remote.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/mman.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/algorithm/string/trim_all.hpp>
#include <nlohmann/json.hpp>

#include "base/process.h"

namespace cellfs::maintenance {
namespace {

constexpr size_t kMinKeyBytes = 32;
constexpr size_t kMaxKeyBytes = 1024;
constexpr size_t kMaxErrorBytes = 500;
constexpr int kMissingDirectoryStatus = 3;
constexpr char kCryptRemote[] = "cellfsoffsite:";

Result<File> create_memory_file() {
  FileDescriptor descriptor(memfd_create("rclone", MFD_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, "memfd_create");
  const Path path = fmt::format("/proc/self/fd/{}", descriptor.get());
  return File(std::move(descriptor), path);
}

Result<std::string> load_key(const Path& path) {
  TRY_ASSIGN(std::string key, read_text_file(path));
  boost::trim(key);
  if (key.size() >= kMinKeyBytes && key.size() <= kMaxKeyBytes &&
      std::ranges::all_of(key, [](unsigned char byte) { return byte >= ' '; })) {
    return key;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} must have one line of {} to {} characters, as from `openssl rand -hex 32`",
                    path.string(), kMinKeyBytes, kMaxKeyBytes);
}

std::string format_lines(const std::vector<std::string>& lines) {
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace

Result<OffsiteRemote> OffsiteRemote::open(const OffsiteConfig& config) {
  TRY(check_offsite_remote(config.remote));
  TRY_ASSIGN(const std::string key, load_key(config.key_file));
  OffsiteRemote remote;
  if (!config.rclone_config_file.empty()) {
    TRY(File::open(config.rclone_config_file, O_RDONLY));
    remote.environment_.push_back("RCLONE_CONFIG=" + config.rclone_config_file.string());
  }
  // Other users can read a process's arguments, but not its input or environment.
  TRY_ASSIGN(const std::string password, remote.run_rclone({"obscure", "-"}, key + "\n"));
  for (const std::string& setting :
       std::vector<std::string>{"TYPE=crypt", "REMOTE=" + config.remote, "FILENAME_ENCRYPTION=off",
                                "PASSWORD=" + boost::trim_copy(password)}) {
    remote.environment_.push_back("RCLONE_CONFIG_CELLFSOFFSITE_" + setting);
  }
  const std::string identity = config.remote + "\n" + key;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(identity.data()), identity.size(), digest.data());
  remote.fingerprint_ = fmt::format("{:02x}", fmt::join(digest, ""));
  return remote;
}

Result<std::string> OffsiteRemote::run_rclone(std::vector<std::string> arguments,
                                              std::string_view input) const {
  TRY_ASSIGN(const File input_file, create_memory_file());
  TRY_ASSIGN(const File output_file, create_memory_file());
  TRY_ASSIGN(const File error_file, create_memory_file());
  TRY(input_file.write(input));
  const std::string command = "rclone " + arguments.front();
  arguments.insert(arguments.begin(), "rclone");
  arguments.insert(arguments.end(), {"--log-format=", "--quiet", "--ask-password=false"});
  TRY_ASSIGN(Process process, Process::start({.arguments = std::move(arguments),
                                              .output_file = output_file.get_path(),
                                              .error_file = error_file.get_path(),
                                              .dies_with_parent = true,
                                              .input_file = input_file.get_path(),
                                              .environment = environment_}));
  const int status = process.wait_for_exit(Duration::max()).value_or(-1);
  if (status == 0) return read_file(output_file.get_path());
  TRY_ASSIGN(std::string errors, read_file(error_file.get_path()));
  boost::trim_fill(errors, " ");
  return make_error(status == kMissingDirectoryStatus ? ErrorCode::kNotFound : ErrorCode::kIo,
                    "`{}` exited with status {}: {}", command, status,
                    errors.substr(0, kMaxErrorBytes));
}

Result<FileSizes> OffsiteRemote::list_files(const std::string& directory) const try {
  const Result<std::string> text = run_rclone({"lsjson", kCryptRemote + directory, "--recursive",
                                               "--files-only", "--no-modtime", "--no-mimetype"});
  if (!text && text.error().code == ErrorCode::kNotFound) return {};
  TRY(text);
  FileSizes sizes;
  for (const auto& file : nlohmann::json::parse(*text)) sizes[file.at("Path")] = file.at("Size");
  return sizes;
} catch (const nlohmann::json::exception& error) {
  return make_error(ErrorCode::kCorrupt, "cannot parse rclone's listing: {}", error.what());
}

Result<std::string> OffsiteRemote::download_text(const std::string& path) const {
  return run_rclone({"cat", kCryptRemote + path, "--retries=1"});
}

// A second attempt of rclone would overwrite what the first has left.
Result<> OffsiteRemote::upload_files(const Path& source, const std::string& target,
                                     const std::vector<std::string>& names) const {
  TRY(run_rclone({"copy", std::filesystem::absolute(source), kCryptRemote + target,
                  "--files-from-raw=-", "--copy-links", "--no-check-dest", "--retries=1"},
                 format_lines(names)));
  return {};
}

// Several streams would give an interrupted file its full size.
Result<> OffsiteRemote::download_files(const std::string& source, const Path& target,
                                       const std::vector<std::string>& names) const {
  TRY(run_rclone({"copy", kCryptRemote + source, std::filesystem::absolute(target),
                  "--files-from-raw=-", "--size-only", "--multi-thread-streams=0"},
                 format_lines(names)));
  return {};
}

}  // namespace cellfs::maintenance
