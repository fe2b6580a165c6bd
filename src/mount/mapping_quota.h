// Keeps the stores to mappings from being lost at the quota.
//
// FUSE reports no store, only the fill of a page and its later write-back. So the server lets
// write-backs exceed the quota by a bounded amount. The mount keeps the holes that it has filled
// within that amount, and fails the fill of a hole in a full volume, which raises SIGBUS.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "base/result.h"
#include "base/task.h"
#include "client/types.h"
#include "mount/byte_range.h"

namespace cellfs::mount {

struct OpenState;

// The pages of one file that may be holes, and that have not been written back since their fill.
class QuotaExposure {
 public:
  // `unallocated_bytes` is of the whole file.
  void add_pages(ByteRange pages, uint64_t unallocated_bytes);
  void remove_pages(ByteRange pages);
  void clear() { *this = {}; }
  // How much their write-back can add to the volume's usage.
  uint64_t get_byte_count() const { return std::min(byte_count_, unallocated_bytes_); }

 private:
  boost::icl::interval_set<uint64_t> pages_;
  uint64_t byte_count_ = 0;
  uint64_t unallocated_bytes_ = 0;
};

// Call it before `pages` are filled under the lease. It may surrender the lease to make room.
Task<Result<>> reserve_mapping_quota(OpenState& file, ByteRange pages,
                                     const pb::Attributes& attributes, client::CallOptions options);

}  // namespace cellfs::mount
