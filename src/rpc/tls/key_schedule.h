// The key derivation of TLS 1.3 (RFC 8446, section 7) for SHA-256.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace cellfs::rpc {

// 32 bytes of key material, which are erased on destruction.
struct TlsSecret {
  ~TlsSecret();

  std::string_view get_view() const {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  std::array<uint8_t, 32> bytes{};
};

// HMAC-SHA256. With a salt as `key`, it is also HKDF-Extract.
TlsSecret compute_hmac(const TlsSecret& key, std::string_view message);

// HKDF-Expand-Label, for a `label` without its prefix. Only the first `size` bytes are its output.
TlsSecret expand_label(const TlsSecret& secret, std::string_view label,
                       std::string_view context = {}, uint8_t size = sizeof(TlsSecret));

}  // namespace cellfs::rpc
