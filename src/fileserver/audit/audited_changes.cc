#include "fileserver/audit/audited_changes.h"

#include "fileserver/audit/audit_log.h"
#include "fileserver/audit/audit_query.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kNewFileAge = 1h;

uint64_t get_subdirectory(const AuditedName& name) {
  return name.child && name.child->type() == pb::FILE_TYPE_DIRECTORY ? name.child->inode() : 0;
}

AuditCategory get_category(const AuditedName& name) {
  if (!name.child) return AuditCategory::kNewFile;
  if (name.child->type() == pb::FILE_TYPE_DIRECTORY ||
      name.child->type() == pb::FILE_TYPE_MOUNT_POINT) {
    return AuditCategory::kDirectoryOrAcl;
  }
  // Reading does not change the access time, so it is usually the time of creation.
  const int64_t time_ns = std::min(name.child->access_time_ns(), name.child->change_time_ns());
  return time_ns < get_wall_time_ns() - kNewFileAge.count() ? AuditCategory::kOldFile
                                                            : AuditCategory::kNewFile;
}

pb::FileAuditRecord make_record(pb::FileAction action, const AuditedName& name) {
  pb::FileAuditRecord record;
  record.set_action(action);
  record.set_directory(std::to_underlying(name.directory));
  record.set_name(name.text.data(), name.text.size());
  record.set_subdirectory(get_subdirectory(name));
  return record;
}

Result<> append_record(MutationContext& context, AuditCategory category,
                       pb::FileAuditRecord record) {
  record.set_client(context.client_host.data(), context.client_host.size());
  TRY_ASSIGN(const volume::AclPath path,
             context.transaction.get_acl_path(InodeId{record.directory()}));
  add_private_owners(path, *record.mutable_private_owners());
  if (record.target_directory() != 0 && record.target_directory() != record.directory()) {
    TRY_ASSIGN(const volume::AclPath target_path,
               context.transaction.get_acl_path(InodeId{record.target_directory()}));
    add_private_owners(target_path, *record.mutable_private_owners());
  }
  return append_audit_record(context.transaction, context.identity.user, category,
                             std::move(record));
}

}  // namespace

Result<> audit_removal(MutationContext& context, const AuditedName& name, bool is_replaced) {
  return append_record(
      context, get_category(name),
      make_record(is_replaced ? pb::FILE_ACTION_REPLACE : pb::FILE_ACTION_REMOVE, name));
}

Result<> audit_rename(MutationContext& context, const AuditedName& source,
                      const AuditedName& target, bool is_exchange) {
  pb::FileAuditRecord record = make_record(is_exchange    ? pb::FILE_ACTION_EXCHANGE
                                           : target.child ? pb::FILE_ACTION_RENAME_OVER
                                                          : pb::FILE_ACTION_RENAME,
                                           source);
  record.set_target_directory(std::to_underlying(target.directory));
  record.set_target_name(target.text.data(), target.text.size());
  record.set_target_subdirectory(get_subdirectory(target));
  return append_record(context, std::min(get_category(source), get_category(target)),
                       std::move(record));
}

Result<> audit_acl_change(MutationContext& context, const pb::SetAcl::Request& request) {
  pb::FileAuditRecord record;
  record.set_action(request.replaces_all() ? pb::FILE_ACTION_REPLACE_ACL
                                           : pb::FILE_ACTION_CHANGE_ACL);
  record.set_directory(request.directory());
  *record.mutable_acl() = request.changes();
  record.mutable_acl()->DiscardUnknownFields();  // No limit applies to their size.
  return append_record(context, AuditCategory::kDirectoryOrAcl, std::move(record));
}

}  // namespace cellfs::fileserver
