#include "fileserver/maintenance/revocation_filter.h"

#include <sys/stat.h>

#include "auth/shares.h"

namespace cellfs::fileserver {
namespace {

// See AccessChecker::derive_file_rights.
bool is_closed_to_others(const pb::Attributes& attributes) {
  return auth::is_private_directory(attributes) || auth::is_private_file(attributes) ||
         (attributes.type() == pb::FILE_TYPE_REGULAR &&
          (attributes.mode() & (S_IRUSR | S_IXUSR)) == 0);
}

pb::Acl make_exclusive_acl(PrincipalId principal) {
  return auth::make_acl({{principal, auth::kAllRights}});
}

// Gives every right to those who can pass through `directory`, and none to others.
pb::Acl make_barrier(const volume::DirectoryAccess& directory) {
  if (directory.is_private) return make_exclusive_acl(directory.owner);
  auth::AclEntries entries;
  for (const auth::AclEntry& entry : directory.acl) {
    if ((entry.rights & auth::kLookupOrTraverse) == 0) continue;
    const auth::Rights rights = auth::kAllRights | (entry.is_negative ? 0 : auth::kShareRight);
    entries.push_back({entry.principal, rights, entry.is_negative});
  }
  return auth::make_acl(entries);
}

auth::AclEntries add_shares(const pb::Acl& acl, const auth::AclEntries& parent_access) {
  auth::AclEntries entries = auth::get_acl_entries(acl);
  auth::apply_shares(entries, auth::list_passed_entries(parent_access));
  return entries;
}

}  // namespace

RevocationFilter::RevocationFilter(volume::VolumePtr volume, const pb::StreamHeader& origin,
                                   auth::Rights mask)
    : copy_{.volume = volume,
            .owner = PrincipalId{volume->get_info().metadata->settings().owner()}},
      source_(copy_, volume::ReadMode::kBlocking, volume::kLiveView),
      mask_(mask) {
  const pb::VolumeDescriptor descriptor = volume->get_info().metadata->volume();
  is_same_volume_ = descriptor.id() == origin.volume_id();
  has_same_name_ = descriptor.name() == origin.volume_name();
  is_same_incarnation_ = is_same_volume_ && descriptor.incarnation() == origin.volume_incarnation();
  if (is_same_incarnation_) snapshot_ = SnapshotId{origin.snapshot().id()};
}

void RevocationFilter::add_entry(InodeId directory, std::string_view name, InodeId child) {
  for (const InodeId successor : get_directory(directory).successors) {
    const auto found = source_.get_reader().lookup(successor, name);
    if (found && found->child && !(is_same_volume_ && get_inode_id(*found->child) == child))
      replacements_[child] = get_inode_id(*found->child);
  }
}

bool RevocationFilter::restrict_inode(pb::StreamInode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  const InodeId id{attributes.inode()};
  if (id == kRootInode && !is_same_volume_) replacements_[id] = id;
  const auto entry = replacements_.extract(id);
  const bool is_directory = attributes.type() == pb::FILE_TYPE_DIRECTORY;
  if (!is_directory && attributes.type() != pb::FILE_TYPE_REGULAR) return false;
  const volume::InodePtr replacement =
      entry ? find_inode(entry.mapped(), attributes.type()) : nullptr;
  const std::optional<LaterState> last = find_last_state(attributes);

  bool is_changed = is_directory && restrict_directory(inode, last, replacement);
  // Ownership lets one read what is private, and with `i` write.
  if (last && is_same_incarnation_ && last->attributes.owner() != attributes.owner() &&
      (is_closed_to_others(attributes) || (mask_ & auth::kInsertRight) != 0)) {
    attributes.set_owner(last->attributes.owner());
    is_changed = true;
  }
  if (is_closed_to_others(attributes)) return is_changed;

  std::vector<pb::Acl> limits;  // That only a private mode can enforce.
  if (last && !is_directory) limits = list_narrower_acls(attributes, last->attributes);
  if (last && is_closed_to_others(last->attributes))
    limits.push_back(make_exclusive_acl(PrincipalId{last->attributes.owner()}));
  if (replacement && is_closed_to_others(replacement->attributes()))
    limits.push_back(make_exclusive_acl(PrincipalId{replacement->attributes().owner()}));
  for (const pb::Acl& limit : limits) {
    auth::make_private(attributes, limit, copy_.owner);
    is_changed = true;
  }
  return is_changed;
}

volume::InodePtr RevocationFilter::find_inode(InodeId id, pb::FileType type) {
  const Result<volume::InodePtr> inode = source_.get_inode(id);
  return inode && (*inode)->attributes().type() == type ? *inode : nullptr;
}

// Nothing for an inode of another volume.
std::optional<RevocationFilter::LaterState> RevocationFilter::find_last_state(
    const pb::Attributes& former) {
  if (!is_same_volume_) return std::nullopt;
  const InodeId id{former.inode()};
  const Result<volume::InodePtr> inode = source_.get_inode(id);
  if (inode && (*inode)->attributes().type() == former.type())
    return LaterState{(*inode)->attributes(), (*inode)->acl()};
  AccessChange change{.may_be_dropped = true};
  if (inode || inode.error().code == ErrorCode::kStale)
    change = find_access_change(source_, id, snapshot_).value_or(change);
  LaterState state{change.attributes.value_or(former), change.acl};
  if (change.may_be_dropped) {
    if (former.type() == pb::FILE_TYPE_DIRECTORY) {
      state.acl = pb::Acl();
    } else {
      state.attributes.set_mode(0);
    }
  }
  return state;
}

auth::AclEntries RevocationFilter::find_current_access(InodeId directory) {
  const Result<volume::AclPath> path = source_.get_acl_path(directory);
  return path ? path->front().acl : auth::AclEntries();
}

// One that restrict_inode has not seen is taken as it is now, or as closed if it does not exist.
const RevocationFilter::Directory& RevocationFilter::get_directory(InodeId id) {
  const auto [entry, is_new] = directories_.try_emplace(id);
  if (const auto current =
          is_new && is_same_volume_ ? find_inode(id, pb::FILE_TYPE_DIRECTORY) : nullptr) {
    const auth::AclEntries access = find_current_access(id);
    entry->second = {current->acl(), current->acl(), access, access, {id}, id};
  }
  return entry->second;
}

// Of a deleted directory. A recursive revocation after the deletion would have reached it.
pb::Acl RevocationFilter::find_last_acl(const LaterState& state, const Directory& former_parent) {
  if (state.acl)
    return auth::apply_revocations(*state.acl, former_parent.former_acl, former_parent.last_acl);
  return auth::inherit_acl(get_directory(InodeId{state.attributes.parent()}).last_acl);
}

// The ancestors that a move has added, as ACLs. See make_barrier.
std::vector<pb::Acl> RevocationFilter::list_barriers(const pb::Attributes& last,
                                                     const Directory& former_parent) {
  const Directory& parent = get_directory(InodeId{last.parent()});
  if (&parent == &former_parent) return {};
  std::vector<pb::Acl> barriers;
  if (parent.successors.empty())
    barriers.push_back(make_barrier({.acl = auth::get_acl_entries(parent.last_acl)}));
  const auto former_path = source_.get_acl_path(former_parent.location).value_or(volume::AclPath());
  for (const auto& ancestor : source_.get_acl_path(parent.location).value_or(volume::AclPath())) {
    if (std::ranges::count(former_path, ancestor) == 0) barriers.push_back(make_barrier(ancestor));
  }
  return barriers;
}

bool RevocationFilter::restrict_directory(pb::StreamInode& inode,
                                          const std::optional<LaterState>& last,
                                          const volume::InodePtr& replacement) {
  const InodeId id{inode.attributes().inode()};
  const Directory& parent = get_directory(InodeId{inode.attributes().parent()});
  Directory directory{
      .former_acl = inode.acl(), .last_acl = inode.acl(), .location = parent.location};
  std::vector<pb::Acl> limits;
  if (last) limits = list_barriers(last->attributes, parent);
  if (replacement) {
    directory.successors.push_back(directory.location = get_inode_id(*replacement));
    limits.push_back(directory.last_acl = replacement->acl());
  }
  if (last) {
    const bool exists = find_inode(id, pb::FILE_TYPE_DIRECTORY) != nullptr;
    if (exists) directory.successors.insert(directory.successors.begin(), directory.location = id);
    limits.push_back(directory.last_acl = exists ? *last->acl : find_last_acl(*last, parent));
  }

  // The volume's owner can take any right, so none is revoked, and a new owner keeps theirs.
  pb::Acl acl = inode.acl();
  for (const pb::Acl& limit : limits)
    acl = auth::intersect_acls(acl, auth::merge_acl(limit, make_exclusive_acl(copy_.owner)));
  const auth::AclEntries no_access;
  const auth::AclEntries& parent_access = id == kRootInode ? no_access : parent.restricted_access;
  if (directory.successors.empty()) {
    const Directory& last_parent =
        last ? get_directory(InodeId{last->attributes.parent()}) : parent;
    directory.last_access = add_shares(directory.last_acl, last_parent.last_access);
  } else {
    directory.last_access = find_current_access(directory.location);
  }
  // A directory that has left a share returns into it, but stays closed.
  const auth::AclEntries barriers = auth::list_missing_barriers(
      auth::get_acl_entries(acl), auth::list_passed_entries(parent_access), directory.last_access);
  if (!barriers.empty()) acl = auth::merge_acl(acl, auth::make_acl(barriers));
  const bool is_changed = !barriers.empty() || !auth::is_acl_subset(inode.acl(), acl, mask_);
  if (is_changed) {
    const auto get_owner_rights = [&](const pb::Acl& source) {
      return auth::get_granted_rights(auth::get_acl_entries(source), copy_.owner);
    };
    const auth::Rights rights = get_owner_rights(acl) | get_owner_rights(directory.last_acl);
    *inode.mutable_acl() = auth::merge_acl(
        acl, auth::make_acl({{copy_.owner, copy_.owner != PrincipalId{} ? rights : 0}}));
  }
  directory.restricted_access = add_shares(inode.acl(), parent_access);
  directories_[id] = std::move(directory);
  return is_changed;
}

// The ACLs of a moved file's last place that exclude someone whom its former directory will admit.
std::vector<pb::Acl> RevocationFilter::list_narrower_acls(const pb::Attributes& former,
                                                          const pb::Attributes& last) {
  if (last.parent() == former.parent()) return {};
  const Directory& former_parent = get_directory(InodeId{former.parent()});
  std::vector<pb::Acl> limits = list_barriers(last, former_parent);
  limits.push_back(auth::make_acl(get_directory(InodeId{last.parent()}).last_access));
  std::erase_if(limits, [&](const pb::Acl& limit) {
    return auth::is_acl_subset(former_parent.restricted_access, auth::get_acl_entries(limit),
                               mask_ & (auth::kReadRight | auth::kWriteRight));
  });
  return limits;
}

}  // namespace cellfs::fileserver
