// Who owns a new inode, and who else may read it if it is private. See docs/user/access.md.
#pragma once

#include "fileserver/calls/mutations.h"

namespace cellfs::fileserver {

// The caller, unless that is an administrator whom the ACL would not admit otherwise. The inode
// then goes to the owner of the one that it replaces, or of `directory`.
Result<PrincipalId> choose_owner(MutationContext& context, InodeId directory,
                                 const std::optional<pb::Attributes>& replaced);

// Call it after the caller created `inode` in `directory` or moved it there. Records whether the
// caller, if the owner, has thereby put it in a drop box.
Result<> record_submission(MutationContext& context, InodeId inode, InodeId directory);

// Returns `directory` if the caller may add a name to it. In a drop box, `i` alone does not extend
// to a directory that another user has submitted.
Result<volume::InodePtr> authorize_insertion(MutationContext& context, InodeId directory);

// kCrossVolume if the name that the caller gives `inode` in `directory` could leave a file with
// names both inside and outside a drop box. Such a file could be changed after the box is closed.
Result<> check_drop_box_boundary(MutationContext& context, const volume::Inode& inode,
                                 InodeId directory, bool adds_name);

// All anonymous clients are one owner. So what `i` allows on one's own inodes, it allows only to
// the session that created them.
Result<> record_anonymous_creator(MutationContext& context, InodeId inode);
Result<> check_anonymous_change(MutationContext& context, const volume::Inode& inode);

}  // namespace cellfs::fileserver
