#include "volume/deferred_erasure.h"

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "volume/file_data.h"
#include "volume/inode_changes.h"

namespace cellfs::volume {
namespace {

// An extended attribute, because change streams must carry it to the target of a move or restore.
constexpr std::string_view kDeletedAttribute = "cellfs.deleted";
static_assert(kDeletedAttribute.starts_with(kReservedAttributePrefix));

constexpr std::string_view kHiddenPagesDetail = "hidden pages of ";

constexpr uint64_t kMaxSmallFileTreeNodeCount = 16;  // Each has up to 2 KiB of page entries.

bool is_deleted_file(const Inode& inode) {
  return inode.attributes().link_count() == 0 && inode.extended_attributes_size() == 1 &&
         inode.extended_attributes(0).name() == kDeletedAttribute;
}

bool has_hidden_pages(const Inode& inode) { return inode.hidden_page_end() != 0; }

// A file is listed once for its hidden pages, and once if this copy has deleted it. So a standby
// never deletes a file ahead of its primary.
void schedule_erasure(ChangeSet& changes, InodeId inode, std::ptrdiff_t entry_count) {
  if (std::ranges::count(changes.get_metadata().erasing_inodes(), std::to_underlying(inode)) <
      entry_count) {
    changes.edit_metadata().add_erasing_inodes(std::to_underlying(inode));
  }
}

std::unexpected<Error> make_hidden_pages_error(InodeId file) {
  return std::unexpected(
      Error{.code = ErrorCode::kBusy,
            .message = "truncated data is being erased",
            .detail = fmt::format("{}{}", kHiddenPagesDetail, std::to_underlying(file))});
}

}  // namespace

bool is_large_file(const Inode& inode) {
  return !is_directory(inode) && inode.tree_height() > 0 &&
         inode.allocated_tree_node_count() > kMaxSmallFileTreeNodeCount;
}

Result<InodePtr> reject_deleted_file(Result<InodePtr> inode) {
  if (inode && is_deleted_file(**inode)) return make_missing_inode_error(get_inode_id(**inode));
  return inode;
}

Result<> check_no_hidden_pages(const Inode& file, uint64_t begin, uint64_t end) {
  if (begin >= file.hidden_page_end() * kPageBytes || end <= file.hidden_page_begin() * kPageBytes)
    return {};
  return make_hidden_pages_error(get_inode_id(file));
}

Result<> delete_inode(ChangeSet& changes, InodeId inode) {
  TRY_ASSIGN(const InodePtr file, changes.get_inode(inode));
  const bool exceeds_step = !is_directory(*file) && !file->entries().empty() &&
                            changes.get_change_count() > kErasureStepPageCount;
  if (!is_large_file(*file) && !has_hidden_pages(*file) && !exceeds_step)
    return erase_inode(changes, inode);

  TRY_ASSIGN(pb::Node* const node, touch_inode(changes, inode));
  edit_charged_metadata(changes, *node, [&] {
    node->mutable_attributes()->set_link_count(0);
    node->clear_extended_attributes();
    node->add_extended_attributes()->mutable_name()->assign(kDeletedAttribute);
  });
  schedule_erasure(changes, inode, has_hidden_pages(*node) ? 2 : 1);
  return set_is_orphan(changes, inode, true);
}

Result<> delete_data(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end) {
  if (begin >= end) return {};
  TRY_ASSIGN(pb::Node* const node, changes.edit_node(NodeKey::for_inode(file)));
  TRY(check_no_hidden_pages(*node, begin, end));
  TRY_ASSIGN(const std::optional<uint64_t> next_page,
             erase_pages(changes, file, begin, end, kErasureStepPageCount));
  if (!next_page) return {};

  TRY(check_no_hidden_pages(*node, 0, kMaxFileBytes));  // A file has only one hidden range.
  const uint64_t end_page = end / kPageBytes;
  TRY(erase_data(changes, file, end_page * kPageBytes, end));
  pb::Attributes& attributes = *node->mutable_attributes();
  TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
  // The volume's other mutations wait meanwhile, so only the shorter part of the file is read.
  const uint64_t hidden_begin = *next_page * kPageBytes;
  const uint64_t hidden_end = end_page * kPageBytes;
  uint64_t hidden_bytes = 0;
  if (end - begin <= attributes.size() / 2) {
    TRY_ASSIGN(hidden_bytes, count_data_bytes(changes, inode, hidden_begin, hidden_end));
  } else {
    TRY_ASSIGN(const uint64_t head_bytes, count_data_bytes(changes, inode, 0, hidden_begin));
    TRY_ASSIGN(const uint64_t tail_bytes,
               count_data_bytes(changes, inode, hidden_end, kMaxFileBytes));
    hidden_bytes = attributes.allocated_bytes() - head_bytes - tail_bytes;
  }
  attributes.set_allocated_bytes(attributes.allocated_bytes() - hidden_bytes);
  changes.get_usage().used_bytes -= hidden_bytes;
  return hide_pages(changes, file, *next_page, end_page);
}

Result<> run_erasure_step(ChangeSet& changes) {
  if (changes.get_metadata().erasing_inodes().empty()) return {};
  const InodeId inode{*changes.get_metadata().erasing_inodes().rbegin()};
  TRY_ASSIGN(const NodePtr node, changes.get_node(NodeKey::for_inode(inode)));
  if (node && has_hidden_pages(*node))
    return erase_hidden_pages(changes, inode, kErasureStepPageCount);
  if (node && is_deleted_file(*node)) {
    TRY(touch_inode(changes, inode));
    TRY_ASSIGN(const std::optional<uint64_t> next_page,
               erase_pages(changes, inode, 0, kMaxFileBytes, kErasureStepPageCount));
    if (next_page) return {};
    TRY(erase_inode(changes, inode));
  }
  changes.edit_metadata().mutable_erasing_inodes()->RemoveLast();
  return {};
}

Result<> require_no_hidden_pages(ChangeSet& changes) {
  if (changes.get_change_count() > 0) return erase_all_hidden_pages(changes);
  for (const uint64_t inode : changes.get_metadata().erasing_inodes()) {
    TRY_ASSIGN(const NodePtr node, changes.get_node(NodeKey::for_inode(InodeId{inode})));
    if (node && has_hidden_pages(*node)) return make_hidden_pages_error(InodeId{inode});
  }
  return {};
}

std::optional<InodeId> find_blocking_file(const Error& error) {
  if (error.code != ErrorCode::kBusy || !error.detail.starts_with(kHiddenPagesDetail))
    return std::nullopt;
  return InodeId{std::stoull(error.detail.substr(kHiddenPagesDetail.size()))};
}

// Changes nothing that a client can see, so the versions stay.
Result<> erase_hidden_pages(ChangeSet& changes, InodeId file, size_t max_count, uint64_t end_page) {
  TRY_ASSIGN(const NodePtr inode, changes.get_node(NodeKey::for_inode(file)));
  if (!inode || !has_hidden_pages(*inode) || end_page <= inode->hidden_page_begin()) return {};
  TRY_ASSIGN(pb::Node* const node, changes.edit_node(NodeKey::for_inode(file)));
  const uint64_t allocated_bytes = node->attributes().allocated_bytes();
  const uint64_t used_bytes = changes.get_usage().used_bytes;
  end_page = std::min(end_page, node->hidden_page_end());
  TRY_ASSIGN(const std::optional<uint64_t> next_page,
             erase_pages(changes, file, node->hidden_page_begin() * kPageBytes,
                         end_page * kPageBytes, max_count));
  node->mutable_attributes()->set_allocated_bytes(allocated_bytes);
  changes.get_usage().used_bytes = used_bytes;
  node->set_hidden_page_begin(next_page.value_or(end_page));
  if (node->hidden_page_begin() < node->hidden_page_end()) return {};
  node->clear_hidden_page_begin();
  node->clear_hidden_page_end();
  auto& inodes = *changes.edit_metadata().mutable_erasing_inodes();
  if (const auto entry = std::ranges::find(inodes, std::to_underlying(file)); entry != inodes.end())
    inodes.erase(entry);
  return {};
}

Result<> hide_pages(ChangeSet& changes, InodeId file, uint64_t begin_page, uint64_t end_page) {
  TRY(erase_hidden_pages(changes, file, SIZE_MAX));  // A standby may have missed some steps.
  TRY(changes.get_regular_file(file));
  TRY_ASSIGN(pb::Node* const node, changes.edit_node(NodeKey::for_inode(file)));
  node->set_hidden_page_begin(begin_page);
  node->set_hidden_page_end(end_page);
  schedule_erasure(changes, file, 1);
  return {};
}

Result<> erase_all_hidden_pages(ChangeSet& changes) {
  const auto inodes = changes.get_metadata().erasing_inodes();
  for (const uint64_t inode : inodes) TRY(erase_hidden_pages(changes, InodeId{inode}, SIZE_MAX));
  return {};
}

Result<> erase_visible_data(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end) {
  if (begin >= end) return {};
  TRY_ASSIGN(const InodePtr inode, changes.get_inode(file));
  const uint64_t hidden_end = inode->hidden_page_end() * kPageBytes;
  TRY(erase_data(changes, file, begin, std::min(end, inode->hidden_page_begin() * kPageBytes)));
  return erase_data(changes, file, std::max(begin, hidden_end), end);
}

}  // namespace cellfs::volume
