#include "base/result.h"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

#include "proto/common.pb.h"

namespace cellfs {
namespace {

struct ErrnoMapping {
  ErrorCode code;
  int error_number;
};

// Searched in both directions; the first match wins. Everything else is kIo and EIO.
constexpr ErrnoMapping kErrnoMappings[] = {
    {ErrorCode::kInvalidArgument, EINVAL}, {ErrorCode::kUnsupported, EOPNOTSUPP},
    {ErrorCode::kAccessDenied, EACCES},    {ErrorCode::kUnauthenticated, EACCES},
    {ErrorCode::kNotPermitted, EPERM},     {ErrorCode::kCancelled, EINTR},
    {ErrorCode::kTimeout, ETIMEDOUT},      {ErrorCode::kBusy, ETIMEDOUT},
    {ErrorCode::kUnavailable, ETIMEDOUT},  {ErrorCode::kUnavailable, ECONNREFUSED},
    {ErrorCode::kNotFound, ENOENT},        {ErrorCode::kExists, EEXIST},
    {ErrorCode::kNotDirectory, ENOTDIR},   {ErrorCode::kIsDirectory, EISDIR},
    {ErrorCode::kNotEmpty, ENOTEMPTY},     {ErrorCode::kNameTooLong, ENAMETOOLONG},
    {ErrorCode::kTooLarge, EFBIG},         {ErrorCode::kTooManyLinks, EMLINK},
    {ErrorCode::kCrossVolume, EXDEV},      {ErrorCode::kReadOnly, EROFS},
    {ErrorCode::kQuotaExceeded, EDQUOT},   {ErrorCode::kNoSpace, ENOSPC},
    {ErrorCode::kStale, ESTALE},           {ErrorCode::kNoAttribute, ENODATA},
    {ErrorCode::kLocked, EAGAIN},          {ErrorCode::kSymlinkLoop, ELOOP},
    {ErrorCode::kNoSuchVolume, ENODEV},
};

}  // namespace

std::unexpected<Error> make_system_error(int error_number, std::string_view action) {
  const auto* mapping =
      std::ranges::find(kErrnoMappings, error_number, &ErrnoMapping::error_number);
  return make_error(mapping == std::end(kErrnoMappings) ? ErrorCode::kIo : mapping->code, "{}: {}",
                    action, std::generic_category().message(error_number));
}

std::unexpected<Error> add_context(Error error, std::string_view context) {
  error.message = fmt::format("{}: {}", context, error.message);
  return std::unexpected(std::move(error));
}

int to_errno(ErrorCode code) {
  const auto* mapping = std::ranges::find(kErrnoMappings, code, &ErrnoMapping::code);
  return mapping == std::end(kErrnoMappings) ? EIO : mapping->error_number;
}

pb::Error to_proto(const Error& error) {
  pb::Error message;
  message.set_code(std::to_underlying(error.code));
  message.set_message(error.message);
  message.set_retry_delay_ms(error.retry_delay.count());
  message.set_detail(error.detail);
  return message;
}

Error from_proto(const pb::Error& error) {
  return {.code = static_cast<ErrorCode>(error.code()),
          .message = error.message(),
          .retry_delay = std::chrono::milliseconds(error.retry_delay_ms()),
          .detail = error.detail()};
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace cellfs
