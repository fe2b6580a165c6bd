#pragma once

#include <chrono>

namespace cellfs {

// How long a removed or replaced volume can be undeleted, unless its removal names another time.
inline constexpr std::chrono::days kRemovedVolumeRetention{7};

}  // namespace cellfs
