// The handlers of FUSE requests, named after libfuse's operations. A handler that returns without
// replying gets the reply that its result implies.
#pragma once

#include <optional>
#include <string>

#include "mount/request.h"

namespace cellfs::mount {

// The session's user data must point to a MountState pointer.
fuse_lowlevel_ops make_operations();

// name_space.cc
Task<Result<>> handle_lookup(Request& request, std::string name);
// libfuse 3.14 does not know FUSE_TMPFILE, whose request and reply are those of FUSE_CREATE. This
// changes its opcode, and handle_create finds O_TMPFILE in the flags.
void translate_tmpfile_request(fuse_buf& request);

// attribute_operations.cc
Task<Result<>> handle_getattr(Request& request, std::optional<uint64_t> handle_id);
Task<Result<>> handle_setattr(Request& request, struct stat values, int fields, bool has_handle);
Task<Result<>> handle_access(Request& request, int access);
Task<Result<>> handle_readlink(Request& request);
Task<Result<>> handle_statfs(Request& request);

// xattr_operations.cc. A `max_bytes` of 0 asks for the size, and an empty `value` removes.
Task<Result<>> handle_getxattr(Request& request, std::string name, size_t max_bytes);
Task<Result<>> handle_listxattr(Request& request, size_t max_bytes);
Task<Result<>> handle_setxattr(Request& request, std::string name, std::optional<std::string> value,
                               int flags);

// entry_operations.cc
Task<Result<>> handle_mknod(Request& request, std::string name, mode_t mode, std::string target,
                            dev_t device_number);
Task<Result<>> handle_create(Request& request, std::string name, mode_t mode, fuse_file_info info);
Task<Result<>> handle_link(Request& request, std::string name, NodeId source_id);
Task<Result<>> handle_unlink(Request& request, std::string name, bool is_directory);
Task<Result<>> handle_rename(Request& request, std::string name, NodeId target_directory_id,
                             std::string target_name, unsigned flags);

// directory_operations.cc
Task<Result<>> handle_opendir(Request& request, fuse_file_info info);
Task<Result<>> handle_readdirplus(Request& request, uint64_t handle_id, uint64_t offset,
                                  size_t max_bytes);
Task<Result<>> handle_releasedir(Request& request, uint64_t handle_id);

// file_operations.cc, read_operations.cc and write_operations.cc
Task<Result<>> handle_open(Request& request, fuse_file_info info);
Task<Result<>> handle_read(Request& request, fuse_file_info info, uint64_t offset, size_t length);
Task<Result<>> handle_write(Request& request, fuse_file_info info, uint64_t offset,
                            std::string data);
Task<Result<>> handle_copy_file_range(Request& request, uint64_t source_id, uint64_t source_offset,
                                      uint64_t handle_id, uint64_t offset, size_t length);
Task<Result<>> handle_flush(Request& request, fuse_file_info info);
Task<Result<>> handle_fsync(Request& request, uint64_t handle_id);
Task<Result<>> handle_fsyncdir(Request& request, uint64_t handle_id);
Task<Result<>> handle_release(Request& request, uint64_t handle_id);
Task<Result<>> handle_fallocate(Request& request, int mode, uint64_t offset, uint64_t length);
Task<Result<>> handle_lseek(Request& request, off_t offset, int whence);

// locks.cc
Task<Result<>> handle_getlk(Request& request, fuse_file_info info, struct flock lock);
Task<Result<>> handle_setlk(Request& request, fuse_file_info info, struct flock lock, bool waits);
Task<Result<>> handle_flock(Request& request, uint64_t handle_id, int operation);

}  // namespace cellfs::mount
