#include "gateway/user_mount.h"

#include <fmt/format.h>
#include <pwd.h>
#include <sys/file.h>
#include <unistd.h>

#include <boost/algorithm/string/split.hpp>
#include <csignal>

#include "auth/token.h"
#include "base/log.h"
#include "base/names.h"
#include "base/process.h"
#include "location_client/token_renewal.h"
#include "mount/mount_table.h"
#include "proto/identity.pb.h"

namespace cellfs::gateway {
namespace {

namespace fs = std::filesystem;

constexpr char kRuntimeRoot[] = "/run/cellfs-gateway";
constexpr char kLogRoot[] = "/var/log/cellfs-gateway";
constexpr Duration kProgramTimeout = 30s;

// Tells a process from a later one with the same ID. Empty if it has ended.
std::string read_start_time(pid_t pid) {
  constexpr size_t kStateIndex = 1;
  constexpr size_t kStartTimeIndex = 20;
  const std::string status = read_file(fmt::format("/proc/{}/stat", pid)).value_or(")");
  std::vector<std::string> fields;
  boost::split(fields, status.substr(status.rfind(')') + 1), [](char byte) { return byte == ' '; });
  return fields.size() > kStartTimeIndex && fields[kStateIndex] != "Z" ? fields[kStartTimeIndex]
                                                                       : "";
}

// A directory has one file for each of its processes, named by the ID and holding the start time.
Result<> record_process(const Path& directory, pid_t pid) {
  const std::string start_time = read_start_time(pid);
  if (start_time.empty()) return make_error(ErrorCode::kNotFound, "no process {}", pid);
  return write_file_atomically(directory / std::to_string(pid), start_time);
}

// Also removes the files of the processes that have ended.
Result<std::vector<pid_t>> list_running_processes(const Path& directory) {
  TRY_ASSIGN(const std::vector<Path> paths, list_directory_paths(directory));
  std::vector<pid_t> pids;
  for (const Path& path : paths) {
    const pid_t pid = std::atoi(path.filename().c_str());
    TRY_ASSIGN(const std::string start_time, read_file(path));
    if (!start_time.empty() && start_time == read_start_time(pid)) {
      pids.push_back(pid);
    } else {
      fs::remove(path);
    }
  }
  return pids;
}

Result<> stop_processes(const Path& directory) {
  TRY_ASSIGN(const std::vector<pid_t> pids, list_running_processes(directory));
  for (const pid_t pid : pids) {
    kill(pid, SIGTERM);
    fs::remove(directory / std::to_string(pid));
  }
  return {};
}

Result<> run_program(const std::vector<std::string>& arguments) {
  TRY_ASSIGN(Process process, Process::start({.arguments = arguments}));
  if (process.wait_for_exit(kProgramTimeout) == 0) return {};
  process.send_signal(SIGKILL);
  return make_error(ErrorCode::kIo, "`{}` has failed", fmt::join(arguments, " "));
}

Result<uid_t> find_local_user(const std::string& name) {
  const passwd* account = getpwnam(name.c_str());
  if (account == nullptr) return make_error(ErrorCode::kNotFound, "no local user '{}'", name);
  // Root could write to the directory below an absent mount, and enter every other user's mount.
  if (account->pw_uid == 0)
    return make_error(ErrorCode::kNotPermitted, "the local user '{}' has the ID 0", name);
  return account->pw_uid;
}

Result<> set_owner(const Path& path, uid_t user_id) {
  if (lchown(path.c_str(), user_id, 0) == 0) return {};
  return make_system_error(errno, fmt::format("set the owner of {}", path.string()));
}

// Any other error is an outage, which leaves the current token valid.
bool is_refusal(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kNotPermitted ||
         code == ErrorCode::kUnauthenticated || code == ErrorCode::kAccessDenied;
}

}  // namespace

Result<UserMount> UserMount::lock(const std::string& user, bool waits) {
  TRY(validate_user_name(user));
  if (user.contains('/'))
    return make_error(ErrorCode::kInvalidArgument, "a gateway's user name cannot contain '/'");
  const Path directory = Path(kRuntimeRoot) / user;
  TRY(make_directories(kRuntimeRoot, 0755));
  for (const char* name : {"sessions", "daemon"}) TRY(make_directories(directory / name));
  TRY_ASSIGN(File file, File::open(directory / "lock", O_RDWR | O_CREAT));
  if (flock(file.get_descriptor(), LOCK_EX | (waits ? 0 : LOCK_NB)) == 0)
    return UserMount(user, directory, std::move(file));
  if (errno == EWOULDBLOCK) return make_error(ErrorCode::kLocked, "{} is connecting", user);
  return make_system_error(errno, file.get_path().string());
}

Result<std::vector<std::string>> UserMount::list_users() {
  TRY(make_directories(kRuntimeRoot, 0755));
  TRY_ASSIGN(const std::vector<Path> directories, list_directory_paths(kRuntimeRoot));
  std::vector<std::string> users;
  for (const Path& directory : directories) {
    if (fs::exists(directory / "token")) users.push_back(directory.filename());
  }
  return users;
}

Task<Result<>> UserMount::add_session(client::LocationClient& location, pid_t session_pid,
                                      Path config_file, TimePoint deadline) {
  CO_TRY(find_local_user(user_));
  CO_TRY(stop_if_unused(Duration::max()));
  if (const Result<> replaced = co_await replace_token(location, deadline); !replaced) {
    const auto claims = read_claims();
    if (!claims || claims->expiry_time_ns() <= get_wall_time_ns()) co_return replaced;
  }
  CO_TRY_ASSIGN(const auto daemons, list_running_processes(directory_ / "daemon"));
  if (daemons.empty()) CO_TRY(start_daemon(config_file));
  co_return record_process(directory_ / "sessions", session_pid);
}

Result<> UserMount::stop_if_unused(Duration idle_timeout) {
  if (!fs::exists(directory_ / "token")) return {};
  TRY_ASSIGN(const auto daemons, list_running_processes(directory_ / "daemon"));
  // smbd would keep its working directory and its files in the dead mount. Its client reconnects.
  if (daemons.empty()) return stop_mount("its daemon has ended");
  TRY_ASSIGN(const auto sessions, list_running_processes(directory_ / "sessions"));
  const auto idle_time =
      fs::file_time_type::clock::now() - fs::last_write_time(directory_ / "sessions");
  return sessions.empty() && idle_time >= idle_timeout ? stop_mount("it is idle") : Result<>();
}

bool UserMount::is_token_due() const {
  const auto claims = read_claims();
  return claims && client::get_renewal_time_ns(*claims) <= get_wall_time_ns();
}

Task<Result<>> UserMount::replace_token(client::LocationClient& location, TimePoint deadline) {
  pb::IssueGatewayToken::Request request;
  request.set_user(user_);
  const auto reply = co_await location.read<pb::IssueGatewayToken>(request, deadline);
  const auto previous = read_claims();
  if (!reply && previous && is_refusal(reply.error().code))
    CO_TRY(stop_mount(reply.error().message));
  CO_TRY(reply);
  CO_TRY_ASSIGN(const pb::TokenClaims claims, auth::decode_token(reply->token()));
  // The new token must not return the access of sessions from before a revocation.
  if (previous && (previous->user() != claims.user() || previous->epoch() < claims.epoch()))
    CO_TRY(stop_mount("the user's tokens are revoked"));
  co_return store_token(reply->token());
}

Result<pb::TokenClaims> UserMount::read_claims() const {
  TRY_ASSIGN(const std::string token, client::read_token_file(directory_ / "token"));
  return auth::decode_token(token);
}

Result<> UserMount::store_token(const std::string& token) const {
  TRY_ASSIGN(const uid_t user_id, find_local_user(user_));
  TRY_ASSIGN(const ReplacementFile replacement, ReplacementFile::create(directory_ / "token"));
  TRY(set_owner(replacement.get_file().get_path(), user_id));
  TRY(replacement.get_file().write(token + "\n"));
  return replacement.commit();
}

// The directories belong to root, so nothing can be saved in them while the mount is absent.
Result<> UserMount::start_daemon(const Path& config_file) const {
  TRY_ASSIGN(const uid_t user_id, find_local_user(user_));
  const Path mount_directory = directory_ / "mount";
  const Path log_directory = Path(kLogRoot) / user_;
  TRY(mount::force_unmount(mount_directory));
  TRY(make_directories(mount_directory));
  TRY(make_directories(kLogRoot, 0755));
  TRY(make_directories(log_directory));
  TRY(set_owner(log_directory, user_id));
  TRY(run_program(
      {"setfacl", "--set", fmt::format("u::rwx,u:{}:x,g::-,o::-", user_id), directory_}));
  TRY(run_program({get_program_path("cellfs"), "mount", mount_directory, "--samba", "--no-wait",
                   "--local-user", user_, "--cache-directory", log_directory, "--config",
                   config_file, "--token-file", directory_ / "token"}));
  return record_process(directory_ / "daemon",
                        mount::find_mount_daemon(mount_directory).value_or(0));
}

// The daemon holds no write that it has confirmed, so an abort loses nothing.
Result<> UserMount::stop_mount(std::string_view reason) const {
  log_info("stopping the mount of {}: {}", user_, reason);
  TRY(stop_processes(directory_ / "sessions"));
  TRY(mount::force_unmount(directory_ / "mount"));
  TRY(stop_processes(directory_ / "daemon"));
  fs::remove(directory_ / "token");
  return {};
}

}  // namespace cellfs::gateway
