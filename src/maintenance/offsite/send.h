#pragma once

#include "base/cell_config.h"
#include "base/nightly_config.h"

namespace cellfs::maintenance {

struct OffsiteSendReport {
  std::string copy;  // HOST/SERIES/ATTEMPT
  bool is_full = false;
  uint64_t sent_pack_count = 0;
  uint64_t sent_bytes = 0;
};

// Sends the packs with dumps that the current series lacks. A pack that pruning has only merged or
// compacted has none. It holds the repository's lock only while it selects them. Blocks.
Result<OffsiteSendReport> send_offsite_copy(const Path& repository, const OffsiteConfig& config,
                                            const CellConfig& cell, const std::string& host,
                                            Duration lock_timeout);

}  // namespace cellfs::maintenance
