// Moving to the trash from another volume. Desktops rename into the trash in the home directory
// whatever has the same st_dev, and offer only to delete it if that fails. See journal/homes.md.
#pragma once

#include "client/path.h"
#include "mount/request.h"

namespace cellfs::mount {

// Copies `source` to `target` and removes it, if a desktop has announced `target` as an entry of
// its trash. Fails with kCrossVolume, and changes nothing, for any other target and for a tree that
// is too large, cannot be removed whole or changes meanwhile. Once the copy is complete, it stays
// even if the removal fails.
Task<Result<>> move_to_trash(Request& request, client::EntryAddress source,
                             client::EntryAddress target);

}  // namespace cellfs::mount
