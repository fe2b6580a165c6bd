// check_volume and repair_structure.
#include "base/repeated_field.h"
#include "proto/file_records.pb.h"
#include "volume/check.h"
#include "volume/check/defects.h"
#include "volume/check/inode_rebuild.h"
#include "volume/entry_tree.h"
#include "volume/inode_changes.h"

namespace cellfs::volume {
namespace {

constexpr size_t kMaxFormerNameBytes = 200;  // Leaves room for the inode number.
constexpr size_t kDefectsPerCommit = 256;
constexpr int kMaxRepairPassCount = 32;

// Returns `name`, with underscores appended until `is_usable` accepts what it names.
Result<std::pair<std::string, InodePtr>> find_usable_name(Transaction& transaction,
                                                          InodeId directory, std::string name,
                                                          auto is_usable) {
  for (;; name += '_') {
    TRY_ASSIGN(const LookupResult existing, transaction.lookup(directory, name));
    if (!existing.child || is_usable(*existing.child)) return std::pair(name, existing.child);
  }
}

// Link counts are left to a later pass.
Result<> move_to_lost_and_found(Transaction& transaction, InodeId inode,
                                const RepairProgress& progress) {
  ChangeSet& changes = transaction.get_change_set();
  // Another user's directory of that name would disclose the files.
  const auto is_owners_directory = [&](const Inode& existing) {
    return is_directory(existing) &&
           existing.attributes().owner() == changes.get_metadata().settings().owner();
  };
  TRY_ASSIGN(const auto found,
             find_usable_name(transaction, kRootInode, "lost+found", is_owners_directory));
  const InodeId directory =
      found.second ? get_inode_id(*found.second) : InodeId{changes.get_usage().next_inode};
  if (!found.second) {
    TRY(add_private_inode(changes, directory, pb::FILE_TYPE_DIRECTORY));
    TRY(touch_contents(changes, kRootInode));
    TRY(put_entry(changes, kRootInode, {found.first, directory, pb::FILE_TYPE_DIRECTORY}));
  }

  std::string name = fmt::format("inode-{}", std::to_underlying(inode));
  if (const auto former = progress.names.find(inode);
      former != progress.names.end() && !former->second.empty())
    name += "-" + former->second.substr(0, kMaxFormerNameBytes);
  TRY_ASSIGN(const auto free_name,
             find_usable_name(transaction, directory, name, [](const Inode&) { return false; }));
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes, inode));
  node->mutable_attributes()->set_parent(std::to_underlying(directory));
  TRY(touch_contents(changes, directory));
  return put_entry(changes, directory, {free_name.first, inode, node->attributes().type()});
}

// Otherwise a lost directory could become the file's parent when another name is removed.
void correct_link_directories(pb::Node& file, std::map<InodeId, uint32_t> name_counts) {
  name_counts.erase(InodeId{file.attributes().parent()});
  for (pb::ExtendedAttribute& attribute : *file.mutable_extended_attributes()) {
    pb::LinkDirectories directories;
    if (attribute.name() != kLinksAttribute || !directories.ParseFromString(attribute.value()))
      continue;
    directories.clear_link_counts();
    directories.clear_added_names();
    for (const auto& [directory, count] : name_counts)
      (*directories.mutable_link_counts())[std::to_underlying(directory)] = count;
    erase_elements(*directories.mutable_sharing_directories(),
                   [&](uint64_t directory) { return !name_counts.contains(InodeId{directory}); });
    attribute.set_value(directories.SerializeAsString());
  }
}

Result<> repair_defect(Transaction& transaction, const VolumeScan& scan, const Defect& defect,
                       const RepairProgress& progress) {
  ChangeSet& changes = transaction.get_change_set();
  const VolumeUsage usage = compute_usage(scan);
  changes.get_usage().next_inode = std::max(changes.get_usage().next_inode, usage.next_inode);
  changes.raise_version();
  switch (defect.kind) {
    case DefectKind::kLostVersion:
      changes.get_usage().version = scan.max_version + 1;
      return {};
    case DefectKind::kMalformedInode:
    case DefectKind::kMissingRoot:
      return rebuild_inode(changes, defect.inode);
    case DefectKind::kDanglingEntry:
      TRY(touch_contents(changes, defect.inode));
      return erase_entry(changes, defect.inode, defect.entry.name);
    case DefectKind::kWrongEntryType:
      TRY(touch_contents(changes, defect.inode));
      return put_entry(changes, defect.inode, defect.entry);
    case DefectKind::kUnreachableInode:
    case DefectKind::kLostParentName:
      return move_to_lost_and_found(transaction, defect.inode, progress);
    case DefectKind::kWrongParent: {
      TRY_ASSIGN(pb::Node* const node, touch_inode(changes, defect.inode));
      node->mutable_attributes()->set_parent(defect.correct_value);
      return {};
    }
    case DefectKind::kWrongLinkCount: {
      TRY_ASSIGN(pb::Node* const node, touch_inode(changes, defect.inode));
      set_link_count(changes, *node, defect.correct_value);
      correct_link_directories(*node, defect.name_counts);
      return set_is_orphan(changes, defect.inode, false);
    }
    case DefectKind::kWrongUsage:
      changes.get_usage().used_bytes = usage.used_bytes;
      changes.get_usage().file_count = usage.file_count;
      return {};
    case DefectKind::kLostMetadata:
      changes.edit_metadata().set_has_lost_metadata(false);
      changes.edit_metadata().set_first_comparable_epoch(changes.get_metadata().epoch());
      return {};
  }
  std::unreachable();
}

// Repairs the defects of the first kind, since those of later kinds may be their consequences.
Result<> repair_first_kind(const Volume& volume, const TransactionHook& guard,
                           const VolumeScan& scan, std::vector<Defect> defects,
                           RepairProgress& progress) {
  std::erase_if(
      defects, [kind = defects.front().kind](const Defect& defect) { return defect.kind != kind; });
  for (size_t first = 0; first < defects.size(); first += kDefectsPerCommit) {
    TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
      TRY(run_hook(guard, transaction));
      if (progress.actions.empty()) TRY(begin_repair(transaction, scan.snapshot));
      for (size_t index = first; index < std::min(defects.size(), first + kDefectsPerCommit);
           ++index) {
        TRY(repair_defect(transaction, scan, defects[index], progress));
      }
      return {};
    }));
  }
  const PathIndex paths(scan);
  for (const Defect& defect : defects)
    progress.actions.push_back("repaired: " + describe_defect(defect, paths));
  return {};
}

}  // namespace

Result<pb::CheckResult> check_volume(const Volume& volume, bool scrubs_data, SnapshotPin snapshot) {
  TRY_ASSIGN(VolumeScan scan, scan_volume(volume, scrubs_data, std::move(snapshot)));
  if (scrubs_data) TRY(scrub_older_snapshots(volume, scan));
  pb::CheckResult result;
  result.set_volume_id(volume.get_info().metadata->volume().id());
  result.set_scrubbed_bytes(scan.scrubbed_bytes);
  result.mutable_damaged_ranges()->Add(scan.damaged_ranges.begin(), scan.damaged_ranges.end());
  if (const std::vector<Defect> defects = find_defects(scan); !defects.empty()) {
    const PathIndex paths(scan);
    for (const Defect& defect : defects)
      result.add_structure_problems(describe_defect(defect, paths));
  }
  return result;
}

Result<std::vector<std::string>> repair_structure(const Volume& volume,
                                                  const TransactionHook& guard,
                                                  RepairProgress progress) {
  TRY(erase_incomplete_inode(volume, guard));
  for (int pass = 0; pass < kMaxRepairPassCount; ++pass) {
    TRY_ASSIGN(const VolumeScan scan, scan_volume(volume, /*scrubs_data=*/false));
    std::vector<Defect> defects = find_defects(scan);
    if (defects.empty()) return std::move(progress.actions);
    if (!scan.recorded_usage)
      return make_error(ErrorCode::kClaimed, "the volume is receiving a change stream");
    TRY(repair_first_kind(volume, guard, scan, std::move(defects), progress));
  }
  return make_error(ErrorCode::kCorrupt,
                    "the structure is still damaged after {} passes; restore the volume",
                    kMaxRepairPassCount);
}

}  // namespace cellfs::volume
