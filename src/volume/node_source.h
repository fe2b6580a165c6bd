#pragma once

#include "volume/keys.h"
#include "volume/reader.h"

namespace cellfs::volume {

// One view of a volume's nodes: its durable state, a snapshot or a transaction.
class NodeSource {
 public:
  // Returns null if the node does not exist.
  virtual Result<NodePtr> get_node(NodeKey key) = 0;

  // These fail if the inode does not exist or has another type.
  Result<InodePtr> get_inode(InodeId inode);
  Result<InodePtr> get_directory(InodeId inode);
  Result<InodePtr> get_regular_file(InodeId inode);

  // Returns null if `directory` has no such name.
  Result<InodePtr> get_child(const InodePtr& directory, std::string_view name);
  Result<std::string> get_record(RecordTable table, uint64_t id);

 protected:
  ~NodeSource() = default;
};

std::unexpected<Error> make_missing_inode_error(InodeId inode);

Result<NodePtr> parse_node(std::string_view bytes);

}  // namespace cellfs::volume
