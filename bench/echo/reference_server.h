#pragma once

#include "rpc/tls/tls.h"

namespace cellfs::echo {

// The bare TLS server that cellfs is compared with: epoll, one SSL_read and one SSL_write for each
// event, and no authentication, scheduling or limits. It serves `listener` on the calling thread.
[[noreturn]] void run_reference_server(int listener, const auth::CertifiedKey& certificate);

}  // namespace cellfs::echo
