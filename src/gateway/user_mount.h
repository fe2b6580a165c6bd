// One user's mount on an SMB gateway, with its token and the smbd processes that use it.
// All state is in /run/cellfs-gateway/USER, so any process can continue after a crash of another.
// See docs/operator/samba.md.
#pragma once

#include "location_client/location_client.h"
#include "proto/token.pb.h"

namespace cellfs::gateway {

// Holds the user's lock. The process must be root, and `location` must present a gateway's token.
class UserMount {
 public:
  // kLocked if another process has the lock, unless `waits`.
  static Result<UserMount> lock(const std::string& user, bool waits);
  static Result<std::vector<std::string>> list_users();

  // Gives the smbd process `session_pid` a running mount with a valid token.
  Task<Result<>> add_session(client::LocationClient& location, pid_t session_pid, Path config_file,
                             TimePoint deadline);
  // Stops the mount if its daemon has died, or if it has had no session for `idle_timeout`.
  Result<> stop_if_unused(Duration idle_timeout);
  bool is_token_due() const;
  // Stops the mount if the cell refuses the user or has revoked the current token.
  Task<Result<>> replace_token(client::LocationClient& location, TimePoint deadline);

 private:
  UserMount(std::string user, Path directory, File lock)
      : user_(std::move(user)), directory_(std::move(directory)), lock_(std::move(lock)) {}

  Result<pb::TokenClaims> read_claims() const;
  Result<> store_token(const std::string& token) const;
  Result<> start_daemon(const Path& config_file) const;
  Result<> stop_mount(std::string_view reason) const;

  std::string user_;
  Path directory_;
  File lock_;
};

}  // namespace cellfs::gateway
