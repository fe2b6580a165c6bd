#include "maintenance/afs/converter.h"

#include "auth/acl.h"
#include "base/clock.h"
#include "base/limits.h"
#include "base/repeated_field.h"
#include "maintenance/afs/access_changes.h"
#include "maintenance/afs/directory.h"

namespace cellfs::maintenance::afs {
namespace {

constexpr uint64_t kRoot = std::to_underlying(kRootInode);
constexpr uint64_t kLostAndFound = 2;
// Not 0, whose mount points administrators follow.
constexpr int32_t kNoOwner = std::to_underlying(auth::kServerUser);

uint64_t get_inode(uint64_t vnode_number) {
  return vnode_number <= 1 ? vnode_number : vnode_number + 1;
}

std::string describe_id_conflict(int32_t id, std::string_view subject) {
  return fmt::format("ID {} belongs to someone else in this cell, so {} is dropped", id, subject);
}

}  // namespace

Converter::Converter(DumpReader& reader, IdClaimer claim_id, VolumeHeader header, BaseVolume base,
                     std::string cell_name, LocalSettings local_settings)
    : reader_(reader),
      claim_id_(std::move(claim_id)),
      header_(header),
      base_(std::move(base)),
      cell_name_(std::move(cell_name)),
      local_settings_(local_settings) {}

pb::VolumeSettings Converter::get_settings() const {
  pb::VolumeSettings settings;
  settings.set_owner(local_settings_.owner.value_or(header_.owner));
  settings.set_quota_bytes(local_settings_.quota_bytes.value_or(header_.quota_kib * kKiB));
  return settings;
}

Result<> Converter::claim_owner(pb::Attributes& attributes) {
  TRY_ASSIGN(const bool is_claimed, claim_id_(attributes.owner()));
  if (is_claimed) return {};
  report_changes(attributes.inode(), {describe_id_conflict(attributes.owner(), "the owner")});
  attributes.set_owner(kNoOwner);
  return {};
}

Result<> Converter::claim_acl(uint64_t inode, pb::Acl& acl) {
  auth::Rights allowed_rights = auth::kAllRights;
  for (pb::AclEntry& entry : *acl.mutable_entries()) {
    TRY_ASSIGN(const bool is_claimed, claim_id_(entry.principal()));
    if (is_claimed) continue;
    report_changes(inode, {describe_id_conflict(entry.principal(), "its ACL entry")});
    if (entry.is_negative()) {
      allowed_rights &= ~entry.rights();
      report_changes(
          inode,
          {fmt::format("the rights '{}', which that entry denied, are withheld from everyone",
                       auth::format_rights(entry.rights()))});
    }
    entry.set_rights(0);
  }
  for (pb::AclEntry& entry : *acl.mutable_entries()) {
    entry.set_rights(entry.rights() & (entry.is_negative() ? auth::kAllRights : allowed_rights));
  }
  erase_elements(*acl.mutable_entries(),
                 [](const pb::AclEntry& entry) { return entry.rights() == 0; });
  return {};
}

Result<> Converter::convert_header() {
  TRY_ASSIGN(const bool is_claimed, claim_id_(header_.owner));
  if (!is_claimed) {
    report_changes(kRoot, {describe_id_conflict(header_.owner, "the volume's owner")});
    header_.owner = std::to_underlying(auth::kAdministratorsGroup);
  }
  if (get_settings().owner() != header_.owner) {
    report_changes(kRoot, {fmt::format("the volume keeps its owner {}, not the dump's {}",
                                       get_settings().owner(), header_.owner)});
  }
  if (get_settings().quota_bytes() != header_.quota_kib * kKiB) {
    report_changes(kRoot, {fmt::format("the volume keeps its quota, not the dump's {} KiB",
                                       header_.quota_kib)});
  }
  pb::StreamHeader& stream_header = *records_.emplace_back().mutable_header();
  stream_header.set_is_unordered(true);
  stream_header.set_base_snapshot_id(base_.snapshot.id());
  stream_header.mutable_snapshot()->set_id(base_.snapshot.id() + 1);
  stream_header.mutable_snapshot()->set_volume_version(base_.snapshot.volume_version() + 1);
  stream_header.mutable_snapshot()->set_creation_time_ns(get_wall_time_ns());
  *stream_header.mutable_settings() = get_settings();
  return {};
}

Result<std::optional<pb::StreamRecord>> Converter::read_record() {
  if (!std::exchange(is_header_converted_, true)) TRY(convert_header());
  while (records_.empty() && next_directory_ != directories_.end()) TRY(convert_next_part());
  if (records_.empty()) return std::nullopt;
  pb::StreamRecord record = std::move(records_.front());
  records_.pop_front();
  return record;
}

Result<> Converter::convert_next_part() {
  if (next_directory_) {
    const auto& [inode, directory] = *(*next_directory_)++;
    return convert_directory(inode, directory);
  }
  TRY_ASSIGN(std::string data, reader_.read_data(kMaxIoBytes));
  if (!data.empty()) {
    pb::StreamRange& range = *records_.emplace_back().mutable_range();
    range.set_offset(std::exchange(data_offset_, data_offset_ + data.size()));
    range.set_data(std::move(data));
    return {};
  }

  TRY_ASSIGN(const auto vnode, reader_.read_vnode());
  if (vnode && vnode->number % 2 == 1) return read_directory(*vnode);
  if (links_.empty()) TRY(link_directories());
  if (vnode) return convert_file(*vnode);

  for (const auto& [inode, attributes] : base_.inodes) {
    if (!directories_.contains(inode)) records_.emplace_back().set_removed_inode(inode);
  }
  next_directory_ = directories_.begin();
  return {};
}

Result<> Converter::read_directory(const Vnode& vnode) {
  const uint64_t inode = get_inode(vnode.number);
  if (vnode.type == VnodeType::kUnchanged)
    return reader_.make_format_error("a directory has no contents; dump without -omitdirs");
  if (!links_.empty() || directories_.contains(inode) || vnode.size > kMaxDirectoryBytes) {
    return reader_.make_format_error("a directory is out of order or too large");
  }
  TRY_ASSIGN(const std::string pages, reader_.read_data(kMaxDirectoryBytes));
  const auto entries = parse_directory(pages);
  const auto acl = parse_acl(vnode.acl);
  if (!entries || !acl)
    return reader_.make_format_error((entries ? acl.error() : entries.error()).message);

  Directory& directory = directories_[inode];
  *directory.inode.mutable_attributes() = make_attributes(vnode, pb::FILE_TYPE_DIRECTORY);
  *directory.inode.mutable_acl() = *acl;
  for (const auto& [name, number] : *entries) directory.entries[name] = get_inode(number);
  return {};
}

Result<> Converter::link_directories() {
  if (!directories_.contains(kRoot))
    return reader_.make_format_error("the root directory is missing");
  const std::pair<const char*, int64_t> values[] = {{kDumpTimeAttribute, header_.to_time_s},
                                                    {kOwnerAttribute, header_.owner},
                                                    {kQuotaAttribute, header_.quota_kib * kKiB},
                                                    {kVolumeIdAttribute, header_.read_write_id}};
  for (const auto& [name, value] : values) {
    pb::ExtendedAttribute& attribute = *directories_[kRoot].inode.add_extended_attributes();
    attribute.set_name(name);
    attribute.set_value(std::to_string(value));
  }
  links_[kRoot] = {.parent = kRoot, .count = 1};
  TRY(link_subtree(kRoot));

  std::set<uint64_t> named_inodes = {kRoot, kLostAndFound};
  for (const auto& [inode, directory] : directories_) {
    for (const auto& [name, child] : directory.entries) {
      if (directories_.contains(child)) named_inodes.insert(child);
    }
  }
  for (const auto& [inode, directory] : directories_) {
    if (named_inodes.contains(inode)) continue;
    adopt_orphan(inode);
    TRY(link_subtree(inode));
  }
  return {};
}

Result<> Converter::link_subtree(uint64_t top_inode) {
  for (std::deque queue = {top_inode}; !queue.empty(); queue.pop_front()) {
    const uint64_t parent = queue.front();
    links_[parent].type = pb::FILE_TYPE_DIRECTORY;
    for (const auto& [name, child] : directories_[parent].entries) {
      Link& link = links_.try_emplace(child, parent, name).first->second;
      if (++link.count > 1 && (link.parent != parent || directories_.contains(child))) {
        return reader_.make_format_error(
            fmt::format("'{}' has two parents; salvage the volume first", name));
      }
      if (directories_.contains(child)) queue.push_back(child);
    }
  }
  return {};
}

// lost+found has an empty ACL, so only the volume's owner and administrators can open it.
void Converter::adopt_orphan(uint64_t inode) {
  if (!directories_.contains(kLostAndFound)) {
    *directories_[kLostAndFound].inode.mutable_attributes() =
        make_attributes({.mode = 0750, .owner = header_.owner}, pb::FILE_TYPE_DIRECTORY);
    std::string name = "lost+found";
    while (!directories_[kRoot].entries.emplace(name, kLostAndFound).second) name += "+";
    links_[kLostAndFound] = {kRoot, name, 1, pb::FILE_TYPE_DIRECTORY};
  }
  links_[inode] = {.parent = kLostAndFound, .name = fmt::format("#{}", inode), .count = 1};
  directories_[kLostAndFound].entries[links_[inode].name] = inode;
  report_changes(inode, {"no directory named it"});
}

Result<> Converter::convert_file(const Vnode& vnode) {
  const uint64_t inode = get_inode(vnode.number);
  if (!links_.contains(inode)) adopt_orphan(inode);
  Link& link = links_[inode];
  if (link.type != pb::FILE_TYPE_UNSPECIFIED)
    return reader_.make_format_error("a vnode is repeated");
  TRY_ASSIGN(pb::Attributes attributes, read_file_attributes(vnode));
  base_.inodes.erase(inode);
  link.type = attributes.type();
  report_changes(inode, describe_file_changes(attributes, directories_[link.parent].inode.acl()));

  if (attributes.parent() == link.parent && attributes.link_count() == link.count)
    return {};  // Unchanged.
  attributes.set_parent(link.parent);
  attributes.set_link_count(link.count);
  TRY(claim_owner(attributes));
  *records_.emplace_back().mutable_inode()->mutable_attributes() = std::move(attributes);
  data_offset_ = 0;
  return {};
}

Result<pb::Attributes> Converter::read_file_attributes(const Vnode& vnode) {
  if (vnode.type == VnodeType::kUnchanged) {
    const auto base = base_.inodes.find(get_inode(vnode.number));
    if (base != base_.inodes.end()) return base->second;
    return reader_.make_format_error(
        fmt::format("vnode {} is unchanged, but no earlier dump has it", vnode.number));
  }
  if (vnode.size > (vnode.type == VnodeType::kFile ? kMaxFileBytes : kMaxSymlinkBytes)) {
    return reader_.make_format_error(fmt::format("vnode {} is too large", vnode.number));
  }
  pb::Attributes attributes = make_attributes(vnode, pb::FILE_TYPE_REGULAR);
  attributes.set_size(vnode.size);
  if (vnode.type == VnodeType::kFile) return attributes;

  // A mount point is "#" or "%", an optional "CELL:", the volume and a dot.
  TRY_ASSIGN(std::string target, reader_.read_data(kMaxSymlinkBytes));
  const bool is_mount_point =
      (vnode.mode & 0111) == 0 && target.find_first_of("#%") == 0 && target.ends_with('.');
  if (is_mount_point) {
    target.pop_back();
    if (target.substr(1).starts_with(cell_name_ + ":")) target.erase(1, cell_name_.size() + 1);
  }
  attributes.set_type(is_mount_point ? pb::FILE_TYPE_MOUNT_POINT : pb::FILE_TYPE_SYMLINK);
  attributes.set_size(target.size());
  attributes.set_target(std::move(target));
  return attributes;
}

Result<> Converter::convert_directory(uint64_t inode, const Directory& directory) {
  if (!links_.contains(inode))
    return reader_.make_format_error("directories form a cycle; salvage the volume first");
  std::vector<const pb::Acl*> ancestor_acls;
  for (uint64_t child = inode; child != kRoot; child = links_[child].parent) {
    ancestor_acls.push_back(&directories_[links_[child].parent].inode.acl());
  }
  report_changes(inode, describe_acl_changes(directory.inode.acl(), ancestor_acls));

  pb::StreamInode& record = *records_.emplace_back().mutable_inode();
  record = directory.inode;
  TRY(claim_acl(inode, *record.mutable_acl()));
  pb::Attributes& attributes = *record.mutable_attributes();
  attributes.set_inode(inode);
  attributes.set_parent(links_[inode].parent);
  attributes.set_link_count(2);
  TRY(claim_owner(attributes));
  report_changes(inode, describe_file_changes(attributes, record.acl()));

  Entries entries = directory.entries;
  for (const auto& [name, child] : base_.directories[inode]) entries.emplace(name, 0);
  for (const auto& [name, child] : entries) {
    pb::StreamEntry& entry = *records_.emplace_back().mutable_entry();
    entry.set_name(name);
    if (!directory.entries.contains(name)) continue;
    entry.set_inode(child);
    entry.set_type(links_[child].type);
    if (entry.type() == pb::FILE_TYPE_UNSPECIFIED) {
      return reader_.make_format_error(
          fmt::format("the vnode of '{}' is missing; salvage the volume first", name));
    }
    if (entry.type() == pb::FILE_TYPE_DIRECTORY)
      attributes.set_link_count(attributes.link_count() + 1);
  }
  return {};
}

pb::Attributes Converter::make_attributes(const Vnode& vnode, pb::FileType type) const {
  pb::Attributes attributes;
  attributes.set_inode(get_inode(vnode.number));
  attributes.set_type(type);
  attributes.set_mode(vnode.mode & 07777);
  attributes.set_owner(vnode.owner);
  attributes.set_group(vnode.group);
  attributes.set_modification_time_ns(Duration(vnode.modification_time_s * 1s).count());
  attributes.set_access_time_ns(attributes.modification_time_ns());
  attributes.set_change_time_ns(Duration(vnode.change_time_s * 1s).count());
  attributes.set_version(base_.snapshot.volume_version() + 1);
  attributes.set_data_version(attributes.version());
  return attributes;
}

void Converter::report_changes(uint64_t inode, const std::vector<std::string>& descriptions) {
  if (descriptions.empty()) return;
  std::string path = inode == kRoot ? "/" : "";
  for (; inode != kRoot; inode = links_[inode].parent) path.insert(0, "/" + links_[inode].name);
  for (const std::string& description : descriptions)
    access_changes_.push_back({path, description});
}

}  // namespace cellfs::maintenance::afs
