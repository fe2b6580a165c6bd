#include "base/random.h"

#include <openssl/rand.h>

#include "base/result.h"

namespace cellfs {

uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&id), sizeof(id)) == 1);
  return id;
}

}  // namespace cellfs
