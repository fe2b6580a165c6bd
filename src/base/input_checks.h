// Checks of text that people type on a command line or into a file.
#pragma once

#include "base/result.h"

namespace cellfs {

// Refuses "s3://bucket" and "host:/srv", which would name a local directory that ends with ':'.
Result<> check_local_path(std::string_view path);
// Accepts a DNS name or an IP address, without a port or brackets.
Result<> check_host(const std::string& host);
// Protobuf's strings must be UTF-8.
Result<> check_utf8(const std::string& text);

}  // namespace cellfs
