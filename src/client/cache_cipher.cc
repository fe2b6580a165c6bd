#include "client/cache_cipher.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <cstring>
#include <string>

#include "auth/openssl.h"
#include "base/bytes.h"

namespace cellfs::client {
namespace {

// `purpose` separates it from the other hashes of `secret`.
template <typename Value>
Value hash_secret(std::string_view purpose, std::string_view secret) {
  const std::string text = std::string(purpose).append(secret);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CHECK(SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data()));
  Value value{};
  std::memcpy(&value, digest.data(), sizeof(value));
  return value;
}

CacheCipher::Bytes apply_token(CacheCipher::Bytes key, std::string_view token) {
  const auto mask = hash_secret<CacheCipher::Bytes>("cellfs cache key:", token);
  for (size_t index = 0; index < key.size(); ++index) key[index] ^= mask[index];
  return key;
}

}  // namespace

CacheCipher::CacheCipher(const Bytes& wrapped_key, std::string_view token)
    : key_(apply_token(wrapped_key, token)),
      key_id_(hash_secret<uint64_t>("cellfs cache key ID:", as_bytes(key_))) {}

CacheCipher::Bytes CacheCipher::wrap_key(std::string_view token) const {
  return apply_token(key_, token);
}

void CacheCipher::transform_data(const Bytes& nonce, std::span<char> data) const {
  const auth::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  auto* const bytes = reinterpret_cast<unsigned char*>(data.data());
  int length = static_cast<int>(data.size());
  CHECK(EVP_EncryptInit(context.get(), EVP_aes_128_ctr(), key_.data(), nonce.data()) == 1 &&
        EVP_EncryptUpdate(context.get(), bytes, &length, bytes, length) == 1);
}

}  // namespace cellfs::client
