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
Task<Result<Status>> resolve_path(Client& client, InodeAddress root, Path path, CallOptions options,
                                  MissingDirectories missing = MissingDirectories::kFail);

// Resolves all but the last component.
Task<Result<EntryAddress>> resolve_parent(Client& client, InodeAddress root, Path path,
                                          CallOptions options,
                                          MissingDirectories missing = MissingDirectories::kFail);

// Follows neither a symlink nor a mount point. kNotFound if the name is missing.
Task<Result<Status>> get_entry_status(Client& client, EntryAddress entry, CallOptions options);

pb::CreateFile::Request make_create_request(const EntryAddress& entry, pb::FileType type,
                                            uint32_t mode);
// Removes a file, or an empty directory.
Task<Result<>> remove_entry(Client& client, EntryAddress entry, pb::FileType type,
                            CallOptions options);
// Replaces `target` atomically. kCrossVolume unless both are in one volume.
Task<Result<>> rename_entry(Client& client, EntryAddress source, EntryAddress target,
                            CallOptions options);

}  // namespace cellfs::client
