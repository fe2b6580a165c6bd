#pragma once

#include "mount/request.h"

namespace cellfs::mount {

// Adds the mode that the file has after a write or chown. False if that is the current mode.
bool clear_set_id_bits(const Node& node, pb::AttributeChanges& changes);

// Applies `changes` after the node's queued writes, and records the result in the node.
Task<Result<pb::Attributes>> change_attributes(Request& request, NodePointer node,
                                               pb::AttributeChanges changes);

}  // namespace cellfs::mount
