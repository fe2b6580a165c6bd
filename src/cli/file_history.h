// The states that one path has in its volume's snapshots.
#pragma once

#include "cli/ancestry.h"

namespace cellfs::cli {

struct FileVersion {
  std::string snapshot;  // As in OldFiles.
  int64_t time_ns = 0;
  // The snapshot's statuses for FileHistory::get_directory, if it has no names, or else for each
  // name.
  std::vector<client::Status> statuses;

  const client::Status& get_status() const { return statuses.back(); }
};

class FileHistory {
 public:
  // `argument` is a path in a read-write volume. It and its ancestors need not exist.
  static Task<Result<FileHistory>> open(FileContext& context, std::string argument);

  // Newest first. Of several snapshots with the same contents, only the newest.
  Task<Result<std::vector<FileVersion>>> list_versions(size_t max_count = SIZE_MAX) const;
  Task<Result<FileVersion>> find_version(std::string snapshot_name) const;

  // The path is this directory, followed by the names. Only a single name can exist.
  const client::InodeAddress& get_directory() const { return directory_; }
  const std::vector<std::string>& get_names() const { return names_; }

 private:
  FileHistory(FileContext& context, std::string argument)
      : context_(context), argument_(std::move(argument)) {}

  Task<Result<>> resolve_argument();
  // kNotFound if the snapshot lacks the path, or kAccessDenied.
  Task<Result<FileVersion>> read_version(const pb::Snapshot& snapshot, std::string name) const;
  // Leaves `result` empty unless the caller can read the path in a snapshot that users see.
  Task<Result<>> read_visible_version(const pb::Snapshot& snapshot,
                                      std::optional<FileVersion>& result) const;
  Task<Result<std::vector<client::Status>>> follow_steps(client::View view,
                                                         size_t first_index) const;

  FileContext& context_;
  std::string argument_;
  client::InodeAddress directory_;
  std::vector<std::string> names_;
  std::vector<PathStep> steps_;  // To `directory_`.
  pb::GetVolumeInfo::Reply info_;
};

bool is_readable(const client::Status& status);

// Compares the bytes if the versions do not decide. Two directories must be in snapshots.
Task<Result<bool>> have_same_contents(FileContext& context, client::Status first,
                                      client::Status second);

}  // namespace cellfs::cli
