#include "fileserver/calls/mutations.h"

namespace cellfs::fileserver {

Result<volume::InodePtr> MutationContext::get_authorized_inode(InodeId inode,
                                                               auth::Rights alternatives) {
  TRY_ASSIGN(volume::InodePtr result, transaction.get_inode(inode));
  TRY(access.require_rights(*result, alternatives));
  return result;
}

Result<> MutationContext::report_status(const pb::Attributes& previous, pb::FileStatus& status) {
  status.set_previous_data_version(previous.data_version());
  const Result<volume::InodePtr> result = transaction.get_inode(InodeId{previous.inode()});
  if (!result && result.error().code == ErrorCode::kStale) {  // The mutation deleted it.
    *status.mutable_attributes() = previous;
    status.mutable_attributes()->set_link_count(0);
    status.mutable_attributes()->set_version(previous.version() + 1);
    return {};
  }
  TRY_ASSIGN(const volume::InodePtr inode, result);
  TRY_ASSIGN(const auth::Rights rights, access.get_rights(*inode));
  *status.mutable_attributes() = inode->attributes();
  status.set_rights(rights);
  effects.statuses.push_back(&status);
  return {};
}

Result<> MutationContext::report_change(const pb::Attributes& previous, pb::FileStatus& status,
                                        pb::Invalidation details) {
  details.set_inode(previous.inode());
  effects.changes.Add(std::move(details));
  return report_status(previous, status);
}

}  // namespace cellfs::fileserver
