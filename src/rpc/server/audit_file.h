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

// Lets an IoProcess write this process's entries. Call it before the first thread starts.
void start_audit_process();

// Creates the node's file, directs this process's entries to it, and returns its path. Call it
// before any server starts.
Result<Path> open_audit_file(const Config& config);

// Thread-safe. Does nothing before open_audit_file. Reopens the file for each
// entry, so renaming the file rotates it without a loss.
Result<> append_audit_entry(const AuditEntry& entry);

// Nothing for an incomplete line.
std::optional<AuditEntry> parse_audit_entry(std::string_view line);

}  // namespace cellfs::rpc
