#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

namespace cellfs {

// Calls simulate(seed) for consecutive seeds until one fails. CELLFS_FIRST_SEED and
// CELLFS_SEED_COUNT select others.
void run_seeds(uint64_t default_count, auto simulate) {
  const auto read_setting = [](const char* name, uint64_t fallback) -> uint64_t {
    const char* text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : fallback;
  };
  const uint64_t first_seed = read_setting("CELLFS_FIRST_SEED", 0);
  const uint64_t end_seed = first_seed + read_setting("CELLFS_SEED_COUNT", default_count);
  for (uint64_t seed = first_seed; seed < end_seed && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("CELLFS_FIRST_SEED=" + std::to_string(seed));
    simulate(seed);
  }
}

}  // namespace cellfs
