// Visiting the attributes of everything in a tree, with many calls in flight.
#pragma once

#include "cli/acl_tree.h"

namespace cellfs::cli {

using ListingPage = google::protobuf::RepeatedPtrField<pb::DirectoryEntry>;

// Awaits `visit_page` for each page of the directory's entries, which have statuses.
Task<Result<>> visit_listing(FileContext& context, client::InodeAddress directory,
                             std::function<Task<Result<>>(const ListingPage&)> visit_page);

// Returns whether to enter `entry`, if it is a directory. `path` includes its name.
using EntryVisitor =
    std::function<Task<Result<bool>>(const Path& path, const pb::DirectoryEntry& entry)>;

// Stays in the volume of `top`, and omits the contents of directories that the caller cannot list.
// An error of `visit_entry` ends the walk.
Task<Result<>> walk_tree(FileContext& context, Directory top, EntryVisitor visit_entry);

}  // namespace cellfs::cli
