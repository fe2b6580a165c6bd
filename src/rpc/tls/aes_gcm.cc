// intel-ipsec-mb is 4 to 7 times as fast as OpenSSL 3.0 (journal/rpc-transport.md), but needs
// x86-64 with AES-NI, which the default CPU models of QEMU lack.
#include "rpc/tls/aes_gcm.h"

#include <openssl/evp.h>

#include "auth/openssl.h"
#include "base/prefetch.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace cellfs::rpc {

// The methods are those of AesGcm.
class AesGcm::Backend {
 public:
  virtual ~Backend() = default;
  virtual void set_key(const Key& key) = 0;
  virtual Tag encrypt(const Nonce& nonce, Bytes associated_data, std::span<uint8_t> data) = 0;
  virtual Tag encrypt_parts(const Nonce& nonce, Bytes associated_data,
                            std::span<const Bytes> plaintext, uint8_t* ciphertext) = 0;
  virtual bool decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext, Tag tag,
                       uint8_t* plaintext) = 0;
};

namespace {

using Bytes = AesGcm::Bytes;
using Nonce = AesGcm::Nonce;
using Tag = AesGcm::Tag;

class OpenSslBackend final : public AesGcm::Backend {
 public:
  void set_key(const AesGcm::Key& key) override {
    CHECK(EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr, 1, nullptr) ==
          1);
  }

  Tag encrypt(const Nonce& nonce, Bytes associated_data, std::span<uint8_t> data) override {
    return encrypt_parts(nonce, associated_data, std::array{Bytes(data)}, data.data());
  }

  Tag encrypt_parts(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> plaintext,
                    uint8_t* ciphertext) override {
    transform_message(true, nonce, associated_data, plaintext, ciphertext);
    CHECK(finish_message());
    Tag tag;
    CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
    return tag;
  }

  bool decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext, Tag tag,
               uint8_t* plaintext) override {
    transform_message(false, nonce, associated_data, std::array{ciphertext}, plaintext);
    CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1);
    return finish_message();
  }

 private:
  // Processes a message up to its tag.
  void transform_message(bool is_encrypting, const Nonce& nonce, Bytes associated_data,
                         std::span<const Bytes> input, uint8_t* output) const {
    int size = 0;
    CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), is_encrypting,
                             nullptr) == 1);
    CHECK(EVP_CipherUpdate(context_.get(), nullptr, &size, associated_data.data(),
                           associated_data.size()) == 1);
    for (const Bytes part : input) {
      CHECK(EVP_CipherUpdate(context_.get(), output, &size, part.data(), part.size()) == 1);
      output += size;
    }
  }

  bool finish_message() const {
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
  }

  auth::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#ifdef __x86_64__

// The table of functions for this CPU. The GCM functions keep no state in it.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    CHECK(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    CHECK(imb_get_errno(created) == 0);
    return created;
  }();
  return manager;
}

class IpsecBackend final : public AesGcm::Backend {
 public:
  // The features of IMB_CPUFLAGS_SSE, which is the library's minimum.
  static bool is_supported() {
    return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
           __builtin_cpu_supports("sse4.2");
  }

  ~IpsecBackend() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void set_key(const AesGcm::Key& key) override {
    IMB_AES128_GCM_PRE(get_manager(), key.data(), &key_);
  }

  Tag encrypt(const Nonce& nonce, Bytes associated_data, std::span<uint8_t> data) override {
    gcm_context_data context;
    Tag tag;
    IMB_AES128_GCM_ENC(get_manager(), &key_, &context, data.data(), data.data(), data.size(),
                       nonce.data(), associated_data.data(), associated_data.size(), tag.data(),
                       tag.size());
    return tag;
  }

  Tag encrypt_parts(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> plaintext,
                    uint8_t* ciphertext) override {
    gcm_context_data context;
    IMB_AES128_GCM_INIT(get_manager(), &key_, &context, nonce.data(), associated_data.data(),
                        associated_data.size());
    for (const Bytes part : plaintext) {
      IMB_AES128_GCM_ENC_UPDATE(get_manager(), &key_, &context, ciphertext, part.data(),
                                part.size());
      ciphertext += part.size();
    }
    Tag tag;
    IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &key_, &context, tag.data(), tag.size());
    return tag;
  }

  bool decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext, Tag tag,
               uint8_t* plaintext) override {
    gcm_context_data context;
    Tag expected_tag;
    IMB_AES128_GCM_DEC(get_manager(), &key_, &context, plaintext, ciphertext.data(),
                       ciphertext.size(), nonce.data(), associated_data.data(),
                       associated_data.size(), expected_tag.data(), expected_tag.size());
    return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
};

#endif

std::unique_ptr<AesGcm::Backend> create_fastest_backend() {
#ifdef __x86_64__
  if (IpsecBackend::is_supported()) return std::make_unique<IpsecBackend>();
#endif
  return std::make_unique<OpenSslBackend>();
}

}  // namespace

AesGcm::AesGcm(Library library)
    : backend_(library == Library::kFastest ? create_fastest_backend()
                                            : std::make_unique<OpenSslBackend>()) {}
AesGcm::~AesGcm() = default;

void AesGcm::set_key(const Key& key) { backend_->set_key(key); }

void AesGcm::prefetch_key() const {
  // The size of intel-ipsec-mb's key schedule. A virtual call would itself wait for the memory.
  constexpr size_t kBackendBytes = 1088;
  prefetch_memory(backend_.get(), kBackendBytes);
}

AesGcm::Tag AesGcm::encrypt(const Nonce& nonce, Bytes associated_data, std::span<uint8_t> data) {
  return backend_->encrypt(nonce, associated_data, data);
}

AesGcm::Tag AesGcm::encrypt_parts(const Nonce& nonce, Bytes associated_data,
                                  std::span<const Bytes> plaintext, uint8_t* ciphertext) {
  return backend_->encrypt_parts(nonce, associated_data, plaintext, ciphertext);
}

bool AesGcm::decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext, Tag tag,
                     uint8_t* plaintext) {
  return backend_->decrypt(nonce, associated_data, ciphertext, tag, plaintext);
}

}  // namespace cellfs::rpc
