#pragma once

#include "location_client/location_client.h"
#include "proto/token.pb.h"

namespace cellfs::client {

// When a token is due for renewal: halfway through its lifetime.
int64_t get_renewal_time_ns(const pb::TokenClaims& claims);

// Replaces the token in `token_file` with a renewed one, which `location` then presents.
Task<Result<>> renew_token_file(LocationClient& location, Path token_file, TimePoint deadline);

// The same if the token is renewable and due. A long-running client calls it periodically.
Task<Result<>> renew_token_file_if_due(LocationClient& location, Path token_file,
                                       TimePoint deadline);

Result<std::string> read_token_file(const Path& path);
// Creates the file's directory if necessary. The file gets mode 0600.
[[nodiscard]] Result<> write_token_file(const Path& path, const std::string& token);
// Starts the replacement of a secret. If root does so, the file keeps its owner, whose service must
// still read it. A new file belongs to root, unless `inherits_directory_owner`.
Result<ReplacementFile> create_credential_file(const Path& path,
                                               bool inherits_directory_owner = false);

// How often to call renew_token_file_if_due, so that several attempts precede the expiry.
Duration get_renewal_check_interval(const Path& token_file);

}  // namespace cellfs::client
