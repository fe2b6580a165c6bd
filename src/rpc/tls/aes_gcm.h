#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

namespace cellfs::rpc {

// AES-128-GCM with one key. Not thread-safe.
class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;
  using Bytes = std::span<const uint8_t>;

  enum class Library {
    kFastest,  // intel-ipsec-mb on an x86-64 CPU with AES-NI, and otherwise OpenSSL.
    kOpenSsl,
  };
  class Backend;

  explicit AesGcm(Library library = Library::kFastest);
  ~AesGcm();

  void set_key(const Key& key);
  void prefetch_key() const;
  // Encrypts `data` in place.
  Tag encrypt(const Nonce& nonce, Bytes associated_data, std::span<uint8_t> data);
  // Encrypts the concatenation of `plaintext` into `ciphertext`.
  Tag encrypt_parts(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> plaintext,
                    uint8_t* ciphertext);
  // Returns false if `tag` does not match. `plaintext` is then meaningless.
  [[nodiscard]] bool decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext, Tag tag,
                             uint8_t* plaintext);

 private:
  std::unique_ptr<Backend> backend_;
};

}  // namespace cellfs::rpc
