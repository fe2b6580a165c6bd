// Paths, for programs that work without a mount.
#pragma once

#include "client/client.h"

namespace cellfs::client {

struct InodeAddress {
  View view;
  InodeId inode = kRootInode;
};

// A name in a directory, which need not exist.
struct EntryAddress {
  InodeAddress directory;
  std::string name;  // Empty for the directory itself, as in "/" or "a/..".
};

enum class MissingDirectories { kFail, kCreate };

inline InodeAddress get_address(const Status& status) { return {status.view, status.get_inode()}; }

// Follows mount points and relative symlinks, and stays on one release of each volume. `path`
// starts at `root` whether or not it is absolute, and ".." cannot leave the volume of `root`.
// Each directory that it creates is counted in `created_count`, also if it then fails.
Task<Result<Status>> resolve_path(Client& client, InodeAddress root, Path path, CallOptions options,
                                  MissingDirectories missing = MissingDirectories::kFail,
                                  uint64_t* created_count = nullptr);

// Resolves all but the last component.
Task<Result<EntryAddress>> resolve_parent(Client& client, InodeAddress root, Path path,
                                          CallOptions options,
                                          MissingDirectories missing = MissingDirectories::kFail,
                                          uint64_t* created_count = nullptr);

// Follows relative symlinks from `entry` to an entry that is no symlink, and need not exist.
Task<Result<EntryAddress>> follow_symlinks(Client& client, EntryAddress entry, CallOptions options);

// Fails if creating `entry` would hide a name that mounts provide.
Task<Result<>> check_unreserved(Client& client, EntryAddress entry, CallOptions options);

// Follows neither a symlink nor a mount point. kNotFound if the name is missing.
Task<Result<Status>> get_entry_status(Client& client, EntryAddress entry, CallOptions options);

pb::CreateFile::Request make_create_request(const EntryAddress& entry, pb::FileType type,
                                            uint32_t mode);

// What the server checks before a removal. See pb::RemoveFile.
struct RemovalCondition {
  InodeId inode{};
  InodeId ancestor{};
};

// Removes a file, or an empty directory.
Task<Result<>> remove_entry(Client& client, EntryAddress entry, pb::FileType type,
                            CallOptions options, RemovalCondition condition = {});
// Replaces `target` atomically. kCrossVolume unless both are in one volume.
Task<Result<>> rename_entry(Client& client, EntryAddress source, EntryAddress target,
                            CallOptions options);

}  // namespace cellfs::client
