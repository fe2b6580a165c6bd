#pragma once

#include <string_view>

#include "base/clock.h"

namespace cellfs {

// A file server that was off for this long asks the location database before it serves. So a store
// is retired only once its server has been silent for as long, or can hear of it.
inline constexpr Duration kRetirementSilence = 5s;

// A file server that has not heard from a location server for this long says so in its replies, and
// its clients then confirm the volume's location. So a retirement takes effect within this time.
inline constexpr Duration kIsolationTimeout = 3s;
// The detail of such a server's denials. Its copy of the users and groups may be out of date.
inline constexpr std::string_view kIsolatedDenialDetail = "isolated";

}  // namespace cellfs
