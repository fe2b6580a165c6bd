#pragma once

#include "fileserver/volumes/local_volumes.h"

namespace cellfs::fileserver {

// Of the volume's running move or release. Empty until that has done any work.
std::optional<pb::JobProgress> describe_transfer(const LocalVolume& local);

}  // namespace cellfs::fileserver
