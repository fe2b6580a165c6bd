// Unpredictable values from the system's generator. Thread-safe.
#pragma once

#include <cstdint>

namespace cellfs {

// Never returns 0, which protocols use for "none".
uint64_t generate_random_id();

}  // namespace cellfs
