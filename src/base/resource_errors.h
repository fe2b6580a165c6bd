// Neither RocksDB nor Error keeps more of an errno than its text.
#pragma once

#include <cerrno>
#include <system_error>

#include "base/result.h"

namespace cellfs {

inline bool has_errno(const Error& error, int error_number) {
  return error.message.contains(std::generic_category().message(error_number));
}

// Such an error says nothing about the disk, and the operation can be repeated.
inline bool is_descriptor_or_memory_error(const Error& error) {
  return has_errno(error, EMFILE) || has_errno(error, ENFILE) || has_errno(error, ENOMEM);
}

}  // namespace cellfs
