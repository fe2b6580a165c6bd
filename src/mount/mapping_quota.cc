#include "mount/mapping_quota.h"

#include "base/log.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

using Interval = boost::icl::interval<uint64_t>;

// Beyond the quota's remainder. It covers read-ahead, and is half of the server's least overdraft.
constexpr uint64_t kMaxExcessBytes = 8 * kMiB;

// If a READ of several pages fails, the kernel asks for the one that it needs. A page with some
// data counts as allocated, as on a local file system.
Task<Result<bool>> has_hole(OpenState& file, ByteRange pages, client::CallOptions options) {
  CO_TRY(co_await file.write_back.drain_writes(options));
  const bool is_single_page = pages.end - pages.start <= get_page_size();
  pb::SeekFile::Request message;
  message.set_inode(std::to_underlying(file.node->inode));
  message.set_offset(pages.start);
  message.set_seeks_hole(!is_single_page);
  message.set_counts_reserved_as_data(true);
  CO_TRY_ASSIGN(const auto reply,
                co_await file.mount.client->read<pb::SeekFile>(file.node->view, message, options));
  const bool is_found = reply.has_offset() && reply.offset() < std::min(pages.end, file.get_size());
  co_return is_single_page ? !is_found : is_found;
}

}  // namespace

void QuotaExposure::add_pages(ByteRange pages, uint64_t unallocated_bytes) {
  remove_pages(pages);
  pages_.add(Interval::right_open(pages.start, pages.end));
  byte_count_ += pages.end - pages.start;
  unallocated_bytes_ = unallocated_bytes;
}

void QuotaExposure::remove_pages(ByteRange pages) {
  const auto interval = Interval::right_open(pages.start, pages.end);
  const auto [first, last] = pages_.equal_range(interval);
  for (auto part = first; part != last; ++part) byte_count_ -= boost::icl::length(*part & interval);
  pages_.subtract(interval);
}

Task<Result<>> reserve_mapping_quota(OpenState& file, ByteRange pages,
                                     const pb::Attributes& attributes,
                                     client::CallOptions options) {
  MountState& mount = file.mount;
  const VolumeId volume = file.node->view.volume;
  const auto get_available_bytes = [&] {
    return mount.client->find_available_bytes(volume).value_or(0);
  };
  const uint64_t size = file.get_size();
  if (get_available_bytes() == UINT64_MAX || size <= attributes.allocated_bytes() ||
      pages.start >= size) {
    co_return {};
  }
  std::vector<std::shared_ptr<OpenState>> exposed_files = {file.shared_from_this()};
  uint64_t byte_count = mount.write_budget.volumes[volume].byte_count + pages.end - pages.start;
  for (OpenState* other : mount.open_states) {
    if (other->node->view.volume != volume || other->quota_exposure.get_byte_count() == 0) continue;
    byte_count += other->quota_exposure.get_byte_count();
    exposed_files.push_back(other->shared_from_this());
  }
  if (get_available_bytes() > 0 && byte_count <= get_available_bytes() + kMaxExcessBytes) {
    file.quota_exposure.add_pages(pages, size - attributes.allocated_bytes());
    co_return {};
  }

  CO_TRY_ASSIGN(const bool needs_quota, co_await has_hole(file, pages, options));
  if (!needs_quota) co_return {};
  pb::GetVolumeInfo::Request request;
  request.set_written_inode(std::to_underlying(file.node->inode));
  CO_TRY_ASSIGN(const auto info,
                co_await mount.client->read<pb::GetVolumeInfo>(file.node->view, request, options));
  // A caller who has lost the right to write can still read the hole.
  if (info.is_usage_hidden() && !info.has_available_bytes()) co_return {};
  if (get_available_bytes() == 0) {
    if (pages.end - pages.start <= get_page_size())
      log_warning("cannot map a hole of {:?}: the volume's quota is exhausted", file.node->name);
    co_return make_error(ErrorCode::kQuotaExceeded, "the volume's quota is exhausted");
  }
  // Only a purge shows which of the pages are dirty.
  for (const auto& exposed_file : exposed_files) exposed_file->lease.surrender();
  co_return {};
}

}  // namespace cellfs::mount
