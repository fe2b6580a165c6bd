// A server that was down while its copy was removed and added again still has an old release. A
// client that could not record its own release relies on the listed copies having none older.
#pragma once

#include "proto/location.pb.h"

namespace cellfs::client {

// Whether the copy has not reported the current release since it was added. After an import, that
// release may be lost.
inline bool is_new_replica(const pb::VolumeEntry& entry, const pb::ReplicaEntry& replica) {
  return replica.release() == 0 && !replica.is_temporary() && entry.exported_incarnation() == 0;
}

}  // namespace cellfs::client
