// Error handling. Operating errors are returned as Result; a broken invariant aborts the process.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace cellfs {

namespace pb {
class Error;
}

// The values are part of the wire protocol. Every code except kOutcomeUnknown means that a mutation
// was not executed.
enum class ErrorCode : uint32_t {
  kInternal = 1,
  kInvalidArgument = 2,
  kUnsupported = 3,
  kUnsupportedVersion = 4,
  kUnauthenticated = 5,
  kAccessDenied = 6,
  kNotPermitted = 7,
  kCancelled = 8,
  kWouldBlock = 9,  // A memory-only read missed the cache. Never sent to a peer.

  kBusy = 20,            // Refused under load. Has a retry_delay.
  kUnavailable = 21,     // The peer was not reached, or cannot serve yet.
  kTimeout = 22,         // The deadline passed before execution.
  kOutcomeUnknown = 23,  // Sent, and possibly executed.
  kNotLeader = 24,       // The detail is a pb::Redirect, if the sync site is known.
  kNoMajority = 25,

  kNotFound = 40,
  kExists = 41,
  kNotDirectory = 42,
  kIsDirectory = 43,
  kNotEmpty = 44,
  kNameTooLong = 45,
  kTooLarge = 46,
  kTooManyLinks = 47,
  kCrossVolume = 48,
  kReadOnly = 49,
  kQuotaExceeded = 50,
  kNoSpace = 51,
  kIo = 52,
  kCorrupt = 53,  // Stored or received bytes failed verification.
  kStale = 54,    // The inode, snapshot, release or incarnation no longer exists.
  kNoAttribute = 55,
  kLocked = 56,
  kLockLost = 57,
  kSymlinkLoop = 58,

  kNoSuchVolume = 70,
  kMoved = 71,  // The detail is a pb::Redirect.
  kOffline = 72,
  kNeedsRepair = 73,
  kClaimed = 74,
  kFenced = 75,          // The caller's claim has ended.
  kReleaseMissing = 76,  // This copy has not received the release yet.
  kConflict = 77,
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
  std::chrono::milliseconds retry_delay{0};
  std::string detail;  // A serialized message, whose type depends on `code`.
};

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Args>
[[nodiscard]] std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                                Args&&... args) {
  return std::unexpected(
      Error{.code = code, .message = fmt::format(format, std::forward<Args>(args)...)});
}

// Builds "`action`: strerror" with the code that corresponds to `error_number`.
[[nodiscard]] std::unexpected<Error> make_system_error(int error_number, std::string_view action);

// Prefixes the message with "`context`: ".
[[nodiscard]] std::unexpected<Error> add_context(Error error, std::string_view context);

int to_errno(ErrorCode code);
pb::Error to_proto(const Error& error);
Error from_proto(const pb::Error& error);

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace cellfs

// Aborts if an invariant is broken. Active in every build.
#define CHECK(...) \
  ((__VA_ARGS__) ? void() : ::cellfs::abort_on_failed_check(#__VA_ARGS__, __FILE__, __LINE__))

#define CELLFS_CONCATENATE_TOKENS(left, right) left##right
#define CELLFS_CONCATENATE(left, right) CELLFS_CONCATENATE_TOKENS(left, right)
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define CELLFS_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                 \
  if (!name) keyword std::unexpected(std::move(name).error())
#define CELLFS_TRY(keyword, ...)                        \
  do {                                                  \
    CELLFS_PROPAGATE(keyword, try_result, __VA_ARGS__); \
  } while (false)
#define CELLFS_TRY_ASSIGN(keyword, name, target, ...) \
  CELLFS_PROPAGATE(keyword, name, __VA_ARGS__);       \
  target = *std::move(name)
// NOLINTEND(bugprone-macro-parentheses)

// TRY(sync_file(fd)) and TRY_ASSIGN(auto text, read_file(path)) return the error to the caller.
// The CO_ forms do the same in a coroutine.
#define TRY(...) CELLFS_TRY(return, __VA_ARGS__)
#define CO_TRY(...) CELLFS_TRY(co_return, __VA_ARGS__)
#define TRY_ASSIGN(target, ...) \
  CELLFS_TRY_ASSIGN(return, CELLFS_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_TRY_ASSIGN(target, ...) \
  CELLFS_TRY_ASSIGN(co_return, CELLFS_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
