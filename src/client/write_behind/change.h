// A mutation that the client has executed locally.
#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/result.h"
#include "client/types.h"
#include "proto/write_behind.pb.h"

namespace cellfs::client {

struct EntryChange {
  InodeId directory{};
  DirectoryEntry entry;  // InodeId{} removes the name.
};

struct Change {
  size_t count_data_bytes() const {
    return message.write().data().size() + message.create().target().size();
  }

  pb::LoggedChange message;
  boost::container::small_vector<InodeId, 4> inodes;  // All that it changes. Distinct.
  boost::container::small_vector<EntryChange, 2> entries;
  // Of a write or a change of size: the file, and its size afterwards.
  InodeId data_file{};
  uint64_t file_size = 0;
  uint64_t quota_byte_count = 0;  // At most what it adds to the volume's usage.
};

// Changes that have returned, and that the server will never execute.
struct LostChanges {
  View view;
  std::vector<Change> changes;  // In order. With kOutcomeUnknown, the first ones may be stored.
  Error error;
};

}  // namespace cellfs::client
