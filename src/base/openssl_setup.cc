#include "base/openssl_setup.h"

#include <openssl/crypto.h>

#include "base/result.h"

namespace cellfs {

void initialize_openssl() { CHECK(OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr) == 1); }

}  // namespace cellfs
