#include "maintenance/sweep.h"

#include "maintenance/partitions.h"

namespace cellfs::maintenance {
namespace {

// The delays between attempts add up to 25 s, which outlasts a frozen holder's claim and a restart.
constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kRetryTimeout = 25s;
constexpr size_t kMaxOmittedNameCount = 3;

// A volume is marked as needing repair while another tool repairs it.
bool is_transient(const Error& error) {
  using enum ErrorCode;
  constexpr ErrorCode kCodes[] = {kBusy,   kUnavailable, kTimeout,      kOutcomeUnknown,
                                  kStale,  kMoved,       kNoSuchVolume, kClaimed,
                                  kFenced, kConflict,    kNeedsRepair};
  return std::ranges::count(kCodes, error.code) > 0;
}

class Sweep {
 public:
  Sweep(Tool& tool, VolumeSelection selection, VolumeVisitor& visitor, ProgressCallback on_progress)
      : tool_(tool),
        selection_(std::move(selection)),
        visitor_(visitor),
        on_progress_(std::move(on_progress)) {}

  Task<Result<SweepReport>> run() {
    if (!selection_.server.empty()) CO_TRY(tool_.find_server(selection_.server));
    std::vector<Task<>> visits;
    for (const auto& [name, server] : tool_.get_servers()) {
      if (selection_.server.empty() || selection_.server == name)
        visits.push_back(visit_server(name, {}));
    }
    co_await wait_for_all(std::move(visits));
    failed_listings_ = server_errors_;

    Duration delay{};
    TimePoint retry_deadline = tool_.get_deadline(kRetryTimeout);
    while (true) {
      if (delay == Duration() || has_misplaced_volume()) CO_TRY(co_await locate_pending_volumes());
      const auto ids_by_server = group_retryable_volumes();
      if (ids_by_server.empty() || Clock::now() + delay > retry_deadline)
        co_return co_await make_report();
      co_await tool_.get_loop().sleep_for(delay);
      delay = std::clamp(2 * delay, kFirstRetryDelay, kMaxRetryDelay);

      const uint64_t previous_done_count = done_count_;
      std::vector<Task<>> retries;
      retries.reserve(ids_by_server.size());
      for (const auto& [server, ids] : ids_by_server) retries.push_back(visit_server(server, ids));
      co_await wait_for_all(std::move(retries));
      if (done_count_ > previous_done_count) retry_deadline = tool_.get_deadline(kRetryTimeout);
    }
  }

 private:
  struct VolumeProgress {
    std::string name;
    std::string server;
    uint64_t generation = 0;  // Of `server`.
    bool is_being_visited = false;
    bool has_standby = false;
    Result<> result = make_error(ErrorCode::kNoSuchVolume, "its server does not list it");
  };

  bool is_selected(uint64_t id, const std::string& name, const std::string& server) const {
    return volumes_.contains(id) ||
           (matches_volume(id, name) && (selection_.server.empty() || selection_.server == server));
  }

  bool matches_volume(uint64_t id, const std::string& name) const {
    return selection_.shard.contains(id) && (!selection_.names || selection_.names->contains(name));
  }

  void add_unlisted_replicas(const pb::VolumeEntry& entry) {
    if (entry.release() == 0 || !matches_volume(entry.id(), entry.name())) return;
    for (const pb::ReplicaEntry& replica : entry.replicas()) {
      if ((selection_.server.empty() || selection_.server == replica.server()) &&
          !listed_replicas_.contains({replica.server(), entry.id()})) {
        unlisted_replicas_[replica.server()].push_back(entry.name());
      }
    }
  }

  // A server whose partitions all serve lacks only copies that it is still fetching.
  Task<Result<>> check_listing_was_complete(const std::string& server) {
    if (failed_listings_.contains(server)) co_return std::unexpected(failed_listings_.at(server));
    CO_TRY_ASSIGN(const pb::ServerEntry* const entry, tool_.find_server(server));
    co_return co_await check_partitions_serve(tool_, *entry);
  }

  void update_server(uint64_t id, const std::string& server, uint64_t generation) {
    VolumeProgress& progress = volumes_[id];
    if (generation < progress.generation) return;
    progress.server = server;
    progress.generation = generation;
  }

  Task<> visit_server(std::string server, std::vector<uint64_t> ids) {
    for (const uint64_t id : ids) volumes_[id].result = VolumeProgress().result;
    auto listed = co_await tool_.list_volumes(server, std::move(ids));
    if (!listed) {
      server_errors_[server] = listed.error();
      co_return;
    }
    server_errors_.erase(server);
    std::map<uint64_t, std::vector<pb::LocalVolume>> volumes_by_store;
    for (pb::LocalVolume& volume : *listed) {
      if (!is_selected(volume.id(), volume.name(), server)) continue;
      if (volume.state() == pb::VOLUME_STATE_HANDED_OFF) {
        if (!volumes_.contains(volume.id()) && !selection_.server.empty()) continue;
        volumes_[volume.id()].name = volume.name();
        update_server(volume.id(), volume.handed_off_to().server(),
                      volume.handed_off_to().generation());
        continue;
      }
      if (!volume.is_replica()) {
        VolumeProgress& progress = volumes_[volume.id()];
        if (progress.result || std::exchange(progress.is_being_visited, true)) continue;
        progress.name = volume.name();
        progress.server = server;
      }
      if (volume.is_replica()) listed_replicas_.emplace(server, volume.id());
      volumes_by_store[volume.store_id()].push_back(std::move(volume));
    }
    const auto record_result = [this](uint64_t id, const Result<>& result) {
      volumes_[id].is_being_visited = false;
      volumes_[id].result = result;
      if (result) on_progress_(++done_count_, volumes_.size());
    };
    std::vector<Task<>> visits;
    visits.reserve(volumes_by_store.size());
    for (auto& [store_id, volumes] : volumes_by_store) {
      visits.push_back(visitor_.visit_volumes(server, std::move(volumes), volumes_by_store.size(),
                                              record_result));
    }
    co_await wait_for_all(std::move(visits));
  }

  // Finds the volumes of servers that did not answer, and those that moved between two listings.
  Task<Result<>> locate_pending_volumes() {
    CO_TRY_ASSIGN(const auto entries,
                  co_await tool_.get_location().list_volumes(
                      std::string(), client::Consistency::kAnyMember, tool_.get_deadline()));
    std::set<uint64_t> existing_ids;
    unlisted_replicas_.clear();
    cell_volumes_.clear();
    for (const pb::VolumeEntry& entry : entries) {
      if (!entry.job().creates_volume()) cell_volumes_.emplace_back(entry.id(), entry.name());
      add_unlisted_replicas(entry);
      // Without a store, the volume is still being created.
      if (entry.store_id() == 0 || !is_selected(entry.id(), entry.name(), entry.server())) continue;
      existing_ids.insert(entry.id());
      volumes_[entry.id()].name = entry.name();
      volumes_[entry.id()].has_standby = entry.standby().is_in_sync();
      update_server(entry.id(), entry.server(), entry.generation());
    }
    // Gone from both its server and the database: it was removed during the run.
    std::erase_if(volumes_, [&](const auto& item) {
      const Result<>& result = item.second.result;
      return !result && result.error().code == ErrorCode::kNoSuchVolume &&
             !existing_ids.contains(item.first);
    });
    co_return {};
  }

  const Error& get_error(const VolumeProgress& progress) const {
    const auto server_error = server_errors_.find(progress.server);
    return server_error == server_errors_.end() ? progress.result.error() : server_error->second;
  }

  bool has_misplaced_volume() const {
    return std::ranges::any_of(volumes_, [this](const auto& item) {
      if (item.second.result) return false;
      const ErrorCode code = get_error(item.second).code;
      // A server that has failed sends no redirect to the promoted standby.
      return code == ErrorCode::kNoSuchVolume || code == ErrorCode::kMoved ||
             (item.second.has_standby && is_transient(get_error(item.second)));
    });
  }

  std::map<std::string, std::vector<uint64_t>> group_retryable_volumes() const {
    std::map<std::string, std::vector<uint64_t>> ids_by_server;
    for (const auto& [id, progress] : volumes_) {
      if (!progress.result && is_transient(get_error(progress)))
        ids_by_server[progress.server].push_back(id);
    }
    return ids_by_server;
  }

  std::vector<ShardOmissions> count_omissions() const {
    std::vector<ShardOmissions> shards(selection_.shard.count);
    for (const auto& [id, name] : cell_volumes_) {
      const auto progress = volumes_.find(id);
      if (progress != volumes_.end() && progress->second.result) continue;
      ShardOmissions& shard = shards[id % shards.size()];
      if (++shard.count <= kMaxOmittedNameCount) shard.first_names.push_back(name);
    }
    return shards;
  }

  Task<SweepReport> make_report() {
    SweepReport report{.omissions = count_omissions()};
    for (const auto& [server, names] : unlisted_replicas_) {
      const Result<> result = co_await check_listing_was_complete(server);
      if (result) continue;
      for (const std::string& name : names)
        report.unvisited_replicas.push_back(
            {make_replica_name(name, server), result.error().message});
    }
    std::set<std::string> unknown_names = selection_.names.value_or(std::set<std::string>());
    for (const auto& [id, progress] : volumes_) {
      unknown_names.erase(progress.name);
      if (!progress.result) report.failures.push_back({progress.name, get_error(progress).message});
    }
    for (const auto& [id, name] : cell_volumes_) {
      if (selection_.shard.contains(id) || !unknown_names.erase(name)) continue;
      report.failures.push_back({name, fmt::format("it belongs to the backup host of shard {}",
                                                   id % selection_.shard.count)});
    }
    for (const std::string& name : unknown_names) {
      report.failures.push_back({name, "no such volume on the selected servers"});
    }
    report.volume_count = done_count_ + report.failures.size();
    co_return report;
  }

  Tool& tool_;
  VolumeSelection selection_;
  VolumeVisitor& visitor_;
  ProgressCallback on_progress_;
  std::map<uint64_t, VolumeProgress> volumes_;
  std::vector<std::pair<uint64_t, std::string>> cell_volumes_;  // As the database lists them.
  std::map<std::string, Error> server_errors_;
  std::map<std::string, Error> failed_listings_;  // A retry lists only some of the volumes.
  std::set<std::pair<std::string, uint64_t>> listed_replicas_;
  std::map<std::string, std::vector<std::string>> unlisted_replicas_;  // Volume names by server.
  uint64_t done_count_ = 0;
};

}  // namespace

Task<Result<SweepReport>> sweep_volumes(Tool& tool, VolumeSelection selection,
                                        VolumeVisitor& visitor, ProgressCallback on_progress) {
  Sweep sweep(tool, std::move(selection), visitor, std::move(on_progress));
  co_return co_await sweep.run();
}

}  // namespace cellfs::maintenance
