#include "volume/check/defects.h"

#include <algorithm>
#include <set>

namespace cellfs::volume {
namespace {

// Walks the directory tree, and then each subtree that is cut off from it.
class TreeChecker {
 public:
  TreeChecker(const VolumeScan& scan, std::vector<Defect>& defects)
      : scan_(scan),
        inodes_(scan.inodes),
        defects_(defects),
        name_counts_(inodes_.size()),
        has_parent_name_(inodes_.size()) {}

  void check_tree() {
    if (inodes_.contains(kRootInode)) {
      walk_subtree(kRootInode);
      check_parent(kRootInode, kRootInode);
    } else {
      defects_.push_back({.kind = DefectKind::kMissingRoot});
    }
    if (std::ranges::count(name_counts_, 0U) > 0) walk_unreachable_subtrees();
    for (const auto& [id, inode] : inodes_) {
      if (inode.type == pb::FILE_TYPE_DIRECTORY) continue;
      check_link_count(id, get_name_count(id));
      // Release 0.1.0 could leave an intact file so, and its volume must stay online.
      if (scan_.has_lost_metadata && get_name_count(id) > 0 && !has_parent_name_[get_index(id)])
        defects_.push_back({.kind = DefectKind::kLostParentName, .inode = id});
    }
  }

 private:
  size_t get_index(InodeId inode) const { return inodes_.index_of(inodes_.find(inode)); }
  uint32_t& get_name_count(InodeId inode) { return name_counts_[get_index(inode)]; }

  void walk_subtree(InodeId root) {
    ++get_name_count(root);
    has_parent_name_[get_index(root)] = true;  // It gets one in /lost+found.
    if (inodes_.at(root).type != pb::FILE_TYPE_DIRECTORY) return;
    std::vector<InodeId> directories{root};
    while (!directories.empty()) {
      const InodeId directory = directories.back();
      directories.pop_back();
      const size_t earlier_count = directories.size();
      scan_.visit_entries(directory,
                          [&](const Entry& entry) { check_entry(directory, entry, directories); });
      check_link_count(directory, 2 + directories.size() - earlier_count);
    }
  }

  void check_entry(InodeId directory, const Entry& entry, std::vector<InodeId>& subdirectories) {
    const auto child = inodes_.find(entry.inode);
    const bool is_directory =
        child != inodes_.end() && child->second.type == pb::FILE_TYPE_DIRECTORY;
    if (child == inodes_.end() || (is_directory && get_name_count(entry.inode) > 0)) {
      return defects_.push_back({DefectKind::kDanglingEntry, directory, entry});
    }
    ++get_name_count(entry.inode);
    if (child->second.parent == directory) has_parent_name_[inodes_.index_of(child)] = true;
    if (entry.type != child->second.type) {
      defects_.push_back(
          {DefectKind::kWrongEntryType, directory, {entry.name, entry.inode, child->second.type}});
    }
    if (!is_directory) return;
    check_parent(entry.inode, directory);
    subdirectories.push_back(entry.inode);
  }

  void walk_unreachable_subtrees() {
    std::set<InodeId> named_inodes;
    for (const auto& [id, inode] : inodes_) {
      if (get_name_count(id) > 0) continue;
      scan_.visit_entries(id, [&](const Entry& entry) { named_inodes.insert(entry.inode); });
    }
    const auto add_subtree = [this](InodeId id) {
      if (get_name_count(id) > 0) return;
      defects_.push_back({.kind = DefectKind::kUnreachableInode, .inode = id});
      walk_subtree(id);
    };
    for (const auto& [id, inode] : inodes_) {
      const bool is_orphan = inode.link_count == 0 && inode.type == pb::FILE_TYPE_REGULAR;
      if (!named_inodes.contains(id) && !is_orphan) add_subtree(id);
    }
    // What remains lies in or below a cycle.
    for (const auto& [id, inode] : inodes_) {
      if (inode.type == pb::FILE_TYPE_DIRECTORY) add_subtree(id);
    }
  }

  void check_parent(InodeId directory, InodeId parent) {
    if (inodes_.at(directory).parent == parent) return;
    defects_.push_back({DefectKind::kWrongParent, directory, {}, std::to_underlying(parent)});
  }

  void check_link_count(InodeId inode, uint64_t link_count) {
    if (inodes_.at(inode).link_count == link_count) return;
    defects_.push_back({DefectKind::kWrongLinkCount, inode, {}, link_count});
  }

  const VolumeScan& scan_;
  const ScannedInodes& inodes_;
  std::vector<Defect>& defects_;
  std::vector<uint32_t> name_counts_;  // By index in inodes_. 0: not reached.
  std::vector<bool> has_parent_name_;  // By the same index.
};

void count_names_by_directory(const VolumeScan& scan, std::vector<Defect>& defects) {
  std::map<InodeId, Defect*> defects_by_file;
  for (Defect& defect : defects) {
    if (defect.kind == DefectKind::kWrongLinkCount) defects_by_file[defect.inode] = &defect;
  }
  if (defects_by_file.empty()) return;
  for (const auto& [directory, inode] : scan.inodes) {
    scan.visit_entries(directory, [&](const Entry& entry) {
      const auto found = defects_by_file.find(entry.inode);
      if (found != defects_by_file.end()) ++found->second->name_counts[directory];
    });
  }
}

}  // namespace

VolumeUsage compute_usage(const VolumeScan& scan) {
  VolumeUsage usage = scan.recorded_usage.value_or(VolumeUsage{});
  usage.used_bytes = scan.used_bytes;
  usage.file_count = scan.inodes.size();
  if (!scan.inodes.empty()) {
    usage.next_inode =
        std::max(usage.next_inode, std::to_underlying(scan.inodes.rbegin()->first) + 1);
  }
  return usage;
}

std::vector<Defect> find_defects(const VolumeScan& scan) {
  std::vector<Defect> defects;
  for (const auto& [id, inode] : scan.inodes) {
    if (inode.is_malformed) defects.push_back({.kind = DefectKind::kMalformedInode, .inode = id});
  }
  TreeChecker(scan, defects).check_tree();
  count_names_by_directory(scan, defects);
  if (scan.recorded_usage && *scan.recorded_usage != compute_usage(scan))
    defects.push_back({.kind = DefectKind::kWrongUsage});
  if (scan.recorded_usage && scan.recorded_usage->version < scan.max_version) {
    defects.push_back({.kind = DefectKind::kLostVersion});
  }
  if (scan.has_lost_metadata) defects.push_back({.kind = DefectKind::kLostMetadata});
  std::ranges::sort(defects, {}, [](const Defect& defect) {
    return std::tie(defect.kind, defect.inode, defect.entry.name);
  });
  return defects;
}

std::string describe_defect(const Defect& defect, const PathIndex& paths) {
  const std::string path = paths.get_path(defect.inode);
  switch (defect.kind) {
    case DefectKind::kLostVersion:
      return "the volume's version is below that of an inode";
    case DefectKind::kMalformedInode:
      return fmt::format("{}: the inode's metadata is incomplete", path);
    case DefectKind::kMissingRoot:
      return "the root directory is missing";
    case DefectKind::kDanglingEntry:
      return fmt::format("{}: entry '{}' is dangling", path, defect.entry.name);
    case DefectKind::kWrongEntryType:
      return fmt::format("{}: entry '{}' has the wrong type", path, defect.entry.name);
    case DefectKind::kUnreachableInode:
      return fmt::format("{} is unreachable, and belongs in /lost+found", path);
    case DefectKind::kLostParentName:
      return fmt::format("{}: the name whose ACL applies is lost, and belongs in /lost+found",
                         path);
    case DefectKind::kWrongParent:
      return fmt::format("{}: the parent should be inode {}", path, defect.correct_value);
    case DefectKind::kWrongLinkCount:
      return fmt::format("{}: the link count should be {}", path, defect.correct_value);
    case DefectKind::kWrongUsage:
      return "the recorded usage differs from the contents";
    case DefectKind::kLostMetadata:
      return "metadata was lost to a damaged table";
  }
  std::unreachable();
}

}  // namespace cellfs::volume
