// An rclone remote that is seen through rclone's crypt backend, so that no file leaves this machine
// unencrypted. Nothing here deletes or overwrites a remote file. Everything blocks.
#pragma once

#include <map>

#include "base/nightly_config.h"

namespace cellfs::maintenance {

using FileSizes = std::map<std::string, uint64_t>;  // By relative path.

class OffsiteRemote {
 public:
  static Result<OffsiteRemote> open(const OffsiteConfig& config);

  // Differs for another remote or key.
  const std::string& get_fingerprint() const { return fingerprint_; }

  // Recursive. Empty if `directory` does not exist.
  Result<FileSizes> list_files(const std::string& directory) const;
  Result<std::string> download_text(const std::string& path) const;
  // `names` are relative to both directories. A download skips files that are complete or missing.
  Result<> upload_files(const Path& source, const std::string& target,
                        const std::vector<std::string>& names) const;
  Result<> download_files(const std::string& source, const Path& target,
                          const std::vector<std::string>& names) const;

 private:
  // Returns the standard output. kNotFound if a remote directory does not exist.
  Result<std::string> run_rclone(std::vector<std::string> arguments,
                                 std::string_view input = {}) const;

  std::vector<std::string> environment_;
  std::string fingerprint_;
};

}  // namespace cellfs::maintenance
