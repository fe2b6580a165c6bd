#include "client/mount_profile.h"
#include "mount/operations.h"

namespace cellfs::mount {
namespace {

// On a slow link, a large READ of a busy file may never arrive in time. Only read-ahead is large,
// and if that fails, the kernel reads the one page that it needs.
constexpr int kMaxReadAheadAttemptCount = 3;
constexpr size_t kMaxSynchronousReadBytes = 64 * kKiB;
// The kernel ignores sizes during a cached write, which may wait for the READ's page.
constexpr Duration kExtensionTimeout = 200ms;

bool changes_data(const WriteOverlay& overlay, std::string_view data) {
  return data.size() < overlay.min_length ||
         std::ranges::any_of(
             overlay.patches,
             [&](const WriteOverlay::Patch& patch) {
               return !data.substr(patch.offset).starts_with(patch.data);
             });
}

// The server's data, with the queued writes applied, as slices.
Task<Result<client::ReadResult>> fetch_data(Request& request, OpenState& file, uint64_t offset,
                                            size_t length) {
  client::CallOptions options = client::apply_page_read_profile(request.get_call_options());
  while (true) {
    if (file.write_back.writes.has_appends())
      CO_TRY(co_await file.write_back.drain_writes(options));
    // Only the server knows which bytes of a mapped page it will skip.
    while (file.write_back.writes.has_mapped_write(offset, length))
      CO_TRY(co_await file.write_back.drain_writes(options));
    const WriteOverlay overlay = file.write_back.writes.make_overlay(offset, length);
    const uint64_t version_before_writes = file.version_before_writes;
    const uint64_t stored_write_count = file.stored_write_count;
    options.shares_cached_data = overlay.patches.empty() && overlay.min_length == 0;
    CO_TRY_ASSIGN(client::ReadResult result,
                  co_await request.client.read_file(request.node->view, request.node->inode, offset,
                                                    length, options));
    // If the data may have a write and differs from it, only that write's reply shows which is
    // newer.
    const bool was_sent =
        file.write_back.writes.has_sent_write() || file.stored_write_count != stored_write_count;
    if (was_sent && result.status.attributes.data_version() > version_before_writes &&
        changes_data(overlay, result.data)) {
      CO_TRY(co_await file.write_back.drain_writes(options));
      file.observe_status(result.status.attributes);
      continue;
    }
    overlay.apply_to(result.data);
    if (result.slices.empty())
      result.slices.push_back(client::make_shared_slice(std::move(result.data)));
    co_return result;
  }
}

// Ends when the file is covered, and the kernel's size hides the padding of a short reply. False if
// the data must be fetched again, because the kernel may already have a newer, larger size.
// `has_failed_extension` lasts for the READ: a truncation that waits for its page fails each one.
Task<Result<bool>> prepare_reply(Request& request, OpenState& file, uint64_t stored_size,
                                 size_t length, bool is_short, bool& has_failed_extension) {
  FileCoherence& coherence = request.mount.file_coherence;
  const client::CallOptions options = request.get_call_options();
  bool has_tried_extension = has_failed_extension;
  while (true) {
    if (file.kernel.needs_coverage(Clock::now()))
      CO_TRY(co_await coherence.fetch_status(file, options));
    // Newer kernels extend the file only once the READs of the write's pages have ended, and would
    // then expose the padding of this READ's other pages.
    if (is_short && length > get_page_size() &&
        file.kernel.has_unapplied_extension(file.get_size()))
      co_return make_error(ErrorCode::kStale, "a write has yet to extend the file beyond its size");
    // sendfile stops at the kernel's size. That is too small if another client's append has moved
    // this mount's own.
    if (file.kernel.has_appended() && KernelFile::blocks_read(file.plan_update()) &&
        !std::exchange(has_tried_extension, true)) {
      client::CallOptions bounded_options = options;
      bounded_options.deadline = Clock::now() + kExtensionTimeout;
      has_failed_extension =
          !co_await coherence.update_file(file, bounded_options, FileCoherence::Caller::kRead);
      continue;
    }
    // The data lacks the appends that were queued after its fetch began.
    const QueuedWrites queued = file.get_queued_writes();
    const uint64_t size = std::max(stored_size, queued.has_appends ? 0 : queued.end_offset);
    if (!is_short || !file.prepare_short_read(size)) co_return true;
    if (size < file.get_size() || queued.has_appends) co_return false;
    if (!KernelFile::blocks_read(file.plan_update())) co_return true;
    CO_TRY(co_await coherence.update_file(file, options, FileCoherence::Caller::kShortRead));
  }
}

// Only the last slice can end within a page.
void record_baselines(OpenState& file, ByteRange pages,
                      std::span<const client::SharedSlice> slices) {
  for (const client::SharedSlice& slice : slices) {
    file.baselines.record_read(pages, slice.bytes);
    pages.start += slice.bytes.size();
  }
}

// The kernel may cache the result if it is sent before the next suspension.
Task<Result<std::vector<client::SharedSlice>>> fetch_pages(Request& request, OpenState& file,
                                                           uint64_t offset, size_t length) {
  FileCoherence& coherence = request.mount.file_coherence;
  KernelFile& kernel = file.kernel;
  const client::CallOptions options = request.get_call_options();
  const ByteRange pages{offset, offset + length};
  if (file.locks.mapping_handle_count > 0)
    file.refills.record_read(pages, request.get_caller().pid);
  const RequestScope read(kernel, KernelFile::RequestState::kParkedRead, pages);
  bool has_failed_extension = false;
  for (int count = 0; count < kMaxReadAheadAttemptCount || length <= kMaxSynchronousReadBytes;
       ++count) {
    if (kernel.needs_coverage(Clock::now())) CO_TRY(co_await coherence.fetch_status(file, options));
    kernel.start_fetch(read.id);
    CO_TRY_ASSIGN(client::ReadResult result, co_await fetch_data(request, file, offset, length));
    kernel.park_read(read.id);
    const pb::Attributes& attributes = result.status.attributes;
    file.observe_status(attributes);
    const bool is_short = client::count_bytes(result.slices) < length;
    CO_TRY_ASSIGN(const bool is_usable,
                  co_await prepare_reply(request, file, attributes.size(), length, is_short,
                                         has_failed_extension));
    if (!is_usable || !kernel.admit_read(read.id, attributes.data_version(), Clock::now()))
      continue;
    coherence.publish_expiry(file);
    record_baselines(file, pages, result.slices);
    if (file.locks.mapping_handle_count > 0)
      file.page_versions.record_fill(pages, attributes.data_version(), kernel.get_page_version());
    co_return std::move(result.slices);
  }
  co_return make_error(ErrorCode::kStale, "the file changed during each attempt to read ahead");
}

}  // namespace

Task<Result<>> handle_read(Request& request, fuse_file_info info, uint64_t offset, size_t length) {
  request.wait_if_token_expires();
  OpenState& file = *get_file_handle(request.mount, info.fh).state;
  // Only a READ that bypasses the page cache names a lock owner.
  if (info.lock_owner == 0) request.poll_reader_signals();
  if (info.lock_owner != 0 || !request.node->is_read_write()) {
    // A purge must omit these pages: it would block an unmount while the READ waits.
    std::optional<RequestScope> read;
    if (info.lock_owner == 0 && request.node->view.kind == pb::VIEW_KIND_SNAPSHOT) {
      read.emplace(file.kernel, KernelFile::RequestState::kParkedRead,
                   ByteRange{offset, offset + length});
    }
    CO_TRY_ASSIGN(const auto result, co_await fetch_data(request, file, offset, length));
    read.reset();  // The file can be released as soon as the kernel has the reply.
    co_return co_await request.send_data(result.slices);
  }
  CO_TRY_ASSIGN(const auto slices, co_await fetch_pages(request, file, offset, length));
  co_return co_await request.send_data(slices);
}

}  // namespace cellfs::mount
