#pragma once

#include "cli/context.h"

namespace cellfs::cli {

// Clones never wait for a mount with --write-behind. A command that publishes or keeps a volume's
// current state calls this first, so that the clone has all changes that have returned. It fails
// only if the mount still has its lease at the command's deadline.
Task<Result<>> recall_backlog(Context& context, const pb::VolumeEntry& volume);

}  // namespace cellfs::cli
