// The server's handshake against OpenSSL's client, in memory.
#include "rpc/tls/server_handshake.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <map>

#include "auth/key.h"
#include "auth/openssl.h"
#include "rpc/tls/client_hello.h"
#include "rpc/tls/record_cipher.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;

const std::string kChangeCipherSpec = "\x14\3\3\0\1\1"s;

std::string make_record(std::string_view content, char type = SSL3_RT_HANDSHAKE) {
  return std::string{type, 3, 3, static_cast<char>(content.size() >> 8),
                     static_cast<char>(content.size())}
      .append(content);
}

std::string make_alert(TlsAlert alert) {
  return make_record(std::string{SSL3_AL_FATAL, static_cast<char>(alert)}, SSL3_RT_ALERT);
}

class OpenSslClient {
 public:
  explicit OpenSslClient(const auth::CertifiedKey& authority) {
    const auth::OpenSslPointer<X509, X509_free> certificate(
        auth::read_pem(PEM_read_bio_X509, auth::open_text(authority.certificate_pem)));
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context_.get()), certificate.get());
    SSL_CTX_set_keylog_callback(context_.get(), record_secret);
    SSL_set_verify(get_ssl(), SSL_VERIFY_PEER, nullptr);
    SSL_set1_groups_list(get_ssl(), "X25519");
    SSL_set_app_data(get_ssl(), this);
    SSL_set_bio(get_ssl(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(get_ssl());
  }

  // Returns the client's answer to `input`.
  std::string exchange_bytes(std::string_view input = "") const {
    BIO_write(SSL_get_rbio(get_ssl()), input.data(), input.size());
    SSL_do_handshake(get_ssl());
    ERR_clear_error();
    std::string output(BIO_ctrl_pending(SSL_get_wbio(get_ssl())), '\0');
    BIO_read(SSL_get_wbio(get_ssl()), output.data(), output.size());
    return output;
  }

  const TlsSecret& get_secret(const std::string& label) const { return secrets_.at(label); }
  SSL* get_ssl() const { return ssl_.get(); }

 private:
  static void record_secret(const SSL* ssl, const char* line) {
    const std::string text = line;
    auto& client = *static_cast<OpenSslClient*>(SSL_get_app_data(ssl));
    auto& secret = client.secrets_[text.substr(0, text.find(' '))].bytes;
    OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, line + text.rfind(' ') + 1, '\0');
  }

  auth::OpenSslPointer<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_client_method())};
  auth::OpenSslPointer<SSL, SSL_free> ssl_{SSL_new(context_.get())};
  std::map<std::string, TlsSecret> secrets_;
};

class ServerHandshakeTest : public ::testing::Test {
 protected:
  using Outcome = Result<std::optional<TlsHandshake::Secrets>>;

  // Passes `bytes` to the server, which answers into `answer_`.
  Outcome send_records(std::string_view bytes) {
    Buffer output;
    Outcome outcome;
    while (outcome && !*outcome && !bytes.empty()) {
      const std::string_view record = get_value(find_first_record(bytes));
      CHECK(!record.empty());
      outcome = server_->process_record(record, output);
      bytes.remove_prefix(record.size());
    }
    answer_ = output.get_view();
    return outcome;
  }

  // Returns the ClientHello of a new client, without its record's header, and resets the server.
  std::string start_handshake() {
    server_ = create_server_handshake(context_);
    return client_.emplace(authority_).exchange_bytes().substr(kRecordHeaderBytes);
  }

  // Runs a new handshake up to the client's Finished message, and returns that without protection.
  std::string obtain_finished() {
    EXPECT_OK(send_records(make_record(start_handshake())));
    const std::string record = client_->exchange_bytes(answer_).substr(kChangeCipherSpec.size());
    const TlsSecret& secret = client_->get_secret("CLIENT_HANDSHAKE_TRAFFIC_SECRET");
    client_cipher_.emplace(secret, secret);
    Buffer message;
    EXPECT_OK(client_cipher_->open_handshake_record(record, message));
    return std::string(message.get_view());
  }

  Outcome send_protected_message(std::string_view message) {
    Buffer record;
    client_cipher_->seal_handshake_records(message, record);
    return send_records(record.get_view());
  }

  void expect_client_secrets(const Outcome& outcome) const {
    ASSERT_TRUE(outcome && *outcome);
    ASSERT_EQ(SSL_is_init_finished(client_->get_ssl()), 1);
    const TlsHandshake::Secrets& secrets = **outcome;
    EXPECT_EQ(secrets.send.bytes, client_->get_secret("SERVER_TRAFFIC_SECRET_0").bytes);
    EXPECT_EQ(secrets.receive.bytes, client_->get_secret("CLIENT_TRAFFIC_SECRET_0").bytes);
    std::string binding(32, '\0');
    SSL_export_keying_material(client_->get_ssl(), reinterpret_cast<uint8_t*>(binding.data()),
                               binding.size(), kChannelBindingLabel.data(),
                               kChannelBindingLabel.size(), nullptr, 0, 0);
    EXPECT_EQ(secrets.channel_binding, binding);
  }

  const auth::CertifiedKey authority_ = get_value(auth::create_certificate_authority("test"));
  const auth::CertifiedKey certificate_ =
      get_value(auth::issue_server_certificate(authority_, "file-0"));
  const ServerTlsContext context_ = get_value(ServerTlsContext::create(certificate_));
  std::unique_ptr<TlsHandshake> server_ = create_server_handshake(context_);
  std::optional<OpenSslClient> client_;
  std::optional<RecordCipher> client_cipher_;
  std::string answer_;
};

TEST_F(ServerHandshakeTest, DerivesTheSecretsOfOpenSslWithAndWithoutMiddleboxCompatibility) {
  for (const bool is_compatible : {true, false}) {
    server_ = create_server_handshake(context_);
    client_.emplace(authority_);
    if (!is_compatible) SSL_clear_options(client_->get_ssl(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    ASSERT_OK(send_records(client_->exchange_bytes()));
    EXPECT_EQ(answer_.contains(kChangeCipherSpec), is_compatible);
    expect_client_secrets(send_records(client_->exchange_bytes(answer_)));
  }
}

TEST_F(ServerHandshakeTest, AsksOnceForAnX25519KeyShare) {
  SSL_set1_groups_list(client_.emplace(authority_).get_ssl(), "P-256:X25519");
  const std::string first_hello = client_->exchange_bytes();
  ASSERT_OK(send_records(first_hello));
  ASSERT_OK(send_records(client_->exchange_bytes(answer_)));
  expect_client_secrets(send_records(client_->exchange_bytes(answer_)));

  server_ = create_server_handshake(context_);
  ASSERT_OK(send_records(first_hello));
  EXPECT_FALSE(send_records(first_hello));
  EXPECT_EQ(answer_, make_alert(TlsAlert::kIllegalParameter));
}

TEST_F(ServerHandshakeTest, AcceptsMessagesInRecordsOfOneByte) {
  for (const char byte : start_handshake()) ASSERT_OK(send_records(make_record({&byte, 1})));
  expect_client_secrets(send_records(client_->exchange_bytes(answer_)));

  Outcome outcome;
  for (const char byte : obtain_finished()) {
    ASSERT_TRUE(outcome && !*outcome);
    outcome = send_protected_message({&byte, 1});
  }
  expect_client_secrets(outcome);
}

TEST_F(ServerHandshakeTest, RefusesARepeatedHandshakeBecauseItsRandomAndKeyShareAreNew) {
  const std::string hello = make_record(start_handshake());
  ASSERT_OK(send_records(hello));
  const std::string first_answer = answer_;
  server_ = create_server_handshake(context_);
  ASSERT_OK(send_records(hello));
  constexpr size_t kRandomOffset = kRecordHeaderBytes + 4 + 2;
  const size_t key_offset = get_value(find_first_record(answer_)).size() - 32;
  EXPECT_NE(answer_.substr(kRandomOffset, 32), first_answer.substr(kRandomOffset, 32));
  EXPECT_NE(answer_.substr(key_offset, 32), first_answer.substr(key_offset, 32));
  EXPECT_FALSE(send_records(client_->exchange_bytes(first_answer)));
}

TEST_F(ServerHandshakeTest, NeverCompletesIfAByteOfTheClientHelloHasChanged) {
  for (size_t index = 0, size = start_handshake().size(); index < size; ++index) {
    std::string hello = start_handshake();
    hello[index] ^= 1;
    Outcome outcome = send_records(make_record(hello));
    if (outcome) outcome = send_records(client_->exchange_bytes(answer_));
    EXPECT_FALSE(outcome && *outcome) << index;
    EXPECT_EQ(SSL_is_init_finished(client_->get_ssl()), 0) << index;
  }
}

TEST_F(ServerHandshakeTest, RefusesEveryTruncationOfAClientHello) {
  const std::string body = start_handshake().substr(4);
  ASSERT_TRUE(parse_client_hello(body));
  for (size_t size = 0; size < body.size(); ++size) {
    const auto hello = parse_client_hello(body.substr(0, size));
    ASSERT_FALSE(hello) << size;
    EXPECT_EQ(hello.error().alert, TlsAlert::kDecodeError) << size;
  }
  EXPECT_FALSE(parse_client_hello(body + '\0'));
}

TEST_F(ServerHandshakeTest, NamesTheAlgorithmThatAClientLacks) {
  const auto expect_refusal = [&](const auto& configure, TlsAlert alert, const char* text) {
    server_ = create_server_handshake(context_);
    ASSERT_EQ(configure(client_.emplace(authority_).get_ssl()), 1);
    const Outcome outcome = send_records(client_->exchange_bytes());
    ASSERT_FALSE(outcome);
    EXPECT_THAT(outcome.error().message, HasSubstr(text));
    EXPECT_EQ(answer_, make_alert(alert));
  };
  expect_refusal([](SSL* ssl) { return SSL_set_max_proto_version(ssl, TLS1_2_VERSION); },
                 TlsAlert::kProtocolVersion, "TLS 1.3");
  expect_refusal([](SSL* ssl) { return SSL_set_ciphersuites(ssl, "TLS_AES_256_GCM_SHA384"); },
                 TlsAlert::kHandshakeFailure, "TLS_AES_128_GCM_SHA256");
  expect_refusal([](SSL* ssl) { return SSL_set1_groups_list(ssl, "P-256"); },
                 TlsAlert::kHandshakeFailure, "X25519");
  expect_refusal([](SSL* ssl) { return SSL_set1_sigalgs_list(ssl, "ed25519"); },
                 TlsAlert::kHandshakeFailure, "ecdsa_secp256r1_sha256");
}

TEST_F(ServerHandshakeTest, RefusesAKeyShareThatFixesTheSharedSecret) {
  std::string hello = start_handshake();
  const std::string_view key = parse_client_hello(std::string_view(hello).substr(4))->public_key;
  std::fill_n(hello.begin() + (key.data() - hello.data()), key.size(), '\0');
  EXPECT_FALSE(send_records(make_record(hello)));
  EXPECT_EQ(answer_, make_alert(TlsAlert::kIllegalParameter));
}

TEST_F(ServerHandshakeTest, RefusesAnythingButOneClientHelloAtTheStart) {
  const std::string hello = start_handshake();
  for (const std::string& record :
       {make_record(""), make_record(hello + '\1'), make_record(hello, SSL3_RT_APPLICATION_DATA),
        make_record('\2' + hello.substr(1)), make_record("\1\0\x40\0"s), kChangeCipherSpec}) {
    server_ = create_server_handshake(context_);
    EXPECT_FALSE(send_records(record));
    EXPECT_EQ(answer_, make_alert(TlsAlert::kUnexpectedMessage));
  }
}

TEST_F(ServerHandshakeTest, RefusesAFinishedMessageWithAChangedOrAddedByte) {
  for (size_t index = 0, size = obtain_finished().size(); index < size; ++index) {
    std::string message = obtain_finished();
    message[index] ^= 1;
    EXPECT_FALSE(send_protected_message(message)) << index;
  }
  EXPECT_FALSE(send_protected_message(obtain_finished() + '\0'));
}

TEST_F(ServerHandshakeTest, RefusesAnythingButFinishedAfterItsAnswer) {
  EXPECT_FALSE(send_records(make_record(obtain_finished())));

  const std::string finished = obtain_finished();
  Buffer application_data;
  client_cipher_->seal_records(finished, application_data);
  EXPECT_FALSE(send_records(application_data.get_view()));

  obtain_finished();
  EXPECT_OK(send_records(kChangeCipherSpec));
  EXPECT_FALSE(send_records(kChangeCipherSpec));
}

TEST_F(ServerHandshakeTest, RefusesAKeyThatDoesNotSuitItsCertificateOrTheProtocol) {
  const auto get_message = [](const auth::CertifiedKey& certificate) {
    const auto context = ServerTlsContext::create(certificate);
    return context ? "" : context.error().message;
  };
  EXPECT_THAT(get_message({certificate_.certificate_pem, authority_.private_key_pem}),
              HasSubstr("does not match"));
  const auth::KeyPair pair = auth::generate_signing_key();
  const auto pem = get_value(auth::certify_server_key(authority_, "file-0", pair.public_key_pem));
  EXPECT_THAT(get_message({pem, pair.private_key_pem}), HasSubstr("P-256"));
}

}  // namespace
}  // namespace cellfs::rpc
