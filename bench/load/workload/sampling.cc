#include "load/workload/sampling.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <random>

namespace cellfs::load {

std::string generate_content(uint64_t seed, size_t length, uint64_t offset) {
  std::string content(length + sizeof(uint64_t), '\0');
  char* bytes = content.data();
  Random random(seed);
  random.discard(offset / sizeof(uint64_t));
  for (size_t index = 0; index < length; index += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(bytes + index, &word, sizeof(word));
  }
  content.resize(length);
  return content;
}

uint64_t Distribution::draw_value(Random& random) const {
  if (median == 0) return minimum + random.draw_index(maximum - minimum + 1);
  const double value = median * std::exp(sigma * std::normal_distribution()(random));
  return std::llround(std::clamp<double>(value, minimum, maximum));
}

double Distribution::estimate_mean() const {
  if (median == 0) return (minimum + maximum) / 2.0;
  return std::min<double>(maximum, median * std::exp(sigma * sigma / 2));
}

RankSampler::RankSampler(double exponent, size_t max_count) {
  if (exponent == 0) return;
  double total = 0;
  for (size_t rank = 1; rank <= max_count; ++rank) {
    total += std::pow(rank, -exponent);
    cumulative_weights_.push_back(total);
  }
}

size_t RankSampler::draw_rank(Random& random, size_t count) const {
  if (cumulative_weights_.empty()) return random.draw_index(count);
  return draw_weighted_index(random, std::span(cumulative_weights_).first(count));
}

size_t draw_weighted_index(Random& random, std::span<const double> cumulative_weights) {
  const double target = (1 - random.draw_fraction()) * cumulative_weights.back();
  return std::ranges::lower_bound(cumulative_weights, target) - cumulative_weights.begin();
}

ArrivalProcess::ArrivalProcess(std::vector<RatePoint> points, double scale, double start_s,
                               double end_s)
    : points_(std::move(points)), end_s_(end_s) {
  for (RatePoint& point : points_) point.operations_per_s *= scale;
  if (start_s < points_.front().time_s) {
    points_.insert(points_.begin(), {start_s, points_.front().operations_per_s});
  }
  if (end_s > points_.back().time_s) points_.push_back({end_s, points_.back().operations_per_s});
}

std::optional<double> ArrivalProcess::draw_next_time(Random& random) {
  // Arrivals are a unit-rate process in the rate's integral, which is quadratic in each segment.
  consumed_count_ -= std::log(1 - random.draw_fraction());
  for (; segment_index_ + 1 < points_.size(); ++segment_index_) {
    const auto [start_s, start_rate] = points_[segment_index_];
    const auto [stop_s, stop_rate] = points_[segment_index_ + 1];
    const double segment_count = (start_rate + stop_rate) / 2 * (stop_s - start_s);
    if (consumed_count_ < segment_count) {
      const double slope = (stop_rate - start_rate) / (stop_s - start_s);
      const double rate =
          std::sqrt(std::max(0.0, start_rate * start_rate + 2 * slope * consumed_count_));
      const double time_s = start_s + 2 * consumed_count_ / (start_rate + rate);
      return time_s < end_s_ ? std::optional(time_s) : std::nullopt;
    }
    consumed_count_ -= segment_count;
  }
  return std::nullopt;
}

}  // namespace cellfs::load
