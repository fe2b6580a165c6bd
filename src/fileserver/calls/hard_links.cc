#include "fileserver/calls/hard_links.h"

#include "base/repeated_field.h"
#include "fileserver/calls/access.h"
#include "proto/file_records.pb.h"

namespace cellfs::fileserver {
namespace {

constexpr std::string_view kAttributeName = "cellfs.links";
constexpr int kMaxSharingDirectoryCount = 32;  // Bounds the cost of an access check.

Result<pb::LinkDirectories> read_link_directories(const volume::Inode& inode) {
  pb::LinkDirectories directories;
  for (const pb::ExtendedAttribute& attribute : inode.extended_attributes()) {
    if (attribute.name() == kAttributeName && !directories.ParseFromString(attribute.value())) {
      return make_error(ErrorCode::kCorrupt, "malformed {} on inode {}", kAttributeName,
                        inode.attributes().inode());
    }
  }
  return directories;
}

// After a name in the governing directory has moved, its new directory governs the file.
Result<> move_parent(volume::Transaction& transaction, const pb::Attributes& file,
                     InodeId new_directory, pb::LinkDirectories& directories) {
  auto& link_counts = *directories.mutable_link_counts();
  uint64_t other_link_count = 1;
  for (const auto& [directory, count] : link_counts) other_link_count += count;
  if (file.link_count() > other_link_count) {
    link_counts[file.parent()] = file.link_count() - other_link_count;
  }
  link_counts.erase(std::to_underlying(new_directory));
  return transaction.set_parent(InodeId{file.inode()}, new_directory);
}

}  // namespace

Result<std::vector<InodeId>> list_sharing_directories(const volume::Inode& file) {
  TRY_ASSIGN(const pb::LinkDirectories directories, read_link_directories(file));
  std::vector<InodeId> ids;
  for (const uint64_t directory : directories.sharing_directories())
    ids.push_back(InodeId{directory});
  return ids;
}

Result<> record_link_change(volume::Transaction& transaction, InodeId file,
                            std::optional<InodeId> old_directory,
                            std::optional<InodeId> new_directory, PrincipalId caller) {
  const Result<volume::InodePtr> result = transaction.get_inode(file);
  if (!result && result.error().code == ErrorCode::kStale) return {};
  TRY_ASSIGN(const volume::InodePtr inode, result);
  TRY_ASSIGN(pb::LinkDirectories directories, read_link_directories(*inode));
  auto& link_counts = *directories.mutable_link_counts();
  auto& sharing = *directories.mutable_sharing_directories();
  const bool has_attribute = !link_counts.empty();
  const bool is_outside_parent = new_directory && new_directory != get_parent(*inode);
  if (is_outside_parent && old_directory == get_parent(*inode)) {
    TRY(move_parent(transaction, inode->attributes(), *new_directory, directories));
    old_directory.reset();
  } else if (is_outside_parent) {
    const uint64_t directory = std::to_underlying(*new_directory);
    ++link_counts[directory];
    if (PrincipalId{inode->attributes().owner()} == caller && caller != auth::kAnonymousUser &&
        !find_element(sharing, directory)) {
      if (sharing.size() >= kMaxSharingDirectoryCount) sharing.erase(sharing.begin());
      sharing.Add(directory);
    }
  }
  if (link_counts.empty() && !has_attribute) return {};

  if (old_directory) {
    const auto entry = link_counts.find(std::to_underlying(*old_directory));
    if (entry != link_counts.end() && --entry->second == 0) link_counts.erase(entry);
  }
  uint64_t other_link_count = 0;
  uint64_t oldest_directory = UINT64_MAX;
  for (const auto& [directory, count] : link_counts) {
    other_link_count += count;
    oldest_directory = std::min(oldest_directory, directory);
  }
  if (other_link_count > 0 && other_link_count >= inode->attributes().link_count()) {
    TRY(transaction.set_parent(file, InodeId{oldest_directory}));
    link_counts.erase(oldest_directory);
  }
  erase_elements(sharing, [&](uint64_t directory) { return !link_counts.contains(directory); });
  if (!link_counts.empty()) {
    return transaction.set_extended_attribute(file, kAttributeName,
                                              directories.SerializeAsString());
  }
  return has_attribute ? transaction.set_extended_attribute(file, kAttributeName, std::nullopt)
                       : Result<>();
}

}  // namespace cellfs::fileserver
