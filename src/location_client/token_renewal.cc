#include "location_client/token_renewal.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <numeric>

#include "auth/token.h"
#include "proto/identity.pb.h"

namespace cellfs::client {

int64_t get_renewal_time_ns(const pb::TokenClaims& claims) {
  return std::midpoint(claims.issue_time_ns(), claims.expiry_time_ns());
}

Task<Result<>> renew_token_file(LocationClient& location, Path token_file, TimePoint deadline) {
  pb::RenewToken::Request request;
  CO_TRY_ASSIGN(*request.mutable_token(), read_token_file(token_file));
  location.set_token(request.token());
  CO_TRY_ASSIGN(const auto reply, co_await location.read<pb::RenewToken>(request, deadline));
  // A login or logout in the meantime takes precedence.
  if (read_token_file(token_file).value_or("") != request.token()) co_return {};
  location.set_token(reply.token());
  co_return write_token_file(token_file, reply.token());
}

Task<Result<>> renew_token_file_if_due(LocationClient& location, Path token_file,
                                       TimePoint deadline) {
  const auto claims = auth::decode_token(read_token_file(token_file).value_or(""));
  if (!claims || claims->renewal_limit_ns() <= claims->expiry_time_ns() ||
      get_wall_time_ns() < get_renewal_time_ns(*claims)) {
    co_return {};
  }
  co_return co_await renew_token_file(location, std::move(token_file), deadline);
}

Duration get_renewal_check_interval(const Path& token_file) {
  constexpr Duration kMinInterval = 1s;
  constexpr Duration kMaxInterval = 60s;
  constexpr int kChecksPerLifetime = 8;
  const auto claims = auth::decode_token(read_token_file(token_file).value_or(""));
  if (!claims) return kMinInterval;  // A login can store a token of any lifetime.
  const Duration lifetime(claims->expiry_time_ns() - claims->issue_time_ns());
  return std::clamp(lifetime / kChecksPerLifetime, kMinInterval, kMaxInterval);
}

Result<std::string> read_token_file(const Path& path) {
  TRY_ASSIGN(const std::string text, read_text_file(path));
  return boost::trim_copy(text);
}

Result<> write_token_file(const Path& path, const std::string& token) {
  TRY(make_directories(std::filesystem::absolute(path).parent_path()));
  TRY_ASSIGN(const ReplacementFile replacement, create_credential_file(path));
  TRY(replacement.get_file().write(token + "\n"));
  return replacement.commit();
}

Result<ReplacementFile> create_credential_file(const Path& path, bool inherits_directory_owner) {
  TRY_ASSIGN(ReplacementFile replacement, ReplacementFile::create(path));
  struct stat directory = {};
  // Anybody could have put a file of their own in a world-writable directory.
  if (geteuid() != 0 || is_output_stream(path) ||
      stat(std::filesystem::absolute(path).parent_path().c_str(), &directory) != 0 ||
      (directory.st_mode & S_IWOTH) != 0) {
    return replacement;
  }
  struct stat previous = {};
  if (stat(path.c_str(), &previous) != 0) {
    if (!inherits_directory_owner) return replacement;
    previous = directory;
  }
  if (fchown(replacement.get_file().get_descriptor(), previous.st_uid, previous.st_gid) != 0)
    return make_system_error(errno, fmt::format("set the owner of {}", path.string()));
  return replacement;
}

}  // namespace cellfs::client
