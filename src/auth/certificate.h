// The cell's certificate authority. Thread-safe.
#pragma once

#include <string>

#include "base/result.h"

namespace cellfs::auth {

struct CertifiedKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

Result<CertifiedKey> create_certificate_authority(const std::string& cell);

// Generates a key and a TLS server certificate whose DNS name is `node_name`.
Result<CertifiedKey> issue_server_certificate(const CertifiedKey& authority,
                                              const std::string& node_name);

// A node name must be a valid DNS name.
Result<> validate_node_name(std::string_view name);

}  // namespace cellfs::auth
