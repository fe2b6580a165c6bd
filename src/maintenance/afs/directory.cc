#include "maintenance/afs/directory.h"

#include <boost/endian/conversion.hpp>

#include "base/limits.h"

namespace cellfs::maintenance::afs {
namespace {

constexpr size_t kPageBytes = 2048;
constexpr size_t kSlotBytes = 32;
constexpr size_t kFirstEntrySlot = 13;
constexpr size_t kChainHeadsOffset = 160;
constexpr size_t kChainCount = 128;
constexpr size_t kEntryNameOffset = 12;
constexpr size_t kAclHeaderBytes = 20;
constexpr size_t kMaxAclEntries = 20;

uint16_t load_u16(std::string_view bytes, size_t offset) {
  return boost::endian::load_big_u16(reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

uint32_t load_u32(std::string_view bytes, size_t offset) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

}  // namespace

// Follows the hash chains, because unlinked slots can hold leftovers that look like entries.
Result<std::map<std::string, uint32_t>> parse_directory(std::string_view pages) {
  if (pages.empty() || pages.size() % kPageBytes != 0) {
    return make_error(ErrorCode::kCorrupt, "a directory of {} bytes has no whole pages",
                      pages.size());
  }
  std::map<std::string, uint32_t> entries;
  for (size_t chain = 0; chain < kChainCount; ++chain) {
    for (size_t slot = load_u16(pages, kChainHeadsOffset + 2 * chain); slot != 0;) {
      if (slot < kFirstEntrySlot || slot * kSlotBytes >= pages.size()) {
        return make_error(ErrorCode::kCorrupt, "directory slot {} is out of range", slot);
      }
      const std::string_view entry = pages.substr(slot * kSlotBytes);
      const size_t name_size = entry.substr(kEntryNameOffset).find('\0');
      const std::string_view name = entry.substr(kEntryNameOffset, name_size);
      // A chain that loops repeats a name.
      if (name.empty() || name_size > kMaxNameBytes || name.contains('/') ||
          !entries.emplace(name, load_u32(entry, 4)).second) {
        return make_error(ErrorCode::kCorrupt, "directory slot {} has an invalid or repeated name",
                          slot);
      }
      slot = load_u16(entry, 2);
    }
  }
  entries.erase(".");
  entries.erase("..");
  return entries;
}

Result<pb::Acl> parse_acl(std::string_view bytes) {
  if (bytes.size() < kAclHeaderBytes + 8 * kMaxAclEntries)
    return make_error(ErrorCode::kCorrupt, "a directory has no ACL");
  const uint64_t total_count = load_u32(bytes, 8);
  const uint64_t positive_count = load_u32(bytes, 12);
  const uint64_t negative_count = load_u32(bytes, 16);
  if (total_count > kMaxAclEntries || positive_count + negative_count > total_count) {
    return make_error(ErrorCode::kCorrupt, "an ACL has inconsistent entry counts");
  }
  pb::Acl acl;
  for (size_t index = 0; index < total_count; ++index) {
    const bool is_negative = index >= total_count - negative_count;
    if (index >= positive_count && !is_negative) continue;
    pb::AclEntry& entry = *acl.add_entries();
    entry.set_principal(static_cast<int32_t>(load_u32(bytes, kAclHeaderBytes + 8 * index)));
    entry.set_rights(load_u32(bytes, kAclHeaderBytes + 8 * index + 4));
    entry.set_is_negative(is_negative);
  }
  return acl;
}

}  // namespace cellfs::maintenance::afs
