// Seeded random choices and file contents. No I/O.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace cellfs::load {

// SplitMix64: fast enough to generate file contents, and well mixed for consecutive seeds.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() {
    uint64_t value = state_ += kIncrement;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
  }

  // Uniform in [0, count) and in [0, 1).
  uint64_t draw_index(uint64_t count) { return static_cast<__uint128_t>((*this)()) * count >> 64; }
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  void discard(uint64_t count) { state_ += count * kIncrement; }

 private:
  static constexpr uint64_t kIncrement = 0x9e3779b97f4a7c15;

  uint64_t state_;
};

// The seed of the independent stream `index` of `seed`.
inline uint64_t derive_seed(uint64_t seed, uint64_t index) {
  return Random(Random(seed)() ^ index)();
}

// Incompressible bytes that depend only on `seed`. `offset` is a multiple of 8.
std::string generate_content(uint64_t seed, size_t length, uint64_t offset = 0);

// A distribution of counts or sizes. A fixed value is a uniform distribution of one value.
struct Distribution {
  uint64_t minimum = 0;
  uint64_t maximum = 0;
  double median = 0;  // Positive: lognormal, clamped to [minimum, maximum].
  double sigma = 0;

  uint64_t draw_value(Random& random) const;
  double estimate_mean() const;
};

// Draws ranks with probability proportional to 1 / (rank + 1)^exponent. Exponent 0 is uniform.
class RankSampler {
 public:
  RankSampler(double exponent, size_t max_count);

  // A rank below `count`, which is from 1 to max_count.
  size_t draw_rank(Random& random, size_t count) const;

 private:
  std::vector<double> cumulative_weights_;  // Empty if uniform.
};

// An index with probability proportional to its increment in `cumulative_weights`.
size_t draw_weighted_index(Random& random, std::span<const double> cumulative_weights);

struct RatePoint {
  double time_s = 0;
  double operations_per_s = 0;
};

// Poisson arrivals in [start_s, end_s). The rate is linear between `points`, constant outside them,
// and multiplied by `scale`.
class ArrivalProcess {
 public:
  ArrivalProcess(std::vector<RatePoint> points, double scale, double start_s, double end_s);

  // Nothing once the process has ended.
  std::optional<double> draw_next_time(Random& random);

 private:
  std::vector<RatePoint> points_;
  size_t segment_index_ = 0;
  double consumed_count_ = 0;  // The rate's integral from the segment's start to the last arrival.
  double end_s_;
};

}  // namespace cellfs::load
