// What the commands on files, mount points, ACLs and quotas share.
#pragma once

#include "cli/context.h"
#include "cli/output.h"
#include "client/path.h"

namespace cellfs::cli {

// A path argument: VOLUME:/PATH, or a path inside a mount.
struct CellPath {
  client::InodeAddress root;
  Path path;  // Below `root`.
};

// Errors name the argument that they are about.
struct FileContext {
  explicit FileContext(Context& context);

  Task<Result<CellPath>> parse_path(std::string argument);
  // Follows a symlink or mount point in the last component.
  Task<Result<client::Status>> resolve_path(std::string argument);
  // The same, but the result must be a directory.
  Task<Result<client::InodeAddress>> resolve_directory(std::string argument);
  // The last component must be a name, and need not exist.
  Task<Result<client::EntryAddress>> resolve_entry(std::string argument);

  Context& cell;
  client::Client client;  // Without a cache, so that no writer ever waits for a command.
  // --timeout limits the whole command. Without it, only each call has a limit.
  client::CallOptions options;
};

class FileCommand : public CellCommand {
 public:
  Task<Result<>> run(Context& context) final;
  virtual Task<Result<>> run_on_files(FileContext& context) = 0;
};

// A row of a listing.
Json describe_file(std::string_view name, const pb::Attributes& attributes);

template <typename T>
Result<T> name_argument(Result<T> result, std::string_view argument) {
  if (!result) return add_context(std::move(result).error(), argument);
  return result;
}

}  // namespace cellfs::cli
