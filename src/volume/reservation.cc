#include "volume/reservation.h"

#include <boost/icl/interval_set.hpp>

#include "volume/file_data.h"
#include "volume/inode_changes.h"
#include "volume/transaction.h"

namespace cellfs::volume {
namespace {

using Ranges = boost::icl::interval_set<uint64_t>;
using Range = Ranges::interval_type;

// An extended attribute, because change streams must carry it.
constexpr std::string_view kReservationAttribute = "cellfs.reservation";
static_assert(kReservationAttribute.starts_with(kReservedAttributePrefix));

Ranges get_ranges(const Inode& file) {
  const auto attribute = std::ranges::find(file.extended_attributes(), kReservationAttribute,
                                           &pb::ExtendedAttribute::name);
  pb::Reservation reservation;
  if (attribute == file.extended_attributes().end() ||
      !reservation.ParseFromString(attribute->value())) {
    return {};
  }
  Ranges ranges;
  for (int index = 1; index < reservation.boundaries_size(); index += 2)
    ranges.add(Range::right_open(reservation.boundaries(index - 1), reservation.boundaries(index)));
  return ranges;
}

Result<> store_ranges(ChangeSet& changes, InodeId file, const Ranges& ranges) {
  pb::Reservation reservation;
  for (const Range& range : ranges) {
    reservation.add_boundaries(range.lower());
    reservation.add_boundaries(range.upper());
  }
  return Transaction(changes).set_extended_attribute(file, kReservationAttribute,
                                                     reservation.SerializeAsString());
}

Result<uint64_t> count_holes(ChangeSet& changes, const InodePtr& file, const Ranges& ranges) {
  const uint64_t size = file->attributes().size();
  const uint64_t allocated_bytes = file->attributes().allocated_bytes();
  uint64_t hole_bytes = 0;
  for (const Range& range : ranges) {
    const uint64_t begin = std::min(range.lower(), size);
    const uint64_t end = std::min(range.upper(), size);
    // The common cases read no page, because the volume's other mutations wait meanwhile.
    uint64_t data_bytes = end - begin == size ? allocated_bytes : end - begin;
    if (allocated_bytes < size && end - begin < size) {
      TRY_ASSIGN(data_bytes, count_data_bytes(changes, file, begin, end));
    }
    hole_bytes += range.upper() - range.lower() - data_bytes;
  }
  return hole_bytes;
}

// Returns the new count.
Result<uint64_t> add_reserved_bytes(ChangeSet& changes, InodeId file, int64_t change) {
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes, file));
  const uint64_t byte_count =
      std::max<int64_t>(static_cast<int64_t>(node->attributes().reserved_bytes()) + change, 0);
  edit_charged_metadata(changes, *node,
                        [&] { node->mutable_attributes()->set_reserved_bytes(byte_count); });
  return byte_count;
}

}  // namespace

Result<> reserve_range(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end) {
  TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
  const Ranges previous_ranges = get_ranges(*inode);
  const Ranges ranges = previous_ranges + Range::right_open(begin, end);
  if (ranges.iterative_size() > kMaxReservedRangeCount) {
    return make_error(ErrorCode::kNoSpace, "a file can have at most {} separate reserved ranges",
                      kMaxReservedRangeCount);
  }
  TRY_ASSIGN(const uint64_t hole_bytes, count_holes(changes, inode, ranges - previous_ranges));
  TRY(store_ranges(changes, file, ranges));
  TRY(add_reserved_bytes(changes, file, static_cast<int64_t>(hole_bytes)));
  return {};
}

Result<> release_range(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end) {
  TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
  uint64_t hole_bytes = inode->attributes().reserved_bytes();
  if (hole_bytes == 0) return {};
  const Ranges ranges = get_ranges(*inode) - Range::right_open(begin, end);
  // The bytes stay reserved if their range cannot be split.
  if (ranges.iterative_size() > kMaxReservedRangeCount) {
    TRY_ASSIGN(hole_bytes, count_reserved_holes(changes, file, begin, end));
    return change_reserved_bytes(changes, file, static_cast<int64_t>(end - begin - hole_bytes));
  }
  if (!ranges.empty()) {
    TRY_ASSIGN(hole_bytes, count_reserved_holes(changes, file, begin, end));
    TRY(store_ranges(changes, file, ranges));
  }
  return change_reserved_bytes(changes, file, -static_cast<int64_t>(hole_bytes));
}

Result<uint64_t> count_reserved_holes(ChangeSet& changes, InodeId file, uint64_t begin,
                                      uint64_t end) {
  TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
  return count_holes(changes, inode, get_ranges(*inode) & Range::right_open(begin, end));
}

Result<> change_reserved_bytes(ChangeSet& changes, InodeId file, int64_t change) {
  TRY_ASSIGN(const uint64_t byte_count, add_reserved_bytes(changes, file, change));
  TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
  if (byte_count > 0 || get_ranges(*inode).empty()) return {};
  return Transaction(changes).set_extended_attribute(file, kReservationAttribute, std::nullopt);
}

Result<uint64_t> find_charged_byte(NodeSource& source, const InodePtr& file, uint64_t offset) {
  TRY_ASSIGN(const uint64_t data_offset, find_data(source, file, offset));
  const Ranges ranges = get_ranges(*file) & Range::right_open(offset, data_offset);
  return ranges.empty() ? data_offset : ranges.begin()->lower();
}

Result<uint64_t> find_uncharged_byte(NodeSource& source, const InodePtr& file, uint64_t offset) {
  const Ranges ranges = get_ranges(*file);
  while (offset < file->attributes().size()) {
    TRY_ASSIGN(offset, find_hole(source, file, offset));
    const auto range = ranges.find(offset);
    if (range == ranges.end()) return offset;
    offset = range->upper();
  }
  return file->attributes().size();
}

}  // namespace cellfs::volume
