#include "rpc/tls/client_hello.h"

#include <openssl/tls1.h>

#include <algorithm>
#include <optional>

namespace cellfs::rpc {
namespace {

constexpr size_t kVersionAndRandomBytes = 2 + 32;
constexpr size_t kMaxSessionIdBytes = 32;
constexpr size_t kPublicKeyBytes = 32;

// Consumes fields of `input`. Reading beyond its end yields fewer bytes, and clears `is_valid`.
class FieldReader {
 public:
  FieldReader(std::string_view input, bool& is_valid) : input_(input), is_valid_(is_valid) {}

  bool is_at_end() const { return input_.empty(); }

  std::string_view read_bytes(size_t size) {
    const std::string_view bytes = input_.substr(0, size);
    is_valid_ &= bytes.size() == size;
    input_.remove_prefix(bytes.size());
    return bytes;
  }

  size_t read_integer(size_t size) {
    size_t value = 0;
    for (const char byte : read_bytes(size)) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }

  // Reads a length of `length_size` bytes, and then that many bytes.
  std::string_view read_vector(size_t length_size) { return read_bytes(read_integer(length_size)); }

  // The same, for a vector that must end the input.
  std::string_view read_last_vector(size_t length_size) {
    const std::string_view bytes = read_vector(length_size);
    is_valid_ &= is_at_end();
    return bytes;
  }

 private:
  std::string_view input_;
  bool& is_valid_;
};

// The lists in the extensions that matter. Others are ignored, as the protocol requires.
struct Extensions {
  std::optional<std::string_view> versions;
  std::optional<std::string_view> signature_schemes;
  std::optional<std::string_view> groups;
  std::optional<std::string_view> key_shares;
};

Extensions parse_extensions(std::string_view bytes, bool& is_valid) {
  Extensions extensions;
  for (FieldReader reader(bytes, is_valid); !reader.is_at_end();) {
    const size_t type = reader.read_integer(2);
    FieldReader data(reader.read_vector(2), is_valid);
    const auto read_list = [&](std::optional<std::string_view>& list, size_t length_size) {
      is_valid &= !list.has_value();
      list = data.read_last_vector(length_size);
    };
    if (type == TLSEXT_TYPE_supported_versions) read_list(extensions.versions, 1);
    if (type == TLSEXT_TYPE_signature_algorithms) read_list(extensions.signature_schemes, 2);
    if (type == TLSEXT_TYPE_supported_groups) read_list(extensions.groups, 2);
    if (type == TLSEXT_TYPE_key_share) read_list(extensions.key_shares, 2);
  }
  return extensions;
}

bool contains_code(std::string_view list, std::string_view code, bool& is_valid) {
  bool is_found = false;
  for (FieldReader reader(list, is_valid); !reader.is_at_end();)
    is_found |= reader.read_bytes(code.size()) == code;
  return is_found;
}

std::string_view find_public_key(std::string_view key_shares, bool& is_valid) {
  std::string_view public_key;
  for (FieldReader reader(key_shares, is_valid); !reader.is_at_end();) {
    const std::string_view group = reader.read_bytes(kX25519Group.size());
    const std::string_view share = reader.read_vector(2);
    if (group != kX25519Group) continue;
    is_valid &= public_key.empty() && share.size() == kPublicKeyBytes;
    public_key = share;
  }
  return public_key;
}

}  // namespace

std::expected<ClientHello, HelloRefusal> parse_client_hello(std::string_view body) {
  bool is_valid = true;
  FieldReader reader(body, is_valid);
  reader.read_bytes(kVersionAndRandomBytes);
  const std::string_view session_id = reader.read_vector(1);
  const bool has_suite = contains_code(reader.read_vector(2), kAes128GcmSuite, is_valid);
  const std::string_view compression_methods = reader.read_vector(1);
  const Extensions extensions = parse_extensions(reader.read_last_vector(2), is_valid);
  const bool has_version = contains_code(extensions.versions.value_or(""), kTls13Version, is_valid);
  const bool has_scheme =
      contains_code(extensions.signature_schemes.value_or(""), kEcdsaP256Scheme, is_valid);
  const bool has_group = contains_code(extensions.groups.value_or(""), kX25519Group, is_valid);
  const std::string_view public_key = find_public_key(extensions.key_shares.value_or(""), is_valid);

  const auto refuse = [](TlsAlert alert, const char* reason) {
    return std::unexpected(HelloRefusal{alert, reason});
  };
  if (!is_valid || session_id.size() > kMaxSessionIdBytes)
    return refuse(TlsAlert::kDecodeError, "the ClientHello is malformed");
  if (!has_version) return refuse(TlsAlert::kProtocolVersion, "the client does not offer TLS 1.3");
  if (compression_methods != std::string_view("\0", 1))
    return refuse(TlsAlert::kIllegalParameter, "the client offers compression");
  if (!has_suite)
    return refuse(TlsAlert::kHandshakeFailure, "the client does not offer TLS_AES_128_GCM_SHA256");
  if (!has_scheme)
    return refuse(TlsAlert::kHandshakeFailure, "the client does not offer ecdsa_secp256r1_sha256");
  if (!has_group) return refuse(TlsAlert::kHandshakeFailure, "the client does not offer X25519");
  return ClientHello{session_id, public_key};
}

}  // namespace cellfs::rpc
