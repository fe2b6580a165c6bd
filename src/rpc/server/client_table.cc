#include "rpc/server/client_table.h"

#include "rpc/server/server_connection.h"

namespace cellfs::rpc {
namespace {

constexpr size_t kAwaitedGenerationSize = 16384;

}  // namespace

ClientTable::Refusal ClientTable::find_refusal(const ClientDigests& digests, bool checks_token) {
  const auto entry = connections_.find(digests.session);
  if (entry != connections_.end()) {
    // A replacement adds no connection, so it is not throttled.
    return entry->second->is_responsive() ? Refusal(pb::REFUSAL_REASON_DUPLICATE_SESSION)
                                          : std::nullopt;
  }
  if (checks_token && !throttle_.try_admit_connection(digests.token, Clock::now())) {
    return pb::REFUSAL_REASON_CONNECTION_STORM;
  }
  return std::nullopt;
}

ClientTable::Refusal ClientTable::check_client(const ClientDigests& digests) {
  const std::scoped_lock lock(mutex_);
  return find_refusal(digests, true);
}

ClientTable::Refusal ClientTable::add_client(const ClientDigests& digests, Digest checked_token,
                                             ServerConnection& connection) {
  const std::scoped_lock lock(mutex_);
  const Refusal refusal = find_refusal(digests, digests.token != checked_token);
  if (refusal || digests.session == Digest{}) return refusal;
  if (auto* replaced = std::exchange(connections_[digests.session], &connection))
    replaced->post_close();
  return std::nullopt;
}

void ClientTable::remove_client(const ClientDigests& digests, const ServerConnection& connection,
                                bool may_reconnect) {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(digests.session);
  if (entry != connections_.end() && entry->second == &connection) connections_.erase(entry);
  throttle_.record_close(digests.token, may_reconnect);
}

void ClientTable::throttle_token(Digest token) {
  const std::scoped_lock lock(mutex_);
  throttle_.record_refusal(token, Clock::now());
}

void ClientTable::await_session(Digest session) {
  const std::scoped_lock lock(mutex_);
  const auto connection = connections_.find(session);
  if (session == Digest{} || (connection != connections_.end() && !connection->second->has_ended()))
    return;
  if (const auto entry = handshakes_.extract(session)) return entry.mapped()->post_expedite();
  auto& [current, previous] = awaited_sessions_;
  if (current.size() == kAwaitedGenerationSize) previous = std::exchange(current, {});
  current.insert(session);
}

bool ClientTable::add_handshake(Digest session, ServerConnection& connection) {
  if (session == Digest{}) return false;
  const std::scoped_lock lock(mutex_);
  if (awaited_sessions_[0].erase(session) + awaited_sessions_[1].erase(session) > 0) return true;
  handshakes_[session] = &connection;
  return false;
}

void ClientTable::remove_handshake(Digest session, const ServerConnection& connection) {
  const std::scoped_lock lock(mutex_);
  const auto entry = handshakes_.find(session);
  if (entry != handshakes_.end() && entry->second == &connection) handshakes_.erase(entry);
}

}  // namespace cellfs::rpc
