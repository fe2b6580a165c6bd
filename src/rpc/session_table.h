#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>

#include "rpc/tls.h"

namespace cellfs::rpc {

class ServerConnection;

// The one connection of each session, over all threads of a server. Thread-safe.
class SessionTable {
 public:
  bool has_responsive_connection(SessionDigest session) const;
  // Fails if the session has a responsive connection. An unresponsive one is closed.
  bool try_insert(SessionDigest session, ServerConnection& connection);
  // Must precede the closing of the connection's socket.
  void erase(SessionDigest session, const ServerConnection& connection);

 private:
  mutable std::mutex mutex_;
  std::unordered_map<SessionDigest, ServerConnection*> connections_;
};

}  // namespace cellfs::rpc
