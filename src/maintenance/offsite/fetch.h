// Turns an off-site copy into a repository. Everything here blocks, and needs no cell.
#pragma once

#include "maintenance/offsite/remote.h"

namespace cellfs::maintenance {

struct OffsiteCopy {
  std::string name;  // HOST/SERIES/ATTEMPT
  std::string host;
  std::string cell_id;  // Of the series' last attempt. Empty if 0.7.0 made that.
  int64_t time_ns = 0;
  uint64_t sent_bytes = 0;
  uint64_t series_bytes = 0;  // Up to this copy.
};

// The complete ones, by host and then oldest first.
Result<std::vector<OffsiteCopy>> list_offsite_copies(const OffsiteRemote& remote);

// The last of `copies`, which are a part of that list. Fails unless one repository after another
// wrote them all, because the newest of another cell or of a rehearsal would pass for this cell's.
Result<OffsiteCopy> choose_newest_copy(const std::vector<OffsiteCopy>& copies);

// `repository` must be empty or missing, or hold an interrupted fetch, which this continues. It
// becomes a repository only at the end. With `accepts_loss`, packs that cannot be downloaded are
// left out. Returns a message for each of them, and for each newest dump that the copy lacks.
Result<std::vector<std::string>> fetch_offsite_copy(const OffsiteRemote& remote,
                                                    const OffsiteCopy& copy, const Path& repository,
                                                    bool accepts_loss);

}  // namespace cellfs::maintenance
