#include "fileserver/calls/ownership.h"

#include "base/repeated_field.h"

namespace cellfs::fileserver {
namespace {

// The top of the tree around `directory` in which the caller has i without r, or InodeId{}.
Result<InodeId> find_drop_box(MutationContext& context, InodeId directory) {
  InodeId box{};
  while (box != kRootInode) {
    TRY_ASSIGN(const volume::InodePtr inode, context.transaction.get_inode(directory));
    TRY_ASSIGN(const auth::Rights rights, context.access.get_rights(*inode));
    if ((rights & (auth::kInsertRight | auth::kReadRight)) != auth::kInsertRight) break;
    box = std::exchange(directory, get_parent(*inode));
  }
  return box;
}

}  // namespace
namespace {

constexpr std::string_view kCreatorAttribute = "cellfs.creator";
static_assert(kCreatorAttribute.starts_with(volume::kReservedAttributePrefix));

std::string format_session(const MutationContext& context) {
  return fmt::format("{:x}", std::to_underlying(context.session_key.session));
}

}  // namespace

Result<PrincipalId> choose_owner(MutationContext& context, InodeId directory,
                                 const std::optional<pb::Attributes>& replaced) {
  if (!context.identity.has_role(pb::ROLE_ADMINISTRATOR)) return context.identity.user;
  TRY_ASSIGN(const volume::InodePtr parent, context.transaction.get_inode(directory));
  const int32_t owner = (replaced ? *replaced : parent->attributes()).owner();
  if (owner <= 0 || PrincipalId{owner} == auth::kAnonymousUser) return context.identity.user;
  TRY_ASSIGN(const volume::AclPath path, context.transaction.get_acl_path(directory));
  auth::AclEntries acl = path.front().acl;
  for (auth::AclEntry& entry : acl) {
    if (entry.principal == auth::kAdministratorsGroup) entry.rights = 0;
  }
  const bool is_admitted = (auth::evaluate_acl(acl, context.identity) & auth::kInsertRight) != 0;
  return is_admitted ? context.identity.user : PrincipalId{owner};
}

Result<> record_submission(MutationContext& context, InodeId inode, InodeId directory) {
  TRY_ASSIGN(const volume::InodePtr child, context.transaction.get_inode(inode));
  if (PrincipalId{child->attributes().owner()} != context.identity.user ||
      get_parent(*child) != directory) {
    return {};
  }
  TRY_ASSIGN(const volume::InodePtr parent, context.transaction.get_inode(directory));
  TRY_ASSIGN(const auth::Rights rights, context.access.get_rights(*parent));
  const bool is_drop_box = (rights & auth::kReadRight) == 0;
  if (is_drop_box == volume::is_submission(*child)) return {};
  return context.transaction.set_extended_attribute(
      inode, volume::kSubmissionAttribute,
      is_drop_box ? std::optional<std::string_view>("") : std::nullopt);
}

Result<volume::InodePtr> authorize_insertion(MutationContext& context, InodeId directory) {
  TRY_ASSIGN(volume::InodePtr inode, context.transaction.get_inode(directory));
  TRY_ASSIGN(const auth::Rights rights, context.access.require_rights(*inode, auth::kInsertRight));
  if (!volume::is_submission(*inode) ||
      (rights & (auth::kReadRight | auth::kWriteRight | auth::kAdministerRight)) != 0) {
    return inode;
  }
  if (PrincipalId{inode->attributes().owner()} != context.identity.user) {
    return make_error(ErrorCode::kAccessDenied,
                      "permission denied: the directory is another user's submission");
  }
  TRY(check_anonymous_change(context, *inode));
  return inode;
}

Result<> check_drop_box_boundary(MutationContext& context, const volume::Inode& inode,
                                 InodeId directory, bool adds_name) {
  const uint64_t name_count = inode.attributes().link_count() + (adds_name ? 1 : 0);
  if (get_parent(inode) == directory || (!is_directory(inode) && name_count <= 1)) return {};
  TRY_ASSIGN(const InodeId source_box, find_drop_box(context, get_parent(inode)));
  TRY_ASSIGN(const InodeId target_box, find_drop_box(context, directory));
  if (source_box == target_box) return {};
  return make_error(ErrorCode::kCrossVolume,
                    "a directory or a hard link cannot enter or leave a drop box: copy it");
}

Result<> record_anonymous_creator(MutationContext& context, InodeId inode) {
  if (context.identity.user != auth::kAnonymousUser) return {};
  return context.transaction.set_extended_attribute(inode, kCreatorAttribute,
                                                    format_session(context));
}

Result<> check_anonymous_change(MutationContext& context, const volume::Inode& inode) {
  if (context.identity.user != auth::kAnonymousUser) return {};
  const auto* creator =
      find_element(inode.extended_attributes(), kCreatorAttribute, &pb::ExtendedAttribute::name);
  if (creator != nullptr && creator->value() == format_session(context)) return {};
  TRY(is_directory(inode) ? context.get_authorized_inode(get_inode_id(inode),
                                                         auth::kWriteRight | auth::kAdministerRight)
                          : context.get_authorized_inode(get_parent(inode), auth::kWriteRight));
  return {};
}

}  // namespace cellfs::fileserver
