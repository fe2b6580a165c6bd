// What the kernel may hold of one file of a read-write volume: its pages and its size. No I/O.
//
// Mappings and sendfile use both without a request. So before another client's change is
// acknowledged, a file that is open for reading is brought into one of two states:
// - Current: a callback covers the file, no page is older than the newest known version, and the
//   kernel's size is known to be that version's.
// - Revoked: the kernel has no pages and its size is kRevokedSize, so that every access sends a
//   READ. That waits until a callback covers the file again. Appends wait too: see inode_locks.h.
//
// The caller reports every event, and performs the steps that the two plan_ functions return.
// See journal/kernel-file-state.md.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/limits.h"
#include "mount/byte_range.h"
#include "mount/end_offsets.h"
#include "mount/thread_state.h"

namespace cellfs::mount {

struct HandleMode {
  bool is_readable = false;  // Even a direct handle uses pages, for sendfile and private mappings.
  bool is_writable = false;
  bool is_append = false;
};

// The writes that the mount has accepted and the server has not stored yet.
struct QueuedWrites {
  uint64_t end_offset = 0;  // With appends, a lower bound.
  bool has_appends = false;
};

class KernelFile {
 public:
  // No file is this large, so a write at this offset or beyond is an append.
  static constexpr uint64_t kRevokedSize = 2 * kMaxFileBytes;
  // A callback stops covering the file this long before its lease ends.
  static constexpr Duration kRevocationLeadTime = 750ms;
  // stat and lseek check the attributes' timeout, and then read the size. They get this long to do
  // so before kRevokedSize is set.
  static constexpr Duration kSizeRevocationDelay = 400ms;
  // A thread has applied a reply at its next request. After this long, its progress is checked.
  static constexpr Duration kReplyDelay = 100ms;

  enum class Step { kNone, kWait, kAwaitProbe, kRenewCallback, kPurgePages, kSetSize, kRevokeSize };
  // A READ must not perform kAwaitProbe, because the probe may be waiting for that READ's pages.
  static bool blocks_read(Step step) { return step != Step::kNone && step != Step::kAwaitProbe; }
  enum class RequestState {
    kFetchingRead,  // Locks its pages, and ends when the server answers.
    kParkedRead,    // Locks its pages, and waits for a callback or a step.
    kCachedWrite,   // May lock its last page.
    kDirectWrite,   // Bypasses the pages.
  };
  using RequestId = uint64_t;

  struct Purge {
    uint64_t data_version = 0;
    uint64_t fill_count = 0;
    uint64_t mismatch_count = 0;
  };

  // The functions of this group work at any time.
  void open();
  void close();
  bool is_open() const { return open_ != nullptr; }
  bool has_readers() const { return open_ && open_->reader_count > 0; }
  // Whether a handle can use the kernel's size without a request. One that only appends cannot.
  bool needs_size() const { return open_ && open_->size_user_count > 0; }
  // The kernel may adopt or ignore the size in a reply.
  void record_offered_size(uint64_t size);
  // It always adopts the size in the reply to SETATTR or CREATE, once `thread` runs.
  void record_forced_size(uint64_t size, pid_t thread, TimePoint now, bool holds_inode_lock = true);
  // It always extends the file to the end of a write or fallocate.
  void record_extension(uint64_t end_offset, pid_t thread, TimePoint now);
  // Whether the reply to a direct write could extend the file over the padding of a cached page,
  // as after another client's truncation. Then purge between the next two calls, and reply at once.
  bool may_expose_padding(uint64_t end_offset, QueuedWrites queued) const;
  void start_extension() { ++open_->extension_count; }
  void finish_extension() { --open_->extension_count; }
  // lseek reads the size once `thread` runs, even if the kernel ignores the reply to its GETATTR.
  void record_size_query(pid_t thread, TimePoint now);
  // The kernel ignores offered sizes during a truncation or fallocate.
  void start_resize(pid_t thread = 0);
  void finish_resize() { --resize_count_; }
  bool is_resizing() const { return resize_count_ > 0; }
  uint32_t get_started_resize_count() const { return started_resize_count_; }
  // That of the last resize, or 0 once it has applied its reply.
  pid_t get_resizing_thread() const { return resizing_thread_; }
  bool is_size_revoked() const { return open_ && open_->is_size_revoked; }
  bool may_be_revoked() const { return may_be_revoked_; }
  // Any request proves that `thread` has applied its earlier replies.
  void record_request(pid_t thread);
  // Whether a closed file needs a probe before the reply to a GETATTR that reports `size`.
  bool needs_stat_probe(uint64_t size) const { return size > std::max(min_size_, probed_size_); }

  // All others require is_open().
  void add_handle(HandleMode mode) { count_handle(mode, 1); }
  void remove_handle(HandleMode mode) { count_handle(mode, -1); }
  // A request that holds the inode's lock proves that earlier holders have applied their replies.
  void record_locking_request();
  // The threads of these two may wait for a READ's page.
  bool has_unfinished_resize() const {
    return is_resizing() ||
           (resizing_thread_ != 0 && open_->unapplied_replies.contains(resizing_thread_));
  }
  bool has_unapplied_extension(uint64_t size) const;
  bool has_writers() const { return open_->writer_count > 0; }
  // RWF_APPEND and F_SETFL make a handle append that was not opened for it.
  void record_append() { open_->has_appended = true; }
  bool has_appended() const { return open_->has_appended; }
  bool may_append() const { return open_->appender_count > 0 || (has_appended() && has_writers()); }
  // Whether a reply may have changed the kernel's size without the inode's lock, since the open.
  bool may_zero_cached_writes() const { return open_->has_offered_new_size || may_append(); }
  EndOffsets& get_end_offsets() { return open_->end_offsets; }
  // Call it before the functions that plan a step or prepare a READ.
  using ProgressReader = std::function<ThreadProgress(ProgressCheck&, pid_t)>;
  void check_unapplied_replies(TimePoint now, const ProgressReader& read_progress);

  // The server's side. Statuses may come in any order. `cache_expiry` is client::Status's.
  void observe_status(uint64_t data_version, uint64_t size, TimePoint cache_expiry = {});
  // One of this mount's writes, which the pages reflect already, led from one version to the other.
  void record_stored_write(uint64_t previous_version, uint64_t data_version, uint64_t size);
  // The pages may hold data that the server will never have at that offset.
  void record_page_mismatch();
  void end_callback();
  bool is_covered(TimePoint now) const { return open_->has_callback && now < get_coverage_end(); }
  // Whether no reply may give the kernel pages or a size now.
  bool needs_coverage(TimePoint now) const { return has_readers() && !is_covered(now); }
  // By this time the file must be covered again, or its revocation must start.
  TimePoint get_coverage_end() const { return open_->lease_expiry - kRevocationLeadTime; }
  TimePoint get_lease_expiry() const { return open_->lease_expiry; }
  uint64_t get_ended_callback_count() const { return open_->ended_callback_count; }
  uint64_t get_offer_count() const { return open_->offer_count; }
  uint64_t get_page_version() const { return page_version_; }
  uint64_t get_stored_version() const { return open_->data_version; }
  uint64_t get_stored_size() const { return open_->stored_size; }
  uint64_t get_size(QueuedWrites queued) const;
  bool may_exceed_size(uint64_t size) const {
    return may_be_revoked_ || max_size_ > size || open_->extension_count > 0;
  }

  // The next step towards each of the two states.
  Step plan_update(QueuedWrites queued, TimePoint now) const;
  Step plan_revocation(TimePoint now);
  bool has_stale_pages() const;
  bool may_have_pages() const {
    return page_end_ > 0 && open_->fill_count > open_->purged_fill_count;
  }
  bool needs_size_revocation() const {
    return has_readers() && !open_->is_size_revoked && !open_->keeps_size;
  }
  // For an appended file after a lazy unmount, where nothing could restore the size.
  void keep_size() { open_->keeps_size = true; }

  // kPurgePages: invalidate the ranges of list_purge_ranges({}, ...) between these two calls.
  Purge start_purge() const;
  void finish_purge(const Purge& purge);
  // The parts of `range` to invalidate, each by a thread of its own. They omit the pages of READs
  // that may wait indefinitely, and admit_read then checks those READs' versions instead.
  std::vector<ByteRange> list_purge_ranges(ByteRange range, bool is_revocation);
  // kSetSize: offer get_probe_size() until the kernel reports it back. Pass the result of
  // start_size_probe to both finish_ functions.
  uint64_t get_probe_size(QueuedWrites queued) const;
  uint64_t start_size_probe(uint64_t size);
  void finish_size_probe(uint64_t size_change_count);
  // A closed file has no record of unapplied replies, which could undo the probe. So close()
  // restores the current bounds of the size, and the next OPEN probes again.
  void start_stat_probe() {
    if (!open_->former_size_bounds) open_->former_size_bounds.emplace(min_size_, max_size_);
  }
  // Instead of a probe's offers: the kernel, which now ignores earlier ones, had `kernel_size`.
  void finish_size_query(uint64_t size_change_count, uint64_t kernel_size);
  // A probe's thread sets the size, waits for the last page's lock, and then zeroes that page
  // beyond its own size. So no extension is offered until the thread has returned.
  void start_probe_thread() {
    open_->probe_thread_sizes.emplace(open_->size_change_count, open_->last_size);
  }
  void finish_probe_thread(uint64_t size_change_count);
  bool may_zero_bytes_before(uint64_t offset) const;
  // For the reply to a truncation to `size`. Another client's later extension is left to a probe,
  // unless this mount may have confirmed it already. `data_version` is the truncation's, if known.
  uint64_t get_truncation_size(uint64_t size, QueuedWrites queued, uint64_t data_version = 0) const;
  // True if the kernel has ignored probes for so long that waiting READs must fail.
  bool record_probe_timeout(TimePoint now, int ignored_offer_count);
  // kRevokeSize. Call the first function alone if the watchdog may have performed it.
  void suspect_revoked_size();
  uint64_t start_size_revocation();
  void finish_size_revocation(uint64_t size_change_count);

  // READs for the page cache, and WRITEs other than those of a mapping.
  RequestId start_request(RequestState state, ByteRange range);
  void finish_request(RequestId id);
  bool has_requests() const { return !open_->requests.empty(); }
  // Call it while the file is covered, just before fetching the data.
  void start_fetch(RequestId read);
  void park_read(RequestId read) { open_->requests.at(read).state = RequestState::kParkedRead; }
  // Whether the kernel may have the fetched data now. Requires a covered file.
  bool admit_read(RequestId read, uint64_t data_version, TimePoint now);
  // The kernel pads a short READ with zeros. True if an update must first lower its size to `size`.
  bool prepare_short_read(uint64_t size, TimePoint now);
  // The data is queued. True if its range must be purged before the reply: Linux 6.1 does not.
  bool accept_direct_write(ByteRange range);
  // The parts of a mapping's WRITE that lie within the file, and that no direct write supersedes.
  std::vector<ByteRange> clip_mapped_write(ByteRange range, QueuedWrites queued) const;

 private:
  struct PendingRequest {
    RequestState state = RequestState::kParkedRead;
    ByteRange range;
    TimePoint coverage_end{};  // When its fetch started.
    bool has_missed_purge = false;
    bool has_missed_write = false;
  };

  enum class ReplyEffect { kSetsSize, kExtendsFile, kReadsSize };

  struct UnappliedReply {
    ReplyEffect effect = ReplyEffect::kReadsSize;
    uint64_t size = 0;
    uint64_t previous_max_size = 0;
    bool holds_inode_lock = false;  // See record_locking_request.
    TimePoint deadline{};           // Of waits for the thread. A blocked one may wait for a READ.
    TimePoint min_deadline{};       // Until then, only a sleeping thread has applied the reply.
    TimePoint check_time{};
    ProgressCheck progress{};
    // Newer kernels purge after a direct write and before they extend the file. So READs up to this
    // one, which were pending when a probe lowered the size, may have delayed the extension.
    RequestId last_delaying_read = 0;
  };

  // Separate, because most nodes are not open.
  struct Open {
    int reader_count = 0;
    int writer_count = 0;
    int appender_count = 0;
    int size_user_count = 0;
    bool has_appended = false;

    uint64_t data_version = 0;
    uint64_t stored_size = 0;
    bool has_callback = false;
    TimePoint lease_expiry;
    uint64_t ended_callback_count = 0;
    // The version after each write whose reply overtook another, by the version before it.
    std::map<uint64_t, uint64_t> next_versions;

    uint64_t fill_count = 1;  // Of events that can add pages. Some may be left from earlier opens.
    uint64_t mismatch_count = 0;
    uint64_t purged_fill_count = 0;
    RequestId last_request_id = 0;
    std::map<RequestId, PendingRequest> requests;

    uint64_t last_size = kRevokedSize;  // The last one that the kernel was given.
    uint64_t size_change_count = 0;     // Of last_size.
    int extension_count = 0;            // Of writes between start_extension and their reply.
    uint64_t offer_count = 0;           // Of calls of record_offered_size.
    bool has_offered_new_size = false;
    // The size that each running thread of a probe offers, by its size_change_count.
    std::multimap<uint64_t, uint64_t> probe_thread_sizes;
    std::optional<std::pair<uint64_t, uint64_t>> former_size_bounds;  // See start_stat_probe.
    EndOffsets end_offsets;
    std::map<pid_t, UnappliedReply> unapplied_replies;
    // Another client's change must not rely on a reply that a local thread has yet to apply.
    bool has_unverified_change = false;
    TimePoint first_timeout_time;  // Of the latest series of probes that timed out.
    TimePoint last_timeout_time;
    int64_t ignored_offer_count = 0;  // In that series.
    int size_revocation_count = 0;    // In progress.
    bool has_started_revocation = false;
    bool is_size_revoked = false;
    bool keeps_size = false;
    std::optional<TimePoint> size_revocation_time;
  };

  void count_handle(HandleMode mode, int change);
  void record_size_change(uint64_t size);
  void add_unapplied_reply(pid_t thread, UnappliedReply reply, TimePoint now);
  void keep_unapplied_sizes();
  void follow_stored_writes();

  uint64_t page_version_ = 0;  // No page is older than this data_version. 0: unknown.
  uint64_t page_end_ = 0;      // No page lies beyond this offset.
  // Bounds of the kernel's size, unless that is revoked.
  uint64_t min_size_ = UINT64_MAX;
  uint64_t max_size_ = 0;
  uint64_t probed_size_ = 0;  // For stat of a closed file: min_size_ as its last probe left it.
  bool may_be_revoked_ = false;
  int resize_count_ = 0;
  uint32_t started_resize_count_ = 0;
  pid_t resizing_thread_ = 0;
  std::unique_ptr<Open> open_;
};

class ResizeScope {
 public:
  explicit ResizeScope(KernelFile& file, pid_t thread = 0) : file_(file) {
    file_.start_resize(thread);
  }
  ResizeScope(const ResizeScope&) = delete;
  ~ResizeScope() { file_.finish_resize(); }

 private:
  KernelFile& file_;
};

class RequestScope {
 public:
  RequestScope(KernelFile& file, KernelFile::RequestState state, ByteRange range)
      : id(file.start_request(state, range)), file_(file) {}
  RequestScope(const RequestScope&) = delete;
  ~RequestScope() { file_.finish_request(id); }

  const KernelFile::RequestId id;

 private:
  KernelFile& file_;
};

}  // namespace cellfs::mount
