#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// Adds the metrics and problems of the volumes and their claims. Runs on the manager's loop.
void collect_volume_status(Context& context, pb::ServerStatus& status);

}  // namespace cellfs::fileserver
