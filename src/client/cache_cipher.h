// The key of the disk cache's private blocks. No I/O. See journal/cache-after-logout.md.
//
// The disk has only the key's difference from a hash of the user's token. So the key is lost with
// the token, however a login ends, and another token gives another key.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace cellfs::client {

// Thread-safe.
class CacheCipher {
 public:
  using Bytes = std::array<unsigned char, 16>;

  CacheCipher(const Bytes& wrapped_key, std::string_view token);

  // What gives this key together with `token`.
  Bytes wrap_key(std::string_view token) const;
  // Differs between keys, and is no secret.
  uint64_t get_key_id() const { return key_id_; }
  // Encrypts or decrypts, with AES in counter mode. Different data needs a different `nonce`.
  void transform_data(const Bytes& nonce, std::span<char> data) const;

 private:
  Bytes key_;
  uint64_t key_id_;
};

}  // namespace cellfs::client
