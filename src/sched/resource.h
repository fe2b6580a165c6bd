#pragma once

#include <array>
#include <cstdint>

namespace cellfs::sched {

// What can limit a user.
enum class Resource : uint8_t { kCpu, kLink, kDisk, kMemory, kUserCap };

// By Resource, for metrics and `cellfs top`.
inline constexpr std::array kResourceLabels = {"cpu", "link", "disk", "memory", "user_cap"};

}  // namespace cellfs::sched
