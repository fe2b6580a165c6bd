#include "maintenance/file_owner.h"

#include <sys/stat.h>
#include <unistd.h>

namespace cellfs::maintenance {

Result<> inherit_owner(const File& file) {
  if (geteuid() != 0) return {};
  const Path directory = std::filesystem::absolute(file.get_path()).parent_path();
  struct stat status{};
  if (::stat(directory.c_str(), &status) != 0 ||
      (status.st_uid != 0 && ::fchown(file.get_descriptor(), status.st_uid, status.st_gid) != 0)) {
    return make_system_error(errno, "cannot set the owner of " + file.get_path().string());
  }
  return {};
}

Result<> make_repository_directory(const Path& path) {
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) return {};
  TRY(make_directories(path));
  TRY_ASSIGN(const File directory, File::open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  return inherit_owner(directory);
}

Result<> write_repository_file(const Path& path, std::string_view contents) {
  TRY_ASSIGN(const ReplacementFile replacement, ReplacementFile::create(path));
  TRY(inherit_owner(replacement.get_file()));
  TRY(replacement.get_file().write(contents));
  return replacement.commit();
}

}  // namespace cellfs::maintenance
