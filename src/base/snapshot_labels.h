// The snapshot labels that servers, clients and tools share.
// See docs/internals/formats/server-state.md.
#pragma once

#include <string_view>

namespace cellfs {

inline constexpr char kBackupLabel[] = "backup";
// On the snapshot of the last stream that a copy received, which is the base of the next one.
inline constexpr char kReceivedLabel[] = "received";
inline constexpr std::string_view kUserLabelPrefix = "user/";
inline constexpr char kNightlyLabelPrefix[] = "user/nightly-";
inline constexpr std::string_view kReleaseLabelPrefix = "release/";
inline constexpr char kRepositoryLabelPrefix[] = "repository/";
// On restored contents until they have got the mount points of the release. It blocks releases.
inline constexpr char kUnfinishedRestoreLabel[] = "restore/unfinished";

// Whether users see the snapshot, as NAME.backup or in OldFiles.
inline bool is_user_label(std::string_view label) {
  return label == kBackupLabel || label.starts_with(kUserLabelPrefix);
}

}  // namespace cellfs
