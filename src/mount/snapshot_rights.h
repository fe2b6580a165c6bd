// Purges the pages of a snapshot's open file once its user may no longer read it.
//
// A snapshot gets no invalidations, and sendfile and mappings send no request for a cached page. So
// the file's status is fetched again whenever it expires.
#pragma once

#include "mount/open_state.h"

namespace cellfs::mount {

// The checks last as long as `file`. A second call does nothing.
void watch_snapshot_rights(OpenState& file);

}  // namespace cellfs::mount
