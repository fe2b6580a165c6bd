// intel-ipsec-mb is 4 to 7 times as fast as OpenSSL 3.0 (journal/rpc-transport.md), but exists only
// for x86-64.
#include "rpc/aes_gcm.h"

#include <openssl/evp.h>

#include "auth/openssl.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace cellfs::rpc {

#ifdef __x86_64__

namespace {

// The table of functions for this CPU. The GCM functions keep no state in it.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    CHECK(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    CHECK(imb_get_errno(created) == 0 && "the CPU must support AES-NI");
    return created;
  }();
  return manager;
}

}  // namespace

struct AesGcm::State {
  ~State() { OPENSSL_cleanse(&key, sizeof(key)); }

  alignas(64) gcm_key_data key;
};

void AesGcm::set_key(const Key& key) {
  IMB_AES128_GCM_PRE(get_manager(), key.data(), &state_->key);
}

AesGcm::Tag AesGcm::encrypt(const Nonce& nonce, Bytes associated_data, std::span<uint8_t> data) {
  gcm_context_data context;
  Tag tag;
  IMB_AES128_GCM_ENC(get_manager(), &state_->key, &context, data.data(), data.data(), data.size(),
                     nonce.data(), associated_data.data(), associated_data.size(), tag.data(),
                     tag.size());
  return tag;
}

bool AesGcm::decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext, Tag tag,
                     uint8_t* plaintext) {
  gcm_context_data context;
  Tag expected_tag;
  IMB_AES128_GCM_DEC(get_manager(), &state_->key, &context, plaintext, ciphertext.data(),
                     ciphertext.size(), nonce.data(), associated_data.data(),
                     associated_data.size(), expected_tag.data(), expected_tag.size());
  return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
}

#else

struct AesGcm::State {
  // Processes a message up to its tag.
  void transform_message(bool is_encrypting, const Nonce& nonce, Bytes associated_data, Bytes input,
                         uint8_t* output) const {
    int size = 0;
    CHECK(EVP_CipherInit_ex2(context.get(), nullptr, nullptr, nonce.data(), is_encrypting,
                             nullptr) == 1);
    CHECK(EVP_CipherUpdate(context.get(), nullptr, &size, associated_data.data(),
                           associated_data.size()) == 1);
    CHECK(EVP_CipherUpdate(context.get(), output, &size, input.data(), input.size()) == 1);
  }

  bool finish_message() const {
    int size = 0;
    return EVP_CipherFinal_ex(context.get(), nullptr, &size) == 1;
  }

  auth::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
};

void AesGcm::set_key(const Key& key) {
  CHECK(EVP_CipherInit_ex2(state_->context.get(), EVP_aes_128_gcm(), key.data(), nullptr, 1,
                           nullptr) == 1);
}

AesGcm::Tag AesGcm::encrypt(const Nonce& nonce, Bytes associated_data, std::span<uint8_t> data) {
  state_->transform_message(true, nonce, associated_data, data, data.data());
  CHECK(state_->finish_message());
  Tag tag;
  CHECK(EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) ==
        1);
  return tag;
}

bool AesGcm::decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext, Tag tag,
                     uint8_t* plaintext) {
  state_->transform_message(false, nonce, associated_data, ciphertext, plaintext);
  CHECK(EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) ==
        1);
  return state_->finish_message();
}

#endif

AesGcm::AesGcm() : state_(std::make_unique<State>()) {}
AesGcm::~AesGcm() = default;

}  // namespace cellfs::rpc
