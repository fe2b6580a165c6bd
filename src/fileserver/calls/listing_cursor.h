// The position in a listing whose names the caller must neither learn nor guess by bisection.
#pragma once

#include <string>

#include "base/result.h"

namespace cellfs::fileserver {

// Only this process can decrypt it. All cursors have the same length.
std::string encrypt_cursor(std::string name);
// An empty cursor is the empty name.
Result<std::string> decrypt_cursor(std::string_view cursor);

}  // namespace cellfs::fileserver
