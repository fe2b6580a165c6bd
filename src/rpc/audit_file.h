// A node's record of audited calls, one JSON object a line. Its server and supervisor both append.
#pragma once

#include <optional>

#include "base/cell_config.h"

namespace cellfs::rpc {

struct AuditEntry {
  int64_t time_ns = 0;
  std::string user;
  std::string method;
  std::string request;
};

// Opens the node's file for the rest of the process's life, and returns its path. Call it before
// any server starts.
Result<Path> open_audit_file(const Config& config);

// Thread-safe. Does nothing unless the file is open, and logs a failure.
void append_audit_entry(const AuditEntry& entry);

// Nothing for an incomplete line.
std::optional<AuditEntry> parse_audit_entry(std::string_view line);

}  // namespace cellfs::rpc
