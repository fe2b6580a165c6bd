#include "mount/attributes.h"

#include <unistd.h>

#include <algorithm>

#include "auth/acl.h"
#include "base/limits.h"

namespace cellfs::mount {
namespace {

constexpr blksize_t kPreferredIoBytes = 64 * kKiB;
constexpr uint64_t kStatBlockBytes = 512;

struct TypeMapping {
  pb::FileType type;
  mode_t bits;
};

constexpr TypeMapping kTypeMappings[] = {
    {pb::FILE_TYPE_REGULAR, S_IFREG},      {pb::FILE_TYPE_DIRECTORY, S_IFDIR},
    {pb::FILE_TYPE_SYMLINK, S_IFLNK},      {pb::FILE_TYPE_MOUNT_POINT, S_IFDIR},
    {pb::FILE_TYPE_FIFO, S_IFIFO},         {pb::FILE_TYPE_SOCKET, S_IFSOCK},
    {pb::FILE_TYPE_BLOCK_DEVICE, S_IFBLK}, {pb::FILE_TYPE_CHARACTER_DEVICE, S_IFCHR}};

timespec to_timespec(int64_t time_ns) {
  constexpr int64_t kSecond = std::nano::den;
  const int64_t remainder = time_ns % kSecond;
  if (remainder < 0) return {time_ns / kSecond - 1, remainder + kSecond};
  return {time_ns / kSecond, remainder};
}

int get_access_by_rights(auth::Rights rights, bool is_directory) {
  const auth::Rights read_rights = is_directory ? auth::kLookupRight : auth::kReadRight;
  const auth::Rights write_rights =
      is_directory ? auth::kInsertRight | auth::kDeleteRight : auth::kWriteRight;
  return ((rights & read_rights) != 0 ? R_OK | X_OK : 0) |
         ((rights & auth::kTraverseRight) != 0 ? X_OK : 0) |
         ((rights & write_rights) != 0 ? W_OK : 0);
}

}  // namespace

mode_t to_type_bits(pb::FileType type) {
  const auto* mapping = std::ranges::find(kTypeMappings, type, &TypeMapping::type);
  return mapping == std::end(kTypeMappings) ? 0 : mapping->bits;
}

pb::FileType to_file_type(mode_t mode) {
  const auto* mapping = std::ranges::find(kTypeMappings, mode & S_IFMT, &TypeMapping::bits);
  return mapping == std::end(kTypeMappings) ? pb::FILE_TYPE_UNSPECIFIED : mapping->type;
}

struct stat make_stat(const pb::Attributes& attributes, uint64_t inode_number,
                      const OwnerMap& owners) {
  struct stat result = {};
  result.st_ino = inode_number;
  result.st_mode = to_type_bits(attributes.type()) | (attributes.mode() & ALLPERMS);
  result.st_nlink = attributes.link_count();
  result.st_uid = owners.map_owner(attributes.owner());
  if (owners.shows_only_local_user) {
    result.st_uid = owners.local_user;
    result.st_mode |= S_IXUSR;  // Samba grants Windows' "full control" only for rwx.
  }
  result.st_gid = attributes.group();
  result.st_rdev = attributes.device_number();
  result.st_size =
      attributes.type() == pb::FILE_TYPE_SYMLINK ? attributes.target().size() : attributes.size();
  result.st_blksize = kPreferredIoBytes;
  result.st_blocks =
      (attributes.allocated_bytes() + attributes.reserved_bytes() + kStatBlockBytes - 1) /
      kStatBlockBytes;
  // tar --sparse reads nothing of a file without blocks, although a mapping may have dirty pages.
  if (attributes.type() == pb::FILE_TYPE_REGULAR && attributes.size() > 0)
    result.st_blocks = std::max<blkcnt_t>(result.st_blocks, 1);
  result.st_atim = to_timespec(attributes.access_time_ns());
  result.st_mtim = to_timespec(attributes.modification_time_ns());
  result.st_ctim = to_timespec(attributes.change_time_ns());
  return result;
}

int get_permitted_access(const client::Status& status, bool ignores_mode) {
  const bool is_directory = status.attributes.type() == pb::FILE_TYPE_DIRECTORY;
  const mode_t mode = status.attributes.mode();
  const bool is_executable = is_directory || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  // The kernel walks cached paths without asking, so a directory's search bit cannot be enforced.
  const int access_by_mode = (ignores_mode || (mode & S_IRUSR) != 0 ? R_OK : 0) |
                             (ignores_mode || (mode & S_IWUSR) != 0 ? W_OK : 0) |
                             (is_executable ? X_OK : 0);
  return get_access_by_rights(status.rights, is_directory) & access_by_mode;
}

}  // namespace cellfs::mount
