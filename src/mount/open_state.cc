#include "mount/open_state.h"

#include "mount/state.h"

namespace cellfs::mount {
namespace {

// A purge waits for write-backs, which the kernel withholds during a truncation.
constexpr Duration kSizeReplyTimeout = 1s;
constexpr Duration kProbePollInterval = 500us;

// Returns the time of the check.
TimePoint check_unapplied_replies(KernelFile& kernel) {
  const TimePoint now = Clock::now();
  kernel.check_unapplied_replies(now, &ProgressCheck::read_progress);
  return now;
}

}  // namespace

OpenState::OpenState(MountState& mount, NodePointer node)
    : mount(mount),
      node(std::move(node)),
      file(mount.client->open_file(this->node->view, this->node->inode)) {
  mount.open_states.insert(this);
  kernel.open();
}

OpenState::~OpenState() {
  kernel.close();
  mount.open_states.erase(this);
}

void OpenState::handle_stored_write(const pb::FileStatus& written) {
  kernel.record_stored_write(written.previous_data_version(), written.attributes().data_version(),
                             written.attributes().size());
  ++stored_write_count;
  const bool is_next_version =
      version_before_writes != 0 && written.previous_data_version() == version_before_writes;
  if (is_next_version) version_before_writes = written.attributes().data_version();
}

bool OpenState::may_have_truncated_write(uint64_t data_version) const {
  return write_back.writes.has_sent_write() && data_version > version_before_writes &&
         get_size() > kernel.get_stored_size();
}

void OpenState::handle_discarded_writes() {
  kernel.record_page_mismatch();
  mount.spawn(mount.file_coherence.protect_file(shared_from_this()));
}

void OpenState::observe_status(const pb::Attributes& attributes, TimePoint cache_expiry) {
  kernel.observe_status(attributes.data_version(), attributes.size(), cache_expiry);
  if (!write_back.writes.has_sent_write())
    version_before_writes = std::max(version_before_writes, attributes.data_version());
}

QueuedWrites OpenState::get_queued_writes() const {
  const WriteQueue& writes = write_back.writes;
  return {writes.predict_end_offset(kernel.get_stored_size()), writes.has_appends()};
}

KernelFile::Step OpenState::plan_update() const {
  const TimePoint now = check_unapplied_replies(kernel);
  return kernel.plan_update(get_queued_writes(), now);
}

KernelFile::Step OpenState::plan_revocation() {
  return kernel.plan_revocation(check_unapplied_replies(kernel));
}

bool OpenState::prepare_short_read(uint64_t size) {
  return kernel.prepare_short_read(size, check_unapplied_replies(kernel));
}

std::shared_ptr<OpenState> get_open_state(MountState& mount, const NodePointer& node) {
  std::shared_ptr<OpenState> state = node->open_state.lock();
  if (!state) node->open_state = state = std::make_shared<OpenState>(mount, node);
  return state;
}

FileHandle& get_file_handle(MountState& mount, uint64_t handle_id) {
  return mount.file_handles.at(handle_id);
}

std::shared_ptr<OpenState> find_mutable_file(const Node& node) {
  return node.is_read_write() ? node.open_state.lock() : nullptr;
}

bool has_queued_writes(const Node& node) {
  const auto state = node.open_state.lock();
  return state && !state->write_back.writes.is_empty();
}

bool is_settled(const Node& node, const pb::Attributes& attributes) {
  const auto file = find_mutable_file(node);
  if (!file) return true;
  file->observe_status(attributes);
  return file->write_back.writes.is_empty() && file->plan_update() == KernelFile::Step::kNone &&
         !file->kernel.needs_coverage(Clock::now());
}

Task<Result<>> drain_writes(NodePointer node, client::CallOptions options) {
  if (const auto state = node->open_state.lock())
    co_return co_await state->write_back.drain_writes(options);
  co_return {};
}

Task<Result<client::Status>> revalidate_pages(MountState& mount, NodePointer node,
                                              client::CallOptions options) {
  if (const auto file = find_mutable_file(*node)) {
    co_return co_await mount.file_coherence.revalidate_file(*file, options);
  }
  co_return co_await mount.client->get_status(node->view, node->inode, options);
}

Task<> prepare_size_reply(MountState& mount, NodePointer node, client::CallOptions options) {
  const auto file = find_mutable_file(*node);
  if (!file || !file->kernel.has_readers()) co_return;
  options.deadline = Clock::now() + kSizeReplyTimeout;
  if (!file->kernel.is_resizing()) {
    std::ignore = co_await mount.file_coherence.update_file(*file, options);
    co_return;
  }
  while (file->kernel.has_stale_pages() && Clock::now() < options.deadline) {
    if (!co_await mount.file_coherence.purge_pages(*file, {}, options)) break;
  }
}

Task<> prepare_extension(OpenState& file, uint64_t end_offset) {
  const TimePoint deadline = Clock::now() + kSizeReplyTimeout;
  while (file.kernel.may_zero_bytes_before(end_offset) && Clock::now() < deadline)
    co_await file.mount.loop.sleep_for(kProbePollInterval);
}

void set_file_view(MountState& mount, Node& node, const client::View& view) {
  if (std::exchange(node.view, view) == view) return;
  if (const auto state = node.open_state.lock()) {
    state->file = mount.client->open_file(view, node.inode);
  }
}

}  // namespace cellfs::mount
