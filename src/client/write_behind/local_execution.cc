// The server's rules are in fileserver/calls/{name,inode}_mutations.cc and volume/transaction_*.cc.
#include "client/write_behind/local_execution.h"

#include <algorithm>

#include "auth/acl.h"
#include "auth/identity.h"
#include "base/set_id_bits.h"
#include "base/write_behind_limits.h"

namespace cellfs::client {
namespace {

// With all of them, a directory is no drop box, and its user keeps access to what it creates.
constexpr auth::Rights kDirectoryRights = auth::kReadRight | auth::kLookupRight |
                                          auth::kInsertRight | auth::kDeleteRight |
                                          auth::kWriteRight;
// Far below the server's limits.
constexpr size_t kMaxLocalDepth = 256;
constexpr uint32_t kMaxLocalLinkCount = 4096;
// At least what the server charges for a link, and for the ACL that a directory inherits.
constexpr uint64_t kLinkBytes = 256;
constexpr uint64_t kAclBytes = 4 * kKiB;
// A write can fill the small holes of the chunks at both of its ends.
constexpr uint64_t kMaxFilledHoleBytes = 128 * kKiB;

// The message is short enough to need no allocation.
Result<> require_locally(bool condition) {
  if (condition) return {};
  return std::unexpected(Error{.code = ErrorCode::kUnsupported, .message = "not local"});
}

std::unexpected<Error> make_miss_error() {
  return std::unexpected(Error{.code = ErrorCode::kWouldBlock, .message = "not cached"});
}

bool is_directory(const LocalStatus& inode) {
  return inode.attributes.type() == pb::FILE_TYPE_DIRECTORY;
}

// Not a directory, a mount point or a device.
bool is_plain_file(pb::FileType type) {
  return type == pb::FILE_TYPE_REGULAR || type == pb::FILE_TYPE_SYMLINK ||
         type == pb::FILE_TYPE_FIFO || type == pb::FILE_TYPE_SOCKET;
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && name != "." && name != ".." &&
         !name.contains('/') && !name.contains('\0');
}

template <typename Request>
void log_request(const Request& request, Request& logged) {
  logged = request;
  logged.clear_header();
}

}  // namespace

Result<LocalStatus> LocalExecution::load_status(InodeId inode) {
  if (const LocalStatus* status = overlay_.find_status(inode)) return *status;
  if (std::optional<LocalStatus> status = stored_state_.find_status(inode)) {
    status->stored_size = status->attributes.size();
    return *std::move(status);
  }
  miss_ = {inode, std::nullopt};
  return make_miss_error();
}

Result<LocalStatus> LocalExecution::load_directory(uint64_t inode) {
  TRY_ASSIGN(LocalStatus directory, load_status(InodeId{inode}));
  TRY(require_locally(is_directory(directory) && !directory.is_deleted() &&
                      (directory.rights & kDirectoryRights) == kDirectoryRights));
  return directory;
}

// The server may delete a file without a name as soon as it is closed.
Result<LocalStatus> LocalExecution::load_writable_inode(uint64_t inode) {
  TRY_ASSIGN(LocalStatus status, load_status(InodeId{inode}));
  TRY(require_locally(status.attributes.link_count() > 0 && !status.has_uncertain_rights &&
                      (status.rights & auth::kWriteRight) != 0 &&
                      (is_directory(status) || is_plain_file(status.attributes.type()))));
  return status;
}

Result<std::optional<LocalStatus>> LocalExecution::load_child(uint64_t directory,
                                                              const std::string& name) {
  TRY(require_locally(is_valid_name(name)));
  std::optional<InodeId> child = overlay_.find_name(InodeId{directory}, name);
  if (!child) child = stored_state_.find_name(InodeId{directory}, name);
  if (!child) {
    miss_ = {InodeId{directory}, name};
    return make_miss_error();
  }
  if (*child == InodeId{}) return std::nullopt;
  return load_status(*child);
}

Result<> LocalExecution::check_depth(const LocalStatus& directory) {
  InodeId ancestor{directory.attributes.inode()};
  for (size_t depth = 0; ancestor != kRootInode; ++depth) {
    TRY(require_locally(depth < kMaxLocalDepth));
    TRY_ASSIGN(const LocalStatus status, load_status(ancestor));
    ancestor = InodeId{status.attributes.parent()};
  }
  return {};
}

Result<> LocalExecution::check_empty(const LocalStatus& directory) {
  const InodeId inode{directory.attributes.inode()};
  const auto is_listed = [](const auto& entry) { return entry.second.inode != InodeId{}; };
  bool has_entry = overlay_.find_status(inode) != nullptr &&
                   std::ranges::any_of(overlay_.get_entries(inode), is_listed);
  if (!has_entry && !directory.is_new) {
    const auto listing = stored_state_.find_listing(inode);
    TRY(require_locally(listing != nullptr));
    has_entry = std::ranges::any_of(*listing, [&](const DirectoryEntry& entry) {
      return !overlay_.find_name(inode, entry.name);
    });
  }
  if (has_entry) return make_error(ErrorCode::kNotEmpty, "the directory is not empty");
  return {};
}

// An owner's rights do not depend on the mode. Others' access to the volume depends on its root.
Result<> LocalExecution::check_attribute_changes(const pb::Attributes& current,
                                                 const pb::AttributeChanges& changes) const {
  const bool changes_owner = changes.has_owner() && changes.owner() != current.owner();
  if ((changes_owner || changes.has_mode()) && InodeId{current.inode()} == kRootInode)
    return require_locally(false);
  return require_locally(
      allowance_.is_administrator ||
      (!changes_owner && (!changes.has_mode() || current.owner() == allowance_.user)));
}

// For a further or a new name of `file` in `directory`.
Result<> LocalExecution::check_transfer(const LocalStatus& file, uint64_t directory) {
  TRY(require_locally(is_plain_file(file.attributes.type()) && !file.has_uncertain_rights &&
                      file.attributes.link_count() > 0 && file.rights != 0));
  if (file.attributes.parent() == directory) return {};
  TRY(require_locally(allowance_.is_administrator || file.attributes.owner() == allowance_.user));
  TRY(load_directory(file.attributes.parent()));
  return {};
}

Result<> LocalExecution::charge_bytes(uint64_t byte_count) {
  change.quota_byte_count = byte_count;
  return require_locally(byte_count <= allowance_.available_bytes);
}

// Of a file that the user owns.
uint32_t LocalExecution::derive_file_rights(const LocalStatus& directory) const {
  return directory.rights | auth::kLockRight;
}

void LocalExecution::stamp_change(std::initializer_list<const LocalStatus*> inodes) {
  uint64_t version = allowance_.version;
  for (const LocalStatus* inode : inodes) {
    if (inode != nullptr) version = std::max(version, inode->attributes.version());
  }
  change.message.set_version(version + 1);
  change.message.set_time_ns(allowance_.time_ns);
}

void LocalExecution::touch_inode(LocalStatus& inode) const {
  inode.attributes.set_version(change.message.version());
  inode.attributes.set_change_time_ns(change.message.time_ns());
}

void LocalExecution::touch_contents(LocalStatus& inode) const {
  touch_inode(inode);
  inode.attributes.set_data_version(change.message.version());
  inode.attributes.set_modification_time_ns(change.message.time_ns());
}

void LocalExecution::set_entry(LocalStatus& directory, const std::string& name,
                               const LocalStatus* child) {
  touch_contents(directory);
  DirectoryEntry entry{.name = name};
  if (child != nullptr)
    entry = {name, InodeId{child->attributes.inode()}, child->attributes.type()};
  change.entries.push_back({InodeId{directory.attributes.inode()}, std::move(entry)});
}

void LocalExecution::remove_link(LocalStatus& child) const {
  touch_inode(child);
  child.attributes.set_link_count(is_directory(child) ? 0 : child.attributes.link_count() - 1);
  child.has_uncertain_rights = true;
}

void LocalExecution::apply_attribute_changes(LocalStatus& inode,
                                             const pb::AttributeChanges& changes) {
  pb::Attributes& attributes = inode.attributes;
  touch_inode(inode);
  if (changes.has_size()) {
    touch_contents(inode);
    attributes.set_size(changes.size());
    attributes.set_allocated_bytes(std::min(attributes.allocated_bytes(), changes.size()));
    change.data_file = InodeId{attributes.inode()};
    change.file_size = changes.size();
  }
  if (changes.has_mode()) attributes.set_mode(changes.mode() & ALLPERMS);
  if (changes.clears_set_id_bits())
    attributes.set_mode(attributes.mode() & ~get_set_id_bits(attributes.mode()));
  if (changes.has_owner()) attributes.set_owner(changes.owner());
  if (changes.has_group()) attributes.set_group(changes.group());
  if (changes.has_access_time_ns()) attributes.set_access_time_ns(changes.access_time_ns());
  if (changes.has_modification_time_ns())
    attributes.set_modification_time_ns(changes.modification_time_ns());
}

void LocalExecution::report_status(LocalStatus inode, uint64_t previous_data_version,
                                   pb::FileStatus& status) {
  *status.mutable_attributes() = inode.attributes;
  status.set_rights(inode.rights);
  status.set_previous_data_version(previous_data_version);
  change.inodes.push_back(InodeId{inode.attributes.inode()});
  statuses.push_back(std::move(inode));
}

Result<pb::CreateFile::Reply> LocalExecution::execute_request(
    const pb::CreateFile::Request& request) {
  const bool creates_directory = request.type() == pb::FILE_TYPE_DIRECTORY;
  const pb::AttributeChanges& changes = request.attributes();
  TRY(require_locally(
      (creates_directory || is_plain_file(request.type())) && request.data().empty() &&
      (request.type() == pb::FILE_TYPE_SYMLINK) != request.target().empty() &&
      request.target().size() <= kMaxSymlinkBytes && !request.has_lock() &&
      (request.mode() == pb::CREATE_MODE_EXCLUSIVE || request.mode() == pb::CREATE_MODE_OPEN) &&
      changes.has_mode() && !changes.has_size() && allowance_.available_files > 0));
  TRY_ASSIGN(LocalStatus directory, load_directory(request.directory()));
  TRY_ASSIGN(const auto existing, load_child(request.directory(), request.name()));
  TRY(require_locally(!existing));
  if (creates_directory) TRY(check_depth(directory));
  // An administrator's files in another user's directory can become that user's.
  const int32_t directory_owner = directory.attributes.owner();
  TRY(require_locally(!allowance_.is_administrator || changes.has_owner() || directory_owner <= 0 ||
                      directory_owner == allowance_.user));

  LocalStatus child{.rights = creates_directory ? directory.rights : derive_file_rights(directory),
                    .is_new = true};
  pb::Attributes& attributes = child.attributes;
  attributes.set_inode(allowance_.next_inode);
  attributes.set_type(request.type());
  attributes.set_owner(allowance_.user);
  attributes.set_group(directory.attributes.group());
  attributes.set_link_count(creates_directory ? 2 : 1);
  attributes.set_access_time_ns(allowance_.time_ns);
  attributes.set_parent(request.directory());
  attributes.set_size(request.target().size());
  attributes.set_target(request.target());
  TRY(check_attribute_changes(attributes, changes));
  TRY(charge_bytes(creates_directory ? kAclBytes : request.target().size()));

  log_request(request, *change.message.mutable_create());
  change.message.set_new_inode(allowance_.next_inode);
  stamp_change({&directory});
  touch_contents(child);
  apply_attribute_changes(child, changes);
  const uint64_t previous_version = directory.attributes.data_version();
  set_entry(directory, request.name(), &child);
  if (creates_directory) directory.attributes.set_link_count(directory.attributes.link_count() + 1);
  pb::CreateFile::Reply reply;
  report_status(std::move(child), 0, *reply.mutable_child());
  report_status(std::move(directory), previous_version, *reply.mutable_directory());
  return reply;
}

Result<pb::WriteFile::Reply> LocalExecution::execute_request(
    const pb::WriteFile::Request& request) {
  const uint64_t length = request.data().size();
  TRY(require_locally(length > 0 && length <= kMaxBatchDataBytes && !request.has_attributes() &&
                      request.base_data_version() == 0 && request.expected_data_version() == 0 &&
                      !request.is_write_back() && request.more_extents().empty()));
  TRY_ASSIGN(LocalStatus file, load_writable_inode(request.inode()));
  pb::Attributes& attributes = file.attributes;
  const uint64_t size = attributes.size();
  const uint64_t offset = request.is_append() ? size : request.offset();
  TRY(require_locally(attributes.type() == pb::FILE_TYPE_REGULAR &&
                      offset <= kMaxFileBytes - length &&
                      (!request.forbids_overwrite() || offset >= size)));
  const uint64_t new_size = std::max(size, offset + length);
  const bool is_dense = attributes.allocated_bytes() == size && offset <= size;
  TRY(charge_bytes(is_dense ? new_size - size : length + kMaxFilledHoleBytes));

  pb::WriteFile::Request& write = *change.message.mutable_write();
  write.set_inode(request.inode());
  write.set_offset(offset);
  write.set_data(request.data());
  change.data_file = InodeId{request.inode()};
  change.file_size = new_size;
  stamp_change({&file});
  const uint64_t previous_version = attributes.data_version();
  touch_contents(file);
  attributes.set_size(new_size);
  // An estimate for a sparse file, which the server's reply corrects.
  const uint64_t added_bytes = std::min(length, new_size - attributes.allocated_bytes());
  attributes.set_allocated_bytes(attributes.allocated_bytes() + added_bytes);
  attributes.set_reserved_bytes(attributes.reserved_bytes() -
                                std::min(attributes.reserved_bytes(), added_bytes));
  pb::WriteFile::Reply reply;
  reply.set_offset(offset);
  report_status(std::move(file), previous_version, *reply.mutable_status());
  return reply;
}

Result<pb::SetAttributes::Reply> LocalExecution::execute_request(
    const pb::SetAttributes::Request& request) {
  const pb::AttributeChanges& changes = request.changes();
  TRY_ASSIGN(LocalStatus inode, load_writable_inode(request.inode()));
  const pb::Attributes& attributes = inode.attributes;
  TRY(check_attribute_changes(attributes, changes));
  TRY(require_locally(!request.only_extends()));
  if (changes.has_size()) {
    TRY(require_locally(attributes.type() == pb::FILE_TYPE_REGULAR &&
                        changes.size() <= kMaxFileBytes && attributes.reserved_bytes() == 0 &&
                        attributes.size() <= changes.size() + kMaxLoggedTruncationBytes));
  }

  log_request(request, *change.message.mutable_set_attributes());
  stamp_change({&inode});
  const uint64_t previous_version = attributes.data_version();
  apply_attribute_changes(inode, changes);
  pb::SetAttributes::Reply reply;
  report_status(std::move(inode), previous_version, *reply.mutable_status());
  return reply;
}

Result<pb::RemoveFile::Reply> LocalExecution::execute_request(
    const pb::RemoveFile::Request& request) {
  TRY(require_locally(request.expected_ancestor() == 0 && request.expected_version() == 0 &&
                      request.expected_data_version() == 0 && !request.removes_descendant()));
  TRY_ASSIGN(LocalStatus directory, load_directory(request.directory()));
  TRY_ASSIGN(std::optional<LocalStatus> child, load_child(request.directory(), request.name()));
  if (!child) TRY(require_locally(false));
  TRY(require_locally(
      (request.is_directory() ? is_directory(*child) : is_plain_file(child->attributes.type())) &&
      (request.expected_inode() == 0 || request.expected_inode() == child->attributes.inode())));
  if (request.is_directory()) TRY(check_empty(*child));

  log_request(request, *change.message.mutable_remove());
  stamp_change({&directory, &*child});
  const uint64_t previous_version = directory.attributes.data_version();
  set_entry(directory, request.name(), nullptr);
  if (request.is_directory())
    directory.attributes.set_link_count(directory.attributes.link_count() - 1);
  remove_link(*child);
  pb::RemoveFile::Reply reply;
  report_status(*child, child->attributes.data_version(), *reply.mutable_child());
  report_status(std::move(directory), previous_version, *reply.mutable_directory());
  return reply;
}

// A directory with another parent could have other rights throughout its tree.
Result<pb::RenameFile::Reply> LocalExecution::execute_request(
    const pb::RenameFile::Request& request) {
  TRY_ASSIGN(LocalStatus source, load_directory(request.source_directory()));
  TRY_ASSIGN(LocalStatus other_directory, load_directory(request.target_directory()));
  TRY_ASSIGN(std::optional<LocalStatus> child,
             load_child(request.source_directory(), request.source_name()));
  TRY_ASSIGN(std::optional<LocalStatus> replaced,
             load_child(request.target_directory(), request.target_name()));
  if (!child) TRY(require_locally(false));
  const uint64_t inode = child->attributes.inode();
  const uint64_t replaced_inode = replaced ? replaced->attributes.inode() : 0;
  const bool is_plain = is_plain_file(child->attributes.type());
  TRY(require_locally(
      (is_plain || is_directory(*child)) && inode != replaced_inode &&
      (request.mode() == pb::RENAME_MODE_REPLACE ||
       (request.mode() == pb::RENAME_MODE_NO_REPLACE && !replaced)) &&
      (!replaced || (is_plain && is_plain_file(replaced->attributes.type()))) &&
      (!request.has_expected_source_inode() || request.expected_source_inode() == inode) &&
      (!request.has_expected_target_inode() || request.expected_target_inode() == replaced_inode)));
  const bool is_move = request.source_directory() != request.target_directory();
  if (is_move) TRY(check_transfer(*child, request.target_directory()));

  log_request(request, *change.message.mutable_rename());
  stamp_change({&source, &other_directory, &*child, replaced ? &*replaced : nullptr});
  const uint64_t source_version = source.attributes.data_version();
  const uint64_t target_version = other_directory.attributes.data_version();
  set_entry(source, request.source_name(), nullptr);
  set_entry(is_move ? other_directory : source, request.target_name(), &*child);
  touch_inode(*child);
  if (is_move && child->attributes.link_count() == 1) {
    child->attributes.set_parent(request.target_directory());
    child->rights = derive_file_rights(other_directory);
  } else if (is_move) {
    child->has_uncertain_rights = true;
  }
  pb::RenameFile::Reply reply;
  report_status(*child, child->attributes.data_version(), *reply.mutable_child());
  if (replaced) {
    remove_link(*replaced);
    report_status(*replaced, replaced->attributes.data_version(), *reply.mutable_replaced());
  }
  report_status(std::move(source), source_version, *reply.mutable_source_directory());
  if (is_move) {
    report_status(std::move(other_directory), target_version, *reply.mutable_target_directory());
  } else {
    *reply.mutable_target_directory() = reply.source_directory();
  }
  return reply;
}

Result<pb::LinkFile::Reply> LocalExecution::execute_request(const pb::LinkFile::Request& request) {
  TRY_ASSIGN(LocalStatus directory, load_directory(request.directory()));
  TRY_ASSIGN(const auto existing, load_child(request.directory(), request.name()));
  TRY_ASSIGN(LocalStatus file, load_status(InodeId{request.inode()}));
  TRY(require_locally(!existing && !request.publishes_unnamed() &&
                      file.attributes.link_count() < kMaxLocalLinkCount));
  TRY(check_transfer(file, request.directory()));
  TRY(charge_bytes(kLinkBytes));

  log_request(request, *change.message.mutable_link());
  stamp_change({&directory, &file});
  const uint64_t previous_version = directory.attributes.data_version();
  set_entry(directory, request.name(), &file);
  touch_inode(file);
  file.attributes.set_link_count(file.attributes.link_count() + 1);
  pb::LinkFile::Reply reply;
  report_status(file, file.attributes.data_version(), *reply.mutable_child());
  report_status(std::move(directory), previous_version, *reply.mutable_directory());
  return reply;
}

}  // namespace cellfs::client
