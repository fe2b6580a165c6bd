// Serves the calls of proto/file.proto on the volumes of a VolumeTable.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/ids.h"
#include "base/pause_history.h"
#include "proto/transfer.pb.h"
#include "proto/volume.pb.h"
#include "rpc/server/server.h"

namespace cellfs::volume {
class Transaction;
}

namespace cellfs::fileserver {

class VolumeTable;
struct ServiceState;

struct FileServiceOptions {
  // Holds the record of this process's leases, for its successor.
  Path runtime_directory;
  // False if no process can have served this server's volumes since the machine booted.
  bool may_inherit_leases = true;
  Duration lease_duration = 5s;
  size_t max_callback_count = size_t{1} << 21;
};

// Thread-safe. An `on_done` callback runs on any thread, possibly inside the call that received it,
// and must not block. Stop the rpc::Server before destroying the service.
class FileService {
 public:
  using Callback = std::move_only_function<void()>;

  // `volumes` must outlive the service.
  static Result<std::unique_ptr<FileService>> create(const FileServiceOptions& options,
                                                     VolumeTable& volumes);
  ~FileService();

  void register_handlers(rpc::Server& server);
  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.

  // Call after a restore, repair or removal has changed a read-write volume. `on_done` runs within
  // one lease, when no client uses what it cached before.
  void break_volume_callbacks(VolumeId volume, Callback on_done);
  // Call after a copy has switched to a new release or name.
  void break_release_callbacks(VolumeId volume, Callback on_done = {});

  // Fails with kBusy and kParkedCallDetail while a mount with --write-behind may have changes that
  // `transaction` lacks, and asks for those.
  Result<> recall_backlog(VolumeId volume, volume::Transaction& transaction);

  // Breaks the volume's callbacks and grants no more.
  void withdraw_callbacks(VolumeId volume, Callback on_done);
  // Ends a withdrawal.
  void resume_callbacks(VolumeId volume, bool restarts_holds = true);
  // Prepares a planned stop, so that the next process need not hold acknowledgements: ends all
  // callbacks on read-write volumes and grants no more. Blocks until every client has confirmed
  // that or lost its lease. Calls are still served. See Session::recall_callbacks for the
  // exception.
  void recall_callbacks();
  // When every lease of an earlier process has ended, even one of which no record remains.
  TimePoint get_inherited_lease_end() const;
  // Another server renewed leases on `volume` until `service_end`. Acknowledgements wait for them.
  void inherit_leases(VolumeId volume, TimePoint service_end);
  // That server's clients have confirmed the end of their callbacks.
  void end_inherited_leases(VolumeId volume);
  // In between, mutations of `volume` run but are not acknowledged.
  void begin_catch_up(VolumeId volume);
  void end_catch_up(VolumeId volume);
  // No lease is renewed from `deadline` on. Before it moves a deadline that has passed, the caller
  // withdraws the callbacks of the volumes that another server may have taken over.
  void set_renewal_deadline(TimePoint deadline);
  // For a volume that an earlier process served. See OpenFileTable.
  void start_grace_period(VolumeId volume);
  bool is_in_grace_period(VolumeId volume) const;
  const PauseHistory& get_pauses() const;
  // Deletes the stored files without a name that no client renews. Call it after a restore.
  void search_orphans(VolumeId volume);

  // The releases that clients have renewed in the last 20 s, ascending. Clients renew every 5 s, so
  // also retain a release for 20 s after it was superseded, and after the server starts.
  std::vector<uint64_t> list_releases_in_use(VolumeId volume) const;
  // Whether a client has read this current or former backup snapshot in the last 20 s.
  bool is_snapshot_held(VolumeId volume, SnapshotId snapshot) const;
  // The same, and true during the volume's grace period.
  bool is_snapshot_in_use(VolumeId volume, SnapshotId snapshot) const;
  // After a `duration` in which no lock holder could renew.
  void extend_lock_holds(VolumeId volume, Duration duration);
  // Call once the volume, whose exported `records` these are, is no longer served here.
  std::vector<pb::UnrenewedHolder> list_unrenewed_holders(VolumeId volume,
                                                          const pb::VolumeRecords& records,
                                                          TimePoint service_start) const;
  // Restarts the holds of a volume that is arriving, and shortens those that `decision` lists.
  void inherit_lock_holds(const pb::DecideMove::Request& decision);

 private:
  explicit FileService(std::unique_ptr<ServiceState> state);

  std::unique_ptr<ServiceState> state_;
};

}  // namespace cellfs::fileserver
