#include "base/version.h"

namespace cellfs {

const char* get_version() { return CELLFS_VERSION; }

}  // namespace cellfs
