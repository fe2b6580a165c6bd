// Drives the real KernelFile as FileCoherence and the request handlers do, in virtual time.
// Direct writes reach the server before their reply, so no queued write extends the file.
#pragma once

#include "mount/kernel_file.h"
#include "simulation/mount/client_model.h"

namespace cellfs::mount::simulation {

enum class Defect {
  kNone,
  kKeepsPagesAfterDirectWrite,
  kKeepsPagesWithoutCallback,
  kKeepsSizeWithoutCallback,
  kReadsWithoutCallback,
  kAdmitsEveryRead,
  kTrustsOfferedSize,
  kIgnoresLeaseExpiry,
  kKeepsDirtyPagesAtUnlock,
  kWritesWholeMappedPages,
  kIgnoresPreemption,
  kCount,
};

class DaemonModel : public PageRequests {
 public:
  DaemonModel(Scheduler& scheduler, ServerModel& server, Defect defect)
      : kernel(scheduler, *this),
        client(scheduler, server, [this] { return handle_invalidation(); }),
        scheduler_(scheduler),
        server_(server),
        defect_(defect) {
    file_.record_offered_size(0);
    file_.open();
    file_.add_handle({.is_readable = true});
  }

  // OPEN, or a granted lock. False after an error.
  Task<bool> revalidate_file() {
    do {
      if (!co_await fetch_status()) co_return false;
      co_await update_file(TimePoint::max());
    } while (needs_coverage());
    co_return true;
  }

  Task<std::optional<uint64_t>> handle_getattr() {
    if (!co_await revalidate_file()) co_return std::nullopt;
    file_.record_offered_size(file_.get_size({}));
    file_.record_size_query(kSeekingThread, scheduler_.get_time());
    co_return file_.get_size({});
  }

  Task<std::optional<Records>> handle_read(size_t page_index) override {
    const RequestScope read(file_, State::kParkedRead, get_page_range(page_index));
    while (true) {
      if (needs_coverage() && !co_await fetch_status()) co_return std::nullopt;
      file_.start_fetch(read.id);
      co_await drain_writes();
      const auto status = co_await client.call_server();
      if (!status) co_return std::nullopt;
      co_await scheduler_.delay();
      file_.park_read(read.id);
      file_.observe_status(status->version, status->size);
      const std::optional<bool> is_usable = co_await prepare_reply(status->size, page_index);
      if (!is_usable) co_return std::nullopt;
      if (!*is_usable) continue;
      if (!file_.admit_read(read.id, status->version, scheduler_.get_time()) &&
          defect_ != Defect::kAdmitsEveryRead)
        continue;
      const Records& records = server_.get_records(status->version);
      co_return Records(records.begin() + std::min(records.size(), 2 * page_index),
                        records.begin() + std::min(records.size(), 2 * page_index + 2));
    }
  }

  Task<> handle_mapped_write(size_t page_index, Records records) override {
    std::vector<ByteRange> ranges = file_.clip_mapped_write(get_page_range(page_index), {});
    if (defect_ == Defect::kWritesWholeMappedPages) ranges = {{}};
    for (size_t index = 2 * page_index; const int value : records) {
      const auto has_record = [&](ByteRange range) {
        return range.overlaps(get_record_range(index));
      };
      if (std::ranges::any_of(ranges, has_record)) queued_records_.emplace_back(index, value);
      ++index;
    }
    ++unstored_page_count_;
    spawn_task(store_records(), [this](bool) { --unstored_page_count_; });
    co_await scheduler_.delay();
  }

  Task<bool> handle_direct_write(size_t index, int value) {
    const ByteRange range = get_record_range(index);
    const RequestScope write(file_, State::kDirectWrite, range);
    queued_records_.emplace_back(index, value);
    if (!co_await store_records()) co_return false;
    if (file_.accept_direct_write(range) && defect_ != Defect::kKeepsPagesAfterDirectWrite) {
      co_await purge_pages(range, TimePoint::max());
    }
    file_.record_extension(range.end, kWritingThread, scheduler_.get_time());
    co_return true;
  }

  Task<std::optional<uint64_t>> handle_truncation(size_t record_count) {
    const ResizeScope resize(file_);
    if (!co_await change_file([=](Records& records) { records.resize(record_count); }))
      co_return std::nullopt;
    if (needs_coverage() && !co_await fetch_status() && file_.is_size_revoked())
      co_return KernelFile::kRevokedSize;
    const uint64_t size = file_.get_truncation_size(to_bytes(record_count), {});
    file_.record_forced_size(size, kTruncatingThread, scheduler_.get_time());
    co_return size;
  }

  Task<> handle_unlock() {
    if (defect_ != Defect::kKeepsDirtyPagesAtUnlock) co_await purge_pages({}, TimePoint::max());
    co_await drain_writes();
  }

  Task<> check_file() {
    const bool is_covered = refresh_coverage() && file_.is_covered(scheduler_.get_time());
    if (is_covered || defect_ == Defect::kIgnoresLeaseExpiry ||
        std::exchange(is_being_checked_, true))
      co_return;
    co_await protect_file();
    is_being_checked_ = false;
  }

  KernelModel kernel;
  ClientModel client;

 private:
  using State = KernelFile::RequestState;
  using Step = KernelFile::Step;
  enum class Caller { kRequest, kRead, kInvalidation };

  static constexpr Duration kProbeTimeout = 250ms;

  // Returns the time of the check.
  TimePoint check_replies() {
    const TimePoint now = scheduler_.get_time();
    file_.check_unapplied_replies(now, [this](ProgressCheck&, pid_t thread) {
      const ThreadProgress progress = kernel.progress_by_thread.at(thread);
      const bool is_ignored =
          defect_ == Defect::kIgnoresPreemption && progress == ThreadProgress::kPreempted;
      return is_ignored ? ThreadProgress::kReturned : progress;
    });
    return now;
  }

  bool needs_coverage() {
    return defect_ != Defect::kReadsWithoutCallback && file_.needs_coverage(scheduler_.get_time());
  }

  bool refresh_coverage() {
    const auto status = client.find_status();
    if (status) file_.observe_status(status->version, status->size, status->cache_expiry);
    return status.has_value();
  }

  Task<bool> observe_server(TimePoint deadline) {
    const auto status = co_await client.call_server(deadline);
    if (status) file_.observe_status(status->version, status->size);
    refresh_coverage();
    co_return status.has_value();
  }

  Task<bool> fetch_status() {
    while (co_await observe_server(TimePoint::max())) {
      if (!file_.needs_coverage(scheduler_.get_time())) co_return true;
      co_await scheduler_.delay();
    }
    co_return false;
  }

  Task<std::optional<bool>> prepare_reply(uint64_t size, size_t page_index) {
    while (!needs_coverage() || co_await fetch_status()) {
      const TimePoint now = check_replies();
      if (size >= get_page_range(page_index).end || !file_.prepare_short_read(size, now))
        co_return true;
      if (size < file_.get_size({})) co_return false;
      if (!KernelFile::blocks_read(file_.plan_update({}, now))) co_return true;
      if (!co_await update_file(TimePoint::max(), Caller::kRead)) break;
    }
    co_return std::nullopt;
  }

  Task<bool> change_file(std::function<void(Records&)> change) {
    const auto status = co_await client.call_server(TimePoint::max(), std::move(change));
    if (status) file_.record_stored_write(status->version - 1, status->version, status->size);
    co_return status.has_value();
  }

  Task<> drain_writes() {
    while (unstored_page_count_ > 0) co_await scheduler_.delay();
  }

  // Like WriteQueue, it keeps the order of overlapping writes.
  Task<bool> store_records() {
    return change_file([this](Records& records) {
      for (const auto& [index, value] : std::exchange(queued_records_, {})) {
        records.resize(std::max(records.size(), index + 1));
        records[index] = value;
      }
    });
  }

  Task<> send_purge(ByteRange range, std::shared_ptr<size_t> remaining_count) {
    co_await scheduler_.delay();
    ++kernel.attribute_version;
    co_await kernel.invalidate_pages(range);
    --*remaining_count;
  }

  Task<> purge_pages(ByteRange range, TimePoint deadline, bool is_revocation = false) {
    const KernelFile::Purge purge = file_.start_purge();
    std::vector<ByteRange> sent_ranges;
    auto remaining_count = std::make_shared<size_t>(0);
    do {
      if (scheduler_.get_time() >= deadline) co_return;
      const std::vector<ByteRange> ranges = file_.list_purge_ranges(range, is_revocation);
      if (std::exchange(sent_ranges, ranges) != ranges) {
        remaining_count = std::make_shared<size_t>(ranges.size());
        for (const ByteRange part : ranges) scheduler_.spawn(send_purge(part, remaining_count));
      }
      co_await scheduler_.delay();
    } while (*remaining_count > 0);
    if (range == ByteRange{}) file_.finish_purge(purge);
  }

  Task<> look_up_probe(uint64_t size, uint64_t size_change_count,
                       std::shared_ptr<std::optional<bool>> result) {
    file_.start_probe_thread();
    while (!*result) {
      const uint64_t request_version = kernel.attribute_version;
      co_await scheduler_.delay();
      if (*result) break;
      if (file_.plan_update({}, check_replies()) != Step::kSetSize ||
          file_.get_probe_size({}) != size) {
        *result = false;
        break;
      }
      file_.record_offered_size(size);
      co_await scheduler_.delay();
      co_await kernel.offer_size(size, request_version);
      if (!*result && (kernel.size == size || defect_ == Defect::kTrustsOfferedSize))
        *result = true;
      if (!*result) ++ignored_offer_count_;
    }
    file_.finish_probe_thread(size_change_count);
  }

  Task<bool> set_size() {
    const uint64_t size = file_.get_probe_size({});
    const uint64_t size_change_count = file_.start_size_probe(size);
    const auto result = std::make_shared<std::optional<bool>>();
    for (int count = 0; count < 2; ++count)
      scheduler_.spawn(look_up_probe(size, size_change_count, result));
    const TimePoint deadline = scheduler_.get_time() + kProbeTimeout;
    while (!*result && scheduler_.get_time() < deadline) co_await scheduler_.delay();
    const std::optional<bool> outcome = std::exchange(*result, false);
    if (outcome == true) file_.finish_size_probe(size_change_count);
    co_return outcome.has_value();
  }

  Task<> query_size() {
    const uint64_t size_change_count = file_.start_size_probe(file_.get_probe_size({}));
    ++kernel.attribute_version;
    co_await scheduler_.delay();
    const uint64_t kernel_size = kernel.size;
    co_await scheduler_.delay();
    file_.finish_size_query(size_change_count, kernel_size);
  }

  Task<bool> update_file(TimePoint deadline, Caller caller = Caller::kRequest) {
    bool has_queried_size = false;
    while (scheduler_.get_time() < deadline) {
      const Step step = file_.plan_update({}, check_replies());
      if (step == Step::kNone || (caller == Caller::kRead && !KernelFile::blocks_read(step)))
        co_return true;
      if (caller == Caller::kRead && !file_.may_exceed_size(file_.get_size({}))) co_return true;
      if (caller == Caller::kInvalidation && file_.is_resizing() && step != Step::kPurgePages)
        break;
      if (step == Step::kSetSize) has_queried_size = caller == Caller::kRead && !has_queried_size;
      if (step == Step::kSetSize && has_queried_size) {
        co_await query_size();
        continue;
      }
      if (step == Step::kPurgePages) co_await purge_pages({}, deadline);
      if (step == Step::kRenewCallback &&
          (caller == Caller::kInvalidation || !co_await fetch_status()))
        break;
      if (step == Step::kSetSize && !co_await set_size() &&
          file_.record_probe_timeout(scheduler_.get_time(),
                                     std::exchange(ignored_offer_count_, 0)) &&
          caller == Caller::kRead) {
        break;
      }
      if (step == Step::kWait || step == Step::kAwaitProbe) co_await scheduler_.delay();
    }
    co_return false;
  }

  Task<bool> try_update(TimePoint deadline) {
    const uint64_t ended_callback_count = file_.get_ended_callback_count();
    if (deadline <= scheduler_.get_time() || !co_await observe_server(deadline)) co_return false;
    if (file_.needs_coverage(scheduler_.get_time()) &&
        file_.get_ended_callback_count() == ended_callback_count &&
        defect_ != Defect::kKeepsPagesWithoutCallback) {
      co_return false;
    }
    co_return co_await update_file(deadline, Caller::kInvalidation);
  }

  Task<bool> try_revocation(TimePoint coverage_end) {
    while (true) {
      const Step step = file_.plan_revocation(check_replies());
      if (step == Step::kNone) co_return true;
      if (step == Step::kPurgePages)
        co_await purge_pages({}, TimePoint::max(), /*is_revocation=*/true);
      if (step == Step::kWait) co_await scheduler_.delay();
      if (step == Step::kRevokeSize) {
        const uint64_t size_change_count = file_.start_size_revocation();
        co_await scheduler_.delay();
        if (defect_ != Defect::kKeepsSizeWithoutCallback)
          kernel.extend_size(KernelFile::kRevokedSize);
        file_.finish_size_revocation(size_change_count);
      }
      if (!file_.is_covered(scheduler_.get_time())) continue;
      if (file_.is_resizing() && file_.plan_update({}, check_replies()) != Step::kNone) continue;
      if (scheduler_.get_time() < coverage_end) co_return false;
      if (file_.plan_update({}, check_replies()) == Step::kNone) co_return true;
    }
  }

  Task<> protect_file() {
    refresh_coverage();
    const TimePoint coverage_end = file_.get_coverage_end();
    while (!co_await try_update(coverage_end)) {
      if (co_await try_revocation(coverage_end)) break;
    }
  }

  Task<> handle_invalidation() {
    file_.end_callback();
    ++kernel.attribute_version;
    return protect_file();
  }

  Scheduler& scheduler_;
  const ServerModel& server_;
  const Defect defect_;
  KernelFile file_;
  std::vector<std::pair<size_t, int>> queued_records_;
  size_t unstored_page_count_ = 0;
  int ignored_offer_count_ = 0;
  bool is_being_checked_ = false;
};

}  // namespace cellfs::mount::simulation
