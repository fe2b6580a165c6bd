#include "volume/reader.h"

#include "volume/deferred_erasure.h"
#include "volume/entry_tree.h"
#include "volume/file_data.h"
#include "volume/reservation.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

// Larger reads are streams, which would only displace the cache.
constexpr size_t kMaxCachedReadBytes = 256 * kKiB;

// Calls read(inode), which may use further nodes, until no change of the inode's data or entries
// has intervened. So a reader never holds a lock across a disk read.
template <typename Read>
auto read_consistently(View& view, InodePtr inode, Read read) -> decltype(read(inode)) {
  while (true) {
    auto result = read(inode);
    TRY_ASSIGN(InodePtr current, reject_deleted_file(view.get_inode(get_inode_id(*inode))));
    if (current->attributes().data_version() == inode->attributes().data_version()) return result;
    inode = std::move(current);
  }
}

bool have_same_blobs(const BlobReads& left, const BlobReads& right) {
  return std::equal(
      left.begin(), left.end(), right.begin(), right.end(),
      [](const auto& first, const auto& second) { return first.pointer == second.pointer; });
}

// Zeroes the bytes of `data` that are not a destination of `reads`, which are in ascending order.
void fill_holes(const BlobReads& reads, std::span<char> data) {
  char* position = data.data();
  for (const store::BlobRead& read : reads) {
    std::fill(position, std::max(position, read.destination.data()), '\0');
    position = std::to_address(read.destination.end());
  }
  std::fill(position, std::to_address(data.end()), '\0');
}

}  // namespace

Result<InodePtr> Reader::get_inode(InodeId inode) const {
  return reject_deleted_file(View(*state_, snapshot_, mode_).get_inode(inode));
}

Result<AclPath> Reader::get_acl_path(InodeId directory) const {
  return state_->get_acl_path(directory, snapshot_, mode_);
}

Result<LookupResult> Reader::lookup(InodeId directory, std::string_view name) const {
  View view(*state_, snapshot_, mode_);
  TRY_ASSIGN(InodePtr inode, view.get_directory(directory));
  return read_consistently(view, std::move(inode),
                           [&](const InodePtr& current) -> Result<LookupResult> {
                             TRY_ASSIGN(InodePtr child, view.get_child(current, name));
                             return LookupResult{current, std::move(child)};
                           });
}

Result<Listing> Reader::list_directory(InodeId directory, std::string_view after_name,
                                       size_t max_entry_count) const {
  View view(*state_, snapshot_, mode_);
  TRY_ASSIGN(InodePtr inode, view.get_directory(directory));
  const size_t probe_count = std::max(max_entry_count, max_entry_count + 1);
  return read_consistently(view, std::move(inode), [&](const InodePtr& current) -> Result<Listing> {
    TRY_ASSIGN(std::vector<Entry> entries, list_entries(view, current, after_name, probe_count));
    const bool is_complete = entries.size() <= max_entry_count;
    if (!is_complete) entries.pop_back();
    return Listing{current, std::move(entries), is_complete};
  });
}

Result<InodePtr> Reader::read_file(InodeId inode, uint64_t offset, size_t length,
                                   std::string& data) const {
  if (length > kMaxIoBytes) {
    return make_error(ErrorCode::kTooLarge, "length {} exceeds the limit of {}", length,
                      kMaxIoBytes);
  }
  View view(*state_, snapshot_, mode_);
  BlobReads failed_reads;
  while (true) {
    TRY_ASSIGN(InodePtr file, reject_deleted_file(view.get_regular_file(inode)));
    const auto plan_read = [&](const InodePtr& current) {
      file = current;
      const uint64_t size = file->attributes().size();
      const size_t data_size = offset < size ? std::min(length, size - offset) : 0;
      data.resize_and_overwrite(data_size, [=](char*, size_t) { return data_size; });
      return plan_file_read(view, file, offset, data);
    };
    const bool uses_one_node = offset + length <= kPageBytes;
    TRY_ASSIGN(BlobReads reads,
               uses_one_node ? plan_read(file) : read_consistently(view, file, plan_read));

    auto policy = data.size() <= kMaxCachedReadBytes ? store::CachePolicy::kFill
                                                     : store::CachePolicy::kNoFill;
    if (mode_ == ReadMode::kMemoryOnly) policy = store::CachePolicy::kMemoryOnly;
    Result<> result = execute_reads(state_->get_store().get_blob_reader(), reads, policy);
    if (result) {
      fill_holes(reads, data);
      return file;
    }
    // The cleaner may have removed a segment since the plan was made. Then the next plan differs.
    if (result.error().code != ErrorCode::kIo || have_same_blobs(reads, failed_reads)) {
      return std::unexpected(std::move(result).error());
    }
    failed_reads = std::move(reads);
  }
}

Result<std::optional<uint64_t>> Reader::seek_file(InodeId inode, uint64_t offset, bool seeks_hole,
                                                  bool counts_reserved_as_data) const {
  View view(*state_, snapshot_, mode_);
  TRY_ASSIGN(InodePtr file, view.get_regular_file(inode));
  // The search for a hole reads every page before it, which would stall an event loop.
  if (seeks_hole && mode_ == ReadMode::kMemoryOnly && is_large_file(*file))
    return store::make_would_block_error();
  return read_consistently(
      view, std::move(file), [&](const InodePtr& current) -> Result<std::optional<uint64_t>> {
        const uint64_t size = current->attributes().size();
        if (offset >= size) return std::nullopt;
        const auto find_offset = counts_reserved_as_data
                                     ? (seeks_hole ? find_uncharged_byte : find_charged_byte)
                                     : (seeks_hole ? find_hole : find_data);
        TRY_ASSIGN(const uint64_t found, find_offset(view, current, offset));
        if (found >= size && !seeks_hole) return std::nullopt;
        return found;
      });
}

Result<std::string> Reader::get_record(RecordTable table, uint64_t id) const {
  return View(*state_, kLiveView, mode_).get_record(table, id);
}

}  // namespace cellfs::volume
