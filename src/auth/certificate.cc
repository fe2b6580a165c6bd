#include "auth/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <initializer_list>

#include "auth/key.h"
#include "auth/openssl.h"
#include "base/random.h"

namespace cellfs::auth {
namespace {

using Certificate = OpenSslPointer<X509, X509_free>;

constexpr int kAuthorityLifetimeDays = 30 * 365;
constexpr int kServerLifetimeDays = 10 * 365;
constexpr size_t kMaxCommonNameBytes = 64;  // RFC 5280

struct Extension {
  int id;
  std::string value;
};

// Without `issuer`, the certificate is self-signed.
Result<std::string> certify_key(const Key& key, const std::string& name, int lifetime_days,
                                X509* issuer, const Key& issuer_key,
                                std::initializer_list<Extension> extensions) {
  const Certificate owner(X509_new());
  X509* certificate = owner.get();
  X509* signer = issuer ? issuer : certificate;

  // Validity starts a day early, for clients whose clocks are behind.
  bool is_valid =
      X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_id()) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), lifetime_days, 0, nullptr) &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(name.data()),
                                 std::min(name.size(), kMaxCommonNameBytes), -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(signer)) &&
      X509_set_pubkey(certificate, key.get());
  X509V3_CTX context;
  X509V3_set_ctx(&context, signer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, id, value.c_str()));
    is_valid = is_valid && extension && X509_add_ext(certificate, extension.get(), -1);
  }
  if (!is_valid || !X509_sign(certificate, issuer_key.get(), EVP_sha256())) {
    ERR_clear_error();
    return make_error(ErrorCode::kInvalidArgument, "cannot create a certificate for '{}'", name);
  }
  return capture_text([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

Result<Certificate> find_certificate(std::string_view certificates_pem, const Key& private_key) {
  const Bio input = open_text(certificates_pem);
  Certificate certificate;
  do {
    certificate.reset(read_pem(PEM_read_bio_X509, input));
  } while (certificate && X509_check_private_key(certificate.get(), private_key.get()) != 1);
  ERR_clear_error();
  if (certificate) return certificate;
  return make_error(ErrorCode::kInvalidArgument,
                    "the authority's certificate is malformed or does not match its key");
}

}  // namespace

Result<CertifiedKey> create_certificate_authority(const std::string& cell) {
  CertifiedKey authority{.private_key_pem = generate_certificate_key().private_key_pem};
  TRY_ASSIGN(const Key key, parse_private_key(authority.private_key_pem));
  TRY_ASSIGN(authority.certificate_pem,
             certify_key(key, "cellfs " + cell, kAuthorityLifetimeDays, nullptr, key,
                         {{NID_basic_constraints, "critical,CA:TRUE"},
                          {NID_key_usage, "critical,keyCertSign"},
                          {NID_subject_key_identifier, "hash"}}));
  return authority;
}

Result<CertifiedKey> issue_server_certificate(const CertifiedKey& authority,
                                              const std::string& node_name) {
  KeyPair pair = generate_certificate_key();
  TRY_ASSIGN(std::string certificate,
             certify_server_key(authority, node_name, pair.public_key_pem));
  return CertifiedKey{std::move(certificate), std::move(pair.private_key_pem)};
}

Result<std::string> certify_server_key(const CertifiedKey& authority, const std::string& node_name,
                                       std::string_view public_key_pem) {
  TRY(validate_node_name(node_name));
  TRY_ASSIGN(const std::vector<Key> keys, parse_public_keys(public_key_pem));
  TRY_ASSIGN(const Key issuer_key, parse_private_key(authority.private_key_pem));
  TRY_ASSIGN(const Certificate issuer, find_certificate(authority.certificate_pem, issuer_key));
  return certify_key(keys.front(), node_name, kServerLifetimeDays, issuer.get(), issuer_key,
                     {{NID_basic_constraints, "critical,CA:FALSE"},
                      {NID_ext_key_usage, "serverAuth"},
                      {NID_authority_key_identifier, "keyid"},
                      {NID_subject_alt_name, "DNS:" + node_name}});
}

Result<> validate_node_name(std::string_view name) {
  if (name.empty() || name.size() > 63 || name.starts_with('-') || name.starts_with('.') ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-.") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid name '{}': expected 1 to 63 lower-case letters, digits, '-' or '.', "
                      "starting with a letter or digit",
                      name);
  }
  return {};
}

}  // namespace cellfs::auth
