// Finds what the rules of cellfs treat differently from OpenAFS. Pure functions.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "proto/common.pb.h"

namespace cellfs::maintenance::afs {

std::vector<std::string> describe_acl_changes(const pb::Acl& acl,
                                              std::span<const pb::Acl* const> ancestor_acls);
std::vector<std::string> describe_file_changes(const pb::Attributes& file,
                                               const pb::Acl& directory_acl);

}  // namespace cellfs::maintenance::afs
