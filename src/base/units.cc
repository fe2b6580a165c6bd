#include "base/units.h"

#include <fmt/chrono.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <optional>

namespace cellfs {
namespace {

using UnitFactors = std::map<std::string, double>;

constexpr std::string_view kSizePrefixes = "KMGTP";

UnitFactors make_size_factors() {
  UnitFactors factors = {{"", 1}, {"B", 1}};
  double factor = 1;
  for (const char prefix : kSizePrefixes) {
    factor *= 1024;
    for (const std::string suffix : {"", "B", "IB"}) factors[prefix + suffix] = factor;
  }
  return factors;
}

// Parses a non-negative number and one of the units in `factors`, whose keys are upper case.
std::optional<int64_t> parse_quantity(std::string_view text, const UnitFactors& factors) {
  const std::string normalized = boost::to_upper_copy(boost::trim_copy(std::string(text)));
  const char* end = normalized.data() + normalized.size();
  double number = 0;
  const auto parsed = std::from_chars(normalized.data(), end, number, std::chars_format::fixed);
  const auto factor = factors.find(boost::trim_copy(std::string(parsed.ptr, end)));
  if (parsed.ec != std::errc() || factor == factors.end()) return std::nullopt;
  const double value = number * factor->second;
  if (!(value >= 0 && value < 0x1p62)) return std::nullopt;
  // A fraction of a byte means a forgotten unit, and 0 often means unlimited.
  if (value != std::floor(value) && (value < 1 || factor->second == 1)) return std::nullopt;
  return std::llround(value);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  static const UnitFactors factors = make_size_factors();
  if (const auto bytes = parse_quantity(text, factors)) return *bytes;
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid size '{}': expected whole bytes, or a number with the unit K, M, G, T or P", text);
}

Result<Duration> parse_duration(std::string_view text) {
  static const UnitFactors factors = {{"US", 1e3}, {"MS", 1e6},   {"", 1e9},     {"S", 1e9},
                                      {"M", 60e9}, {"H", 3600e9}, {"D", 86400e9}};
  if (const auto nanoseconds = parse_quantity(text, factors)) return Duration(*nanoseconds);
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration '{}': expected a number with the unit us, ms, s, m, h or d",
                    text);
}

Result<int64_t> parse_time_limit(const std::string& text) {
  if (text.empty()) return INT64_MAX;
  for (const char* format : {"%F", "%F %R", "%F %T", "%FT%R", "%FT%T"}) {
    std::tm time{.tm_sec = 59, .tm_min = 59, .tm_hour = 23, .tm_isdst = -1};
    const char* end = strptime(text.c_str(), format, &time);
    if (end == nullptr || *end != '\0' || time.tm_year < 70 || time.tm_year > 300) continue;
    const int day = time.tm_mday;
    const std::chrono::seconds seconds(mktime(&time));
    if (time.tm_mday == day) return (seconds + 1s - 1ns).count();
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid date '{}': expected YYYY-MM-DD [HH:MM[:SS]]", text);
}

std::string format_size(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double value = static_cast<double>(bytes) / 1024;
  size_t index = 0;
  for (; value >= 1024 && index + 1 < kSizePrefixes.size(); ++index) value /= 1024;
  return fmt::format("{:.1f} {}iB", value, kSizePrefixes[index]);
}

std::string format_wall_time(int64_t time_ns) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(Duration(time_ns) / 1s));
}

}  // namespace cellfs
