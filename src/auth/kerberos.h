// Kerberos authentication through GSSAPI, in one message that is bound to a TLS connection. TLS has
// already authenticated the server. Both functions block and are thread-safe.
#pragma once

#include <string>

#include "base/file.h"

namespace cellfs::auth {

struct KerberosClient {
  Path keytab_file;       // Empty: the ticket cache.
  std::string principal;  // Empty: that of the cache, or the first of the keytab.
};

// Returns the message for accept_kerberos_context. A principal without a realm gets the default
// one.
Result<std::string> start_kerberos_context(const KerberosClient& client,
                                           const std::string& service_principal,
                                           std::string_view channel_binding);

struct KerberosName {
  std::string name;  // With its instance, such as "alice/admin".
  std::string realm;
};

struct KerberosContext {
  KerberosName client;
  KerberosName service;
};

// kUnauthenticated unless `message` is bound to `channel_binding`, which also makes replays
// useless.
Result<KerberosContext> accept_kerberos_context(const Path& keytab_file, std::string_view message,
                                                std::string_view channel_binding);

inline std::string get_service_name(const std::string& cell) { return "cellfs/" + cell; }

}  // namespace cellfs::auth
