// The database as the contents of a snapshot file.
#pragma once

#include "location/database/database.h"

namespace cellfs::location {

// Encodes the state that a database has at construction, while it continues to change. Alternate
// copy_volumes, on the database's thread, with encode_copies, on any thread. No calls may overlap.
class SnapshotEncoder {
 public:
  // Copies everything but the volume entries.
  explicit SnapshotEncoder(Database& database);

  // Copies up to about `max_count` entries. Returns false after the last.
  bool copy_volumes(size_t max_count = 10'000);
  // Returns the size of the encoding so far.
  size_t encode_copies();
  // Call it on any thread, after the last copy_volumes.
  std::string finish_encoding();

 private:
  // The chunk that takes the next record.
  pb::SnapshotChunk& get_chunk();

  VolumeEntryTable& volumes_;
  pb::LogBase base_;
  std::vector<pb::SnapshotChunk> chunks_;  // Not yet encoded.
  size_t record_count_ = 0;
  std::string data_;
};

std::string encode_snapshot(Database& database);
// kCorrupt if any byte is wrong or missing.
Result<Database> decode_snapshot(std::string_view data);

}  // namespace cellfs::location
