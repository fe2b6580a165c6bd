#include "fileserver/calls/listing_cursor.h"

#include <sodium.h>

#include <array>

#include "base/limits.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr size_t kCursorBytes = kNonceBytes + crypto_secretbox_MACBYTES + kMaxNameBytes;

const unsigned char* get_key() {
  static const auto key = [] {
    CHECK(sodium_init() >= 0);
    std::array<unsigned char, crypto_secretbox_KEYBYTES> bytes{};
    crypto_secretbox_keygen(bytes.data());
    return bytes;
  }();
  return key.data();
}

}  // namespace

std::string encrypt_cursor(std::string name) {
  const unsigned char* key = get_key();
  name.resize(kMaxNameBytes);
  std::string cursor(kCursorBytes, '\0');
  auto* nonce = reinterpret_cast<unsigned char*>(cursor.data());
  randombytes_buf(nonce, kNonceBytes);
  crypto_secretbox_easy(nonce + kNonceBytes, reinterpret_cast<const unsigned char*>(name.data()),
                        name.size(), nonce, key);
  return cursor;
}

Result<std::string> decrypt_cursor(std::string_view cursor) {
  if (cursor.empty()) return "";
  std::string name(kMaxNameBytes, '\0');
  const auto* nonce = reinterpret_cast<const unsigned char*>(cursor.data());
  if (cursor.size() != kCursorBytes ||
      crypto_secretbox_open_easy(reinterpret_cast<unsigned char*>(name.data()), nonce + kNonceBytes,
                                 kCursorBytes - kNonceBytes, nonce, get_key()) != 0) {
    return make_error(ErrorCode::kConflict,
                      "the listing's cursor is invalid, as after a restart of the server");
  }
  return name.substr(0, name.find('\0'));
}

}  // namespace cellfs::fileserver
