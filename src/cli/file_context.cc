#include "cli/file_context.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <csignal>
#include <cstring>
#include <future>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "base/file_types.h"
#include "base/reserved_names.h"
#include "base/units.h"

namespace cellfs::cli {
namespace {

constexpr Duration kCallTimeout = 30s;
constexpr Duration kInterruptInterval = 20ms;
constexpr Duration kInterruptTimeout = 10s;
// A mount answers it with "VOLUME_ID KIND NUMBER INODE INCARNATION DATABASE_ID".
constexpr char kAddressAttribute[] = "system.cellfs.id";

struct MountedPath : CellPath {
  uint64_t database_id = 0;  // Of the mount's cell. 0 if it had none yet.
};

std::optional<MountedPath> find_mounted_address(const Path& path) {
  std::array<char, 128> text{};
  if (getxattr(path.c_str(), kAddressAttribute, text.data(), text.size() - 1) < 0) return {};
  uint64_t volume = 0;
  int kind = 0;
  uint64_t number = 0;
  uint64_t inode = 0;
  uint64_t incarnation = 0;
  uint64_t database_id = 0;
  if (!(std::istringstream(text.data()) >> volume >> kind >> number >> inode >> incarnation >>
        database_id))
    return {};
  const client::View view{VolumeId{volume}, static_cast<pb::ViewKind>(kind), number,
                          incarnation % client::kReinstallationOffset};
  return MountedPath{{.root = {view, InodeId{inode}}}, database_id};
}

// Whether a file system, even a dead one, hides the entry that `path` has in its parent.
bool is_mount_root(const Path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, 0, &status) != 0)
    return errno == ENOTCONN;
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// Starts at the nearest existing ancestor, so that the last component need not exist.
std::optional<MountedPath> find_mounted_path(const std::string& argument) {
  if (argument.empty()) return {};
  Path path = Path(".") / argument;
  if (!path.has_filename()) path = path.parent_path();
  if (is_mount_root(path)) return find_mounted_address(path);
  Path suffix = argument.ends_with('/') ? path.filename() / "" : path.filename();
  Path parent = path.parent_path();
  while (parent.has_parent_path() && access(parent.c_str(), F_OK) != 0 && errno == ENOENT) {
    suffix = parent.filename() / suffix;
    parent = parent.parent_path();
  }
  auto parent_address = path.filename() == ".." ? std::nullopt : find_mounted_address(parent);
  if (!parent_address ||
      is_reserved_name(path.filename().native(), parent_address->root.inode == kRootInode)) {
    if (auto address = find_mounted_address(path)) return address;
  }
  if (parent_address) parent_address->path = suffix;
  return parent_address;
}

// A mount ends a waiting call only for a signal that asks its caller to terminate.
void interrupt_query(std::thread& thread, const auto& result) {
  const TimePoint deadline = Clock::now() + kInterruptTimeout;
  struct sigaction action = {};
  action.sa_handler = [](int) {};
  struct sigaction previous_action = {};
  sigaction(SIGQUIT, &action, &previous_action);
  while (result.wait_for(kInterruptInterval) != std::future_status::ready) {
    if (Clock::now() >= deadline) return thread.detach();  // The daemon is frozen.
    pthread_kill(thread.native_handle(), SIGQUIT);
  }
  thread.join();
  sigaction(SIGQUIT, &previous_action, nullptr);
}

// A mount waits for its servers without limit, so `find` runs on a thread that can be interrupted.
Result<std::optional<MountedPath>> query_mount(const FileContext& context, auto find,
                                               const std::string& argument) {
  std::packaged_task task([find, argument] { return find(argument); });
  auto result = task.get_future();
  std::thread thread(std::move(task));
  const TimePoint deadline =
      context.cell.options.timeout ? context.options.deadline : Clock::now() + kCallTimeout;
  if (result.wait_for(deadline - Clock::now()) == std::future_status::ready) {
    thread.join();
    return result.get();
  }
  interrupt_query(thread, result);
  return make_error(ErrorCode::kTimeout, "the mount that contains '{}' does not answer", argument);
}

// Volume IDs and inode numbers repeat between cells.
Task<Result<CellPath>> check_same_cell(FileContext& context, MountedPath path,
                                       std::string argument) {
  CO_TRY_ASSIGN(const uint64_t database_id,
                name_argument(co_await context.client.fetch_database_id(path.root.view.volume,
                                                                        context.options),
                              argument));
  if (path.database_id == 0 || path.database_id == database_id) co_return path;
  co_return make_error(
      ErrorCode::kInvalidArgument,
      "'{}' is in a mount of another cell than the configured cell {}: pass the mount's --config",
      argument, context.cell.config.cell.name);
}

bool has_volume_prefix(std::string_view argument) {
  const size_t colon = argument.find(':');
  return colon != 0 && colon < argument.find('/');
}

}  // namespace

FileContext::FileContext(Context& context)
    : cell(context),
      client(context.loop, context.credentials,
             std::make_shared<client::LocationCache>(context.loop, context.credentials,
                                                     context.location.get_members()),
             {.timeout = context.options.timeout.value_or(kCallTimeout),
              .cache_bytes = 0,
              .token_file = get_token_path(context.options, context.config)}) {
  if (context.options.timeout) options.deadline = context.get_deadline();
}

Task<Result<CellPath>> FileContext::parse_path(std::string argument) {
  if (has_volume_prefix(argument)) {
    const size_t colon = argument.find(':');
    CO_TRY_ASSIGN(const client::View view,
                  co_await client.resolve_volume(argument.substr(0, colon), options));
    co_return CellPath{{view}, argument.substr(colon + 1)};
  }
  CO_TRY_ASSIGN(const auto path, query_mount(*this, find_mounted_path, argument));
  if (path) co_return co_await check_same_cell(*this, *path, argument);
  co_return make_error(
      ErrorCode::kInvalidArgument,
      "'{}' is neither VOLUME:/PATH nor in an existing directory of a cellfs mount", argument);
}

Task<Result<client::Status>> FileContext::resolve_path(std::string argument) {
  // Only the mount can follow @sys, OldFiles and absolute symlinks.
  std::optional<MountedPath> mounted;
  if (!has_volume_prefix(argument)) {
    CO_TRY_ASSIGN(mounted, query_mount(*this, find_mounted_address, argument));
  }
  CO_TRY_ASSIGN(const CellPath path, co_await (mounted ? check_same_cell(*this, *mounted, argument)
                                                       : parse_path(argument)));
  co_return name_argument(co_await client::resolve_path(client, path.root, path.path, options),
                          argument);
}

Task<Result<client::InodeAddress>> FileContext::resolve_directory(std::string argument) {
  CO_TRY_ASSIGN(const client::Status status, co_await resolve_path(argument));
  if (status.attributes.type() == pb::FILE_TYPE_DIRECTORY) co_return get_address(status);
  co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", argument);
}

Task<Result<client::EntryAddress>> FileContext::resolve_entry(std::string argument) {
  CO_TRY_ASSIGN(const CellPath path, co_await parse_path(argument));
  auto entry = co_await client::resolve_parent(client, path.root, path.path, options);
  if (entry && entry->name.empty()) {
    entry = make_error(ErrorCode::kInvalidArgument, "the path does not end in a name");
  }
  if (entry && argument.ends_with('/')) {
    const auto status = co_await get_entry_status(client, *entry, options);
    if (status && !is_shown_as_directory(status->attributes.type())) {
      co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", argument);
    }
  }
  co_return name_argument(std::move(entry), argument);
}

Json describe_file(std::string_view name, const pb::Attributes& attributes) {
  const std::string type = pb::FileType_Name(attributes.type()).substr(strlen("FILE_TYPE_"));
  return {{"type", boost::to_lower_copy(type)},
          {"mode", fmt::format("{:04o}", attributes.mode())},
          {"owner", attributes.owner()},
          {"size", attributes.size()},
          {"modified", format_wall_time(attributes.modification_time_ns())},
          {"name", name},
          {"target", attributes.target()}};
}

Task<Result<>> FileCommand::run(Context& context) {
  FileContext file_context(context);
  const Result<> result = co_await run_on_files(file_context);
  // Leaves the callback of the last reply, so that its channel can be destroyed.
  co_await context.loop.sleep_for(0s);
  co_return result;
}

}  // namespace cellfs::cli
