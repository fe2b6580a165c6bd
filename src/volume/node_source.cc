#include "volume/node_source.h"

#include "volume/entry_tree.h"

namespace cellfs::volume {

Result<InodePtr> NodeSource::get_inode(InodeId inode) {
  Result<NodePtr> node = get_node(NodeKey::for_inode(inode));
  if (node && !*node) return make_missing_inode_error(inode);
  return node;
}

Result<InodePtr> NodeSource::get_directory(InodeId inode) {
  TRY_ASSIGN(InodePtr directory, get_inode(inode));
  if (is_directory(*directory)) return directory;
  return make_error(ErrorCode::kNotDirectory, "not a directory");
}

Result<InodePtr> NodeSource::get_regular_file(InodeId inode) {
  TRY_ASSIGN(InodePtr file, get_inode(inode));
  if (file->attributes().type() == pb::FILE_TYPE_REGULAR) return file;
  return make_error(is_directory(*file) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
                    "not a regular file");
}

Result<InodePtr> NodeSource::get_child(const InodePtr& directory, std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    return make_error(ErrorCode::kNameTooLong, "the name has {} bytes; the limit is {}",
                      name.size(), kMaxNameBytes);
  }
  TRY_ASSIGN(const std::optional<InodeId> inode, find_entry(*this, directory, name));
  if (!inode) return nullptr;
  TRY_ASSIGN(NodePtr child, get_node(NodeKey::for_inode(*inode)));
  if (child) return child;
  return make_error(ErrorCode::kCorrupt, "an entry of directory {} names the missing inode {}",
                    directory->attributes().inode(), std::to_underlying(*inode));
}

Result<std::string> NodeSource::get_record(RecordTable table, uint64_t id) {
  TRY_ASSIGN(const NodePtr node, get_node(NodeKey::for_record(table, id)));
  return node ? node->record() : std::string();
}

std::unexpected<Error> make_missing_inode_error(InodeId inode) {
  return make_error(ErrorCode::kStale, "inode {} does not exist", std::to_underlying(inode));
}

Result<NodePtr> parse_node(std::string_view bytes) {
  auto node = std::make_shared<pb::Node>();
  if (!node->ParseFromArray(bytes.data(), bytes.size())) {
    return make_error(ErrorCode::kCorrupt, "a stored node is malformed");
  }
  return node;
}

}  // namespace cellfs::volume
