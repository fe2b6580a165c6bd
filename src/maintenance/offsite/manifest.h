// The layout of an off-site remote (docs/internals/formats/repository.md).
//
// A series is a full copy and the incremental ones that follow it. Each attempt writes only to its
// own directory, HOST/SERIES/ATTEMPT: first packs, then a manifest, then a marker.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "maintenance/pack.h"

namespace cellfs::maintenance {

inline constexpr char kManifestFile[] = "manifest.json";
inline constexpr char kCompletionFile[] = "complete";
inline constexpr int kManifestVersion = 1;
// A directory's name starts with the attempt's number, so that their order depends on no clock.
inline constexpr int kAttemptNumberDigits = 8;
// Up to 0.7.0, the name ended before the cell's ID.
inline constexpr size_t kCellIdOffset =
    std::string_view("NNNNNNNN-YYYYMMDDTHHMMSSZ-RRRRRRRR-").size();

struct OffsitePack {
  std::string attempt;
  uint64_t size = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OffsitePack, attempt, size)

using OffsitePacks = std::map<uint64_t, OffsitePack>;  // By ID.

// Relative to the series.
inline std::string get_offsite_path(uint64_t pack_id, const OffsitePack& pack) {
  return get_pack_path(pack.attempt, pack_id);
}

struct Manifest {
  int version = kManifestVersion;
  OffsitePacks packs;          // Of this and earlier attempts. Together they are a repository.
  std::string nightly_report;  // It tells a recovery the repository's shard.
  std::vector<std::string> problems;  // The newest dumps that were lost before they were sent.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, version, packs, nightly_report, problems)

}  // namespace cellfs::maintenance
