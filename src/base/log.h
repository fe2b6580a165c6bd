// Logging to standard error, one record a line. Thread-safe. Control characters in a message are
// escaped, so users' text cannot forge a record.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace cellfs {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Records below the level in SPDLOG_LEVEL (default: info) are dropped.
void write_log(LogLevel level, fmt::string_view format, fmt::format_args args);

template <typename... Args>
void log_debug(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_error(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::kError, format, fmt::make_format_args(args...));
}

}  // namespace cellfs
