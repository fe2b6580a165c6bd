// The consistency rules of a volume. No I/O.
#pragma once

#include "volume/check/survey.h"

namespace cellfs::volume {

// In the order of repair: fixing one kind can cause or cure only later kinds.
enum class DefectKind {
  kLostVersion,
  kMalformedInode,
  kMissingRoot,
  kDanglingEntry,  // It names a missing inode, or a directory that already has a name.
  kWrongEntryType,
  kUnreachableInode,
  kWrongParent,
  kWrongLinkCount,
  kWrongUsage,
  kLostMetadata,
};

struct Defect {
  DefectKind kind{};
  InodeId inode = kRootInode;  // For an entry, its directory.
  Entry entry;                 // With the correct type.
  uint64_t correct_value = 0;  // The parent or the link count.
};

std::vector<Defect> find_defects(const Survey& survey);  // Ascending by kind.
std::string describe_defect(const Defect& defect, const PathIndex& paths);

VolumeUsage compute_usage(const Survey& survey);

}  // namespace cellfs::volume
