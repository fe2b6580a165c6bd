// Asymmetric keys and their PEM form. Thread-safe.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace cellfs::auth {

using Key = std::shared_ptr<EVP_PKEY>;

struct KeyPair {
  std::string private_key_pem;
  std::string public_key_pem;
};

KeyPair generate_signing_key();      // Ed25519, for tokens.
KeyPair generate_certificate_key();  // ECDSA P-256, which OpenSSL verifies faster.

std::string encode_public_key(const Key& key);
Result<Key> parse_private_key(std::string_view pem);
// Fails unless `pem` holds at least one key.
Result<std::vector<Key>> parse_public_keys(std::string_view pem);

}  // namespace cellfs::auth
