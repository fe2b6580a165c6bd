#include "mount/write_back.h"

#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "mount/state.h"
#include "rpc/frame.h"

namespace cellfs::mount {
namespace {

using NextPart = WriteMode::NextPart;

constexpr Duration kWriteBackDelay = 100ms;
// A writer that sends no further request for this long, and is not preempted, has finished.
constexpr Duration kNextPartTimeout = 1s;
// The same for a write that is probably complete, and may delay another thread's
// fsync.
constexpr Duration kPossiblePartTimeout = 5ms;
constexpr Duration kQuotaCheckInterval = 1s;
constexpr size_t kMaxQueuedBytesPerFile = 16 * kMiB;
constexpr size_t kMaxQueuedCallsPerFile = 128;
constexpr size_t kMaxQueuedBytes = 128 * kMiB;
constexpr size_t kMinQueuedBytesPerVolume = 4 * kMiB;
// Leaves most of ClientOptions::max_pending_calls to the calls for which a program waits.
constexpr size_t kMaxCallsPerVolume = 1024;
constexpr size_t kMaxWriterCount = 64;
constexpr Duration kForeignWriteTimeout = 1s;
// By then, the server can no longer begin the first attempt of a small call.
constexpr Duration kAbandonmentTimeout = 2s;

// False if `thread_id` has exited.
bool is_thread_of_other_process(pid_t thread_id, pid_t own_thread_id) {
  return access(fmt::format("/proc/{}", thread_id).c_str(), F_OK) == 0 &&
         access(fmt::format("/proc/{}/task/{}", own_thread_id, thread_id).c_str(), F_OK) != 0;
}

}  // namespace

// The queues for a dead server must not take the whole budget from the other volumes.
bool WriteBudget::is_exhausted(VolumeId volume) const {
  return byte_count >= kMaxQueuedBytes && volumes.at(volume).byte_count >= kMinQueuedBytesPerVolume;
}

WriteBack::WriteBack(OpenState& file)
    : file_(file),
      mount_(file.mount),
      write_back_timer_(mount_.loop),
      next_part_timer_(mount_.loop) {}

Task<Result<>> WriteBack::refresh_quota(client::CallOptions options) {
  WriteBudget::Volume& volume = mount_.write_budget.volumes[file_.node->view.volume];
  if (Clock::now() < volume.quota_check_time + kQuotaCheckInterval) co_return {};
  options.login_wait = client::LoginWait::kNever;
  const auto info = co_await mount_.client->read<pb::GetVolumeInfo>(file_.node->view, {}, options);
  // Until the next login, the last known quota applies.
  if (!info && !mount_.client->needs_login(info.error())) co_return std::unexpected(info.error());
  volume.quota_check_time = Clock::now();
  co_return {};
}

// Half of the quota's remainder is left for other clients.
bool WriteBack::can_queue(size_t byte_count) const {
  const VolumeId volume = file_.node->view.volume;
  return mount_.write_budget.volumes[volume].byte_count + byte_count <=
             mount_.client->find_available_bytes(volume).value_or(0) / 2 &&
         !mount_.write_budget.is_exhausted(volume);
}

Task<Result<>> WriteBack::write_data(std::optional<uint64_t> offset, std::string data,
                                     WriteMode mode, client::CallOptions options) {
  resume_append();
  unfinished_append_.reset();
  const bool is_later_part = writes.has_partial_write();
  if (!is_later_part) {
    while (is_full()) CO_TRY(co_await await_progress(options));
    CO_TRY(co_await refresh_quota(options));
  }
  CO_TRY(check_handle_failures(mode.handle_id));
  if (!offset && mode.is_synchronous) {
    writes.release_partial_write();  // Of an earlier system call.
    co_return co_await send_synchronous_append(std::move(data), mode, options);
  }
  // Another client could append between two parts that are sent separately.
  const bool is_split_append = !offset && (is_later_part || mode.next_part >= NextPart::kPossible);
  if (!is_split_append && !can_queue(data.size())) {
    writes.release_partial_write();
    mode.next_part = NextPart::kNone;
    co_return co_await write_through(offset, std::move(data), mode, options);
  }
  if (is_split_append && !is_later_part && !can_queue(data.size())) {
    // At most this append can then exceed the quota unreported.
    while (!writes.is_empty()) CO_TRY(co_await drain_writes(options));
    CO_TRY(check_handle_failures(mode.handle_id));
  }
  queue_write(offset, std::move(data), mode);
  co_return {};
}

bool WriteBack::is_full() const {
  return writes.get_byte_count() >= kMaxQueuedBytesPerFile ||
         writes.get_call_count() >= kMaxQueuedCallsPerFile;
}

void WriteBack::queue_write(std::optional<uint64_t> offset, std::string data, WriteMode mode) {
  // The write-back of a mapping can arrive between two parts.
  if (mode.handle_id == 0) try_suspend_append();
  const size_t call_count = writes.get_call_count();
  writes.add_write(offset, std::move(data), mode);
  expect_next_part(mode.next_part, !offset);
  if (writes.get_call_count() > call_count) {
    write_back_timer_.start_at(Clock::now() + kWriteBackDelay, [this] {
      writes.seal_writes();
      start_calls();
    });
  }
  update_budget();
  start_calls();
}

void WriteBack::expect_next_part(NextPart next_part, bool is_append) {
  if (!writes.has_partial_write()) return;
  const bool is_probably_complete =
      next_part == NextPart::kUnlikely || (!is_append && next_part == NextPart::kPossible);
  await_next_part({}, is_probably_complete ? kPossiblePartTimeout : kNextPartTimeout);
}

void WriteBack::await_next_part(ProgressCheck writer, Duration delay) {
  next_part_timer_.start_at(Clock::now() + delay, [this, writer, delay]() mutable {
    if (!writes.has_partial_write()) return;
    delay = std::min(delay, kWriteBackDelay);
    if (writer.read_progress(last_writer_) == ThreadProgress::kPreempted)
      return await_next_part(writer, delay);
    // This last delay lets the loop read a part that the writer has just queued.
    next_part_timer_.start_at(Clock::now() + delay, [this, writer, delay]() mutable {
      if (is_append_blocked() && try_suspend_append()) return;
      if (unfinished_append_ && writer.read_progress(last_writer_) == ThreadProgress::kPreempted)
        return await_next_part(writer, delay);
      if (writes.has_partial_write()) unfinished_append_.reset();
      release_partial_write(last_writer_);
    });
  });
}

void WriteBack::hold_partial_write() { await_next_part({}, kNextPartTimeout); }

void WriteBack::release_partial_write(pid_t thread_id) {
  if (!writes.has_partial_write() || thread_id != last_writer_) return;
  if (unfinished_append_) {
    if (is_append_blocked()) try_suspend_append();
    return;
  }
  writes.release_partial_write();
  start_calls();
}

// A shutdown accepts no further part.
bool WriteBack::is_append_blocked() const {
  if (!unfinished_append_ || mount_.shutdown.is_cancelled()) return false;
  return parse_system_call(read_system_call_text(unfinished_append_->thread)) ==
         unfinished_append_->system_call;
}

// The call has not returned, so nothing that waits for the queue has to see its data.
bool WriteBack::try_suspend_append() {
  if (!unfinished_append_ || !writes.has_partial_write()) return false;
  const ByteRange range = unfinished_append_->sent_range;
  unfinished_append_->suspended_data = writes.take_partial_write(range.end - range.start);
  if (!unfinished_append_->suspended_data) return false;
  poll_suspended_append();
  update_budget();
  start_calls();
  std::exchange(progress_, {}).set_result({});
  return true;
}

void WriteBack::poll_suspended_append() {
  next_part_timer_.start_at(Clock::now() + kWriteBackDelay, [this] {
    is_append_blocked() ? poll_suspended_append() : resume_append();
  });
}

void WriteBack::check_suspended_append() {
  if (unfinished_append_ && unfinished_append_->suspended_data && !is_append_blocked())
    resume_append();
}

// READs and size probes have ignored the part meanwhile.
void WriteBack::resume_append() {
  if (!unfinished_append_ || !unfinished_append_->suspended_data) return;
  UnfinishedAppend& append = *unfinished_append_;
  file_.kernel.record_page_mismatch();
  file_.kernel.record_extension(append.sent_range.end, append.thread, Clock::now());
  add_writer(append.thread);
  queue_write(std::nullopt, *std::exchange(append.suspended_data, std::nullopt),
              {.next_part = NextPart::kCertain, .handle_id = append.handle_id});
}

// An interrupt or a timeout leaves the write in the queue, and is no error: a program would repeat
// the write, although the server may have executed it.
Task<Result<>> WriteBack::write_through(std::optional<uint64_t> offset, std::string data,
                                        WriteMode mode, client::CallOptions options) {
  while (!writes.is_empty()) CO_TRY(co_await drain_writes(options));
  CO_TRY(check_handle_failures(mode.handle_id));
  writes.add_write(offset, std::move(data), mode);
  update_budget();
  const auto result = awaited_results_.try_emplace(writes.seal_writes()).first;
  std::ignore = co_await drain_writes(options);
  co_return std::move(awaited_results_.extract(result).mapped());
}

Task<Result<>> WriteBack::send_write(pb::WriteFile::Request& request, client::CallOptions options) {
  request.set_inode(std::to_underlying(file_.node->inode));
  // The writer may hold a page lock that another client's acknowledgement waits for.
  request.mutable_header()->set_reply_when_durable(true);
  CO_TRY_ASSIGN(const auto reply, co_await mount_.client->mutate_in_place<pb::WriteFile>(
                                      file_.node->view, request, options));
  mount_.write_budget.volumes[file_.node->view.volume].quota_check_time = Clock::now();
  if (!reply.header().is_acknowledged()) ++durable_count_;
  file_.handle_stored_write(reply.status());
  if (expected_version_ != 0) {
    next_versions_.emplace(reply.status().previous_data_version(),
                           reply.status().attributes().data_version());
    while (const auto step = next_versions_.extract(expected_version_))
      expected_version_ = step.mapped();
  }
  co_return {};
}

// Writes that were in flight together at abandon_writes conflict with each other. They are sent
// again one at a time.
Task<Result<>> WriteBack::send_queued_write(pb::WriteFile::Request& request) {
  while (true) {
    if (request.expected_data_version() != 0) request.set_expected_data_version(expected_version_);
    ++unanswered_call_count_;
    const Result<> result = co_await send_write(request, mount_.get_persistent_options());
    --unanswered_call_count_;
    if (result || result.error().code != ErrorCode::kConflict ||
        request.expected_data_version() == 0) {
      co_return result;
    }
    while (unanswered_call_count_ > 0) std::ignore = co_await progress_.wait(mount_.loop, {});
    if (request.expected_data_version() == expected_version_) co_return result;
  }
}

rpc::Channel* WriteBack::find_channel() const {
  const Endpoint& server =
      mount_.client->get_locations().find_location(file_.node->view.volume)->server;
  for (rpc::Channel* channel : mount_.client->list_channels()) {
    if (channel->get_endpoint() == server) return channel;
  }
  return nullptr;
}

// The attempts that the channel has sent or queued lack the condition. A disconnection ends both.
Task<> WriteBack::abandon_writes(uint64_t handle_id) {
  const uint64_t version =
      expected_version_ != 0 ? expected_version_ : file_.kernel.get_stored_version();
  if (!writes.make_writes_conditional(version, handle_id)) co_return;
  expected_version_ = version;
  abandonment_handle_id_ = mount_.last_handle_id;
  rpc::Channel* channel = find_channel();
  if (channel == nullptr) co_return;
  const bool is_connected = !channel->get_channel_binding().empty();
  const Duration timeout = is_connected ? kAbandonmentTimeout : 1ms;
  if (!co_await drain_writes({.deadline = Clock::now() + timeout})) channel->disconnect();
}

// The append is never left in the queue, so its caller's timeout and cancellation apply to it.
Task<Result<>> WriteBack::send_synchronous_append(std::string data, WriteMode mode,
                                                  client::CallOptions options) {
  while (!writes.is_empty()) CO_TRY(co_await drain_writes(options));
  CO_TRY(check_handle_failures(mode.handle_id));
  const size_t length = data.size();
  writes.add_write(std::nullopt, std::move(data), mode);
  update_budget();
  writes.seal_writes();
  const std::optional<WriteQueue::Call> call =
      writes.take_next_call(file_.kernel.get_stored_size());
  CHECK(call.has_value());
  ++mount_.write_budget.volumes[file_.node->view.volume].call_count;
  options.login_wait = client::LoginWait::kAfterExpiryOrLogout;
  // A large call may not reach the server within the execution window of a fenced one.
  options.fences_cancelled_mutation = length <= rpc::kMaxSmallMessageBytes;
  const Result<> result = co_await send_write(*call->request, options);
  if (!result && result.error().code == ErrorCode::kOutcomeUnknown &&
      !options.fences_cancelled_mutation) {
    co_await mount_.loop.sleep_for(1ms);  // Leaves the channel's callback.
    if (rpc::Channel* channel = find_channel()) channel->disconnect();
  }
  finish_call(*call, result.has_value());
  co_return result;
}

// Its program has had an error or was killed, so the conflict concerns only those that share its
// handle. The write-back of a mapping can be that of any earlier handle that allows one.
Task<> WriteBack::fail_abandoned_writes(WriteQueue::Call call, Error error) {
  ++abandoned_conflict_count;
  for (auto& [id, handle] : mount_.file_handles) {
    const bool is_affected = call.handle_id != 0
                                 ? id == call.handle_id
                                 : handle.uses_mapping_lock && id <= abandonment_handle_id_;
    if (is_affected && handle.state.get() == &file_)
      handle.abandonment_result = std::unexpected(error);
  }
  WriteRequests requests;
  if (call.handle_id != 0) requests = writes.take_unsent_writes(call.handle_id);
  requests.emplace(call.sequence, *call.request);
  return save_writes(std::move(requests), std::move(error));
}

// Later writes fail too, so that the file has no gap.
Task<> WriteBack::fail_writes(WriteQueue::Call call, Error error) {
  ++failure_count;
  last_failure_ = error;
  resume_append();
  WriteRequests requests = writes.take_unsent_writes();
  requests.emplace(call.sequence, *call.request);
  return save_writes(std::move(requests), std::move(error));
}

Task<> WriteBack::refuse_write(uint64_t offset, std::string data, Error error) {
  return save_writes({{writes.allocate_sequence(), make_write_request(offset, std::move(data))}},
                     std::move(error));
}

Task<> WriteBack::save_writes(WriteRequests requests, Error error) {
  const Node& node = *file_.node;
  const std::string description = fmt::format(
      "cannot write {:?} (st_ino {}) in volume {}: {}", node.name, node.attributes.st_ino,
      mount_.client->get_locations().find_location(node.view.volume)->name, error.message);
  if (failure_directory_.empty()) {
    failure_directory_ = mount_.failed_writes.make_directory_path(node.name);
  }
  const Result<> saved = co_await mount_.failed_writes.save_writes(failure_directory_, description,
                                                                   std::move(requests));
  if (saved) {
    log_warning("{}; the data is in {:?}", description, failure_directory_.string());
  } else {
    log_error("{}; the data is lost: {:?}", description, saved.error().message);
  }
}

Task<> WriteBack::run_call(std::shared_ptr<OpenState> /*owner*/, WriteQueue::Call call) {
  const Result<> result = co_await send_queued_write(*call.request);
  if (const auto awaited = awaited_results_.find(call.sequence);
      awaited != awaited_results_.end()) {
    awaited->second = result;
  } else if (!result && call.request->expected_data_version() != 0 &&
             result.error().code == ErrorCode::kConflict) {
    co_await fail_abandoned_writes(call, result.error());
  } else if (!result) {
    co_await fail_writes(call, result.error());
  }
  finish_call(call, result.has_value());
}

void WriteBack::finish_call(WriteQueue::Call call, bool is_stored) {
  const bool is_append = call.request->is_append();
  writes.finish_call(call.sequence);
  if (expected_version_ != 0 && !writes.has_conditional_writes()) {
    expected_version_ = 0;
    next_versions_.clear();
  }
  --mount_.write_budget.volumes[file_.node->view.volume].call_count;
  if (!is_stored) file_.handle_discarded_writes();
  // The server may have appended at another offset than the kernel assumed.
  if (is_stored && is_append) mount_.file_coherence.check_file(file_);
  update_budget();
  start_calls();
  std::exchange(progress_, {}).set_result({});
}

// A file's first call never waits for other files, so its completion starts the next ones.
void WriteBack::start_calls() {
  size_t& call_count = mount_.write_budget.volumes[file_.node->view.volume].call_count;
  while (call_count < kMaxCallsPerVolume || !writes.has_sent_write()) {
    std::optional<WriteQueue::Call> call = writes.take_next_call(file_.kernel.get_stored_size());
    if (!call) break;
    ++call_count;
    mount_.spawn(run_call(file_.shared_from_this(), *std::move(call)));
  }
}

void WriteBack::update_budget() {
  // Unsigned arithmetic wraps, so this also subtracts.
  const uint64_t change =
      writes.get_byte_count() - std::exchange(budgeted_byte_count_, writes.get_byte_count());
  mount_.write_budget.byte_count += change;
  mount_.write_budget.volumes[file_.node->view.volume].byte_count += change;
}

Task<Result<>> WriteBack::await_progress(client::CallOptions options) {
  return mount_.client->await_result(file_.node->view, progress_, options);
}

Task<Result<>> WriteBack::drain_writes(client::CallOptions options) {
  const uint64_t sequence = writes.seal_writes();
  start_calls();
  while (!writes.is_finished_through(sequence)) CO_TRY(co_await await_progress(options));
  co_return {};
}

Task<Result<>> WriteBack::await_sent_append(client::CallOptions options) {
  const uint64_t sequence = writes.find_sent_append().value_or(0);
  while (!writes.is_finished_through(sequence))
    CO_TRY(co_await progress_.wait(mount_.loop, options));
  co_return {};
}

Task<Result<>> WriteBack::flush_handle(const FileHandle& handle, client::CallOptions options) {
  CO_TRY(co_await flush_writes(handle.known_failure_count, options));
  co_return handle.abandonment_result;
}

Task<Result<>> WriteBack::flush_writes(uint64_t known_failure_count, client::CallOptions options) {
  check_suspended_append();
  CO_TRY(co_await drain_writes(options));
  CO_TRY(check_failures(known_failure_count));
  if (const uint64_t durable_count = durable_count_; durable_count > acknowledged_count_) {
    options.login_wait = client::LoginWait::kAfterExpiryOrLogout;
    const std::vector<InodeId> inodes = {file_.node->inode};
    CO_TRY(co_await mount_.client->await_acknowledgement(file_.node->view, inodes, options));
    acknowledged_count_ = std::max(acknowledged_count_, durable_count);
  }
  if (writes.is_empty() && acknowledged_count_ == durable_count_) writers_.clear();
  co_return {};
}

void WriteBack::add_writer(pid_t thread_id) {
  last_writer_ = thread_id;
  writers_.insert(writers_.size() < kMaxWriterCount ? thread_id : 0);
}

Task<bool> WriteBack::needs_flush_at_close(pid_t thread_id, client::CallOptions options) {
  if (writers_.empty() || writers_.contains(thread_id)) co_return true;
  options.deadline = Clock::now() + kForeignWriteTimeout;
  options.stall_timeout = kForeignWriteTimeout;
  const Result<> result = co_await flush_writes(UINT64_MAX, options);
  co_return result || !std::ranges::all_of(writers_, [&](pid_t writer) {
    return is_thread_of_other_process(writer, thread_id);
  });
}

Result<> WriteBack::check_failures(uint64_t known_failure_count) const {
  if (failure_count > known_failure_count) return std::unexpected(last_failure_);
  return {};
}

Result<> WriteBack::check_handle_failures(uint64_t handle_id) const {
  const FileHandle& handle = get_file_handle(mount_, handle_id);
  TRY(handle.abandonment_result);
  return check_failures(handle.known_failure_count);
}

}  // namespace cellfs::mount
