// Imports OpenAFS users and groups from the output of `pt_util -user -group -members`.
#pragma once

#include "maintenance/tool.h"

namespace cellfs::maintenance::afs {

struct ProtectionEntry {
  std::string name;
  int32_t owner = 0;
  std::vector<int32_t> members;
};

using ProtectionDatabase = std::map<int32_t, ProtectionEntry>;  // By ID.

// Errors name the line.
Result<ProtectionDatabase> parse_protection_database(const std::string& text);

struct ProtectionReport {
  uint64_t created_count = 0;
  std::vector<std::string> problems;
};

// Keeps the numeric IDs. An entry whose name or ID is taken by another is reported and left out,
// with its memberships; a group whose ID is free gets another name. Repeating it is harmless; it
// removes nothing.
Task<Result<ProtectionReport>> import_protection_database(Tool& tool, ProtectionDatabase database,
                                                          bool allows_dotted_principals);

}  // namespace cellfs::maintenance::afs
