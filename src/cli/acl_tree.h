// Reading and changing the ACLs of a directory and of its tree.
#pragma once

#include <map>

#include "auth/acl.h"
#include "cli/file_context.h"

namespace cellfs::cli {

struct Directory {
  client::InodeAddress address;
  Path path;         // Inside another user's private directory, the path of that.
  size_t depth = 0;  // Below the top of the tree.
};

Task<Result<pb::Acl>> read_acl(FileContext& context, const Directory& directory);
// Merges `changes` into the ACL, or with `replaces_all` into an empty one.
Task<Result<>> write_acl(FileContext& context, const Directory& directory, pb::Acl changes,
                         bool replaces_all = false);

// The directories at and below `top` in its volume. A directory that denies the caller does not
// stop the work on the others.
class AclTree {
 public:
  AclTree(FileContext& context, Directory top, bool is_recursive)
      : context_(context), top_(std::move(top)), is_recursive_(is_recursive) {}

  // By depth. For the volume's owner, `includes_hidden` adds those inside private directories.
  Task<Result<std::vector<Directory>>> list_directories(bool includes_hidden);
  // Also reaches the directories that appear meanwhile. As write_acl otherwise.
  Task<Result<>> change_acls(const pb::Acl& changes, bool replaces_all);
  // Returns `error` unless the work can go on without `directory`.
  Result<> record_failure(const Directory& directory, Error error);
  // Prints the directories that denied the caller, and is kOutcomeUnknown if there are any.
  Result<> report_denials() const;
  // After change_acls: says so if the volume's release still gives access that it has removed.
  Task<> warn_of_release(pb::Acl changes, bool replaces_all) const;
  // For a change that few directories below the top need. Each then costs a read, not a commit.
  void skip_unchanged_acls() { skips_unchanged_acls_ = true; }

 private:
  Task<Result<>> add_subdirectories(Directory parent, bool includes_hidden,
                                    std::vector<Directory>& directories);
  Task<Result<>> add_hidden_subdirectories(const Directory& parent,
                                           std::vector<Directory>& directories);
  Task<Result<>> change_acl(const Directory& directory, const pb::Acl& changes, bool replaces_all);

  FileContext& context_;
  Directory top_;
  bool is_recursive_;
  bool is_first_pass_ = true;
  bool skips_unchanged_acls_ = false;
  std::vector<Directory> changed_;
  std::map<Path, Error> denials_;
};

}  // namespace cellfs::cli
