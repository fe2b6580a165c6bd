#include "store/probing_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace cellfs::store {
namespace {

// Keys collide in the last slots, so their probe sequences wrap around.
struct CollidingHash {
  size_t operator()(size_t key) const { return ~(key % 40); }
};

TEST(ProbingMapTest, MatchesAnOrderedMapDespiteCollisions) {
  constexpr size_t kKeyCount = 100;
  ProbingMap<size_t, int, CollidingHash> map;
  std::map<size_t, int> expected;
  std::mt19937 random(1);
  for (int step = 0; step < 5000; ++step) {
    if (const size_t key = random() % kKeyCount; expected.erase(key) > 0) {
      map.erase(key);
    } else {
      map.insert(key) = expected[key] = step;
    }
    std::map<size_t, int> actual;
    for (size_t key = 0; key < kKeyCount; ++key) {
      if (const int* value = map.find(key)) actual[key] = *value;
    }
    ASSERT_EQ(actual, expected) << "step " << step;
  }
}

}  // namespace
}  // namespace cellfs::store
