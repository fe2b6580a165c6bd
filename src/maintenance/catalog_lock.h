// SQLite's write-ahead log needs memory that all of its users share, so only one host at a time may
// use a repository's stored catalog. And no process may delete a catalog that another has open.
#pragma once

#include <functional>
#include <optional>

#include "base/clock.h"
#include "base/file.h"

namespace cellfs::maintenance {

// Each process holds a shared flock while it has the catalog open. The file names their host.
class CatalogLock {
 public:
  // Empty if the processes of another host are using the catalog.
  static Result<std::optional<CatalogLock>> acquire(const Path& path, Duration timeout);

  // Runs `action` only if no other process uses the catalog, which the caller must have closed.
  // Returns whether it ran and the caller may open the catalog again.
  Result<bool> run_exclusively(const std::function<void()>& action) const;

 private:
  CatalogLock(File file, std::string host, Duration timeout)
      : file_(std::move(file)), host_(std::move(host)), timeout_(timeout) {}

  // Takes the shared lock. Returns whether the catalog belongs to this host.
  Result<bool> share_lock() const;

  File file_;
  std::string host_;
  Duration timeout_;
};

}  // namespace cellfs::maintenance
