#include "auth/key.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include "auth/openssl.h"

namespace cellfs::auth {
namespace {

KeyPair encode_key_pair(EVP_PKEY* generated_key) {
  CHECK(generated_key != nullptr);
  const Key key(generated_key, EVP_PKEY_free);
  return {capture_text([&](BIO* bio) {
            return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          }),
          encode_public_key(key)};
}

}  // namespace

KeyPair generate_signing_key() {
  return encode_key_pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
}

KeyPair generate_certificate_key() {
  return encode_key_pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
}

std::string encode_public_key(const Key& key) {
  return capture_text([&](BIO* bio) { return PEM_write_bio_PUBKEY(bio, key.get()); });
}

Result<Key> parse_private_key(std::string_view pem) {
  Key key(read_pem(PEM_read_bio_PrivateKey, open_text(pem)), EVP_PKEY_free);
  ERR_clear_error();
  if (!key) return make_error(ErrorCode::kInvalidArgument, "expected a private key in PEM format");
  return key;
}

Result<std::vector<Key>> parse_public_keys(std::string_view pem) {
  const Bio bio = open_text(pem);
  std::vector<Key> keys;
  while (EVP_PKEY* key = read_pem(PEM_read_bio_PUBKEY, bio)) {
    keys.emplace_back(key, EVP_PKEY_free);
  }
  ERR_clear_error();
  if (keys.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a public key in PEM format");
  }
  return keys;
}

}  // namespace cellfs::auth
