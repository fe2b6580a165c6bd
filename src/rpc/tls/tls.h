// TLS 1.3 handshakes on OpenSSL, without I/O.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <string>

#include "auth/certificate.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/ids.h"
#include "rpc/tls/record_cipher.h"

namespace cellfs::rpc {

// The contexts are thread-safe.
class ClientTlsContext {
 public:
  ClientTlsContext(std::shared_ptr<SSL_CTX> handle, std::string_view authority_pem)
      : handle_(std::move(handle)), authority_pem_(authority_pem) {}

  // Each new connection then starts a read of the file in the background, whose certificates the
  // later ones trust. So a rotation needs no restart.
  void follow_authority_file(Path path);
  std::shared_ptr<SSL_CTX> get_handle() const;

 private:
  mutable std::mutex mutex_;
  mutable std::shared_ptr<SSL_CTX> handle_;
  mutable std::string authority_pem_;
  mutable TimePoint next_read_time_;
  mutable std::future<std::string> pending_pem_;
  Path authority_file_;
  dev_t authority_device_ = 0;
};

struct ServerTlsContext {
  static Result<ServerTlsContext> create(const auth::CertifiedKey& certificate);

  std::shared_ptr<SSL_CTX> handle;
};

enum class Digest : uint64_t {};

// One-way digests that the ClientHello carries, so that a server can refuse a surplus connection
// before it pays for a key exchange. The server computes them again after authentication.
struct ClientDigests {
  static ClientDigests compute(PrincipalId user, SessionId session, std::string_view token);

  // Zero if `client_hello` has none.
  static ClientDigests extract(std::string_view client_hello);

  Digest session{};  // Zero for the session zero, which may have any number of connections.
  Digest token{};
};

// The record with the alert access_denied. As the answer to a ClientHello, it means kBusy.
inline constexpr std::string_view kBusyAlert("\x15\3\3\0\2\2\x31", 7);

// The warning user_canceled. Before the ServerHello, it means that the handshake is queued.
inline constexpr std::string_view kQueuedAlert("\x15\3\3\0\2\1\x5a", 7);

class TlsHandshake {
 public:
  TlsHandshake(const ClientTlsContext& context, const std::string& server_name,
               const ClientDigests& digests);
  explicit TlsHandshake(const ServerTlsContext& context);
  ~TlsHandshake();

  // Takes one record from the peer (none, to start a client) and appends the answer to `output`,
  // also on failure. Returns whether the handshake is complete.
  Result<bool> process_record(std::string_view record, Buffer& output);

  // These need a complete handshake.
  const TrafficSecret& get_send_secret() const;
  const TrafficSecret& get_receive_secret() const;
  std::string export_channel_binding() const;

  struct State;

 private:
  explicit TlsHandshake(SSL_CTX* context);

  std::unique_ptr<State> state_;
};

}  // namespace cellfs::rpc
