#include "rpc/tls/client_handshake.h"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <sys/stat.h>

#include <openssl/x509v3.h>
#include <thread>

#include <cstring>
#include <vector>

#include "auth/openssl.h"
#include "rpc/client/channel.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kAuthorityReadInterval = 1s;

dev_t get_device(const Path& path) {
  struct stat status = {};
  return stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
}

// The file can be on a file system that hangs. The result is empty if a mount has covered it, and
// invalid at the user's limit of threads.
std::future<std::string> start_authority_read(const Path& path, dev_t device) try {
  std::packaged_task read_pem([path, device] {
    return get_device(path) == device ? read_file(path).value_or("") : std::string();
  });
  std::future<std::string> pem = read_pem.get_future();
  std::thread(std::move(read_pem)).detach();
  return pem;
} catch (const std::system_error&) {
  return {};
}
constexpr unsigned kClientDigestsExtension = 0xff43;  // From the range for private use.

using Certificate = auth::OpenSslPointer<X509, X509_free>;

// What OpenSSL's callbacks read and write.
struct HandshakeState {
  ClientDigests digests;
  TlsHandshake::Secrets secrets;
  size_t secret_count = 0;
};

HandshakeState& get_state(const SSL* ssl) {
  return *static_cast<HandshakeState*>(SSL_get_app_data(ssl));
}

// OpenSSL 3.0 reveals traffic secrets only as key log lines: "LABEL CLIENT_RANDOM SECRET".
void capture_secret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool is_from_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_from_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  HandshakeState& state = get_state(ssl);
  auto& secret = (is_from_server ? state.secrets.receive : state.secrets.send).bytes;
  size_t size = 0;
  CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, line + text.rfind(' ') + 1,
                              '\0') == 1);
  CHECK(size == secret.size());
  ++state.secret_count;
}

int add_client_digests(SSL* ssl, unsigned, unsigned, const unsigned char** data, size_t* size,
                       X509*, size_t, int*, void*) {
  *data = reinterpret_cast<const unsigned char*>(&get_state(ssl).digests);
  *size = sizeof(ClientDigests);
  return 1;
}

// RecordCipher implements only this version and cipher suite.
std::shared_ptr<SSL_CTX> create_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_client_method());
  CHECK(context != nullptr);
  CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  CHECK(SSL_CTX_add_custom_ext(context, kClientDigestsExtension, SSL_EXT_CLIENT_HELLO,
                               add_client_digests, nullptr, nullptr, nullptr, nullptr) == 1);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_keylog_callback(context, capture_secret);
  return {context, SSL_CTX_free};
}

Result<std::vector<Certificate>> parse_certificates(std::string_view pem) {
  const auth::Bio input = auth::open_text(pem);
  std::vector<Certificate> certificates;
  while (X509* certificate = auth::read_pem(PEM_read_bio_X509, input)) {
    certificates.emplace_back(certificate);
  }
  ERR_clear_error();
  if (certificates.empty()) return make_error(ErrorCode::kInvalidArgument, "no PEM certificate");
  return certificates;
}

Digest compute_digest(std::string_view text) {
  std::array<Digest, SHA256_DIGEST_LENGTH / sizeof(Digest)> output{};
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(),
         reinterpret_cast<uint8_t*>(output.data()));
  return output[0];
}

std::unexpected<Error> make_handshake_error(const SSL* ssl) {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_GET_REASON(code) == SSL_R_TLSV1_ALERT_ACCESS_DENIED) {
    return make_error(ErrorCode::kBusy,
                      "server busy: it accepts no further connection of this session or token now");
  }
  const auto verification = SSL_get_verify_result(ssl);
  const char* reason = verification != X509_V_OK ? X509_verify_cert_error_string(verification)
                                                 : ERR_reason_error_string(code);
  return make_error(ErrorCode::kUnavailable, "TLS handshake failed: {}",
                    reason != nullptr ? reason : "closed by the peer");
}

class ClientHandshake final : public TlsHandshake {
 public:
  ClientHandshake(const ClientTlsContext& context, const std::string& server_name,
                  const ClientDigests& digests)
      : state_{.digests = digests}, ssl_(SSL_new(context.get_handle().get())) {
    CHECK(ssl_ != nullptr);
    SSL_set_app_data(ssl_.get(), &state_);
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(ssl_.get());
    X509_VERIFY_PARAM* parameters = SSL_get0_param(ssl_.get());
    X509_VERIFY_PARAM_set_hostflags(
        parameters, X509_CHECK_FLAG_NO_WILDCARDS | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
    // OpenSSL skips the check for an empty or invalid name, and lets a leading dot match every
    // subdomain. Those get a name that matches nothing.
    if (server_name.empty() || server_name.starts_with('.') ||
        X509_VERIFY_PARAM_set1_host(parameters, server_name.data(), server_name.size()) != 1) {
      CHECK(X509_VERIFY_PARAM_set1_host(parameters, "invalid server name", 0) == 1);
    }
  }

  Result<std::optional<Secrets>> process_record(std::string_view record, Buffer& output) override {
    SSL* ssl = ssl_.get();
    BIO_write(SSL_get_rbio(ssl), record.data(), record.size());
    ERR_clear_error();
    const int status = SSL_get_error(ssl, SSL_do_handshake(ssl));
    if (const size_t size = BIO_ctrl_pending(SSL_get_wbio(ssl)); size > 0) {
      BIO_read(SSL_get_wbio(ssl), output.extend(size), size);
    }
    if (status == SSL_ERROR_WANT_READ) return std::nullopt;
    if (status != SSL_ERROR_NONE) return make_handshake_error(ssl);
    CHECK(state_.secret_count == 2);
    state_.secrets.channel_binding = export_channel_binding();
    return std::move(state_.secrets);
  }

 private:
  std::string export_channel_binding() const {
    std::string binding(32, '\0');
    CHECK(SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(binding.data()),
                                     binding.size(), kChannelBindingLabel.data(),
                                     kChannelBindingLabel.size(), nullptr, 0, 0) == 1);
    return binding;
  }

  HandshakeState state_;
  auth::OpenSslPointer<SSL, SSL_free> ssl_;
};

}  // namespace

Result<std::shared_ptr<ClientTlsContext>> create_client_tls_context(
    std::string_view authority_pem) {
  TRY_ASSIGN(const auto authorities, parse_certificates(authority_pem));
  auto context = create_context();
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  for (const Certificate& authority : authorities) {
    CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1);
  }
  return std::make_shared<ClientTlsContext>(std::move(context), authority_pem);
}

void ClientTlsContext::follow_authority_file(Path path) {
  const std::lock_guard lock(mutex_);
  authority_device_ = get_device(path);
  authority_file_ = std::move(path);
  next_read_time_ = Clock::now() + kAuthorityReadInterval;
}

std::shared_ptr<SSL_CTX> ClientTlsContext::get_handle() const {
  const std::lock_guard lock(mutex_);
  if (pending_pem_.valid()) {
    if (pending_pem_.wait_for(0s) != std::future_status::ready) return handle_;
    // A missing or half-written file leaves the known certificates in use.
    if (const std::string pem = pending_pem_.get(); pem != authority_pem_) {
      if (const auto context = create_client_tls_context(pem)) {
        handle_ = (*context)->handle_;
        authority_pem_ = pem;
      }
    }
  }
  if (!authority_file_.empty() && Clock::now() >= next_read_time_) {
    next_read_time_ = Clock::now() + kAuthorityReadInterval;
    pending_pem_ = start_authority_read(authority_file_, authority_device_);
  }
  return handle_;
}

ClientDigests ClientDigests::compute(PrincipalId user, SessionId session, std::string_view token) {
  const auto name = fmt::format("{}/{}", std::to_underlying(user), std::to_underlying(session));
  return {session != SessionId{} ? compute_digest(name) : Digest{}, compute_digest(token)};
}

// A search is enough: a false match yields digests that belong to nobody.
ClientDigests ClientDigests::extract(std::string_view client_hello) {
  constexpr std::array<char, 4> kHeader{static_cast<char>(kClientDigestsExtension >> 8),
                                        kClientDigestsExtension & 0xff, 0, sizeof(ClientDigests)};
  ClientDigests digests;
  const size_t offset = client_hello.find(kHeader.data(), 0, kHeader.size());
  if (offset != std::string_view::npos) {
    client_hello.copy(reinterpret_cast<char*>(&digests), sizeof(digests), offset + kHeader.size());
  }
  return digests;
}

std::unique_ptr<TlsHandshake> create_client_handshake(const ClientTlsContext& context,
                                                      const std::string& server_name,
                                                      const ClientDigests& digests) {
  return std::make_unique<ClientHandshake>(context, server_name, digests);
}

}  // namespace cellfs::rpc
