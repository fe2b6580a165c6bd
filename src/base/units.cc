#include "base/units.h"

#include <fmt/chrono.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <map>

namespace cellfs {
namespace {

using UnitFactors = std::map<std::string, double>;

constexpr std::string_view kSizePrefixes = "KMGTP";

UnitFactors make_size_factors() {
  UnitFactors factors = {{"B", 1}};
  double factor = 1;
  for (const char prefix : kSizePrefixes) {
    factor *= 1024;
    for (const std::string suffix : {"", "B", "IB"}) factors[prefix + suffix] = factor;
  }
  return factors;
}

// "1.000" is a thousand in many countries.
bool has_ambiguous_point(std::string_view number) {
  const size_t point = number.find('.');
  return point >= 1 && point <= 3 && number.size() == point + 4 && !number.starts_with('0');
}

// Parses a non-negative number and one of the units in `factors`, whose keys are upper case. An
// error's message is only the reason.
Result<int64_t> parse_quantity(std::string_view text, const UnitFactors& factors,
                               std::string_view unit_list) {
  const std::string normalized = boost::to_upper_copy(boost::trim_copy(std::string(text)));
  const char* end = normalized.data() + normalized.size();
  double number = 0;
  const auto parsed = std::from_chars(normalized.data(), end, number, std::chars_format::fixed);
  const std::string unit = boost::trim_copy(std::string(parsed.ptr, end));
  const bool is_number = parsed.ec == std::errc();
  if (is_number && number == 0 && unit.empty()) return 0;
  const auto factor = factors.find(unit);
  if (!is_number || factor == factors.end()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a number with the unit {}", unit_list);
  }
  if (has_ambiguous_point({normalized.data(), parsed.ptr})) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the '.' could separate thousands; omit it, or write another number of "
                      "decimals");
  }
  const double value = number * factor->second;
  if (!(value >= 0 && value < 0x1p62)) {
    return make_error(ErrorCode::kInvalidArgument, "the value is negative or too large");
  }
  // Rounding could give 0, which often means unlimited.
  if (value != std::floor(value) && (value < 1 || factor->second == 1)) {
    return make_error(ErrorCode::kInvalidArgument, "the value is not a whole number of base units");
  }
  return std::llround(value);
}

// Whether the unit is `letter` alone.
bool has_unit(std::string_view text, char letter) {
  return boost::trim_copy_if(std::string(text), boost::is_any_of(" \t0123456789.")) ==
         std::string(1, letter);
}

std::unexpected<Error> make_month_error(std::string_view text) {
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration '{}': it could be minutes or months; use the unit min or d",
                    text);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  static const UnitFactors factors = make_size_factors();
  const Result<int64_t> bytes = parse_quantity(text, factors, "B, K, M, G, T or P");
  if (!bytes) return add_context(bytes.error(), fmt::format("invalid size '{}'", text));
  return *bytes;
}

Result<Duration> parse_duration(std::string_view text) {
  static const UnitFactors factors = {{"US", 1e3},   {"MS", 1e6},   {"S", 1e9},    {"M", 60e9},
                                      {"MIN", 60e9}, {"H", 3600e9}, {"D", 86400e9}};
  if (has_unit(text, 'M')) return make_month_error(text);
  const Result<int64_t> nanoseconds = parse_quantity(text, factors, "us, ms, s, min, h or d");
  if (!nanoseconds)
    return add_context(nanoseconds.error(), fmt::format("invalid duration '{}'", text));
  return Duration(*nanoseconds);
}

Result<Duration> parse_retention(std::string_view text) {
  if (has_unit(text, 'm')) return make_month_error(text);
  return parse_duration(text);
}

Result<Duration> parse_timeout(std::string_view text) {
  double seconds = 0;
  const auto parsed = std::from_chars(text.begin(), text.end(), seconds, std::chars_format::fixed);
  const bool is_bare_number = parsed.ec == std::errc() && parsed.ptr == text.end();
  return parse_duration(is_bare_number ? fmt::format("{:.9f}s", seconds) : std::string(text));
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
