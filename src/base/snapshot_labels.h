// The snapshot labels that servers, clients and tools share.
// See docs/internals/formats/server-state.md.
#pragma once

#include <optional>
#include <string_view>

namespace cellfs {

inline constexpr char kBackupLabel[] = "backup";
// On the snapshot of the last stream that a copy received, which is the base of the next one.
inline constexpr char kReceivedLabel[] = "received";
inline constexpr std::string_view kUserLabelPrefix = "user/";
inline constexpr char kNightlyLabelPrefix[] = "user/nightly-";
// Followed by the time in UTC. The file server adds and removes these itself.
inline constexpr std::string_view kHourlyLabelPrefix = "hourly-";
// A named snapshot that the volume's owner has taken, and may delete.
inline constexpr std::string_view kOwnerLabelPrefix = "owner/";
inline constexpr std::string_view kReleaseLabelPrefix = "release/";
inline constexpr char kRepositoryLabelPrefix[] = "repository/";
// On restored contents until they have got the mount points of the release. It blocks releases.
inline constexpr char kUnfinishedRestoreLabel[] = "restore/unfinished";

// The name that the snapshot has in OldFiles, if users see it. It points into `label`.
inline std::optional<std::string_view> find_visible_name(std::string_view label) {
  if (label == kBackupLabel || label.starts_with(kHourlyLabelPrefix)) return label;
  for (const std::string_view prefix : {kUserLabelPrefix, kOwnerLabelPrefix}) {
    if (label.starts_with(prefix)) return label.substr(prefix.size());
  }
  return std::nullopt;
}

inline bool is_user_label(std::string_view label) { return find_visible_name(label).has_value(); }

}  // namespace cellfs
