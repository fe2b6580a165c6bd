#pragma once

#include "base/result.h"

namespace cellfs::store {

enum class ReadMode {
  kMemoryOnly,  // Never waits for a disk. A cache miss is kWouldBlock.
  kBlocking,
};

inline std::unexpected<Error> make_would_block_error() {
  return std::unexpected(Error{.code = ErrorCode::kWouldBlock});
}

}  // namespace cellfs::store
