#include "rpc/tls/key_schedule.h"

#include <sodium.h>

#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace cellfs::rpc {

TlsSecret::~TlsSecret() { sodium_memzero(bytes.data(), bytes.size()); }

// OpenSSL 3.0 would look up the algorithm under a lock for each call.
TlsSecret compute_hmac(const TlsSecret& key, std::string_view message) {
  TlsSecret output;
  crypto_auth_hmacsha256(output.bytes.data(), get_bytes(message), message.size(), key.bytes.data());
  return output;
}

TlsSecret expand_label(const TlsSecret& secret, std::string_view label, std::string_view context,
                       uint8_t size) {
  constexpr std::string_view kLabelPrefix = "tls13 ";
  CHECK(size <= sizeof(TlsSecret));  // So that one block of HKDF-Expand suffices.
  std::string info{0, static_cast<char>(size),
                   static_cast<char>(kLabelPrefix.size() + label.size())};
  info.append(kLabelPrefix).append(label);
  info.append(1, static_cast<char>(context.size())).append(context);
  info.push_back(1);  // The block's number.
  return compute_hmac(secret, info);
}

}  // namespace cellfs::rpc
