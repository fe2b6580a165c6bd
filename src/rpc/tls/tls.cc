#include "rpc/tls/tls.h"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <sys/stat.h>

#include <openssl/x509v3.h>
#include <thread>

#include <cstring>
#include <vector>

#include "auth/key.h"
#include "auth/openssl.h"
#include "rpc/client/channel.h"

namespace cellfs::rpc {

struct TlsHandshake::State {
  ~State() {
    OPENSSL_cleanse(send_secret.data(), send_secret.size());
    OPENSSL_cleanse(receive_secret.data(), receive_secret.size());
  }

  auth::OpenSslPointer<SSL, SSL_free> ssl;
  TrafficSecret send_secret{};
  TrafficSecret receive_secret{};
  size_t secret_count = 0;
  ClientDigests digests;
};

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

TlsHandshake::State& get_state(const SSL* ssl) {
  return *static_cast<TlsHandshake::State*>(SSL_get_app_data(ssl));
}

// OpenSSL 3.0 reveals traffic secrets only as key log lines: "LABEL CLIENT_RANDOM SECRET".
void capture_secret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool is_from_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_from_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  TlsHandshake::State& state = get_state(ssl);
  const bool is_sent = is_from_server == (SSL_is_server(ssl) == 1);
  TrafficSecret& secret = is_sent ? state.send_secret : state.receive_secret;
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
std::shared_ptr<SSL_CTX> create_context(const SSL_METHOD* method) {
  SSL_CTX* context = SSL_CTX_new(method);
  CHECK(context != nullptr);
  CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  CHECK(SSL_CTX_add_custom_ext(context, kClientDigestsExtension, SSL_EXT_CLIENT_HELLO,
                               add_client_digests, nullptr, nullptr, nullptr, nullptr) == 1);
  // A ticket would consume a sequence number that RecordCipher then uses again.
  CHECK(SSL_CTX_set_num_tickets(context, 0) == 1);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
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

}  // namespace

Result<std::shared_ptr<ClientTlsContext>> create_client_tls_context(
    std::string_view authority_pem) {
  TRY_ASSIGN(const auto authorities, parse_certificates(authority_pem));
  auto context = create_context(TLS_client_method());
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

Result<ServerTlsContext> ServerTlsContext::create(const auth::CertifiedKey& certificate) {
  TRY_ASSIGN(const auto certificates, parse_certificates(certificate.certificate_pem));
  TRY_ASSIGN(const auth::Key key, auth::parse_private_key(certificate.private_key_pem));
  auto context = create_context(TLS_server_method());
  if (SSL_CTX_use_cert_and_key(context.get(), certificates[0].get(), key.get(), nullptr, 1) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::kInvalidArgument,
                      "the server's private key does not match its certificate");
  }
  return ServerTlsContext{std::move(context)};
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

TlsHandshake::TlsHandshake(SSL_CTX* context) : state_(std::make_unique<State>()) {
  state_->ssl.reset(SSL_new(context));
  CHECK(state_->ssl != nullptr);
  SSL_set_app_data(state_->ssl.get(), state_.get());
  SSL_set_bio(state_->ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
}

TlsHandshake::TlsHandshake(const ClientTlsContext& context, const std::string& server_name,
                           const ClientDigests& digests)
    : TlsHandshake(context.get_handle().get()) {
  state_->digests = digests;
  SSL_set_connect_state(state_->ssl.get());
  X509_VERIFY_PARAM* parameters = SSL_get0_param(state_->ssl.get());
  X509_VERIFY_PARAM_set_hostflags(
      parameters, X509_CHECK_FLAG_NO_WILDCARDS | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  // OpenSSL skips the check for an empty or invalid name, and lets a leading dot match every
  // subdomain. Those get a name that matches nothing.
  if (server_name.empty() || server_name.starts_with('.') ||
      X509_VERIFY_PARAM_set1_host(parameters, server_name.data(), server_name.size()) != 1) {
    CHECK(X509_VERIFY_PARAM_set1_host(parameters, "invalid server name", 0) == 1);
  }
}

TlsHandshake::TlsHandshake(const ServerTlsContext& context) : TlsHandshake(context.handle.get()) {
  SSL_set_accept_state(state_->ssl.get());
}

TlsHandshake::~TlsHandshake() = default;

Result<bool> TlsHandshake::process_record(std::string_view record, Buffer& output) {
  SSL* ssl = state_->ssl.get();
  BIO_write(SSL_get_rbio(ssl), record.data(), record.size());
  ERR_clear_error();
  const int status = SSL_get_error(ssl, SSL_do_handshake(ssl));
  if (const size_t size = BIO_ctrl_pending(SSL_get_wbio(ssl)); size > 0) {
    BIO_read(SSL_get_wbio(ssl), output.extend(size), size);
  }
  if (status == SSL_ERROR_WANT_READ) return false;
  if (status != SSL_ERROR_NONE) return make_handshake_error(ssl);
  CHECK(state_->secret_count == 2);
  return true;
}

const TrafficSecret& TlsHandshake::get_send_secret() const { return state_->send_secret; }
const TrafficSecret& TlsHandshake::get_receive_secret() const { return state_->receive_secret; }

std::string TlsHandshake::export_channel_binding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::string binding(32, '\0');
  CHECK(SSL_export_keying_material(state_->ssl.get(), reinterpret_cast<uint8_t*>(binding.data()),
                                   binding.size(), kLabel.data(), kLabel.size(), nullptr, 0,
                                   0) == 1);
  return binding;
}

}  // namespace cellfs::rpc
