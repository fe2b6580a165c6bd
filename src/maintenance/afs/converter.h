// Turns one volume section of an OpenAFS dump into a change stream. Blocking, for one thread at a
// time.
#pragma once

#include <map>
#include <set>

#include "maintenance/afs/dump_reader.h"

namespace cellfs::maintenance::afs {

// Extended attributes of an imported volume's root, in decimal.
inline constexpr char kVolumeIdAttribute[] = "user.afs.volume_id";
inline constexpr char kDumpTimeAttribute[] = "user.afs.dump_time";

using Entries = std::map<std::string, uint64_t>;

// The volume that an incremental dump applies to. Empty for a full dump.
struct BaseVolume {
  pb::Snapshot snapshot;
  std::map<uint64_t, pb::Attributes> inodes;
  std::map<uint64_t, Entries> directories;
};

struct AccessChange {
  std::string path;
  std::string description;
};

// File data passes through in 1 MiB parts. Directories stay in memory and come last, because their
// entries need the types of the files. Vnodes that no directory names go to lost+found.
class Converter : public stream::RecordSource {
 public:
  // Mount points that name `cell_name` become local ones.
  Converter(DumpReader& reader, VolumeHeader header, BaseVolume base, std::string cell_name);

  Result<std::optional<pb::StreamRecord>> read_record() override;
  const std::vector<AccessChange>& get_access_changes() const { return access_changes_; }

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

  Result<> convert_next_part();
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
  VolumeHeader header_;
  BaseVolume base_;  // Loses each inode that the dump has.
  std::string cell_name_;
  std::deque<pb::StreamRecord> records_;
  std::map<uint64_t, Directory> directories_;
  std::map<uint64_t, Link> links_;  // Empty until all directories are read.
  uint64_t data_offset_ = 0;
  // Set after the last vnode.
  std::optional<std::map<uint64_t, Directory>::iterator> next_directory_;
  std::vector<AccessChange> access_changes_;
};

pb::VolumeSettings get_settings(const VolumeHeader& header);

}  // namespace cellfs::maintenance::afs
