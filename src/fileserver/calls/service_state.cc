#include "fileserver/calls/service_state.h"

#include <boost/container_hash/hash.hpp>

#include "base/cpu_affinity.h"
#include "base/periodic_thread.h"
#include "base/random.h"

namespace cellfs::fileserver {
namespace {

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

template <typename Method>
auto make_notifier(const rpc::Call& call) {
  return [notify = call.get_peer()->make_notifier()](const Method::Request& request) {
    notify(rpc::get_declaration<Method>(), request);
  };
}

void bind_session(ConnectionState& connection, const rpc::Call& call,
                  std::shared_ptr<Session> session) {
  connection.session = std::move(session);
  connection.identity = call.get_shared_identity();
  if (!connection.session) return;
  connection.session->set_notifier(make_notifier<pb::Invalidate>(call));
  connection.session->set_query_sender(make_notifier<pb::QueryOpenFiles>(call));
  connection.session->set_recall_sender(make_notifier<pb::RecallLease>(call));
  connection.session->update_identity(compute_identity_digest(call.get_identity()), Clock::now());
}

}  // namespace

uint64_t compute_identity_digest(const auth::Identity& identity) {
  return boost::hash_value(std::tie(identity.groups, identity.role_mask));
}

ServiceState::ServiceState(const FileServiceOptions& options, VolumeTable& volume_table,
                           MaxLeaseExpiry lease_expiry,
                           std::shared_ptr<LeaseRecordFile> record_file)
    : lease_duration(options.lease_duration),
      volumes(volume_table),
      max_lease_expiry(std::move(lease_expiry)),
      lease_record_file(std::move(record_file)),
      sessions(lease_duration, generate_random_id() / 2 + 1, &lease_records),
      open_files(generate_random_id() / 2, pauses),
      callbacks({.max_callback_count = options.max_callback_count,
                 .recovery_end = max_lease_expiry.recover(options.may_inherit_leases,
                                                          lease_duration, Clock::now())}) {
  for (const InheritedLease& lease : lease_records.get_inherited_leases())
    callbacks.get_recovery_hold().add_lease(lease);
  callbacks.get_recovery_hold().expire_leases(Clock::now());
  timer_threads.push_back(
      start_periodic_thread("pauses", PauseHistory::kMaxTickInterval / 3,
                            [this](const std::stop_token&) { pauses.record_tick(Clock::now()); }));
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
  const bool may_renew = now < renewal_deadline.load();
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
  if (!may_renew) grant.lease.clear_lease_ms();
  record_lease(*grant.session, now);
  return grant;
}

void ServiceState::track_open_files(const std::shared_ptr<Session>& session,
                                    const pb::VolumeView& view, const AccessChecker& access) {
  const VolumeId volume{view.volume_id()};
  if (view.kind() != pb::VIEW_KIND_READ_WRITE || session->is_reporting_open_files(volume)) return;
  // A check that would block makes a read run again, and a mutation follows a read of its volume.
  if (AccessChecker(access).require_volume_access()) open_files.add_session(volume, session);
}

bool ServiceState::delays_other_writers(const rpc::Call& call, VolumeId volume) const {
  return call.is_user_heavy() &&
         writers.has_other_writer(volume, call.get_identity().user, Clock::now());
}

void ServiceState::record_lease(const Session& session, TimePoint now) {
  if (session.has_unrecorded_lease() && !are_callbacks_recalled) {
    max_lease_expiry.extend(now + lease_duration);
  }
}

void ServiceState::grant_callback(const CallbackTable::Grant& grant, VolumeId volume,
                                  const volume::Reader& reader, pb::FileStatus& status,
                                  TimePoint now) {
  if (!grant.allows_callbacks) return;
  const pb::Attributes& attributes = status.attributes();
  const InodeId inode{attributes.inode()};
  const auth::Rights read_right =
      attributes.type() == pb::FILE_TYPE_DIRECTORY ? auth::kLookupRight : auth::kReadRight;
  const Duration time_since_change(get_wall_time_ns() - attributes.change_time_ns());
  const bool may_read = (status.rights() & read_right) != 0;
  if (!callbacks.add_callback(grant, {volume, inode}, may_read, now, time_since_change)) return;
  const Result<volume::InodePtr> current = reader.get_inode(inode);
  status.set_has_callback(current && (*current)->attributes().version() == attributes.version());
}

DiskReader& ServiceState::get_disk_reader(const ResolvedView& view) {
  const ServedPartition& partition = *view.copy->partition;
  ReaderSlot& slot = reader_slots[partition.get_index()];
  std::call_once(slot.once, [&] {
    // On another thread, so that the reader's threads do not inherit an event loop's single CPU.
    std::thread([&] {
      unpin_thread();
      slot.reader.emplace(partition.get_storage().get_disk_queue());
    }).join();
  });
  return *slot.reader;
}

}  // namespace cellfs::fileserver
