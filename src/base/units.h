// Sizes, durations and times as people type and read them.
#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"

namespace cellfs {

// "4096B", "10G", "1.5 TiB", "500mb". Every unit is a power of 1024. Only 0 needs no unit.
Result<uint64_t> parse_size(std::string_view text);
// "250ms", "10s", "5m", "5min", "12h", "30d". Only 0 needs no unit.
Result<Duration> parse_duration(std::string_view text);
// For periods that people also count in months: refuses the unit "m".
Result<Duration> parse_retention(std::string_view text);
// For a command's timeout, where a bare number is seconds, as for timeout(1).
Result<Duration> parse_timeout(std::string_view text);

// The last nanosecond of the local day, minute or second in "YYYY-MM-DD [HH:MM[:SS]]". Empty text
// means no limit.
Result<int64_t> parse_time_limit(const std::string& text);

std::string format_size(uint64_t bytes);
// Local time, such as "2027-01-08 03:00:00".
std::string format_wall_time(int64_t time_ns);

}  // namespace cellfs
