// Turns one volume section of an OpenAFS dump into a change stream. Blocking, for one thread at a
// time.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "maintenance/afs/dump_reader.h"

namespace cellfs::maintenance::afs {

// Extended attributes of an imported volume's root, in decimal.
inline constexpr char kVolumeIdAttribute[] = "user.afs.volume_id";
inline constexpr char kDumpTimeAttribute[] = "user.afs.dump_time";
inline constexpr char kOwnerAttribute[] = "user.afs.owner";
inline constexpr char kQuotaAttribute[] = "user.afs.quota_bytes";

using Entries = std::map<std::string, uint64_t>;

// The volume that an incremental dump applies to. Empty for a full dump.
struct BaseVolume {
  pb::Snapshot snapshot;
  std::map<uint64_t, pb::Attributes> inodes;
  std::map<uint64_t, Entries> directories;
};

// What an operator has set since the last import, which the next one keeps.
struct LocalSettings {
  std::optional<int32_t> owner;
  std::optional<uint64_t> quota_bytes;
};

struct AccessChange {
  std::string path;
  std::string description;
};

// File data passes through in 1 MiB parts. Directories stay in memory and come last, because their
// entries need the types of the files. Vnodes that no directory names go to lost+found.
class Converter : public stream::RecordSource {
 public:
  using IdClaimer = std::function<Result<bool>(int32_t id)>;  // See IdGuard::claim_id.

  // Mount points that name `cell_name` become local ones.
  Converter(DumpReader& reader, IdClaimer claim_id, VolumeHeader header, BaseVolume base,
            std::string cell_name, LocalSettings local_settings = {});

  Result<std::optional<pb::StreamRecord>> read_record() override;
  const std::vector<AccessChange>& get_access_changes() const { return access_changes_; }
  pb::VolumeSettings get_settings() const;  // Final once a record has been read.

 private:
  struct Directory {
    pb::StreamInode inode;
    Entries entries;
  };

  struct Link {
    uint64_t parent = 0;
    std::string name;
    uint32_t count = 0;
    pb::FileType type = pb::FILE_TYPE_UNSPECIFIED;  // Set when the vnode is read.
  };

  Result<> convert_header();
  Result<> convert_next_part();
  // Both remove what would go to another holder of an ID.
  Result<> claim_owner(pb::Attributes& attributes);
  Result<> claim_acl(uint64_t inode, pb::Acl& acl);
  Result<> read_directory(const Vnode& vnode);
  Result<> link_directories();
  Result<> link_subtree(uint64_t top_inode);
  void adopt_orphan(uint64_t inode);
  Result<> convert_file(const Vnode& vnode);
  Result<pb::Attributes> read_file_attributes(const Vnode& vnode);
  Result<> convert_directory(uint64_t inode, const Directory& directory);
  pb::Attributes make_attributes(const Vnode& vnode, pb::FileType type) const;
  void report_changes(uint64_t inode, const std::vector<std::string>& descriptions);

  DumpReader& reader_;
  IdClaimer claim_id_;
  VolumeHeader header_;
  bool is_header_converted_ = false;
  BaseVolume base_;  // Loses each inode that the dump has.
  std::string cell_name_;
  LocalSettings local_settings_;
  std::deque<pb::StreamRecord> records_;
  std::map<uint64_t, Directory> directories_;
  std::map<uint64_t, Link> links_;  // Empty until all directories are read.
  uint64_t data_offset_ = 0;
  // Set after the last vnode.
  std::optional<std::map<uint64_t, Directory>::iterator> next_directory_;
  std::vector<AccessChange> access_changes_;
};

}  // namespace cellfs::maintenance::afs
