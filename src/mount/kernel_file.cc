#include "mount/kernel_file.h"

#include <algorithm>
#include <utility>

namespace cellfs::mount {
namespace {

// A gap in the versions of this mount's writes that lasts this long is another client's change.
constexpr size_t kMaxReorderedWriteCount = 128;
constexpr Duration kProgressCheckInterval = 10ms;
constexpr Duration kEarlyCheckInterval = 500us;
constexpr Duration kMaxTimeoutGap = 5s;
constexpr Duration kMaxTimeoutSeriesDuration = 2s;
// On a slow machine, probes time out although the kernel ignores few or none.
constexpr int kMaxIgnoredOfferCount = 200;

}  // namespace

void KernelFile::open() {
  open_ = std::make_unique<Open>();
  probed_size_ = 0;
  // Otherwise a probe or a truncation precedes the first WRITE.
  if (min_size_ == max_size_) open_->end_offsets.add_size(max_size_);
}

void KernelFile::close() {
  if (const auto bounds = open_->former_size_bounds) {
    probed_size_ = min_size_;
    min_size_ = std::min(min_size_, bounds->first);
    max_size_ = std::max(max_size_, bounds->second);
  }
  open_.reset();
}

void KernelFile::count_handle(HandleMode mode, int change) {
  if (mode.is_readable) open_->reader_count += change;
  if (mode.is_writable) open_->writer_count += change;
  if (mode.is_append) open_->appender_count += change;
  if (mode.is_readable || !mode.is_append) open_->size_user_count += change;
}

void KernelFile::record_size_change(uint64_t size) {
  if (!open_) return;
  open_->end_offsets.add_size(size);
  if (std::exchange(open_->last_size, size) != size) ++open_->size_change_count;
}

void KernelFile::add_unapplied_reply(pid_t thread, UnappliedReply reply, TimePoint now) {
  if (!open_) return;
  reply.deadline = reply.min_deadline = reply.check_time = now + kReplyDelay;
  // Frequent truncations would otherwise leave no time for a probe.
  if (thread != 0 && thread == resizing_thread_) reply.check_time = now;
  open_->unapplied_replies[thread] = reply;
}

void KernelFile::check_unapplied_replies(TimePoint now, const ProgressReader& read_progress) {
  auto& replies = open_->unapplied_replies;
  for (auto next = replies.begin(); next != replies.end();) {
    const auto entry = next++;
    UnappliedReply& reply = entry->second;
    if (now < reply.check_time) continue;
    const ThreadProgress progress = read_progress(reply.progress, entry->first);
    const bool is_early = now < reply.min_deadline;
    reply.check_time = now + (is_early ? kEarlyCheckInterval : kProgressCheckInterval);
    if (progress == ThreadProgress::kPreempted)
      reply.deadline = std::max(reply.deadline, reply.check_time);
    if (progress == ThreadProgress::kSleeping ||
        (progress == ThreadProgress::kReturned && !is_early))
      replies.erase(entry);
  }
}

// CREATE sets the size without the inode's lock, so writes and probes can overtake it.
void KernelFile::keep_unapplied_sizes() {
  for (const auto& [thread, reply] : open_->unapplied_replies) {
    if (reply.effect == ReplyEffect::kSetsSize) open_->end_offsets.add_size(reply.size);
  }
}

void KernelFile::record_offered_size(uint64_t size) {
  if (open_ && (may_be_revoked_ || min_size_ != size || max_size_ != size))
    open_->has_offered_new_size = true;
  min_size_ = std::min(min_size_, size);
  max_size_ = std::max(max_size_, size);
  probed_size_ = std::min(probed_size_, size);
  record_size_change(size);
  if (!open_) return;
  ++open_->offer_count;
  open_->is_size_revoked = false;
  open_->size_revocation_time.reset();
}

void KernelFile::record_forced_size(uint64_t size, pid_t thread, TimePoint now,
                                    bool holds_inode_lock) {
  add_unapplied_reply(thread, {ReplyEffect::kSetsSize, size, max_size_, holds_inode_lock}, now);
  min_size_ = max_size_ = size;
  record_offered_size(size);
  if (open_) open_->end_offsets.replace_size(size);
}

void KernelFile::record_extension(uint64_t end_offset, pid_t thread, TimePoint now) {
  if (open_) {
    open_->end_offsets.record_extension(end_offset);
    keep_unapplied_sizes();
  }
  if (end_offset >= kRevokedSize) {
    suspect_revoked_size();
  } else {
    if (open_ && end_offset > open_->last_size) record_size_change(end_offset);
    if (!open_ || !open_->has_unverified_change) min_size_ = std::max(min_size_, end_offset);
    max_size_ = std::max(max_size_, end_offset);
  }
  add_unapplied_reply(
      thread, {.effect = ReplyEffect::kExtendsFile, .size = end_offset, .holds_inode_lock = true},
      now);
}

bool KernelFile::may_expose_padding(uint64_t end_offset, QueuedWrites queued) const {
  return has_readers() && may_have_pages() && end_offset > min_size_ &&
         (has_stale_pages() || end_offset > get_size(queued));
}

void KernelFile::record_size_query(pid_t thread, TimePoint now) {
  add_unapplied_reply(thread, {ReplyEffect::kReadsSize}, now);
}

void KernelFile::start_resize(pid_t thread) {
  ++resize_count_;
  ++started_resize_count_;
  resizing_thread_ = thread;
}

void KernelFile::record_request(pid_t thread) {
  if (thread == resizing_thread_) resizing_thread_ = 0;
  if (open_) open_->unapplied_replies.erase(thread);
}

void KernelFile::record_locking_request() {
  std::erase_if(open_->unapplied_replies,
                [](const auto& entry) { return entry.second.holds_inode_lock; });
}

bool KernelFile::has_unapplied_extension(uint64_t size) const {
  return std::ranges::any_of(open_->unapplied_replies, [size](const auto& entry) {
    return entry.second.effect == ReplyEffect::kExtendsFile && entry.second.size > size;
  });
}

void KernelFile::observe_status(uint64_t data_version, uint64_t size, TimePoint cache_expiry) {
  if (data_version >= open_->data_version) {
    open_->data_version = data_version;
    open_->stored_size = size;
    if (page_end_ == 0) page_version_ = data_version;
  }
  if (cache_expiry == TimePoint{}) return;
  if (!open_->has_callback || cache_expiry > open_->lease_expiry)
    open_->has_started_revocation = false;
  open_->has_callback = true;
  open_->lease_expiry = cache_expiry;
}

void KernelFile::record_stored_write(uint64_t previous_version, uint64_t data_version,
                                     uint64_t size) {
  observe_status(data_version, size);
  if (previous_version != 0 && previous_version < data_version)
    open_->next_versions.emplace(previous_version, data_version);
  follow_stored_writes();
}

void KernelFile::follow_stored_writes() {
  std::map<uint64_t, uint64_t>& next_versions = open_->next_versions;
  while (const auto step = next_versions.extract(page_version_)) page_version_ = step.mapped();
  if (next_versions.size() > kMaxReorderedWriteCount) next_versions.clear();
}

void KernelFile::record_page_mismatch() {
  page_version_ = 0;
  ++open_->mismatch_count;
  for (auto& [id, request] : open_->requests) request.has_missed_write = true;
}

void KernelFile::end_callback() {
  open_->has_callback = false;
  ++open_->ended_callback_count;
  open_->has_unverified_change = true;
  for (const auto& [thread, reply] : open_->unapplied_replies) {
    if (reply.effect != ReplyEffect::kReadsSize) min_size_ = 0;
  }
}

uint64_t KernelFile::get_size(QueuedWrites queued) const {
  return std::max(open_->stored_size, queued.end_offset);
}

bool KernelFile::has_stale_pages() const {
  return has_readers() && page_end_ > 0 && page_version_ < open_->data_version;
}

KernelFile::Step KernelFile::plan_update(QueuedWrites queued, TimePoint now) const {
  if (open_->has_started_revocation && needs_coverage(now)) return Step::kRenewCallback;
  // Pages come first, because a larger size would expose the zeros that pad the old last page.
  if (has_stale_pages()) return Step::kPurgePages;
  if (open_->extension_count > 0) return Step::kWait;
  const uint64_t size = get_probe_size(queued);
  const bool may_be_too_large = may_be_revoked_ || (max_size_ > size && !queued.has_appends);
  if (min_size_ >= size && !may_be_too_large)
    return size == get_size(queued) ? Step::kNone : Step::kAwaitProbe;

  const auto may_undo_probe = [&](const auto& entry) {
    const UnappliedReply& reply = entry.second;
    return now < reply.deadline &&
           (reply.effect == ReplyEffect::kSetsSize ? reply.size != size : reply.size > size);
  };
  // After a truncation, an append is stored below its WRITE's offset.
  const bool has_append_in_pages = queued.has_appends && open_->stored_size < page_end_;
  const auto has_yet_to_purge = [&](const auto& entry) {
    return entry.second.state == RequestState::kDirectWrite &&
           (entry.second.range.start < page_end_ || has_append_in_pages);
  };
  const bool must_wait = is_resizing() || std::ranges::any_of(open_->requests, has_yet_to_purge) ||
                         open_->size_revocation_count > 0 ||
                         std::ranges::any_of(open_->unapplied_replies, may_undo_probe);
  return must_wait ? Step::kWait : Step::kSetSize;
}

KernelFile::Step KernelFile::plan_revocation(TimePoint now) {
  if (!has_readers()) return Step::kNone;
  open_->has_started_revocation = true;
  for (auto& [id, request] : open_->requests) request.has_missed_purge = true;
  std::optional<TimePoint>& time = open_->size_revocation_time;
  if (!time) time = now + kSizeRevocationDelay;
  if (may_have_pages()) return Step::kPurgePages;
  if (!needs_size_revocation()) return Step::kNone;
  const auto conflicts_with_revocation = [now](const auto& entry) {
    return now < entry.second.deadline && entry.second.effect != ReplyEffect::kExtendsFile;
  };
  const bool must_wait = now < *time || open_->size_revocation_count > 0 ||
                         std::ranges::any_of(open_->unapplied_replies, conflicts_with_revocation);
  return must_wait ? Step::kWait : Step::kRevokeSize;
}

KernelFile::Purge KernelFile::start_purge() const {
  return {open_->data_version, open_->fill_count, open_->mismatch_count};
}

void KernelFile::finish_purge(const Purge& purge) {
  open_->purged_fill_count = std::max(open_->purged_fill_count, purge.fill_count);
  if (purge.mismatch_count == open_->mismatch_count) {
    page_version_ = std::max(page_version_, purge.data_version);
    follow_stored_writes();
  }
}

std::vector<ByteRange> KernelFile::list_purge_ranges(ByteRange range, bool is_revocation) {
  std::vector<ByteRange> ranges = {round_to_pages(range)};
  for (auto& [id, request] : open_->requests) {
    const ByteRange pages = round_to_pages(request.range);
    if (!pages.overlaps(range) || request.state == RequestState::kDirectWrite) continue;
    if (request.state == RequestState::kCachedWrite) {
      subtract_range(ranges, {pages.end, pages.end});
    } else if (is_revocation || request.state == RequestState::kParkedRead) {
      subtract_range(ranges, pages);
      (range == ByteRange{} ? request.has_missed_purge : request.has_missed_write) = true;
    }
  }
  return ranges;
}

uint64_t KernelFile::get_probe_size(QueuedWrites queued) const {
  return may_zero_bytes_before(get_size(queued)) ? open_->last_size : get_size(queued);
}

uint64_t KernelFile::get_truncation_size(uint64_t size, QueuedWrites queued,
                                         uint64_t data_version) const {
  if (!has_readers() || may_be_revoked_ || open_->keeps_size) return get_size(queued);
  // No later change was confirmed without a purge. A larger size would keep the truncated bytes of
  // dirty pages, whose write-backs the kernel withholds until the reply.
  const bool has_old_pages = page_version_ != 0 && page_version_ <= data_version;
  return std::min(get_size(queued),
                  std::max({size, has_old_pages ? 0 : max_size_, queued.end_offset}));
}

void KernelFile::finish_probe_thread(uint64_t size_change_count) {
  open_->probe_thread_sizes.extract(size_change_count);
}

bool KernelFile::may_zero_bytes_before(uint64_t offset) const {
  return open_->last_size < offset &&
         std::ranges::any_of(
             open_->probe_thread_sizes,
             [offset](const auto& entry) { return entry.second < offset; });
}

uint64_t KernelFile::start_size_probe(uint64_t size) {
  record_offered_size(size);
  return open_->size_change_count;
}

void KernelFile::finish_size_probe(uint64_t size_change_count) {
  open_->last_timeout_time = {};
  finish_size_query(size_change_count, open_->last_size);
}

void KernelFile::finish_size_query(uint64_t size_change_count, uint64_t kernel_size) {
  if (size_change_count != open_->size_change_count || kernel_size > open_->last_size) return;
  min_size_ = kernel_size;
  max_size_ = open_->last_size;
  may_be_revoked_ = false;
  if (min_size_ == max_size_) open_->end_offsets.replace_size(max_size_);
  keep_unapplied_sizes();
  for (auto& [thread, reply] : open_->unapplied_replies) {
    if (reply.effect == ReplyEffect::kExtendsFile && reply.size > max_size_) {
      reply.last_delaying_read = open_->last_request_id;
    }
  }
  if (open_->has_callback && min_size_ >= open_->stored_size) open_->has_unverified_change = false;
}

bool KernelFile::record_probe_timeout(TimePoint now, int ignored_offer_count) {
  if (now > std::exchange(open_->last_timeout_time, now) + kMaxTimeoutGap) {
    open_->first_timeout_time = now;
    open_->ignored_offer_count = 0;
  }
  open_->ignored_offer_count += ignored_offer_count;
  return open_->ignored_offer_count > kMaxIgnoredOfferCount &&
         now >= open_->first_timeout_time + kMaxTimeoutSeriesDuration;
}

void KernelFile::suspect_revoked_size() {
  may_be_revoked_ = true;
  record_size_change(kRevokedSize);
}

uint64_t KernelFile::start_size_revocation() {
  suspect_revoked_size();
  ++open_->size_revocation_count;
  return open_->size_change_count;
}

void KernelFile::finish_size_revocation(uint64_t size_change_count) {
  --open_->size_revocation_count;
  open_->is_size_revoked = size_change_count == open_->size_change_count;
  suspect_revoked_size();
}

KernelFile::RequestId KernelFile::start_request(RequestState state, ByteRange range) {
  if (state != RequestState::kDirectWrite) {
    page_end_ = std::max(page_end_, round_to_pages(range).end);
  }
  if (state == RequestState::kCachedWrite) ++open_->fill_count;
  if (state == RequestState::kCachedWrite || state == RequestState::kDirectWrite)
    record_locking_request();
  open_->requests.emplace(++open_->last_request_id, PendingRequest{state, range});
  return open_->last_request_id;
}

void KernelFile::finish_request(RequestId id) { open_->requests.erase(id); }

void KernelFile::start_fetch(RequestId read) {
  PendingRequest& request = open_->requests.at(read);
  request = {RequestState::kFetchingRead, request.range, get_coverage_end()};
}

bool KernelFile::admit_read(RequestId read, uint64_t data_version, TimePoint now) {
  for (auto& [thread, reply] : open_->unapplied_replies) {
    if (read > reply.last_delaying_read) continue;
    reply.deadline = now + kReplyDelay;
    max_size_ = std::max(max_size_, reply.size);
    // last_size stays, so that no larger size is offered while a probe's thread runs.
    open_->end_offsets.add_size(reply.size);
    ++open_->size_change_count;
  }
  const PendingRequest& request = open_->requests.at(read);
  if (request.has_missed_write) return false;
  const bool may_have_missed_change = request.has_missed_purge || now >= request.coverage_end;
  if (may_have_missed_change && data_version < open_->data_version) return false;
  ++open_->fill_count;
  return true;
}

bool KernelFile::prepare_short_read(uint64_t size, TimePoint now) {
  for (auto& [thread, reply] : open_->unapplied_replies) {
    if (now >= reply.deadline) continue;
    max_size_ = std::max(max_size_, std::exchange(reply.previous_max_size, 0));
  }
  const bool may_be_too_large = may_exceed_size(size);
  // The reply can lower the size too. Data from before an extension is fetched again instead.
  if (may_be_too_large && size >= open_->stored_size) open_->end_offsets.add_size(size);
  return may_be_too_large;
}

bool KernelFile::accept_direct_write(ByteRange range) {
  if (range.start >= page_end_) return false;
  if (!has_readers()) record_page_mismatch();  // The next reader's OPEN purges.
  return has_readers();
}

std::vector<ByteRange> KernelFile::clip_mapped_write(ByteRange range, QueuedWrites queued) const {
  std::vector<ByteRange> ranges = {range};
  subtract_range(ranges, {.start = std::max(max_size_, get_size(queued))});
  for (const auto& [id, request] : open_->requests) {
    if (request.state == RequestState::kDirectWrite) subtract_range(ranges, request.range);
  }
  return ranges;
}

}  // namespace cellfs::mount
