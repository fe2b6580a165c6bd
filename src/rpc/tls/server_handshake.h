// The server's side of a TLS 1.3 handshake (RFC 8446) with the protocol's fixed algorithms. It has
// no resumption or client certificates. OpenSSL's would take several times as long as
// its cryptography: see journal/server-handshake.md.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "auth/certificate.h"
#include "rpc/tls/handshake.h"

namespace cellfs::rpc {

// Thread-safe.
struct ServerTlsContext {
  static Result<ServerTlsContext> create(const auth::CertifiedKey& certificate);

  std::string certificate_message;
  std::shared_ptr<const EVP_PKEY_CTX> signer;  // Each signature uses a copy.
};

// `context` must outlive the result.
std::unique_ptr<TlsHandshake> create_server_handshake(const ServerTlsContext& context);

}  // namespace cellfs::rpc
