// The operations of a Transaction on the data and attributes of one inode.
#include <sys/stat.h>

#include "base/set_id_bits.h"
#include "volume/deferred_erasure.h"
#include "volume/file_data.h"
#include "volume/inode_changes.h"
#include "volume/reader.h"
#include "volume/reservation.h"
#include "volume/transaction.h"

namespace cellfs::volume {
namespace {

// Apart from the users' limits. It has room for a directory for each link.
constexpr size_t kMaxReservedAttributeBytes = 2 * kMiB;

Result<> validate_file_range(uint64_t offset, uint64_t length) {
  if (offset <= kMaxFileBytes && length <= kMaxFileBytes - offset) return {};
  return make_error(ErrorCode::kTooLarge, "the file would exceed the limit of {} bytes",
                    kMaxFileBytes);
}

Result<> set_file_size(ChangeSet& changes, InodeId inode, uint64_t size) {
  TRY(validate_file_range(size, 0));
  TRY(changes.get_regular_file(inode));
  TRY_ASSIGN(pb::Attributes* const attributes, touch_contents(changes, inode));
  if (size <= attributes->size()) TRY(release_range(changes, inode, size, kMaxFileBytes));
  TRY(delete_data(changes, inode, size, attributes->size()));
  attributes->set_size(size);
  return {};
}

// Disk space is not reserved, because even an overwrite needs new space.
Result<> check_reservation_space(const ChangeSet& changes, uint64_t added_bytes) {
  const store::SpaceUsage space = changes.get_state().get_store().get_disk_space().get_usage();
  if (added_bytes == 0 || (added_bytes <= space.available_bytes &&
                           changes.get_usage().used_bytes <= space.capacity_bytes)) {
    return {};
  }
  return make_error(ErrorCode::kNoSpace, "the partition has no space for {} more bytes",
                    added_bytes);
}

Result<> validate_extended_attributes(const pb::Node& node) {
  size_t total_size = 0;
  size_t reserved_size = 0;
  int count = 0;
  for (const pb::ExtendedAttribute& attribute : node.extended_attributes()) {
    if (attribute.name().empty() || attribute.name().size() > kMaxNameBytes ||
        attribute.name().contains('\0')) {
      return make_error(ErrorCode::kInvalidArgument,
                        "an attribute name must have 1 to {} nonzero bytes", kMaxNameBytes);
    }
    if (attribute.name().starts_with(kReservedAttributePrefix)) {
      reserved_size += attribute.name().size() + attribute.value().size();
      continue;
    }
    ++count;
    if (attribute.value().size() > kMaxExtendedAttributeValueBytes) {
      return make_error(ErrorCode::kTooLarge, "the attribute value has {} bytes; the limit is {}",
                        attribute.value().size(), kMaxExtendedAttributeValueBytes);
    }
    total_size += attribute.name().size() + attribute.value().size();
  }
  if (total_size > kMaxExtendedAttributeBytes || reserved_size > kMaxReservedAttributeBytes ||
      count > kMaxExtendedAttributeCount) {
    return make_error(ErrorCode::kNoSpace,
                      "an inode holds at most {} extended attributes of {} bytes in all",
                      kMaxExtendedAttributeCount, kMaxExtendedAttributeBytes);
  }
  return {};
}

}  // namespace

Result<InodePtr> Transaction::get_inode(InodeId inode) {
  return reject_deleted_file(changes_.get_inode(inode));
}

Result<AclPath> Transaction::get_acl_path(InodeId directory) {
  return changes_.get_acl_path(directory);
}

Result<bool> Transaction::may_be_in_snapshot(InodeId inode, SnapshotId snapshot) {
  if (changes_.get_state().is_created_after(inode, snapshot)) return false;
  const Reader reader(changes_.get_state(), changes_.get_read_mode(), snapshot);
  for (const InodeId id : {kRootInode, inode}) {
    const Result<InodePtr> result = reader.get_inode(id);
    if (result) continue;
    if (result.error().code == ErrorCode::kWouldBlock) return std::unexpected(result.error());
    return id == kRootInode || result.error().code != ErrorCode::kStale;
  }
  return true;
}

Result<bool> Transaction::has_data(InodeId inode, uint64_t offset, uint64_t length) {
  TRY_ASSIGN(const InodePtr file, changes_.get_regular_file(inode));
  const uint64_t size = file->attributes().size();
  if (offset >= size) return false;
  TRY_ASSIGN(const uint64_t data_offset, find_data(changes_, file, offset));
  return data_offset < size && data_offset - offset < length;
}

Result<> Transaction::read_file(InodeId inode, uint64_t offset, std::span<char> data) {
  TRY_ASSIGN(const InodePtr file, changes_.get_regular_file(inode));
  TRY_ASSIGN(const BlobReads reads, plan_file_read(changes_, file, offset, data));
  const bool may_block = changes_.get_read_mode() == ReadMode::kBlocking;
  return execute_reads(
      changes_.get_state().get_store().get_blob_reader(), reads,
      may_block ? store::CachePolicy::kTentative : store::CachePolicy::kMemoryOnly);
}

Result<> Transaction::write_file(InodeId inode, uint64_t offset, std::string_view data) {
  if (data.size() > kMaxIoBytes) {
    return make_error(ErrorCode::kTooLarge, "the write has {} bytes; the limit is {}", data.size(),
                      kMaxIoBytes);
  }
  TRY(validate_file_range(offset, data.size()));
  TRY_ASSIGN(const InodePtr file, changes_.get_regular_file(inode));
  if (data.empty()) return {};
  TRY(check_no_hidden_pages(*file, offset, offset + data.size()));
  TRY(changes_.check_space(store::SpaceUse::kData));
  TRY_ASSIGN(pb::Attributes* const attributes, touch_contents(changes_, inode));

  const auto check_quota = [&, previous_bytes = get_usage().used_bytes](uint64_t used_bytes) {
    return check_byte_quota(changes_, previous_bytes, used_bytes, credit_.byte_count);
  };
  // A write can also fill other holes of its chunks.
  const auto count_reserved_bytes = [&]() -> Result<uint64_t> {
    if (attributes->reserved_bytes() == 0) return 0;
    return count_reserved_holes(changes_, inode, offset / kChunkBytes * kChunkBytes,
                                ((offset + data.size() - 1) / kChunkBytes + 1) * kChunkBytes);
  };
  TRY_ASSIGN(const uint64_t reserved_bytes, count_reserved_bytes());
  // The first check keeps most refused data off the disk. The second also counts filled holes.
  const uint64_t size = std::max(attributes->size(), offset + data.size());
  const uint64_t appended_bytes = size - std::max(offset, attributes->size());
  TRY(check_quota(get_usage().used_bytes + appended_bytes -
                  std::min(appended_bytes, reserved_bytes)));
  const bool is_bulk =
      data.size() >= kMinBulkWriteBytes || changes_.get_stamp().is_part_of_bulk_write;
  TRY(write_data(changes_, inode, offset, data,
                 is_bulk ? store::Stream::kBulk : store::Stream::kLog));
  attributes->set_size(size);
  if (reserved_bytes > 0) {
    TRY_ASSIGN(const uint64_t remaining_bytes, count_reserved_bytes());
    TRY(change_reserved_bytes(changes_, inode,
                              -static_cast<int64_t>(reserved_bytes - remaining_bytes)));
  }
  return check_quota(get_usage().used_bytes);
}

Result<> Transaction::punch_hole(InodeId inode, uint64_t offset, uint64_t length) {
  TRY_ASSIGN(const InodePtr file, changes_.get_regular_file(inode));
  const uint64_t size = file->attributes().size();
  if (offset >= size || length == 0) return {};
  TRY(changes_.check_removal_space(*file));
  TRY(touch_contents(changes_, inode));
  const uint64_t end = offset + std::min(length, size - offset);
  TRY(release_range(changes_, inode, offset, end));
  return delete_data(changes_, inode, offset, end);
}

Result<> Transaction::allocate_range(const pb::AllocateRange::Request& request) {
  const InodeId inode{request.inode()};
  TRY(validate_file_range(request.offset(), request.length()));
  TRY(changes_.get_regular_file(inode));
  const uint64_t end = request.offset() + request.length();
  const uint64_t previous_bytes = get_usage().used_bytes;
  TRY(reserve_range(changes_, inode, request.offset(), end));
  TRY(check_byte_quota(changes_, previous_bytes, get_usage().used_bytes, credit_.byte_count));
  TRY(check_reservation_space(changes_, get_usage().used_bytes - previous_bytes));

  TRY_ASSIGN(const pb::Node* const node, touch_inode(changes_, inode));
  const pb::Attributes& attributes = node->attributes();
  const uint64_t allocated_bytes = attributes.allocated_bytes();
  if (request.erases_data()) {
    TRY(touch_contents(changes_, inode));
    TRY(delete_data(changes_, inode, request.offset(), std::min(end, attributes.size())));
  }
  TRY(change_reserved_bytes(changes_, inode,
                            static_cast<int64_t>(allocated_bytes - attributes.allocated_bytes())));
  return request.keeps_size() || end <= attributes.size() ? Result<>()
                                                          : set_file_size(changes_, inode, end);
}

Result<> Transaction::set_attributes(InodeId inode, const pb::AttributeChanges& changes) {
  TRY_ASSIGN(const InodePtr current, changes_.get_inode(inode));
  const bool is_truncation = changes.has_size() && changes.size() < current->attributes().size();
  TRY(is_truncation ? changes_.check_removal_space(*current)
                    : changes_.check_space(store::SpaceUse::kMetadata));
  if (changes.has_size()) TRY(set_file_size(changes_, inode, changes.size()));
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes_, inode));
  pb::Attributes& attributes = *node->mutable_attributes();
  if (changes.has_mode()) attributes.set_mode(changes.mode() & ALLPERMS);
  if (changes.clears_set_id_bits())
    attributes.set_mode(attributes.mode() & ~get_set_id_bits(attributes.mode()));
  if (changes.has_owner()) attributes.set_owner(changes.owner());
  if (changes.has_group()) attributes.set_group(changes.group());
  if (changes.has_access_time_ns()) attributes.set_access_time_ns(changes.access_time_ns());
  if (changes.has_modification_time_ns())
    attributes.set_modification_time_ns(changes.modification_time_ns());
  return {};
}

Result<> Transaction::set_parent(InodeId file, InodeId directory) {
  TRY(changes_.get_directory(directory));
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes_, file));
  if (is_directory(*node) && InodeId{node->attributes().parent()} != directory) {
    return make_error(ErrorCode::kIsDirectory, "only a rename changes the parent of a directory");
  }
  node->mutable_attributes()->set_parent(std::to_underlying(directory));
  return {};
}

Result<> Transaction::set_acl(InodeId directory, const pb::Acl& acl) {
  TRY(changes_.get_directory(directory));
  TRY(changes_.check_space(store::SpaceUse::kMetadata));
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes_, directory));
  const uint64_t previous_bytes = get_usage().used_bytes;
  assign_acl(changes_, *node, acl);
  return check_byte_quota(changes_, previous_bytes, get_usage().used_bytes, credit_.byte_count);
}

Result<> Transaction::replace_access(InodeId directory, const pb::Acl& acl, int32_t owner) {
  TRY_ASSIGN(const InodePtr current, changes_.get_directory(directory));
  const int64_t change_time_ns = current->attributes().change_time_ns();
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes_, directory));
  node->mutable_attributes()->set_change_time_ns(change_time_ns);
  node->mutable_attributes()->set_owner(owner);
  assign_acl(changes_, *node, acl);
  return {};
}

Result<> Transaction::set_extended_attribute(InodeId inode, std::string_view name,
                                             std::optional<std::string_view> value) {
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes_, inode));
  uint64_t& used_bytes = changes_.get_usage().used_bytes;
  const auto update_usage = [&, other_bytes = used_bytes - get_metadata_bytes(*node)] {
    const uint64_t previous_bytes =
        std::exchange(used_bytes, other_bytes + get_metadata_bytes(*node));
    return check_byte_quota(changes_, previous_bytes, used_bytes, credit_.byte_count);
  };
  auto& attributes = *node->mutable_extended_attributes();
  int index = 0;
  while (index < attributes.size() && attributes[index].name() < name) ++index;
  store::SpaceUse space_use = store::SpaceUse::kData;
  if (index < attributes.size() && attributes[index].name() == name) {
    // Removing a hard link shrinks an attribute, and must work on a full disk.
    const size_t old_size = attributes[index].value().size();
    if (!value || value->size() < old_size) space_use = store::SpaceUse::kRemoval;
    if (value && value->size() == old_size) space_use = store::SpaceUse::kMetadata;
    attributes.DeleteSubrange(index, 1);
  } else if (!value) {
    return make_error(ErrorCode::kNoAttribute, "there is no attribute '{}'", name);
  }
  TRY(changes_.check_space(space_use));
  if (!value) return update_usage();
  pb::ExtendedAttribute& attribute = *attributes.Add();
  attribute.mutable_name()->assign(name);
  attribute.mutable_value()->assign(*value);
  std::rotate(attributes.pointer_begin() + index, attributes.pointer_end() - 1,
              attributes.pointer_end());
  TRY(validate_extended_attributes(*node));
  return update_usage();
}

}  // namespace cellfs::volume
