#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "rpc/server/admission.h"
#include "rpc/tls/tls.h"

namespace cellfs::rpc {

class ServerConnection;

// Decides which clients may connect, over all threads of a server. Thread-safe.
class ClientTable {
 public:
  using Refusal = std::optional<pb::RefusalReason>;

  // Before the key exchange. The digests are unverified, so they can only harm their sender.
  Refusal check_client(const ClientDigests& digests);
  // After authentication. Closes an unresponsive connection of the same session. `checked_token` is
  // the digest that has passed check_client.
  Refusal add_client(const ClientDigests& digests, Digest checked_token,
                     ServerConnection& connection);
  // Must precede the closing of the connection's socket. `may_reconnect` exempts one new
  // connection of the token from the throttle.
  void remove_client(const ClientDigests& digests, const ServerConnection& connection,
                     bool may_reconnect);

  void throttle_token(Digest token);

  // A writer may wait for the client of `session`, which has no connection, to confirm a
  // notification. Expedites that client's next handshake.
  void await_session(Digest session);
  // For a connection whose ClientHello names `session`. Returns whether that session is awaited.
  // `remove_handshake` must follow before the connection is established or closed.
  bool add_handshake(Digest session, ServerConnection& connection);
  void remove_handshake(Digest session, const ServerConnection& connection);

 private:
  Refusal find_refusal(const ClientDigests& digests, bool checks_token);

  std::mutex mutex_;
  std::unordered_map<Digest, ServerConnection*> connections_;  // By session.
  std::unordered_map<Digest, ServerConnection*> handshakes_;   // By session.
  // Two generations, so that those which never return need no expiry. The first is the current one.
  std::array<std::unordered_set<Digest>, 2> awaited_sessions_;
  ConnectionThrottle throttle_;
};

}  // namespace cellfs::rpc
