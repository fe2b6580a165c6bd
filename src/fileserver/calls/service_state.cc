#include "fileserver/calls/service_state.h"

#include <boost/container_hash/hash.hpp>

#include "base/cpu_affinity.h"
#include "base/random.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kDiskThreadCount = 32;
constexpr size_t kBulkReadThreadCount = 8;
constexpr uint64_t kCommitUnitCount = 512;

struct ConnectionState {
  std::shared_ptr<Session> session;
  std::shared_ptr<const auth::Identity> identity;  // For which `session` was looked up.
};

ConnectionState& get_connection_state(const rpc::Call& call) {
  std::shared_ptr<void>& state = call.get_peer()->handler_state;
  if (!state) state = std::make_shared<ConnectionState>();
  return *static_cast<ConnectionState*>(state.get());
}

bool is_current(const ConnectionState& connection, const rpc::Call& call) {
  return connection.identity == call.get_shared_identity() &&
         !(connection.session && connection.session->is_ended());
}

void bind_session(ConnectionState& connection, const rpc::Call& call,
                  std::shared_ptr<Session> session) {
  connection = {std::move(session), call.get_shared_identity()};
  if (!connection.session) return;
  connection.session->set_notifier(
      [weak_peer = std::weak_ptr(call.get_peer())](const pb::Invalidate::Request& request) {
        if (const auto peer = weak_peer.lock()) {
          peer->send_notification(rpc::get_declaration<pb::Invalidate>(), request);
        }
      });
  connection.session->set_wait_observer(
      [weak_peer = std::weak_ptr(call.get_peer())](bool is_awaited) {
        if (const auto peer = weak_peer.lock()) peer->set_awaited(is_awaited);
      });
  const auth::Identity& identity = call.get_identity();
  connection.session->update_identity(
      boost::hash_value(std::tie(identity.groups, identity.role_mask)), Clock::now());
}

}  // namespace

PartitionQueues::PartitionQueues(size_t index)
    : disk_reads(fmt::format("read-{}", index), kDiskThreadCount),
      bulk_reads(fmt::format("bulk-read-{}", index), kBulkReadThreadCount, ThreadPriority::kLow),
      commits(fmt::format("commit-{}", index), kCommitUnitCount) {}

ServiceState::ServiceState(const FileServiceOptions& options, VolumeTable& volume_table,
                           LeaseHorizon lease_horizon)
    : lease_duration(options.lease_duration),
      volumes(volume_table),
      horizon(std::move(lease_horizon)),
      sessions(lease_duration, generate_random_id() / 2 + 1),
      callbacks({.max_callback_count = options.max_callback_count,
                 .recovery_end =
                     horizon.recover(options.has_existing_volumes, lease_duration, Clock::now())}) {
}

std::shared_ptr<Session> ServiceState::open_session(const rpc::Call& call) {
  ConnectionState& connection = get_connection_state(call);
  if (!connection.session || !is_current(connection, call)) {
    bind_session(connection, call, sessions.open_session(get_session_key(call), Clock::now()));
  }
  return connection.session;
}

std::shared_ptr<Session> ServiceState::find_session(const rpc::Call& call) {
  ConnectionState& connection = get_connection_state(call);
  if (!is_current(connection, call))
    bind_session(connection, call, sessions.find_session(get_session_key(call)));
  return connection.session;
}

CallbackTable::Grant ServiceState::begin_call(std::shared_ptr<Session> session,
                                              const pb::VolumeView& view,
                                              const AccessChecker& access, TimePoint now) {
  CallbackTable::Grant grant;
  if (view.kind() == pb::VIEW_KIND_READ_WRITE) {
    // A copy, because no invalidation covers the rights that it memoizes before the callback
    // exists.
    const auto is_authorized = [&] {
      return AccessChecker(access).require_volume_access().has_value();
    };
    grant =
        callbacks.begin_call(std::move(session), VolumeId{view.volume_id()}, now, is_authorized);
  } else {
    grant.lease = session->begin_call(VolumeId{view.volume_id()}, now).lease;
    grant.session = std::move(session);
  }
  record_lease(*grant.session, now);
  return grant;
}

bool ServiceState::delays_other_writers(const rpc::Call& call, VolumeId volume) const {
  return call.is_user_heavy() &&
         writers.has_other_writer(volume, call.get_identity().user, Clock::now());
}

void ServiceState::record_lease(const Session& session, TimePoint now) {
  if (session.is_caching_mutable_data() && !are_callbacks_recalled) {
    horizon.extend(now + lease_duration);
  }
}

void ServiceState::grant_callback(const CallbackTable::Grant& grant, VolumeId volume,
                                  const volume::Reader& reader, pb::FileStatus& status,
                                  TimePoint now) {
  const pb::Attributes& attributes = status.attributes();
  const InodeId inode{attributes.inode()};
  const auth::Rights read_right =
      attributes.type() == pb::FILE_TYPE_DIRECTORY ? auth::kLookupRight : auth::kReadRight;
  // Stable objects are always cached, or else cache misses could keep an overload going.
  const bool is_contended =
      grant.delays_other_writers &&
      Duration(get_wall_time_ns() - attributes.change_time_ns()) < RecentWriters::kDuration;
  const bool may_read = (status.rights() & read_right) != 0;
  if (!callbacks.add_callback(grant, {volume, inode}, may_read, now, is_contended)) return;
  const Result<volume::InodePtr> current = reader.get_inode(inode);
  status.set_has_callback(current && (*current)->attributes().version() == attributes.version());
}

PartitionQueues& ServiceState::get_queues(const ResolvedView& view) {
  const size_t index = view.copy->partition->get_index();
  QueueSlot& slot = queue_slots[index];
  std::call_once(slot.once, [&] {
    // On another thread, so that the queues' threads do not inherit an event loop's single CPU.
    std::thread([&] {
      unpin_thread();
      slot.queues.emplace(index);
    }).join();
    slot.is_ready = true;
  });
  return *slot.queues;
}

}  // namespace cellfs::fileserver
