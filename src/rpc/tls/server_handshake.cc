#include "rpc/tls/server_handshake.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <sodium.h>

#include "auth/key.h"
#include "auth/openssl.h"
#include "base/bytes.h"
#include "rpc/tls/client_hello.h"
#include "rpc/tls/record_cipher.h"

namespace cellfs::rpc {
namespace {

using namespace std::string_view_literals;
using SigningContext = auth::OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;

constexpr size_t kMessageHeaderBytes = 4;
constexpr size_t kMaxClientMessageBytes = kMaxRecordContentBytes;
constexpr std::string_view kLegacyVersion = "\3\3";
// Has no effect in TLS 1.3, but middleboxes expect it.
constexpr std::string_view kChangeCipherSpecRecord = "\x14\3\3\0\1\1"sv;

template <typename... Parts>
std::string concatenate(const Parts&... parts) {
  std::string bytes;
  ((bytes += parts), ...);
  return bytes;
}

std::string encode_integer(size_t value, size_t size) {
  std::string bytes(size, '\0');
  for (; size > 0; value >>= 8) bytes[--size] = static_cast<char>(value);
  CHECK(value == 0);
  return bytes;
}

std::string encode_vector(size_t length_size, std::string_view bytes) {
  return encode_integer(bytes.size(), length_size).append(bytes);
}

std::string encode_message(char type, std::string_view body) {
  return type + encode_vector(3, body);
}

std::string encode_extension(uint16_t type, std::string_view data) {
  return encode_integer(type, 2) + encode_vector(2, data);
}

std::string encode_plaintext_record(char type, std::string_view content) {
  return concatenate(type, kLegacyVersion, encode_vector(2, content));
}

std::string encode_server_hello(std::string_view random, std::string_view session_id,
                                std::string_view key_share) {
  const std::string extensions = encode_extension(TLSEXT_TYPE_supported_versions, kTls13Version) +
                                 encode_extension(TLSEXT_TYPE_key_share, key_share);
  constexpr char kNoCompression = 0;
  return encode_message(SSL3_MT_SERVER_HELLO,
                        concatenate(kLegacyVersion, random, encode_vector(1, session_id),
                                    kAes128GcmSuite, kNoCompression, encode_vector(2, extensions)));
}

std::string compute_hash(std::string_view bytes) {
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash;
  crypto_hash_sha256(hash.data(), get_bytes(bytes), bytes.size());
  return std::string(as_bytes(hash));
}

// The running hash of a handshake's messages.
class Transcript {
 public:
  Transcript() { crypto_hash_sha256_init(&state_); }

  void add_message(std::string_view message) {
    crypto_hash_sha256_update(&state_, get_bytes(message), message.size());
  }

  std::string get_hash() const {
    crypto_hash_sha256_state state = state_;
    std::array<uint8_t, crypto_hash_sha256_BYTES> hash;
    crypto_hash_sha256_final(&state, hash.data());
    return std::string(as_bytes(hash));
  }

 private:
  crypto_hash_sha256_state state_;
};

std::string encode_certificate_verify(const EVP_PKEY_CTX& signer, const Transcript& transcript) {
  const std::string hash = compute_hash(concatenate(
      std::string(64, ' '), "TLS 1.3, server CertificateVerify\0"sv, transcript.get_hash()));
  constexpr size_t kMaxSignatureBytes = 72;
  std::array<uint8_t, kMaxSignatureBytes> signature{};
  size_t size = signature.size();
  const SigningContext context(EVP_PKEY_CTX_dup(&signer));
  CHECK(EVP_PKEY_sign(context.get(), signature.data(), &size, get_bytes(hash), hash.size()) == 1);
  return encode_message(
      SSL3_MT_CERTIFICATE_VERIFY,
      concatenate(kEcdsaP256Scheme, encode_vector(2, as_bytes(signature).substr(0, size))));
}

std::string encode_finished(const TlsSecret& traffic_secret, std::string_view transcript_hash) {
  return encode_message(
      SSL3_MT_FINISHED,
      compute_hmac(expand_label(traffic_secret, "finished"), transcript_hash).get_view());
}

// The step from the early secret to the handshake secret, and from that to the master secret.
TlsSecret derive_next_secret(const TlsSecret& secret, const TlsSecret& input) {
  return compute_hmac(expand_label(secret, "derived", compute_hash("")), input.get_view());
}

std::string export_channel_binding(const TlsSecret& exporter_secret) {
  const std::string empty_hash = compute_hash("");
  const TlsSecret secret = expand_label(exporter_secret, kChannelBindingLabel, empty_hash);
  return std::string(expand_label(secret, "exporter", empty_hash).get_view());
}

class ServerHandshake final : public TlsHandshake {
 public:
  explicit ServerHandshake(const ServerTlsContext& context) : context_(context) {}

  Result<std::optional<Secrets>> process_record(std::string_view record, Buffer& output) override {
    if (record.empty()) return std::nullopt;
    // A client may send one before each message but its first.
    if (std::exchange(allows_change_cipher_spec_, false) && record == kChangeCipherSpecRecord)
      return std::nullopt;
    if (cipher_) return process_finished_record(record);
    const std::expected<void, HelloRefusal> result = process_hello_record(record, output);
    if (result) return std::nullopt;
    const auto [alert, reason] = result.error();
    output.append(encode_plaintext_record(SSL3_RT_ALERT,
                                          std::string{SSL3_AL_FATAL, static_cast<char>(alert)}));
    return make_handshake_error(reason);
  }

 private:
  static std::unexpected<Error> make_handshake_error(std::string_view reason) {
    return make_error(ErrorCode::kUnavailable, "TLS handshake failed: {}", reason);
  }

  std::expected<void, HelloRefusal> process_hello_record(std::string_view record, Buffer& output) {
    const auto unexpected_message = std::unexpected(
        HelloRefusal{TlsAlert::kUnexpectedMessage, "expected one ClientHello of at most 16 KiB"});
    if (record[0] != SSL3_RT_HANDSHAKE || record.size() == kRecordHeaderBytes)
      return unexpected_message;
    input_.append(record.substr(kRecordHeaderBytes));
    if (input_.get_size() < kMessageHeaderBytes) return {};
    const std::string_view message = input_.get_view();
    const uint8_t* header = get_bytes(message);
    const size_t size = kMessageHeaderBytes + (header[1] << 16 | header[2] << 8 | header[3]);
    if (header[0] != SSL3_MT_CLIENT_HELLO || size > kMaxClientMessageBytes || message.size() > size)
      return unexpected_message;
    if (message.size() < size) return {};
    return answer_hello(std::exchange(input_, {}).get_view(), output);
  }

  std::expected<void, HelloRefusal> answer_hello(std::string_view message, Buffer& output) {
    const auto hello = parse_client_hello(message.substr(kMessageHeaderBytes));
    if (!hello) return std::unexpected(hello.error());
    if (hello->public_key.empty()) return request_key_share(message, hello->session_id, output);
    TlsSecret private_key;
    TlsSecret shared_secret;
    randombytes_buf(private_key.bytes.data(), private_key.bytes.size());
    if (crypto_scalarmult_curve25519(shared_secret.bytes.data(), private_key.bytes.data(),
                                     get_bytes(hello->public_key)) != 0) {
      return std::unexpected(
          HelloRefusal{TlsAlert::kIllegalParameter, "the client's key share has a small order"});
    }
    std::array<uint8_t, crypto_scalarmult_curve25519_BYTES> public_key;
    CHECK(crypto_scalarmult_curve25519_base(public_key.data(), private_key.bytes.data()) == 0);

    std::array<uint8_t, SSL3_RANDOM_SIZE> random;
    randombytes_buf(random.data(), random.size());
    transcript_.add_message(message);
    send_server_hello(as_bytes(random), hello->session_id,
                      concatenate(kX25519Group, encode_vector(2, as_bytes(public_key))), output);
    send_encrypted_messages(shared_secret, output);
    return {};
  }

  // Sends a HelloRetryRequest, to a client that prefers another group.
  std::expected<void, HelloRefusal> request_key_share(std::string_view hello,
                                                      std::string_view session_id, Buffer& output) {
    if (has_sent_hello_) {
      return std::unexpected(HelloRefusal{TlsAlert::kIllegalParameter,
                                          "the second ClientHello has no X25519 key share"});
    }
    transcript_.add_message(
        encode_message(static_cast<char>(SSL3_MT_MESSAGE_HASH), compute_hash(hello)));
    send_server_hello(compute_hash("HelloRetryRequest"), session_id, kX25519Group, output);
    return {};
  }

  void send_server_hello(std::string_view random, std::string_view session_id,
                         std::string_view key_share, Buffer& output) {
    const std::string message = encode_server_hello(random, session_id, key_share);
    transcript_.add_message(message);
    output.append(encode_plaintext_record(SSL3_RT_HANDSHAKE, message));
    if (!std::exchange(has_sent_hello_, true) && !session_id.empty())
      output.append(kChangeCipherSpecRecord);
    allows_change_cipher_spec_ = true;
  }

  void send_encrypted_messages(const TlsSecret& shared_secret, Buffer& output) {
    const TlsSecret zeros;
    const TlsSecret early_secret = compute_hmac(zeros, zeros.get_view());
    const TlsSecret handshake_secret = derive_next_secret(early_secret, shared_secret);
    const std::string hello_hash = transcript_.get_hash();
    const TlsSecret server_secret = expand_label(handshake_secret, "s hs traffic", hello_hash);
    const TlsSecret client_secret = expand_label(handshake_secret, "c hs traffic", hello_hash);

    std::string messages;
    const auto add_message = [&](std::string_view message) {
      transcript_.add_message(message);
      messages += message;
    };
    add_message(encode_message(SSL3_MT_ENCRYPTED_EXTENSIONS, encode_vector(2, "")));
    add_message(context_.certificate_message);
    add_message(encode_certificate_verify(*context_.signer, transcript_));
    add_message(encode_finished(server_secret, transcript_.get_hash()));
    cipher_.emplace(server_secret, client_secret);
    cipher_->seal_handshake_records(messages, output);

    const std::string final_hash = transcript_.get_hash();
    expected_finished_ = encode_finished(client_secret, final_hash);
    const TlsSecret master_secret = derive_next_secret(handshake_secret, zeros);
    secrets_ = {expand_label(master_secret, "s ap traffic", final_hash),
                expand_label(master_secret, "c ap traffic", final_hash),
                export_channel_binding(expand_label(master_secret, "exp master", final_hash))};
  }

  Result<std::optional<Secrets>> process_finished_record(std::string_view record) {
    if (const Result<> result = cipher_->open_handshake_record(record, input_); !result)
      return make_handshake_error(result.error().message);
    if (input_.get_size() < expected_finished_.size()) return std::nullopt;
    if (input_.get_size() > expected_finished_.size() ||
        sodium_memcmp(input_.get_data(), expected_finished_.data(), input_.get_size()) != 0)
      return make_handshake_error("the client's Finished message is wrong");
    return std::move(secrets_);
  }

  const ServerTlsContext& context_;
  Buffer input_;  // The received part of the client's next message.
  Transcript transcript_;
  bool has_sent_hello_ = false;
  bool allows_change_cipher_spec_ = false;
  // These three are set by the key exchange.
  std::optional<RecordCipher> cipher_;
  std::string expected_finished_;
  Secrets secrets_;
};

bool is_p256_key(const auth::Key& key) {
  std::array<char, 64> group{};
  return EVP_PKEY_get_group_name(key.get(), group.data(), group.size(), nullptr) == 1 &&
         std::string_view(group.data()) == SN_X9_62_prime256v1;
}

}  // namespace

Result<ServerTlsContext> ServerTlsContext::create(const auth::CertifiedKey& certificate) {
  CHECK(sodium_init() >= 0);
  const auth::OpenSslPointer<X509, X509_free> x509(
      auth::read_pem(PEM_read_bio_X509, auth::open_text(certificate.certificate_pem)));
  ERR_clear_error();
  if (!x509) return make_error(ErrorCode::kInvalidArgument, "no PEM certificate");
  TRY_ASSIGN(const auth::Key key, auth::parse_private_key(certificate.private_key_pem));
  const bool is_key_certified = X509_check_private_key(x509.get(), key.get()) == 1;
  ERR_clear_error();
  if (!is_key_certified) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the server's private key does not match its certificate");
  }
  if (!is_p256_key(key)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the server's private key is not an ECDSA P-256 key: run `cellfs server renew`");
  }
  SigningContext signer(EVP_PKEY_CTX_new(key.get(), nullptr));
  CHECK(EVP_PKEY_sign_init(signer.get()) == 1);

  const std::string der =
      auth::capture_text([&](BIO* bio) { return i2d_X509_bio(bio, x509.get()); });
  // The request's context and the entry's extensions are empty.
  const std::string entry = encode_vector(3, der) + encode_vector(2, "");
  return ServerTlsContext{
      encode_message(SSL3_MT_CERTIFICATE, encode_vector(1, "") + encode_vector(3, entry)),
      std::move(signer)};
}

std::unique_ptr<TlsHandshake> create_server_handshake(const ServerTlsContext& context) {
  return std::make_unique<ServerHandshake>(context);
}

}  // namespace cellfs::rpc
