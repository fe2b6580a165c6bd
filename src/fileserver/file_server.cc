#include "fileserver/file_server.h"

#include "base/daemon.h"
#include "base/log.h"
#include "fileserver/controller/controller_host.h"
#include "fileserver/controller/load_reporter.h"
#include "fileserver/isolated_denials.h"
#include "fileserver/jobs/move.h"
#include "fileserver/jobs/release.h"
#include "fileserver/maintenance/handlers.h"
#include "fileserver/maintenance/hourly_snapshots.h"
#include "fileserver/partition_set.h"
#include "fileserver/volumes/volume_status.h"
#include "location_client/directory_follower.h"
#include "proto/location_admin.pb.h"
#include "rpc/server/audit_file.h"
#include "rpc/server/control_server.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kTimerInterval = 20ms;
constexpr Duration kStatusInterval = 1s;
constexpr Duration kLocationSilenceLimit = 10s;
constexpr Duration kMaxStartupWait = 2s;

// The thread that owns the volumes' state, their claims and their jobs. File calls never wait for
// it: they see only what it publishes in the VolumeTable.
class VolumeManager {
 public:
  VolumeManager(const Config& config, const FileServerConfig& settings,
                const rpc::Credentials& credentials, PartitionSet& partitions, VolumeTable& table,
                FileService& files, client::DirectoryFollower& directory)
      : partitions_(partitions),
        directory_(directory),
        claims_(partitions.get_start_position()),
        volumes_(config.node.name, loop_, table, claims_),
        workers_(loop_),
        peers_(loop_, credentials),
        context_{{config.node.name, config.node.address},
                 loop_,
                 table,
                 volumes_,
                 claims_,
                 workers_,
                 peers_,
                 files},
        entry_cache_(loop_, config.node.name, partitions.list_state_paths(kEntryCacheFile)),
        link_(context_, config, credentials, entry_cache_, directory),
        controllers_(context_, link_, credentials),
        hourly_snapshots_(context_,
                          {settings.hourly_snapshot_interval, settings.hourly_snapshot_count}) {
    context_.find_cached_entry = [this](VolumeId id) { return entry_cache_.get_record(id).entry; };
    for (const auto& [server, address] : entry_cache_.get_addresses())
      peers_.set_address(server, address);
    peers_.set_address(config.node.name, config.node.address);
    // Mounts could not report their open files while the volume refused their calls.
    volumes_.set_resumption_observer([&files](VolumeId id) { files.start_grace_period(id); });
  }

  void add_handlers(rpc::Server& server, const FileServerConfig& settings) {
    for (const auto add_group : {add_claim_handlers, add_listing_handlers, add_name_handlers,
                                 add_snapshot_handlers, add_diff_handlers, add_dump_handlers,
                                 add_restore_handlers, add_replica_handlers, add_move_handlers}) {
      add_group(server, context_);
    }
    add_audit_handlers(server, context_);
    add_revocation_handlers(server, context_);
    add_owner_handlers(server, context_);
    add_check_handlers(server, context_, settings.allows_damage_injection);
    partitions_.add_handlers(server, context_);
    add_task_handler<pb::VouchForDisk>(server, context_,
                                       std::bind_front(&VolumeManager::vouch_for_partitions, this));
    controllers_.add_handlers(server);
  }

  // Returns when the volumes are served, or after kMaxStartupWait. Calls are refused until they
  // are.
  void start() { run_blocking(loop_, start_on_loop()); }

  void start_load_reports(const rpc::Server& server) {
    loop_.post([this, &server] { spawn_task(load_reporter_.send_reports(server)); });
  }

  void prepare_stop() { run_blocking(loop_, controllers_.prepare_stop()); }

  void collect_status(pb::ServerStatus& status) {
    const std::scoped_lock lock(status_mutex_);
    status.MergeFrom(status_);
  }

 private:
  Task<> start_on_loop() {
    spawn_task(link_.report_positions());
    spawn_task(serve_volumes());
    if (!partitions_.has_started()) co_await started_.wait_for(loop_, kMaxStartupWait);
    if (!partitions_.has_started()) partitions_.serve_replicas(context_);
    spawn_task(run_timers());
    spawn_task(publish_status());
  }

  Task<> serve_volumes() {
    std::optional<pb::ServerEntry> registration;
    if (partitions_.needs_verification()) registration = co_await link_.fetch_registration();
    co_await partitions_.start(context_, std::move(registration));
    // A new server had no partition until now, and a reboot empties the runtime directory.
    directory_.move_state_file(partitions_.get_state_directory() / kPrincipalsFile);
    entry_cache_.start(partitions_.get_state_directory() / kEntryCacheFile);
    controllers_.start();
    hourly_snapshots_.start();
    started_.notify();
  }

  ReplyTask<pb::VouchForDisk> vouch_for_partitions(Context& /*context*/, rpc::Call& call,
                                                   pb::VouchForDisk::Request /*request*/) {
    call.mark_parked();
    link_.cancel_registration_fetch();
    while (!partitions_.has_started()) co_await loop_.sleep_for(kTimerInterval);
    co_return pb::VouchForDisk::Reply();
  }

  Task<> run_timers() {
    while (true) {
      co_await loop_.sleep_for(kTimerInterval);
      claims_.expire_claims();
      controllers_.advance_time(Clock::now());
      context_.table.expire_waiters(Clock::now());
    }
  }

  Task<> publish_status() {
    while (true) {
      pb::ServerStatus status;
      status.set_is_ready(partitions_.has_started());
      load_reporter_.collect_status(status);
      partitions_.collect_status(context_, status);
      collect_volume_status(context_, status);
      controllers_.collect_status(status);
      hourly_snapshots_.collect_status(status);
      if (Clock::now() - link_.get_contact_time() > kLocationSilenceLimit) {
        add_problem(status, "no location server answers, so jobs do not run",
                    "Check the location servers and the network to them.");
      }
      {
        const std::scoped_lock lock(status_mutex_);
        status_.Swap(&status);
      }
      co_await started_.wait_for(loop_, kStatusInterval);
    }
  }

  LoopThread thread_{"volumes"};
  EventLoop& loop_ = thread_.get_loop();
  PartitionSet& partitions_;
  client::DirectoryFollower& directory_;
  ClaimService claims_;
  LocalVolumes volumes_;
  Workers workers_;
  Peers peers_;
  Context context_;
  EntryCache entry_cache_;
  LocationLink link_;
  ControllerHost controllers_;
  HourlySnapshots hourly_snapshots_;
  LoadReporter load_reporter_{context_, link_, controllers_};
  Signal started_;
  std::mutex status_mutex_;
  pb::ServerStatus status_;
};

struct FileServer {
  std::optional<PartitionSet> partitions;
  std::unique_ptr<client::DirectoryFollower> directory;
  VolumeTable table;
  std::unique_ptr<FileService> files;
  std::optional<VolumeManager> manager;
  std::optional<rpc::Server> data_server;
  std::unique_ptr<rpc::Server> control_server;
};

}  // namespace

Result<> initialize_file_server(const Config& config) {
  TRY_ASSIGN(const FileServerConfig settings, read_file_server_config(config.root));
  for (const Path& directory : settings.data_directories) {
    if (!holds_store(directory)) TRY(volume::Partition::open({.directory = directory}));
  }
  return {};
}

Result<> run_file_server(const Config& config) {
  static FileServer& server = *new FileServer;
  TRY_ASSIGN(const FileServerConfig settings, read_file_server_config(config.root));
  TRY_ASSIGN(const auto credentials, rpc::load_credentials(config.cell, config.node.token_file));
  TRY(rpc::open_audit_file(config));
  TRY_ASSIGN(rpc::ServerOptions options, rpc::load_server_options(config, config.node.address));
  options.thread_count = settings.thread_count;

  server.partitions.emplace(settings, config.node.runtime_directory,
                            "cellfs receipts " + options.certificate.private_key_pem,
                            PartitionRecord(config, options.certificate.certificate_pem));
  TRY(server.partitions->open_partitions());
  options.partition_count = server.partitions->get_partition_count();
  TRY_ASSIGN(server.directory, client::DirectoryFollower::start(
                                   config, server.partitions->list_state_paths(kPrincipalsFile)));
  options.authenticator = std::make_shared<IsolationAwareAuthenticator>(
      server.directory->get_authenticator(), server.table);
  TRY_ASSIGN(server.files,
             FileService::create({.runtime_directory = config.node.runtime_directory,
                                  .may_inherit_leases = server.partitions->may_inherit_leases()},
                                 server.table));
  server.manager.emplace(config, settings, credentials, *server.partitions, server.table,
                         *server.files, *server.directory);
  rpc::Server& data_server = server.data_server.emplace(std::move(options));
  server.files->register_handlers(data_server);
  server.manager->add_handlers(data_server, settings);
  server.manager->start();
  TRY(data_server.start());
  server.manager->start_load_reports(data_server);
  TRY_ASSIGN(server.control_server,
             rpc::start_control_server(config, data_server, [](pb::ServerStatus& status) {
               server.directory->collect_status(status);
               server.files->collect_status(status);
               server.manager->collect_status(status);
             }));
  log_info("serving on {} with {} threads", config.node.address, settings.thread_count);

  wait_for_stop_signal();
  server.manager->prepare_stop();
  const TimePoint stop_time = Clock::now();
  server.files->recall_callbacks();
  log_info("recalled the callbacks in {} ms", to_milliseconds(Clock::now() - stop_time));
  return {};
}

}  // namespace cellfs::fileserver
