#include "rpc/session_table.h"

#include "rpc/server_connection.h"

namespace cellfs::rpc {

bool SessionTable::has_responsive_connection(SessionDigest session) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(session);
  return entry != connections_.end() && entry->second->is_responsive();
}

bool SessionTable::try_insert(SessionDigest session, ServerConnection& connection) {
  if (session == SessionDigest{}) return true;
  const std::scoped_lock lock(mutex_);
  ServerConnection*& holder = connections_[session];
  if (holder != nullptr) {
    if (holder->is_responsive()) return false;
    holder->post_close();
  }
  holder = &connection;
  return true;
}

void SessionTable::erase(SessionDigest session, const ServerConnection& connection) {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(session);
  if (entry != connections_.end() && entry->second == &connection) connections_.erase(entry);
}

}  // namespace cellfs::rpc
