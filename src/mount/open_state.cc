#include "mount/open_state.h"

#include "base/log.h"
#include "mount/state.h"

namespace cellfs::mount {
namespace {

constexpr Duration kWriteBackDelay = 100ms;
constexpr Duration kQuotaCheckInterval = 1s;
constexpr size_t kMaxQueuedBytesPerFile = 16 * kMiB;
constexpr size_t kMaxQueuedCallsPerFile = 128;
constexpr size_t kMaxQueuedBytes = 128 * kMiB;

}  // namespace

OpenState::OpenState(MountState& mount, NodePointer node)
    : mount(mount),
      node(std::move(node)),
      file(mount.client->open_file(this->node->view, this->node->inode)),
      write_back_timer_(mount.loop) {
  mount.open_states.insert(this);
}

OpenState::~OpenState() { mount.open_states.erase(this); }

Task<Result<bool>> OpenState::is_within_quota(size_t byte_count, client::CallOptions options) {
  const VolumeId volume_id = node->view.volume;
  WriteBudget::Volume& volume = mount.write_budget.volumes[volume_id];
  if (Clock::now() >= volume.quota_check_time + kQuotaCheckInterval) {
    CO_TRY(co_await mount.client->read<pb::GetVolumeInfo>(node->view, {}, options));
    volume.quota_check_time = Clock::now();
  }
  // The other half is left for other clients.
  co_return volume.byte_count + byte_count <=
      mount.client->find_available_bytes(volume_id).value_or(0) / 2;
}

Task<Result<>> OpenState::write_data(std::optional<uint64_t> offset, std::string data,
                                     bool bypasses_pages, client::CallOptions options) {
  while (writes.get_byte_count() >= kMaxQueuedBytesPerFile ||
         writes.get_call_count() >= kMaxQueuedCallsPerFile) {
    CO_TRY(co_await await_progress(options));
  }
  CO_TRY_ASSIGN(const bool can_queue, co_await is_within_quota(data.size(), options));
  if (!can_queue || mount.write_budget.byte_count >= kMaxQueuedBytes) {
    co_return co_await write_through(offset, std::move(data), options);
  }
  last_write_time = Clock::now();
  has_uncached_writes |= bypasses_pages;
  const size_t call_count = writes.get_call_count();
  writes.add_write(offset, std::move(data));
  if (writes.get_call_count() > call_count) {
    write_back_timer_.start_at(Clock::now() + kWriteBackDelay, [this] {
      writes.seal_writes();
      start_calls();
    });
  }
  update_budget();
  start_calls();
  co_return {};
}

Task<Result<>> OpenState::write_through(std::optional<uint64_t> offset, std::string data,
                                        client::CallOptions options) {
  CO_TRY(co_await drain_writes(options));
  pb::WriteFile::Request request = make_write_request(offset, std::move(data));
  const Result<> result = co_await send_write(request, options);
  node->page_version = 0;
  next_versions_.clear();
  co_return result;
}

Task<Result<>> OpenState::send_write(pb::WriteFile::Request& request, client::CallOptions options) {
  request.set_inode(std::to_underlying(node->inode));
  // The writer may hold a page lock that another client's acknowledgement waits for.
  request.mutable_header()->set_reply_when_durable(true);
  CO_TRY_ASSIGN(const auto reply, co_await mount.client->mutate_in_place<pb::WriteFile>(
                                      node->view, request, options));
  mount.write_budget.volumes[node->view.volume].quota_check_time = Clock::now();
  if (!reply.header().is_acknowledged()) ++durable_count_;
  if (!has_uncached_writes) advance_page_version(reply.status());
  co_return {};
}

void OpenState::advance_page_version(const pb::FileStatus& written) {
  next_versions_.emplace(written.previous_data_version(), written.attributes().data_version());
  while (const auto step = next_versions_.extract(node->page_version)) {
    node->page_version = step.mapped();
  }
  // A gap that lasts this long is another client's change.
  if (next_versions_.size() > kMaxQueuedCallsPerFile) next_versions_.clear();
}

Task<> OpenState::run_call(std::shared_ptr<OpenState> /*owner*/, WriteQueue::Call call) {
  const Result<> result = co_await send_write(*call.request, {});
  writes.finish_call(call.sequence);
  if (!result) {
    log_warning("cannot write inode {} of volume {}: {}", std::to_underlying(node->inode),
                std::to_underlying(node->view.volume), result.error().message);
    ++failure_count;
    last_failure_ = result.error();
    writes.discard_unsent_writes();
    node->page_version = 0;
    mount.spawn(mount.kernel_cache.purge_pages(node));
  }
  if (writes.is_empty()) has_uncached_writes = false;
  update_budget();
  start_calls();
  std::exchange(progress_, {}).set_result({});
}

void OpenState::start_calls() {
  while (std::optional<WriteQueue::Call> call = writes.take_next_call()) {
    mount.spawn(run_call(shared_from_this(), *std::move(call)));
  }
}

void OpenState::update_budget() {
  // Unsigned arithmetic wraps, so this also subtracts.
  const uint64_t change =
      writes.get_byte_count() - std::exchange(budgeted_byte_count_, writes.get_byte_count());
  mount.write_budget.byte_count += change;
  mount.write_budget.volumes[node->view.volume].byte_count += change;
}

Task<Result<>> OpenState::await_progress(client::CallOptions options) {
  options.deadline = TimePoint::max();  // The calls in flight have deadlines.
  return progress_.wait(mount.loop, options);
}

Task<Result<>> OpenState::drain_writes(client::CallOptions options) {
  const uint64_t sequence = writes.seal_writes();
  start_calls();
  while (!writes.is_finished_through(sequence)) CO_TRY(co_await await_progress(options));
  co_return {};
}

Task<Result<>> OpenState::flush_writes(uint64_t known_failure_count, client::CallOptions options) {
  CO_TRY(co_await drain_writes(options));
  CO_TRY(check_failures(known_failure_count));
  if (const uint64_t durable_count = durable_count_; durable_count > acknowledged_count_) {
    const std::vector<InodeId> inodes = {node->inode};
    CO_TRY(co_await mount.client->await_acknowledgement(node->view, inodes, options));
    acknowledged_count_ = std::max(acknowledged_count_, durable_count);
  }
  co_return {};
}

Result<> OpenState::check_failures(uint64_t known_failure_count) const {
  if (failure_count > known_failure_count) return std::unexpected(last_failure_);
  return {};
}

uint64_t OpenState::get_visible_size() const {
  uint64_t size = purged_size;
  for (const auto& [version, end] : read_ends_by_version) {
    if (version > purged_version) size = std::min(size, end);
  }
  return size;
}

std::shared_ptr<OpenState> get_open_state(MountState& mount, const NodePointer& node) {
  std::shared_ptr<OpenState> state = node->open_state.lock();
  if (!state) node->open_state = state = std::make_shared<OpenState>(mount, node);
  return state;
}

FileHandle& get_file_handle(MountState& mount, uint64_t handle_id) {
  FileHandle& handle = mount.file_handles.at(handle_id);
  uint64_t& page_version = handle.state->node->page_version;
  page_version = std::max(page_version, std::exchange(handle.purged_version, 0));
  return handle;
}

bool has_cached_handles(const Node& node) {
  const auto state = node.open_state.lock();
  return state && state->cached_handle_count > 0;
}

bool has_queued_writes(const Node& node) {
  const auto state = node.open_state.lock();
  return state && !state->writes.is_empty();
}

bool has_stale_pages(const Node& node, const pb::Attributes& attributes) {
  return node.is_read_write() && node.page_version < attributes.data_version() &&
         has_cached_handles(node);
}

bool is_settled(const Node& node, const pb::Attributes& attributes) {
  return !has_queued_writes(node) && !has_stale_pages(node, attributes);
}

Task<Result<>> drain_writes(NodePointer node, client::CallOptions options) {
  if (const auto state = node->open_state.lock()) co_return co_await state->drain_writes(options);
  co_return {};
}

Task<Result<client::Status>> revalidate_pages(MountState& mount, NodePointer node,
                                              client::CallOptions options) {
  auto state = node->open_state.lock();
  const uint64_t queued_end = state ? state->writes.get_end_offset() : 0;
  options.requires_callback = has_cached_handles(*node);
  CO_TRY_ASSIGN(client::Status status,
                co_await mount.client->get_status(node->view, node->inode, options));
  status.attributes.set_size(std::max(status.attributes.size(), queued_end));
  if (queued_end > 0) status.cache_expiry = {};
  if (!has_stale_pages(*node, status.attributes)) co_return status;

  state = node->open_state.lock();
  const uint64_t version = status.attributes.data_version();
  co_await mount.kernel_cache.purge_pages(node);
  if (version >= state->purged_version) {
    state->purged_version = version;
    state->purged_size = status.attributes.size();
  }
  if (co_await mount.size_probes.raise_size(*state)) {
    node->page_version = std::max(node->page_version, version);
  }
  status.cache_expiry = {};  // An invalidation may have arrived meanwhile.
  co_return status;
}

void set_file_view(MountState& mount, Node& node, const client::View& view) {
  if (std::exchange(node.view, view) == view) return;
  if (const auto state = node.open_state.lock()) {
    state->file = mount.client->open_file(view, node.inode);
  }
}

}  // namespace cellfs::mount
