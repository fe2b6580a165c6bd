// The cell's certificate authority. Thread-safe.
#pragma once

#include <string>

#include "base/file.h"

namespace cellfs::auth {

struct CertifiedKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

Result<CertifiedKey> create_certificate_authority(const std::string& cell);

// Generates a key and a TLS server certificate whose DNS name is `node_name`.
Result<CertifiedKey> issue_server_certificate(const CertifiedKey& authority,
                                              const std::string& node_name);
// The same for an existing key. During a rotation `authority` can hold several certificates.
Result<std::string> certify_server_key(const CertifiedKey& authority, const std::string& node_name,
                                       std::string_view public_key_pem);

// A node name must be a valid DNS name.
Result<> validate_node_name(std::string_view name);

// Where a location member keeps the authority's private key.
inline Path get_authority_key_path(const Path& token_signing_key_file) {
  return token_signing_key_file.parent_path() / "ca.key";
}

}  // namespace cellfs::auth
