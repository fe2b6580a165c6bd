#include "fileserver/calls/mutations.h"

#include "fileserver/calls/access_history.h"

namespace cellfs::fileserver {
namespace {

bool is_private(const pb::Attributes& attributes) {
  return auth::is_private_file(attributes) || auth::is_private_directory(attributes);
}

// See AccessChecker::derive_file_rights.
bool is_unreadable_file(const pb::Attributes& attributes) {
  return attributes.type() != pb::FILE_TYPE_DIRECTORY && (attributes.mode() & 0500) == 0;
}

// Makes a change of an inode's owner, mode or parent reach snapshots and cached descendants.
Result<> propagate_access_change(MutationContext& context, const pb::Attributes& previous,
                                 const pb::Attributes& current) {
  const bool changes_privacy =
      previous.owner() != current.owner() || is_private(previous) != is_private(current);
  // Nobody has cached the contents of a directory that becomes accessible, as each that tar
  // creates.
  if (changes_privacy && auth::is_private_directory(current)) {
    context.effects.changes.Add()->set_inode(std::to_underlying(kWholeVolume));
  }
  if (!changes_privacy && previous.parent() == current.parent() &&
      is_unreadable_file(previous) == is_unreadable_file(current)) {
    return {};
  }
  return record_access_change(context.transaction, current);
}

}  // namespace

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
  // Otherwise a mount would confirm only once the kernel's entries in it have expired.
  details.set_keeps_callback(previous.type() == pb::FILE_TYPE_DIRECTORY);
  effects.changes.Add(std::move(details));
  TRY(report_status(previous, status));
  return propagate_access_change(*this, previous, status.attributes());
}

}  // namespace cellfs::fileserver
