// Reads that tell how access has changed since a snapshot.
#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "fileserver/calls/access_history.h"
#include "fileserver/calls/reads.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMaxSelectedInodeCount = 256;

bool is_private(const pb::Attributes& attributes) {
  return auth::is_private_file(attributes) || auth::is_private_directory(attributes);
}

// Finds the inodes of a snapshot whose copy, at its former path, would give access that has ended.
class RestrictionFinder {
 public:
  explicit RestrictionFinder(ReadContext& context)
      : context_(context), live_(*context.view.copy, context.mode, volume::kLiveView) {}

  Result<bool> is_restricted(InodeId inode) {
    TRY_ASSIGN(const volume::InodePtr former, find_inode(context_.get_reader(), inode));
    if (!former) return false;
    TRY_ASSIGN(const AccessChange last, find_last_state(inode));
    const pb::Attributes& attributes = last.attributes ? *last.attributes : former->attributes();
    if (is_private(attributes)) return context_.access.is_owner(attributes);
    if (!context_.access.is_owner(attributes) && !context_.access.is_volume_owner()) return false;
    const bool is_moved = InodeId{attributes.parent()} != get_parent(*former);
    const bool is_closed = last.may_be_dropped || (last.acl && adds_denial(*former, *last.acl));
    if (!is_moved && !is_closed) return false;

    TRY_ASSIGN(const InodeId target, find_existing_ancestor(*former));
    TRY_ASSIGN(const bool admits_others, admits_other_principal(target));
    if (!admits_others || is_closed) return admits_others;
    return is_more_open(target, InodeId{attributes.parent()});
  }

 private:
  // Null if it does not exist.
  static Result<volume::InodePtr> find_inode(const volume::Reader& reader, InodeId inode) {
    Result<volume::InodePtr> result = reader.get_inode(inode);
    return !result && result.error().code == ErrorCode::kStale ? volume::InodePtr() : result;
  }

  static bool adds_denial(const volume::Inode& former, const pb::Acl& last_acl) {
    const auth::AclEntries before = auth::get_acl_entries(former.acl());
    const auth::AclEntries after = auth::get_acl_entries(last_acl);
    if (auth::blocks_share(after, auth::kAnyUserGroup))
      return !auth::blocks_share(before, auth::kAnyUserGroup);
    return std::ranges::any_of(after, [&](const auth::AclEntry& entry) {
      return entry.is_negative && std::ranges::count(before, entry) == 0;
    });
  }

  Result<AccessChange> find_last_state(InodeId inode) {
    TRY_ASSIGN(const volume::InodePtr current, find_inode(live_.get_reader(), inode));
    if (current) return AccessChange{current->attributes(), current->acl()};
    return find_access_change(live_, inode, context_.view.snapshot);
  }

  // The nearest of the ancestors that `inode` has in the snapshot.
  Result<InodeId> find_existing_ancestor(const volume::Inode& inode) {
    InodeId directory = get_parent(inode);
    for (size_t depth = 0; depth < volume::kMaxDirectoryDepth; ++depth) {
      TRY_ASSIGN(const volume::InodePtr current, find_inode(live_.get_reader(), directory));
      if (current) break;
      TRY_ASSIGN(const volume::InodePtr former, context_.get_reader().get_inode(directory));
      directory = get_parent(*former);
    }
    return directory;
  }

  Result<bool> admits_other_principal(InodeId directory) {
    TRY_ASSIGN(const volume::AclPath path, live_.get_acl_path(directory));
    return std::ranges::any_of(path.front().acl, [this](const auth::AclEntry& entry) {
      return !entry.is_negative && (entry.rights & auth::kReadRight) != 0 &&
             entry.principal != context_.call.get_identity().user &&
             entry.principal != auth::kAdministratorsGroup;
    });
  }

  // Whether `target` may give more access than `last_parent` does, or did until its removal.
  Result<bool> is_more_open(InodeId target, InodeId last_parent) {
    for (size_t depth = 0; depth < volume::kMaxDirectoryDepth; ++depth) {
      TRY_ASSIGN(const volume::InodePtr current, find_inode(live_.get_reader(), last_parent));
      if (current) {
        TRY_ASSIGN(const bool is_subset, is_file_access_subset(live_, target, last_parent));
        return !is_subset;
      }
      TRY_ASSIGN(const volume::InodePtr former, find_inode(context_.get_reader(), last_parent));
      TRY_ASSIGN(const AccessChange last, find_last_state(last_parent));
      if (!former || last.may_be_dropped || last.acl) break;
      const pb::Attributes& attributes = last.attributes ? *last.attributes : former->attributes();
      if (is_private(attributes)) break;
      last_parent = InodeId{attributes.parent()};
    }
    return true;
  }

  ReadContext& context_;
  ReaderSource live_;
};

}  // namespace

Result<> execute_call(ReadContext& context, const pb::SelectPrivateInodes::Request& request,
                      pb::SelectPrivateInodes::Reply& reply) {
  TRY(check_count("inodes", request.inodes_size(), kMaxSelectedInodeCount));
  TRY(context.access.require_volume_access());
  if (context.header.view().kind() != pb::VIEW_KIND_SNAPSHOT)
    return make_error(ErrorCode::kInvalidArgument, "SelectPrivateInodes needs a snapshot");
  RestrictionFinder finder(context);
  for (const uint64_t inode : request.inodes()) {
    TRY_ASSIGN(const bool is_restricted, finder.is_restricted(InodeId{inode}));
    if (is_restricted) reply.add_inodes(inode);
  }
  return {};
}

}  // namespace cellfs::fileserver
