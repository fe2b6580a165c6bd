// Recreates in a volume a tree that is described elsewhere: in a dump, or in another volume.
#pragma once

#include <map>

#include "client/path.h"
#include "proto/stream.pb.h"

namespace cellfs::client {

// Inode numbers are those of the source.
struct TreeEntry {
  const pb::Attributes& get_attributes() const { return inode.attributes(); }
  bool is_directory() const { return get_attributes().type() == pb::FILE_TYPE_DIRECTORY; }

  uint64_t directory = 0;
  std::string name;
  pb::StreamInode inode;  // A directory without an ACL inherits its parent's.
};

// Used only on the client's loop. After an error, the tree is incomplete until remove_entries.
class TreeBuilder {
 public:
  // The first of `entries` is the top of the tree, and becomes `target`. Directories precede their
  // entries. The first name of a file decides which directory governs it.
  TreeBuilder(Client& client, std::vector<TreeEntry> entries, EntryAddress target,
              CallOptions options);

  // Files get their sizes, and read as zeros.
  Task<Result<>> create_entries();
  // `inode` is that of the source. The data is stored only once `flush_writes` has returned.
  Task<Result<>> write_data(const pb::Attributes& inode, uint64_t offset, std::string data);
  Task<Result<>> flush_writes();
  // Removes as much as possible of what was created.
  Task<> remove_entries();

 private:
  EntryAddress get_target(const TreeEntry& entry);
  Task<Result<>> create_entry(const TreeEntry& entry);
  Task<Result<>> link_entry(const TreeEntry& entry);
  Task<Result<>> set_modification_time(const TreeEntry& entry);
  template <typename Method>
  Task<Result<>> send_mutation(Method::Request request);

  Client& client_;
  std::vector<TreeEntry> entries_;
  EntryAddress target_;
  CallOptions options_;
  std::map<uint64_t, uint64_t> new_inodes_;  // By the source's. 0: not created.
  std::vector<pb::WriteFile::Request> writes_;
  size_t queued_bytes_ = 0;
};

}  // namespace cellfs::client
