#include "fileserver/calls/hard_links.h"

#include "base/checksum.h"
#include "base/repeated_field.h"
#include "fileserver/calls/access.h"
#include "proto/file_records.pb.h"

namespace cellfs::fileserver {
namespace {

constexpr int kMaxSharingDirectoryCount = 32;  // Bounds the cost of an access check.
constexpr int kMaxAddedNameCount = 32;

Result<pb::LinkDirectories> read_link_directories(const volume::Inode& inode) {
  pb::LinkDirectories directories;
  for (const pb::ExtendedAttribute& attribute : inode.extended_attributes()) {
    if (attribute.name() == volume::kLinksAttribute &&
        !directories.ParseFromString(attribute.value())) {
      return make_error(ErrorCode::kCorrupt, "malformed {} on inode {}", volume::kLinksAttribute,
                        inode.attributes().inode());
    }
  }
  return directories;
}

uint64_t hash_name(const LinkName& name) {
  return compute_checksum(fmt::format("{}/{}", std::to_underlying(name.directory), name.text));
}

// Returns whether the change certainly moves the original name. A link names its source by inode,
// so that name is known only as the one that was not added.
bool update_added_names(const pb::Attributes& file, const std::optional<LinkName>& old_name,
                        const std::optional<LinkName>& new_name, pb::LinkDirectories& directories) {
  auto& names = *directories.mutable_added_names();
  const bool was_added = !old_name || erase_elements(names, [&](uint64_t hash) {
    return hash == hash_name(*old_name);
  });
  if (was_added && new_name && names.size() < kMaxAddedNameCount) names.Add(hash_name(*new_name));
  if (file.link_count() <= 1) names.Clear();
  return !was_added && std::cmp_equal(names.size() + 1, file.link_count());
}

uint64_t count_parent_names(const pb::Attributes& file, const pb::LinkDirectories& directories) {
  uint64_t name_count = file.link_count();
  for (const auto& [directory, count] : directories.link_counts())
    name_count -= std::min<uint64_t>(count, name_count);
  return name_count;
}

// After the original name, or the last one in the governing directory, has moved.
Result<> move_parent(volume::Transaction& transaction, const pb::Attributes& file,
                     InodeId new_directory, pb::LinkDirectories& directories) {
  auto& link_counts = *directories.mutable_link_counts();
  if (const uint64_t count = count_parent_names(file, directories); count > 1)
    link_counts[file.parent()] = count - 1;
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
                            std::optional<LinkName> old_name, std::optional<LinkName> new_name,
                            PrincipalId caller) {
  std::optional<InodeId> old_directory =
      old_name.transform([](const LinkName& name) { return name.directory; });
  const std::optional<InodeId> new_directory =
      new_name.transform([](const LinkName& name) { return name.directory; });
  const Result<volume::InodePtr> result = transaction.get_inode(file);
  if (!result && result.error().code == ErrorCode::kStale) return {};
  TRY_ASSIGN(const volume::InodePtr inode, result);
  TRY_ASSIGN(pb::LinkDirectories directories, read_link_directories(*inode));
  auto& link_counts = *directories.mutable_link_counts();
  auto& sharing = *directories.mutable_sharing_directories();
  const auto needs_attribute = [&] {
    return !link_counts.empty() || !directories.added_names().empty();
  };
  const bool has_attribute = needs_attribute();
  const pb::Attributes& attributes = inode->attributes();
  const bool is_original = update_added_names(attributes, old_name, new_name, directories);
  const bool is_outside_parent = new_directory && new_directory != get_parent(*inode);
  if (is_outside_parent && old_directory == get_parent(*inode) &&
      (is_original || count_parent_names(attributes, directories) <= 1)) {
    TRY(move_parent(transaction, attributes, *new_directory, directories));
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
  if (!needs_attribute() && !has_attribute) return {};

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
  if (needs_attribute()) {
    return transaction.set_extended_attribute(file, volume::kLinksAttribute,
                                              directories.SerializeAsString());
  }
  return has_attribute
             ? transaction.set_extended_attribute(file, volume::kLinksAttribute, std::nullopt)
             : Result<>();
}

}  // namespace cellfs::fileserver
