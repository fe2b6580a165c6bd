#pragma once

#include <algorithm>

#include "base/limits.h"
#include "proto/common.pb.h"

namespace cellfs {

// Empty files use disk space too, so a quota on bytes implies one on files. 0 is unlimited.
inline uint64_t get_file_quota(const pb::VolumeSettings& settings) {
  constexpr uint64_t kMinImpliedFileCount = 100'000;
  if (settings.quota_files() != 0 || settings.quota_bytes() == 0) return settings.quota_files();
  return std::max<uint64_t>(kMinImpliedFileCount, settings.quota_bytes() / kKiB);
}

}  // namespace cellfs
