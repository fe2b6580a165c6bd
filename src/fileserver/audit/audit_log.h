// A volume's log of removals, renames and ACL changes. It is written in each mutation's own
// transaction, as records of the volume, so it is as durable as the change and follows the volume
// to a standby or another server.
//
// Each user has a ring for each AuditCategory: a tail, to which records are appended, and sealed
// chunks. A ring that is full drops its own oldest chunk. A volume that is full drops that of its
// largest ring, so nobody can reduce another's ring below the size of their own.
#pragma once

#include "proto/file_audit.pb.h"
#include "volume/volume.h"

namespace cellfs::fileserver {

// Separate, so that a build's temporary files displace neither of the other kinds.
enum class AuditCategory : uint8_t { kDirectoryOrAcl, kOldFile, kNewFile };

struct AuditLimits {
  size_t chunk_bytes = kKiB;  // Each append rewrites the tail.
  uint32_t ring_chunk_count = 512;
  uint32_t volume_chunk_count = 8192;  // A move sends them while it blocks writers.
};

// Sets the record's time and version.
Result<> append_audit_record(volume::Transaction& transaction, PrincipalId user,
                             AuditCategory category, pb::FileAuditRecord record,
                             const AuditLimits& limits = {});

struct AuditLog {
  struct Entry {
    PrincipalId user{};
    pb::FileAuditRecord record;
  };

  std::vector<Entry> entries;  // The newest first.
  // For each user with expired records, the time from which none has expired.
  std::map<PrincipalId, int64_t> expiry_times_ns;
};

using AuditPosition = std::pair<uint64_t, int64_t>;

// Of a FileAuditRecord or a FileAuditPosition.
AuditPosition get_audit_position(const auto& message) {
  return {message.volume_version(), message.time_ns()};
}

// These block.
Result<bool> has_audit_records(const volume::Volume& volume, PrincipalId user);
Result<AuditLog> load_audit_log(const volume::Volume& volume);

}  // namespace cellfs::fileserver
