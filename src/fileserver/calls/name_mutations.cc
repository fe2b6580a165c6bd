// Mutations that add, remove or move names.
#include <sys/stat.h>

#include "base/file_types.h"
#include "fileserver/audit/audited_changes.h"
#include "fileserver/calls/access_history.h"
#include "fileserver/calls/hard_links.h"
#include "fileserver/calls/mutations.h"
#include "fileserver/calls/ownership.h"
#include "fileserver/calls/removed_directories.h"

namespace cellfs::fileserver {
namespace {

// A name and the inodes on both sides of it, before the mutation.
struct Name {
  std::string_view text;
  pb::Attributes directory;
  std::optional<pb::Attributes> child;

  InodeId get_directory_id() const { return InodeId{directory.inode()}; }
  InodeId get_child_id() const { return InodeId{child->inode()}; }
  AuditedName describe_for_audit() const { return {get_directory_id(), text, child}; }
};

Result<Name> read_name(MutationContext& context, uint64_t directory, std::string_view text) {
  TRY_ASSIGN(const volume::LookupResult found,
             context.transaction.lookup(InodeId{directory}, text));
  Name name{text, found.directory->attributes(), std::nullopt};
  if (found.child) name.child = found.child->attributes();
  return name;
}

Result<Name> find_name(MutationContext& context, uint64_t directory, std::string_view text,
                       auth::Rights right) {
  TRY(context.get_authorized_inode(InodeId{directory}, right));
  return read_name(context, directory, text);
}

Result<Name> find_new_name(MutationContext& context, uint64_t directory, std::string_view text) {
  TRY(authorize_insertion(context, InodeId{directory}));
  return read_name(context, directory, text);
}

Result<Name> find_removable_name(MutationContext& context, uint64_t directory,
                                 std::string_view text) {
  TRY_ASSIGN(Name name, find_name(context, directory, text, auth::kDeleteRight));
  if (!name.child) return make_error(ErrorCode::kNotFound, "'{}' does not exist", text);
  return name;
}

Result<> require_transfer(MutationContext& context, InodeId inode, InodeId directory,
                          bool adds_name = false) {
  TRY_ASSIGN(const volume::InodePtr moved, context.transaction.get_inode(inode));
  TRY_ASSIGN(const volume::InodePtr target, authorize_insertion(context, directory));
  TRY(context.access.require_transfer(*moved, *target));
  return check_drop_box_boundary(context, *moved, directory, adds_name);
}

// Returns false if a client may have the file open.
bool begin_deletion(MutationContext& context, InodeId file) {
  const ObjectKey key = context.make_key(file);
  const TimePoint now = Clock::now();
  if (context.open_files.may_be_open(key, now)) return false;
  // An idle client could renew its lease before the commit, and open the file from its cache.
  context.callbacks.break_callbacks(key, {}, context.session, nullptr, now);
  if (!context.open_files.begin_deletion(key, now)) return false;
  context.effects.deleted_file = file;
  return true;
}

// Whether the child must outlive its last name, because a client may have it open.
Result<bool> needs_orphan(MutationContext& context, const Name& name) {
  if (name.child->type() != pb::FILE_TYPE_REGULAR || name.child->link_count() != 1) return false;
  TRY_ASSIGN(const std::string locks,
             context.transaction.get_record(volume::RecordTable::kLocks, name.child->inode()));
  const bool is_held = context.effects.is_orphan_held;
  if (!is_held && locks.empty() && !context.is_in_batch &&
      begin_deletion(context, name.get_child_id())) {
    return false;
  }
  context.effects.orphan_byte_count = count_charged_bytes(*name.child);
  if (!is_held) context.transaction.add_quota_credit({context.effects.orphan_byte_count, 1});
  return true;
}

// Returns needs_orphan.
Result<bool> prepare_removal(MutationContext& context, const Name& name) {
  if (name.child->type() != pb::FILE_TYPE_DIRECTORY) return needs_orphan(context, name);
  TRY_ASSIGN(const volume::InodePtr directory, context.transaction.get_inode(name.get_child_id()));
  TRY(record_removed_directory(context.transaction, *directory));
  TRY(record_last_acl(context.transaction, *directory));
  context.effects.removes_directory = true;
  return false;
}

// Reports a change of `names`, which are in one directory.
Result<> report_directory(MutationContext& context, std::initializer_list<const Name*> names,
                          pb::FileStatus& status) {
  pb::Invalidation details;
  for (const Name* name : names) details.add_names(std::string(name->text));
  return context.report_change((*names.begin())->directory, status, std::move(details));
}

// Reports the child of a name that was removed, or moved to `new_name`.
Result<> report_former_child(MutationContext& context, const Name& name,
                             std::optional<LinkName> new_name, bool is_orphan,
                             pb::FileStatus& status) {
  TRY(record_link_change(context.transaction, name.get_child_id(),
                         LinkName{name.get_directory_id(), name.text}, new_name,
                         context.identity.user));
  if (new_name && new_name->directory != name.get_directory_id()) {
    TRY(record_submission(context, name.get_child_id(), new_name->directory));
  }
  pb::Invalidation details;
  details.set_is_orphan(is_orphan);
  return context.report_change(*name.child, status, std::move(details));
}

Result<> remove_name(MutationContext& context, const Name& name, bool is_directory,
                     pb::FileStatus& child_status) {
  TRY_ASSIGN(const bool is_orphan, prepare_removal(context, name));
  TRY(context.transaction.remove_entry(name.get_directory_id(), name.text, is_directory,
                                       is_orphan));
  return report_former_child(context, name, std::nullopt, is_orphan, child_status);
}

uint32_t get_default_mode(pb::FileType type) {
  switch (type) {
    case pb::FILE_TYPE_DIRECTORY:
    case pb::FILE_TYPE_MOUNT_POINT:
      return 0755;
    case pb::FILE_TYPE_SYMLINK:
      return 0777;
    default:
      return 0644;
  }
}

Result<> create_child(MutationContext& context, const Name& name,
                      const pb::CreateFile::Request& request, pb::CreateFile::Reply& reply) {
  // A copy that root makes of the tree would give the file's owner access to the device.
  if (is_device(request.type()) && !context.identity.has_role(pb::ROLE_ADMINISTRATOR)) {
    return make_error(ErrorCode::kNotPermitted,
                      "only an administrator can create the device file '{}'", name.text);
  }
  TRY_ASSIGN(const PrincipalId owner, choose_owner(context, name.get_directory_id(), name.child));
  const volume::NewInode new_inode{
      .type = request.type(),
      .mode = get_default_mode(request.type()),
      // A mount point's owner decides whether administrators follow it.
      .owner = std::to_underlying(request.type() == pb::FILE_TYPE_MOUNT_POINT ||
                                          is_device(request.type())
                                      ? context.identity.user
                                      : owner),
      .group = name.directory.group(),
      .target = request.target(),
      .device_number = is_device(request.type()) ? request.device_number() : 0,
      .reserved_inode = context.reserved_inode};
  TRY_ASSIGN(const InodeId child,
             context.transaction.create_inode(name.get_directory_id(), name.text, new_inode));
  // A reserved number can be lower than those of older files.
  if (!context.is_in_batch) context.open_files.record_creation(context.make_key(child));
  // No check of an administrator's rights would notice a tree that is too deep.
  if (request.type() == pb::FILE_TYPE_DIRECTORY) TRY(context.transaction.get_acl_path(child));
  TRY(record_submission(context, child, name.get_directory_id()));
  TRY(record_anonymous_creator(context, child));
  pb::Attributes initial;
  initial.set_inode(std::to_underlying(child));
  initial.set_owner(new_inode.owner);
  if (!request.data().empty()) TRY(context.transaction.write_file(child, 0, request.data()));
  if (request.has_attributes()) TRY(change_attributes(context, initial, request.attributes()));
  if (request.has_lock()) {
    TRY_ASSIGN(const uint64_t lock_token, change_lock(context, child, request.lock()));
    reply.set_lock_token(lock_token);
  }
  return context.report_status(initial, *reply.mutable_child());
}

// Rights depend on every ancestor, so moving a directory can change them throughout its tree.
Result<> invalidate_inherited_rights(MutationContext& context, InodeId source, InodeId target) {
  TRY_ASSIGN(const bool is_subset, context.access.is_subtree_access_subset(source, target));
  TRY_ASSIGN(const bool is_superset, context.access.is_subtree_access_subset(target, source));
  if (!is_subset || !is_superset)
    context.effects.changes.Add()->set_inode(std::to_underlying(kWholeVolume));
  return {};
}

Result<> authorize_rename(MutationContext& context, const Name& source, const Name& target,
                          bool is_exchange) {
  if (target.child)
    TRY(context.get_authorized_inode(target.get_directory_id(), auth::kDeleteRight));
  if (source.get_directory_id() == target.get_directory_id()) return {};
  TRY(require_transfer(context, source.get_child_id(), target.get_directory_id()));
  if (is_exchange) TRY(require_transfer(context, target.get_child_id(), source.get_directory_id()));
  return {};
}

// Users see a mount point as a directory that is not empty.
Result<> check_replacement(const Name& name, pb::FileType new_type) {
  const bool is_new_mount_point = new_type == pb::FILE_TYPE_MOUNT_POINT;
  if (name.child->type() == pb::FILE_TYPE_MOUNT_POINT) {
    return make_error(is_new_mount_point || new_type == pb::FILE_TYPE_DIRECTORY
                          ? ErrorCode::kNotEmpty
                          : ErrorCode::kIsDirectory,
                      "'{}' is a mount point, which cannot be replaced", name.text);
  }
  if (is_new_mount_point && name.child->type() != pb::FILE_TYPE_DIRECTORY) {
    return make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", name.text);
  }
  return {};
}

Result<> check_removal_conditions(MutationContext& context, const Name& name,
                                  const pb::RemoveFile::Request& request) {
  // Such a mount would not know of another machine's writer, whose later data the copy would lack.
  if (request.expected_version() != 0 || request.expected_data_version() != 0)
    return make_error(ErrorCode::kCrossVolume, "'{}' cannot move to another volume", name.text);
  bool is_expected =
      request.expected_inode() == 0 || request.expected_inode() == name.child->inode();
  if (is_expected && request.expected_ancestor() != 0) {
    TRY_ASSIGN(is_expected, context.transaction.is_within_tree(
                                name.get_directory_id(), InodeId{request.expected_ancestor()}));
  }
  if (is_expected) return {};
  return make_error(ErrorCode::kConflict, "'{}' was replaced or moved after it was listed",
                    name.text);
}

Result<> check_expected_inode(const Name& name, uint64_t expected_inode) {
  if ((name.child ? name.child->inode() : 0) == expected_inode) return {};
  return make_error(ErrorCode::kConflict, "'{}' is not inode {}", name.text, expected_inode);
}

Result<> remove_replaced_name(MutationContext& context, const Name& name, pb::FileType new_type,
                              pb::FileStatus& child_status) {
  TRY(context.get_authorized_inode(name.get_directory_id(), auth::kDeleteRight));
  TRY(check_replacement(name, new_type));
  TRY(audit_removal(context, name.describe_for_audit(), /*is_replaced=*/true));
  return remove_name(context, name, false, child_status);
}

// The first file or empty directory below `name`, or nothing if that has no entries.
Result<std::optional<Name>> find_first_leaf(MutationContext& context, const Name& name,
                                            std::string& text) {
  std::optional<Name> leaf;
  for (const Name* current = &name; current->child->type() == pb::FILE_TYPE_DIRECTORY;
       current = &*leaf) {
    TRY_ASSIGN(const auto entry, context.transaction.find_first_entry(current->get_child_id()));
    if (!entry) break;
    text = entry->name;
    TRY_ASSIGN(leaf, read_name(context, current->child->inode(), text));
  }
  return leaf;
}

// A file that has lost its governing name follows another, which must not open it to the remover,
// unless the file's owner made that link.
Result<> keep_file_private(MutationContext& context, const pb::Attributes& previous,
                           const std::vector<InodeId>& sharing_directories) {
  TRY_ASSIGN(const volume::InodePtr file, context.transaction.get_inode(InodeId{previous.inode()}));
  if (get_parent(*file) == InodeId{previous.parent()} ||
      std::ranges::count(sharing_directories, get_parent(*file)) > 0) {
    return {};
  }
  pb::AttributeChanges changes;
  changes.set_mode(previous.mode() & S_IRWXU);
  TRY(context.transaction.set_attributes(get_inode_id(*file), changes));
  TRY_ASSIGN(const volume::InodePtr changed, context.transaction.get_inode(get_inode_id(*file)));
  return record_access_change(context.transaction, changed->attributes());
}

// Returns false if there is none.
Result<bool> remove_descendant(MutationContext& context, const Name& name) {
  TRY(context.access.require_volume_owner());
  std::string text;
  TRY_ASSIGN(const std::optional<Name> leaf, find_first_leaf(context, name, text));
  if (!leaf) return false;
  const pb::Attributes& child = *leaf->child;
  TRY_ASSIGN(const volume::InodePtr inode, context.transaction.get_inode(leaf->get_child_id()));
  TRY_ASSIGN(const auto sharing_directories, list_sharing_directories(*inode));
  pb::FileStatus hidden_status;
  TRY(audit_removal(context, leaf->describe_for_audit(), /*is_replaced=*/false));
  TRY(remove_name(context, *leaf, child.type() == pb::FILE_TYPE_DIRECTORY, hidden_status));
  TRY(report_directory(context, {&*leaf}, hidden_status));
  context.effects.statuses.clear();
  if (child.type() == pb::FILE_TYPE_REGULAR && child.link_count() > 1)
    TRY(keep_file_private(context, child, sharing_directories));
  return true;
}

Result<> require_unnamed_file(const MutationContext& context, const pb::Attributes& file,
                              const Name& name) {
  if (file.link_count() == 0 && file.parent() == name.directory.inode() &&
      (PrincipalId{file.owner()} == context.identity.user ||
       context.identity.has_role(pb::ROLE_ADMINISTRATOR))) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied,
                    "inode {} is not the caller's unnamed file in directory {}", file.inode(),
                    name.directory.inode());
}

}  // namespace

Result<> execute_call(MutationContext& context, const pb::CreateFile::Request& request,
                      pb::CreateFile::Reply& reply) {
  TRY_ASSIGN(const Name name,
             find_name(context, request.directory(), request.name(), auth::kLookupRight));
  if (name.child && request.mode() == pb::CREATE_MODE_OPEN) {
    reply.set_is_existing(true);
    TRY(context.report_status(*name.child, *reply.mutable_child()));
    return context.report_status(name.directory, *reply.mutable_directory());
  }
  if (name.child && request.mode() != pb::CREATE_MODE_REPLACE) {
    return make_error(ErrorCode::kExists, "'{}' already exists", name.text);
  }
  TRY(authorize_insertion(context, name.get_directory_id()));
  if (name.child)
    TRY(remove_replaced_name(context, name, request.type(), *reply.mutable_replaced()));
  TRY(create_child(context, name, request, reply));
  if (request.mode() == pb::CREATE_MODE_UNNAMED) {
    const Name created{name.text, name.directory, reply.child().attributes()};
    context.effects.is_orphan_held = true;
    TRY(remove_name(context, created, false, *reply.mutable_child()));
  }
  return report_directory(context, {&name}, *reply.mutable_directory());
}

Result<> execute_call(MutationContext& context, const pb::RemoveFile::Request& request,
                      pb::RemoveFile::Reply& reply) {
  TRY_ASSIGN(const Name name, find_removable_name(context, request.directory(), request.name()));
  TRY(check_removal_conditions(context, name, request));
  if (request.removes_descendant()) {
    TRY_ASSIGN(const bool has_removed_descendant, remove_descendant(context, name));
    reply.set_has_removed_descendant(has_removed_descendant);
    if (has_removed_descendant) return {};
  }
  TRY(audit_removal(context, name.describe_for_audit(), /*is_replaced=*/false));
  TRY(remove_name(context, name, request.is_directory(), *reply.mutable_child()));
  return report_directory(context, {&name}, *reply.mutable_directory());
}

Result<> execute_call(MutationContext& context, const pb::RenameFile::Request& request,
                      pb::RenameFile::Reply& reply) {
  TRY_ASSIGN(const Name source,
             find_removable_name(context, request.source_directory(), request.source_name()));
  TRY_ASSIGN(const Name target,
             find_new_name(context, request.target_directory(), request.target_name()));
  const InodeId source_directory = source.get_directory_id();
  const InodeId target_directory = target.get_directory_id();
  const bool is_exchange = target.child && request.mode() == pb::RENAME_MODE_EXCHANGE;
  const bool is_same_inode = target.child && target.get_child_id() == source.get_child_id();
  TRY(authorize_rename(context, source, target, is_exchange));
  if (request.has_expected_source_inode())
    TRY(check_expected_inode(source, request.expected_source_inode()));
  if (request.has_expected_target_inode())
    TRY(check_expected_inode(target, request.expected_target_inode()));
  if (request.has_expected_target_data_version() && target.child &&
      target.child->data_version() != request.expected_target_data_version()) {
    return make_error(ErrorCode::kConflict, "'{}' has changed", target.text);
  }

  if (!is_same_inode)
    TRY(audit_rename(context, source.describe_for_audit(), target.describe_for_audit(),
                     is_exchange));
  bool is_orphan = false;
  if (target.child && !is_exchange && !is_same_inode) {
    if (request.mode() == pb::RENAME_MODE_REPLACE)
      TRY(check_replacement(target, source.child->type()));
    TRY_ASSIGN(is_orphan, prepare_removal(context, target));
  }
  TRY(context.transaction.rename_entry(
      {source_directory, source.text, target_directory, target.text, request.mode(), is_orphan}));

  if (is_same_inode) {  // POSIX keeps both names.
    TRY(context.report_status(*source.child, *reply.mutable_child()));
    TRY(context.report_status(*target.child, *reply.mutable_replaced()));
  } else {
    TRY(report_former_child(context, source, LinkName{target_directory, target.text}, false,
                            *reply.mutable_child()));
    if (target.child) {
      TRY(report_former_child(
          context, target,
          is_exchange ? std::optional(LinkName{source_directory, source.text}) : std::nullopt,
          is_orphan, *reply.mutable_replaced()));
    }
  }
  if (source_directory == target_directory) {
    TRY(report_directory(context, {&source, &target}, *reply.mutable_source_directory()));
    return context.report_status(target.directory, *reply.mutable_target_directory());
  }
  TRY(report_directory(context, {&source}, *reply.mutable_source_directory()));
  TRY(report_directory(context, {&target}, *reply.mutable_target_directory()));
  const bool moves_directory = source.child->type() == pb::FILE_TYPE_DIRECTORY ||
                               (is_exchange && target.child->type() == pb::FILE_TYPE_DIRECTORY);
  return moves_directory ? invalidate_inherited_rights(context, source_directory, target_directory)
                         : Result<>();
}

Result<> execute_call(MutationContext& context, const pb::LinkFile::Request& request,
                      pb::LinkFile::Reply& reply) {
  const InodeId file{request.inode()};
  TRY_ASSIGN(const Name name, find_new_name(context, request.directory(), request.name()));
  if (!request.publishes_unnamed())
    TRY(require_transfer(context, file, name.get_directory_id(), /*adds_name=*/true));
  TRY_ASSIGN(const volume::InodePtr inode, context.transaction.get_inode(file));
  const pb::Attributes previous = inode->attributes();
  if (request.publishes_unnamed()) {
    TRY(require_unnamed_file(context, previous, name));
    TRY_ASSIGN(const PrincipalId owner, choose_owner(context, name.get_directory_id(), name.child));
    pb::AttributeChanges changes;
    changes.set_owner(std::to_underlying(owner));
    TRY(context.transaction.set_attributes(file, changes));
    if (name.child)
      TRY(remove_replaced_name(context, name, previous.type(), *reply.mutable_replaced()));
  }
  const ObjectKey key = context.make_key(file);
  const bool links_orphan =
      previous.link_count() == 0 &&
      (request.publishes_unnamed() ||
       context.open_files.may_hold_orphan(key, context.session_key, Clock::now()));
  TRY(context.transaction.link_inode(file, name.get_directory_id(), name.text, links_orphan));
  TRY(record_link_change(context.transaction, file, std::nullopt,
                         LinkName{name.get_directory_id(), name.text}, context.identity.user));
  TRY(context.report_change(previous, *reply.mutable_child()));
  TRY(report_directory(context, {&name}, *reply.mutable_directory()));
  // Last, because the body cannot fail after it. After the commit, it could overtake a removal.
  if (links_orphan) context.open_files.forget_orphans(key.volume, {&file, 1});
  return {};
}

}  // namespace cellfs::fileserver
