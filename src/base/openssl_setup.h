#pragma once

namespace cellfs {

// Must precede every other use of OpenSSL. The protocol fixes its algorithms, so the host's
// openssl.cnf could only make handshakes fail, and is not read.
void initialize_openssl();

}  // namespace cellfs
