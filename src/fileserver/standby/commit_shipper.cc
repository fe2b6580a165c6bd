#include "fileserver/standby/commit_shipper.h"

namespace cellfs::fileserver {
namespace {

thread_local EventLoop* network_loop = nullptr;

}  // namespace

CommitShipper::~CommitShipper() { run_blocking(heavy_thread_.get_loop(), destroy_heavy_queues()); }

Task<> CommitShipper::destroy_heavy_queues() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(send_queues_,
                [&](const auto& entry) { return entry.first.second == &heavy_thread_.get_loop(); });
  co_return;
}

void CommitShipper::adopt_network_thread(EventLoop& loop) { network_loop = &loop; }

ReplicationStreamPtr CommitShipper::create_stream(VolumeId volume, uint64_t attachment_id,
                                                  Endpoint standby) {
  auto stream = std::make_shared<ReplicationStream>(volume, attachment_id, std::move(standby));
  stream->mirror = std::make_shared<volume::CommitMirror>(
      [this, weak_stream = std::weak_ptr(stream)] {
        if (ReplicationStreamPtr notifier = weak_stream.lock())
          add_to_send_queue(std::move(notifier));
      },
      get_mirror_id(stream->standby));
  return stream;
}

void CommitShipper::start_stream(ReplicationStreamPtr stream) {
  stream->is_active = true;
  get_send_queue(heavy_thread_.get_loop(), *stream).open_connection();
  add_to_send_queue(std::move(stream));
}

sched::MirrorId CommitShipper::get_mirror_id(const Endpoint& server) {
  const std::scoped_lock lock(mutex_);
  return ids_.try_emplace({server.name, server.address}, ids_.size() + 1).first->second;
}

SendQueue& CommitShipper::get_send_queue(EventLoop& loop, const ReplicationStream& stream) {
  const std::pair key(stream.mirror->get_id(), &loop);
  const std::scoped_lock lock(mutex_);
  if (const auto send_queue = send_queues_.find(key); send_queue != send_queues_.end())
    return send_queue->second;
  SendQueue::Options options{
      .credentials = credentials_,
      .server = stream.standby,
      .is_heavy = &loop == &heavy_thread_.get_loop(),
      .on_change = on_change_,
      .on_backlog = std::bind_front(&CommitShipper::add_to_send_queue, this)};
  return send_queues_.try_emplace(key, loop, std::move(options)).first->second;
}

void CommitShipper::add_to_send_queue(ReplicationStreamPtr stream) {
  if (stream->mirror->is_backlog_heavy())
    return get_send_queue(heavy_thread_.get_loop(), *stream).add_stream(stream);
  if (network_loop != nullptr) {
    SendQueue& send_queue = get_send_queue(*network_loop, *stream);
    if (send_queue.is_connected()) return send_queue.add_stream(std::move(stream));
    send_queue.open_connection();
  }
  get_send_queue(light_loop_, *stream).add_stream(stream);
}

}  // namespace cellfs::fileserver
