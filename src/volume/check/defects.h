// The consistency rules of a volume. No I/O.
#pragma once

#include "volume/check/volume_scan.h"

namespace cellfs::volume {

// In the order of repair: fixing one kind can cause or cure only later kinds.
enum class DefectKind {
  kLostVersion,
  kMalformedInode,
  kMissingRoot,
  kDanglingEntry,  // It names a missing inode, or a directory that already has a name.
  kWrongEntryType,
  kUnreachableInode,
  kLostParentName,  // A file has names, but none in the directory whose ACL governs it.
  kWrongParent,
  kWrongLinkCount,
  kWrongUsage,
  kLostMetadata,
};

struct Defect {
  DefectKind kind{};
  InodeId inode = kRootInode;                    // For an entry, its directory.
  Entry entry;                                   // With the correct type.
  uint64_t correct_value = 0;                    // The parent or the link count.
  std::map<InodeId, uint32_t> name_counts = {};  // By directory, with a file's wrong link count.
};

std::vector<Defect> find_defects(const VolumeScan& scan);  // Ascending by kind.
std::string describe_defect(const Defect& defect, const PathIndex& paths);

VolumeUsage compute_usage(const VolumeScan& scan);

}  // namespace cellfs::volume
