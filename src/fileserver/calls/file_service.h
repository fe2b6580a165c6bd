// Serves the calls of proto/file.proto on the volumes of a VolumeTable.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/ids.h"
#include "rpc/server.h"

namespace cellfs::fileserver {

class VolumeTable;
struct ServiceState;

struct FileServiceOptions {
  // Holds the time until which this process's leases last, for its successor.
  Path runtime_directory;
  // False if no earlier process can have served this server's volumes: every store is new or empty.
  bool has_existing_volumes = true;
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
  // Call after a copy has switched to a new release.
  void break_release_callbacks(VolumeId volume);

  // Breaks the volume's callbacks and grants no more. A handoff must wait for `on_done`.
  void withdraw_callbacks(VolumeId volume, Callback on_done);
  // Ends a withdrawal, after the handoff or its abort.
  void resume_callbacks(VolumeId volume);
  // Prepares a planned stop, so that the next process need not hold acknowledgements: ends all
  // callbacks on read-write volumes and grants no more. Blocks until every client has confirmed
  // that or lost its lease. Calls are still served.
  void recall_callbacks();
  // When every lease of an earlier process has ended, even one of which no record remains.
  TimePoint get_inherited_lease_end() const;
  // For a volume that an earlier process served. See HoldTable::start_grace_period.
  void start_grace_period(VolumeId volume);

  // The releases that clients have renewed in the last 20 s, ascending. Clients renew every 5 s, so
  // also retain a release for 20 s after it was superseded, and after the server starts.
  std::vector<uint64_t> list_releases_in_use(VolumeId volume) const;

 private:
  explicit FileService(std::unique_ptr<ServiceState> state);

  std::unique_ptr<ServiceState> state_;
};

}  // namespace cellfs::fileserver
