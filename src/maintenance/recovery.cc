#include "maintenance/recovery.h"

#include <list>
#include <set>

#include "base/checksum.h"
#include "client/identity_calls.h"
#include "maintenance/dump_writer.h"

namespace cellfs::maintenance {
namespace {

constexpr size_t kRestoreConcurrency = 8;  // For each server.
constexpr Duration kDemandInterval = 1s;

Result<uint64_t> write_database(const Repository& repository, const std::string& bytes) {
  pb::DumpEntry entry;
  entry.set_volume_id(kDatabaseVolumeId);
  entry.set_state_id(compute_checksum(bytes));
  TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(kDatabaseVolumeId));
  if (!history.empty() && history.back().state_id() == entry.state_id() &&
      !history.back().is_unreadable()) {
    return 0;
  }
  entry.set_time_ns(choose_dump_time(history, entry, get_wall_time_ns()));

  PackBatcher batcher(repository);
  DumpWriter writer(batcher);
  TRY(writer.write_chunk(bytes));
  TRY(writer.finish(entry));
  TRY(batcher.flush());
  return batcher.get_committed_bytes();
}

Result<pb::DatabaseExport> read_database(const Repository& repository, int64_t time_ns) {
  TRY_ASSIGN(const Chain chain, repository.find_chain_by_id(kDatabaseVolumeId, time_ns));
  TRY_ASSIGN(DumpReader reader, DumpReader::open(repository.get_pack_directory(), chain.front()));
  TRY_ASSIGN(const auto bytes, reader.read_chunk());
  pb::DatabaseExport database;
  if (!database.ParseFromString(*bytes))
    return make_error(ErrorCode::kCorrupt, "malformed dump of the location database");
  return database;
}

Task<> add_served_volumes(Tool& tool, std::string server, std::set<uint64_t>& ids) {
  const auto volumes = co_await list_read_write_volumes(tool, std::move(server), {});
  if (!volumes) co_return;
  for (const auto& [id, volume] : *volumes) {
    if (volume.state() != pb::VOLUME_STATE_OFFLINE && volume.state() != pb::VOLUME_STATE_HANDED_OFF)
      ids.insert(id);
  }
}

// The read-write volumes that some server still serves. A server that does not answer has none.
Task<std::set<uint64_t>> list_surviving_volumes(Tool& tool) {
  std::set<uint64_t> ids;
  std::vector<Task<>> tasks;
  for (const auto& [name, server] : tool.get_servers()) {
    tasks.push_back(add_served_volumes(tool, name, ids));
  }
  co_await wait_for_all(std::move(tasks));
  co_return ids;
}

bool is_lost(const pb::VolumeEntry& entry, const pb::LocalVolume& copy) {
  // A new cell's empty root volume stays online until its server has read the imported entry.
  const bool is_superseded = !entry.has_job() && entry.exported_incarnation() == 0 &&
                             copy.incarnation() != 0 && copy.incarnation() < entry.incarnation();
  return is_superseded || copy.state() == pb::VOLUME_STATE_OFFLINE;
}

// The recovery of one server's volumes.
class ServerRecovery {
 public:
  ServerRecovery(Tool& tool, const Repository& repository, const RecoveryOptions& options,
                 std::vector<pb::VolumeEntry> entries)
      : tool_(tool),
        repository_(repository),
        options_(options),
        server_(entries.front().server()),
        pending_(std::move(entries)) {}

  using ResultCallback = std::function<void(const pb::VolumeEntry&, const Result<>&)>;

  Task<> run(ResultCallback on_result) {
    if (const Result<> updated = co_await update_pending_volumes(); !updated) {
      for (const pb::VolumeEntry& entry : pending_) on_result(entry, updated);
      co_return;
    }
    co_await run_concurrently(pending_.size(), kRestoreConcurrency,
                              [&](size_t) { return restore_next(on_result); });
  }

 private:
  // Drops the volumes that are not lost, and puts the most requested one last.
  Task<Result<>> update_pending_volumes() {
    if (!options_.target_server.empty() && options_.target_server != server_)
      co_return select_retired_volumes();
    next_update_time_ = TimePoint::max();
    auto volumes = co_await list_read_write_volumes(tool_, server_, {});
    next_update_time_ = Clock::now() + kDemandInterval;
    CO_TRY(volumes);
    std::erase_if(pending_, [&](const pb::VolumeEntry& entry) {
      return volumes->contains(entry.id()) && !is_lost(entry, volumes->at(entry.id()));
    });
    std::ranges::sort(pending_, {}, [&](const pb::VolumeEntry& entry) {
      return (*volumes)[entry.id()].refused_call_count();
    });
    co_return {};
  }

  Result<> select_retired_volumes() {
    const auto& stores = tool_.get_servers().at(server_).stores();
    if (std::ranges::none_of(stores, &pb::StoreEntry::is_retired)) {
      return make_error(ErrorCode::kConflict,
                        "restoring on another server needs `cellfs partition retire` for {} first",
                        server_);
    }
    std::erase_if(pending_, [&](const pb::VolumeEntry& entry) {
      const auto store = std::ranges::find(stores, entry.store_id(), &pb::StoreEntry::store_id);
      return store == stores.end() || !store->is_retired();
    });
    return {};
  }

  Task<> restore_next(const ResultCallback& on_result) {
    // If the update fails, the previous order stands.
    if (Clock::now() >= next_update_time_) (void)co_await update_pending_volumes();
    if (pending_.empty()) co_return;
    const pb::VolumeEntry entry = std::move(pending_.back());
    pending_.pop_back();
    on_result(entry, co_await restore_entry(entry));
  }

  Task<Result<>> restore_entry(const pb::VolumeEntry& entry) {
    CO_TRY_ASSIGN(Chain chain, co_await tool_.run_on_worker([&] {
      return repository_.find_chain_by_id(entry.id(), options_.time_ns);
    }));
    CO_TRY_ASSIGN(const RestoreReport report,
                  co_await restore_chain(tool_, repository_, std::move(chain),
                                         {entry.name(), options_.target_server}));
    CO_TRY(check_no_damage(report.damaged_bytes));
    if (!options_.releases_volumes || entry.replicas().empty()) co_return {};
    co_return co_await tool_.release_volume(VolumeId{entry.id()});
  }

  Tool& tool_;
  const Repository& repository_;
  const RecoveryOptions& options_;
  std::string server_;
  std::vector<pb::VolumeEntry> pending_;
  TimePoint next_update_time_ = TimePoint::max();
};

}  // namespace

Task<Result<>> check_not_awaiting_restore(Tool& tool, const Repository& repository,
                                          const pb::DatabaseExport& database) {
  if (database.volumes_size() > 1) co_return {};  // A new cell has only its root volume.
  const auto stored =
      co_await tool.run_on_worker([&] { return read_database(repository, INT64_MAX); });
  if (!stored || stored->cell_incarnation() < database.cell_incarnation()) co_return {};
  CO_TRY_ASSIGN(const auto listing, co_await tool.get_location().list_servers(
                                        client::Consistency::kAnyMember, tool.get_deadline()));
  // Within one database, generations only rise and principals are never erased.
  const auto has_later_generation = [&](const pb::VolumeEntry& entry) {
    return entry.generation() > listing.freshness().applied_index();
  };
  if (stored->principals_size() <= database.principals_size() &&
      std::none_of(stored->volumes().begin(), stored->volumes().end(), has_later_generation)) {
    co_return {};
  }
  co_return make_error(ErrorCode::kConflict,
                       "this cell is new, but the repository holds an earlier cell: run `cellfs "
                       "backup restore-cell`, or use another repository");
}

Task<Result<uint64_t>> back_up_database(Tool& tool, const Repository& repository,
                                        const pb::DatabaseExport& database) {
  co_return co_await tool.run_on_worker(
      [&] { return write_database(repository, database.SerializeAsString()); });
}

Task<Result<>> restore_database(Tool& tool, const Repository& repository, int64_t time_ns) {
  CO_TRY_ASSIGN(auto database,
                co_await tool.run_on_worker([&] { return read_database(repository, time_ns); }));
  co_return co_await client::import_database(tool.get_location(), std::move(database),
                                             tool.get_deadline(1h));
}

Task<Result<RestoreReport>> restore_chain(Tool& tool, const Repository& repository, Chain chain,
                                          RestoreTarget target) {
  CO_TRY_ASSIGN(const auto source,
                co_await tool.run_on_worker([&] { return repository.open_chain(chain); }));
  co_return co_await restore_volume(tool, std::move(target), *source);
}

Task<Result<RecoveryReport>> restore_lost_volumes(Tool& tool, const Repository& repository,
                                                  RecoveryOptions options,
                                                  ProgressCallback on_progress) {
  if (!options.server.empty()) CO_TRY(tool.find_server(options.server));
  CO_TRY_ASSIGN(auto entries,
                co_await tool.get_location().list_volumes(
                    options.server, client::Consistency::kLinearizable, tool.get_deadline()));
  // Until its server reports it, a volume that moved after the export has an obsolete entry.
  std::set<uint64_t> surviving_ids;
  if (std::ranges::any_of(entries, &pb::VolumeEntry::exported_incarnation)) {
    surviving_ids = co_await list_surviving_volumes(tool);
  }
  std::erase_if(entries, [&](const pb::VolumeEntry& entry) {
    return (entry.exported_incarnation() != 0 && surviving_ids.contains(entry.id())) ||
           (!options.server.empty() && entry.server() != options.server) ||
           !options.shard.contains(entry.id());
  });
  std::map<std::string, std::vector<pb::VolumeEntry>> entries_by_server;
  for (const pb::VolumeEntry& entry : entries) entries_by_server[entry.server()].push_back(entry);

  RecoveryReport report;
  const auto record_result = [&](const pb::VolumeEntry& entry, const Result<>& result) {
    if (result) {
      ++report.restored_count;
    } else {
      report.failures.push_back({entry.name(), result.error().message});
    }
    on_progress(report.restored_count + report.failures.size(), entries.size());
  };
  std::list<ServerRecovery> recoveries;
  std::vector<Task<>> tasks;
  tasks.reserve(entries_by_server.size());
  for (auto& [server, server_entries] : entries_by_server) {
    tasks.push_back(recoveries.emplace_back(tool, repository, options, std::move(server_entries))
                        .run(record_result));
  }
  co_await wait_for_all(std::move(tasks));
  co_return report;
}

}  // namespace cellfs::maintenance
