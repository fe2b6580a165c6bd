// The parser of a TLS ClientHello (RFC 8446, section 4.1.2).
#pragma once

#include <cstdint>
#include <expected>
#include <string_view>

namespace cellfs::rpc {

// The only algorithms of the protocol, as they appear in messages.
inline constexpr std::string_view kTls13Version("\3\4", 2);
inline constexpr std::string_view kAes128GcmSuite("\x13\1", 2);
inline constexpr std::string_view kX25519Group("\0\x1d", 2);
inline constexpr std::string_view kEcdsaP256Scheme("\4\3", 2);

enum class TlsAlert : uint8_t {
  kUnexpectedMessage = 10,
  kHandshakeFailure = 40,
  kIllegalParameter = 47,
  kDecodeError = 50,
  kProtocolVersion = 70,
};

struct HelloRefusal {
  TlsAlert alert;
  const char* reason;
};

// Views of the parsed bytes.
struct ClientHello {
  std::string_view session_id;
  std::string_view public_key;  // The 32 bytes of the X25519 key share. Empty without one.
};

// `body` is the message without its header. It must offer each of the algorithms above.
std::expected<ClientHello, HelloRefusal> parse_client_hello(std::string_view body);

}  // namespace cellfs::rpc
