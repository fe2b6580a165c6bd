#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace cellfs {

// The checksum of every stored format: XXH3, 64 bits.
inline uint64_t compute_checksum(std::string_view data, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace cellfs
