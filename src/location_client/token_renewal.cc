#include "location_client/token_renewal.h"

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

Result<std::string> read_token_file(const Path& path) {
  TRY_ASSIGN(const std::string text, read_text_file(path));
  return boost::trim_copy(text);
}

Result<> write_token_file(const Path& path, const std::string& token) {
  TRY(make_directories(std::filesystem::absolute(path).parent_path()));
  return write_file_atomically(path, token + "\n");
}

}  // namespace cellfs::client
