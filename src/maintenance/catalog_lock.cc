#include "maintenance/catalog_lock.h"

#include <sys/file.h>

#include "maintenance/file_lock.h"
#include "maintenance/file_owner.h"

namespace cellfs::maintenance {

Result<std::optional<CatalogLock>> CatalogLock::acquire(const Path& path, Duration timeout) {
  // Unlike a host name, it is unique. All have the same length.
  TRY_ASSIGN(std::string boot_id, read_file("/proc/sys/kernel/random/boot_id"));
  TRY_ASSIGN(File file, File::open(path, O_RDWR | O_CREAT | O_NOFOLLOW));
  TRY(inherit_owner(file));
  CatalogLock lock(std::move(file), std::move(boot_id), timeout);
  TRY_ASSIGN(bool is_usable, lock.share_lock());
  if (!is_usable) {
    TRY_ASSIGN(is_usable, lock.run_exclusively([] {}));
  }
  return is_usable ? std::optional(std::move(lock)) : std::nullopt;
}

Result<bool> CatalogLock::run_exclusively(const std::function<void()>& action) const {
  if (flock(file_.get_descriptor(), LOCK_EX | LOCK_NB) != 0) return false;
  TRY(file_.write_at(0, host_));
  TRY(file_.sync_data());
  action();
  return share_lock();  // The conversion is not atomic, so another host can come first.
}

Result<bool> CatalogLock::share_lock() const {
  TRY(wait_for_lock(file_, LOCK_SH, timeout_));
  TRY_ASSIGN(const std::string host, read_file(file_.get_path()));
  return host.starts_with(host_);
}

}  // namespace cellfs::maintenance
