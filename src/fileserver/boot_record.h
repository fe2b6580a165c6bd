// Tells a reboot, which ends all leases, from the mere loss of the runtime directory.
#pragma once

#include "base/file.h"

namespace cellfs::fileserver {

// Durably records this machine and boot in a partition's `directory`. Returns whether the previous
// record names an earlier boot of this machine. Blocks. Call it before serving the partition.
Result<bool> exchange_boot_record(const Path& directory);

}  // namespace cellfs::fileserver
