#pragma once

#include "cli/context.h"

namespace cellfs::cli {

// A file server of 0.7 or earlier takes a release's snapshot without waiting for a mount with
// --write-behind, and an upgrade replaces the command before the servers. This fails only if the
// mount still has its lease at the command's deadline.
Task<Result<>> recall_backlog_before_release(Context& context, const pb::VolumeEntry& volume);

}  // namespace cellfs::cli
