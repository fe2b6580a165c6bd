#include "maintenance/file_restore.h"

#include <sys/stat.h>

#include "auth/acl_operations.h"
#include "base/random.h"
#include "base/repeated_field.h"
#include "maintenance/dump_tree.h"
#include "maintenance/released_mount_points.h"
#include "maintenance/revocations.h"
#include "tree_copy/transfer.h"
#include "tree_copy/tree_builder.h"

namespace cellfs::maintenance {
namespace {

using client::TreeEntry;

// Servers keep their own state in these, and only the mark of a drop box's file can be set.
bool is_server_attribute(const pb::ExtendedAttribute& attribute) {
  return attribute.name().starts_with("cellfs.") && attribute.name() != "cellfs.submission";
}

std::vector<TreeEntry> list_entries(DumpTree& tree, uint64_t top_inode, const std::string& top_path,
                                    const Restrictions& restrictions,
                                    std::vector<std::string>& damaged_paths) {
  std::vector<TreeEntry> entries = {{.inode = tree[top_inode].inode}};
  std::vector<TreeEntry> other_links;  // They follow the name in the file's own directory.
  for (const DumpNode* directory : assign_paths(tree, top_inode, top_path)) {
    const uint64_t parent = directory->inode.attributes().inode();
    for (const auto& [name, child] : directory->children) {
      const DumpNode& node = tree[child];
      if (node.is_damaged) {
        damaged_paths.push_back(directory->paths.front() + "/" + name);
      } else {
        (node.inode.attributes().parent() == parent ? entries : other_links)
            .push_back({parent, name, node.inode});
      }
    }
  }
  std::ranges::move(other_links, std::back_inserter(entries));
  const uint64_t top_directory = find_dump_inode(tree, top_path + "/..").value_or(0);
  for (TreeEntry& entry : entries) {
    erase_elements(*entry.inode.mutable_extended_attributes(), is_server_attribute);
    apply_restrictions(restrictions, entry.inode);
    pb::Attributes& attributes = *entry.inode.mutable_attributes();
    const bool is_governed_here = &entry == &entries.front()
                                      ? attributes.parent() == top_directory
                                      : !tree[attributes.parent()].paths.empty();
    if (entry.is_directory()) {
      entry.inode.mutable_acl();  // An empty ACL must not become the parent's.
    } else if (!is_governed_here) {
      // The ACL that governed this hard link is not restored, and may have been stricter.
      attributes.set_mode(attributes.mode() & S_IRWXU);
    }
  }
  return entries;
}

// In another directory than its own, no ancestor of `top_inode` enforces a revocation.
void restrict_by_ancestors(const DumpTree& tree, uint64_t top_inode,
                           const std::vector<uint64_t>& ancestors, PrincipalId volume_owner,
                           Restrictions& restrictions) {
  for (const uint64_t ancestor : ancestors) {
    if (!restrictions.contains(ancestor)) continue;
    const pb::StreamInode& before = get_dump_node(tree, ancestor).inode;
    const pb::StreamInode& after = restrictions.at(ancestor);
    pb::StreamInode top = get_dump_node(tree, top_inode).inode;
    apply_restrictions(restrictions, top);
    const pb::Acl acl = auth::apply_revocations(top.acl(), before.acl(), after.acl());
    const bool has_narrower_acl = !auth::is_acl_subset(top.acl(), acl, auth::kEveryRight);
    const bool has_private_ancestor = before.attributes().mode() != after.attributes().mode();
    const bool becomes_private =
        !auth::is_private_file(top.attributes()) && !auth::is_private_directory(top.attributes()) &&
        (has_private_ancestor ||
         (top.attributes().type() == pb::FILE_TYPE_REGULAR &&
          !auth::is_acl_subset(before.acl(), after.acl(), auth::kReadingRights)));
    if (has_narrower_acl) *top.mutable_acl() = acl;
    if (becomes_private) {
      const pb::Acl exclusive_acl =
          auth::make_acl({{PrincipalId{after.attributes().owner()}, auth::kAllRights}});
      auth::make_private(*top.mutable_attributes(),
                         has_private_ancestor ? exclusive_acl : after.acl(), volume_owner);
    }
    if (has_narrower_acl || becomes_private) restrictions[top_inode] = std::move(top);
  }
}

// Of the inodes that are restored.
Task<Result<Restrictions>> find_restrictions(Tool* tool, const pb::StreamHeader& dump,
                                             const DumpTree& tree, const std::string& volume_path,
                                             client::InodeAddress target_directory) {
  if (tool == nullptr) co_return Restrictions();
  CO_TRY_ASSIGN(const auto volume, co_await find_dumped_volume(*tool, dump));
  if (!volume) co_return Restrictions();
  CO_TRY_ASSIGN(Restrictions restrictions,
                co_await fetch_restrictions(*tool, *volume, dump, tree, volume_path));
  std::vector<uint64_t> ancestors;
  uint64_t top_inode = std::to_underlying(kRootInode);
  for (const std::string& name : split_path(volume_path)) {
    ancestors.push_back(top_inode);
    top_inode = tree.at(top_inode).children.at(name);
  }
  const bool keeps_directory = !ancestors.empty() &&
                               target_directory.view.volume == VolumeId{dump.volume_id()} &&
                               target_directory.inode == InodeId{ancestors.back()};
  if (!keeps_directory)
    restrict_by_ancestors(tree, top_inode, ancestors, PrincipalId{volume->settings().owner()},
                          restrictions);
  for (const uint64_t ancestor : ancestors) restrictions.erase(ancestor);
  co_return restrictions;
}

Result<> check_same_restrictions(const Restrictions& applied, Result<Restrictions> current) {
  TRY(current);
  const auto is_same = [](const auto& first, const auto& second) {
    return first.second.SerializeAsString() == second.second.SerializeAsString();
  };
  if (std::ranges::equal(applied, *current, is_same)) return {};
  return make_error(ErrorCode::kConflict,
                    "access to the files changed during the restore: repeat it");
}

Task<Result<>> write_tree(client::TreeBuilder& builder, DumpTree& tree,
                          stream::RecordSource& source) {
  CO_TRY(co_await builder.create_entries());
  const DumpNode* node = nullptr;
  while (true) {
    CO_TRY_ASSIGN(std::optional<pb::StreamRecord> record, source.read_record());
    if (!record) co_return co_await builder.flush_writes();
    if (record->has_inode()) node = &get_dump_node(tree, record->inode().attributes().inode());
    if (record->range().has_data() && node && !node->paths.empty() && !node->is_damaged) {
      pb::StreamRange& range = *record->mutable_range();
      CO_TRY(co_await builder.write_data(node->inode.attributes(), range.offset(),
                                         std::move(*range.mutable_data())));
    }
  }
}

// publish_tree renames the target out of the way, so the server's checks of a replacement miss it.
Task<Result<>> check_target(client::Client& client, client::EntryAddress target, pb::FileType type,
                            client::CallOptions options) {
  CO_TRY(co_await client::check_unreserved(client, target, options));
  const auto existing = co_await client::get_entry_status(client, target, options);
  if (!existing && existing.error().code == ErrorCode::kNotFound) co_return {};
  CO_TRY(existing);
  const pb::FileType existing_type = existing->attributes.type();
  if (existing_type == type ||
      (existing_type != pb::FILE_TYPE_DIRECTORY && existing_type != pb::FILE_TYPE_MOUNT_POINT)) {
    co_return {};
  }
  co_return make_error(
      ErrorCode::kIsDirectory,
      "'{}' is a {}, unlike the entry in the backup: give --to the path of the copy itself",
      target.name, existing_type == pb::FILE_TYPE_DIRECTORY ? "directory" : "mount point");
}

// Returns the volume's entry, or nothing if `target` does not exist.
Task<Result<std::optional<pb::VolumeEntry>>> read_mount_points(client::Client& client, Tool& tool,
                                                               client::EntryAddress target,
                                                               ReleasedMountPoints& mount_points,
                                                               client::CallOptions options) {
  const auto existing = co_await client::get_entry_status(client, target, options);
  if (!existing && existing.error().code == ErrorCode::kNotFound) co_return std::nullopt;
  CO_TRY(existing);
  const auto look_up_volume = [&](client::Consistency consistency) {
    return tool.get_location().lookup_volume(target.directory.view.volume, consistency,
                                             tool.get_deadline());
  };
  auto lookup = co_await look_up_volume(client::Consistency::kLinearizable);
  if (!lookup) lookup = co_await look_up_volume(client::Consistency::kAnyMember);
  CO_TRY(lookup);
  CO_TRY(co_await mount_points.read_release(lookup->volume()));
  co_return lookup->volume();
}

// Returns the new name of what was at `target`, or an empty string.
Task<Result<std::string>> publish_tree(client::Client& client, std::string staging_name,
                                       client::EntryAddress target, client::CallOptions options) {
  const auto rename_tree = [&](const std::string& from, const std::string& to,
                               pb::RenameMode mode) {
    pb::RenameFile::Request request;
    request.set_source_directory(std::to_underlying(target.directory.inode));
    request.set_source_name(from);
    request.set_target_directory(request.source_directory());
    request.set_target_name(to);
    request.set_mode(mode);
    return client.mutate<pb::RenameFile>(target.directory.view, std::move(request), options);
  };
  const auto renamed = co_await rename_tree(staging_name, target.name, pb::RENAME_MODE_NO_REPLACE);
  if (renamed) co_return "";
  if (renamed.error().code != ErrorCode::kExists) co_return std::unexpected(renamed.error());

  // After a crash, the temporary name must not hold the only copy of the replaced tree.
  const std::string suffix =
      fmt::format(".replaced-{:08x}", static_cast<uint32_t>(generate_random_id()));
  const std::string replaced_name = target.name.substr(0, kMaxNameBytes - suffix.size()) + suffix;
  CO_TRY(co_await rename_tree(staging_name, replaced_name, pb::RENAME_MODE_NO_REPLACE));
  CO_TRY(co_await rename_tree(replaced_name, target.name, pb::RENAME_MODE_EXCHANGE));
  co_return replaced_name;
}

}  // namespace

Task<Result<FileRestoreReport>> restore_files(client::Client& client, Tool& tool,
                                              bool keeps_revocations, SourceOpener open_source,
                                              std::string volume_path, client::EntryAddress target,
                                              client::CallOptions options) {
  CO_TRY_ASSIGN(DumpTree tree, read_dump_tree(open_source, volume_path));
  CO_TRY_ASSIGN(const uint64_t top_inode, find_dump_inode(tree, volume_path));
  if (tree[top_inode].is_damaged) {
    co_return make_error(ErrorCode::kCorrupt, "the data of {} is damaged in this backup",
                         volume_path);
  }
  CO_TRY(co_await check_target(client, target, tree[top_inode].inode.attributes().type(), options));
  CO_TRY_ASSIGN(const auto source, open_source());
  CO_TRY_ASSIGN(const auto first_record, source->read_record());
  const pb::StreamHeader dump = first_record.value_or(pb::StreamRecord()).header();
  const auto fetch_current_restrictions = [&] {
    return find_restrictions(keeps_revocations ? &tool : nullptr, dump, tree, volume_path,
                             target.directory);
  };
  CO_TRY_ASSIGN(const Restrictions restrictions, co_await fetch_current_restrictions());
  FileRestoreReport report{.restricted_count = restrictions.size()};
  std::vector<TreeEntry> entries =
      list_entries(tree, top_inode, volume_path, restrictions, report.damaged_paths);
  report.entry_count = entries.size();

  const std::string staging_name = client::make_temporary_name();
  client::TreeBuilder builder(client, std::move(entries), {target.directory, staging_name},
                              options);
  Result<> written = co_await write_tree(builder, tree, *source);
  // Before the tree is published, so that a killed command leaves it with all of them or unchanged.
  ReleasedMountPoints mount_points(
      tool, get_position(dump, std::to_underlying(target.directory.view.volume)), target);
  Result<std::optional<pb::VolumeEntry>> volume;
  if (written) volume = co_await read_mount_points(client, tool, target, mount_points, options);
  if (written)
    written = check_same_restrictions(restrictions, co_await fetch_current_restrictions());
  if (!written) {
    co_await builder.remove_entries();
    co_return std::unexpected(written.error());
  }
  if (!volume) report.mount_point_status = std::unexpected(volume.error());
  if (volume && *volume) {
    if (keeps_revocations)
      report.mount_point_status = co_await mount_points.apply_revocations(**volume);
    if (report.mount_point_status)
      report.mount_point_status = co_await mount_points.add_to_volume(**volume, staging_name);
  }
  const auto replaced_name = co_await publish_tree(client, staging_name, target, options);
  if (!replaced_name) co_return client::mark_partly_done(replaced_name.error(), report.entry_count);
  report.replaced_name = *replaced_name;
  co_return report;
}

}  // namespace cellfs::maintenance
