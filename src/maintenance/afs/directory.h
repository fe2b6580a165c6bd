// Parses the directory pages and ACLs in an OpenAFS dump. Pure functions; errors are kCorrupt.
#pragma once

#include <map>

#include "base/result.h"
#include "proto/common.pb.h"

namespace cellfs::maintenance::afs {

inline constexpr size_t kMaxDirectoryBytes = 1023 * 2048;

// Vnode numbers by name, without "." and "..".
Result<std::map<std::string, uint32_t>> parse_directory(std::string_view pages);

// The rights include the application bits A to H.
Result<pb::Acl> parse_acl(std::string_view bytes);

}  // namespace cellfs::maintenance::afs
