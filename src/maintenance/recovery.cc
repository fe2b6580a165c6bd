#include "maintenance/recovery.h"

#include <list>

#include "base/repeated_field.h"
#include "base/units.h"
#include "location_client/surviving_copy.h"
#include "maintenance/partitions.h"
#include "maintenance/promotion.h"
#include "maintenance/release_copies.h"
#include "maintenance/snapshot_names.h"
#include "maintenance/stored_copies.h"

namespace cellfs::maintenance {
namespace {

constexpr size_t kRestoreConcurrency = 8;  // For each server.
constexpr Duration kDemandInterval = 1s;
// Each further attempt follows a race that another tool has won.
constexpr int kMaxAttemptCount = 4;
constexpr Duration kAdoptionPollInterval = 200ms;
constexpr Duration kAdoptionStallTimeout = 20s;

bool is_online(const pb::LocalVolume& copy) {
  return copy.state() != pb::VOLUME_STATE_OFFLINE && copy.state() != pb::VOLUME_STATE_HANDED_OFF;
}

// Until its server reports it, a volume that moved after the export has an obsolete entry.
struct ExistingCopies {
  std::multimap<uint64_t, std::string> servers_by_volume_id;
  Result<> completeness;  // An error if a disk that was not listed could hold more.

  bool awaits_adoption(const pb::VolumeEntry& entry) const {
    const auto [first, last] = servers_by_volume_id.equal_range(entry.id());
    return entry.exported_incarnation() != 0 && std::any_of(first, last, [&](const auto& item) {
             const bool is_new_root = entry.store_id() != 0 && item.second == entry.server();
             return !is_new_root;
           });
  }
};

Task<Result<>> list_existing_copies(Tool& tool, const pb::ServerEntry& server,
                                    ExistingCopies& existing_copies) {
  if (is_retired(server)) co_return {};
  const Result<> completeness = co_await check_partitions_serve(tool, server);
  CO_TRY_ASSIGN(const auto volumes, co_await list_read_write_volumes(tool, server.name(), {}));
  for (const auto& [id, volume] : volumes) {
    if (is_online(volume)) existing_copies.servers_by_volume_id.emplace(id, server.name());
  }
  co_return completeness;
}

Task<> add_existing_copies(Tool& tool, const pb::ServerEntry& server,
                           ExistingCopies& existing_copies) {
  const Result<> listed = co_await list_existing_copies(tool, server, existing_copies);
  if (listed) co_return;
  existing_copies.completeness =
      add_context(listed.error(), "a newer copy may survive on a partition that is not retired");
}

// A primary that has restarted with a standby is offline until its adoption, but is not lost.
Task<> add_withheld_existing_copies(Tool& tool, const std::vector<pb::VolumeEntry>& entries,
                                    ExistingCopies& existing_copies) {
  const CopyListing listing = co_await list_stored_copies(tool);
  for (const auto& [server, copy] : listing.copies) {
    const auto entry =
        std::ranges::lower_bound(entries, copy.volume_id(), {}, &pb::VolumeEntry::id);
    if (!copy.is_standby() && entry != entries.end() && entry->id() == copy.volume_id() &&
        client::accepts_surviving_copy(*entry, copy.incarnation(), copy.store_id())) {
      existing_copies.servers_by_volume_id.emplace(copy.volume_id(), server);
    }
  }
}

// Lists the entries once the surviving copies are adopted, or their adoption makes no progress.
Task<Result<std::vector<pb::VolumeEntry>>> list_entries_after_adoption(
    Tool& tool, ExistingCopies& existing_copies) {
  TimePoint deadline;
  for (ptrdiff_t min_count = PTRDIFF_MAX;;) {
    CO_TRY_ASSIGN(auto entries,
                  co_await tool.get_location().list_volumes(
                      std::string(), client::Consistency::kLinearizable, tool.get_deadline()));
    existing_copies = {};
    if (std::ranges::any_of(entries, &pb::VolumeEntry::exported_incarnation)) {
      std::vector<Task<>> listings;
      for (const auto& [name, server] : tool.get_servers())
        listings.push_back(add_existing_copies(tool, server, existing_copies));
      listings.push_back(add_withheld_existing_copies(tool, entries, existing_copies));
      co_await wait_for_all(std::move(listings));
    }
    const ptrdiff_t pending_count = std::ranges::count_if(
        entries, [&](const auto& entry) { return existing_copies.awaits_adoption(entry); });
    if (pending_count < min_count) deadline = Clock::now() + kAdoptionStallTimeout;
    min_count = std::min(min_count, pending_count);
    if (pending_count == 0 || Clock::now() >= deadline) co_return entries;
    co_await tool.get_loop().sleep_for(kAdoptionPollInterval);
  }
}

bool is_lost(const pb::VolumeEntry& entry, const pb::LocalVolume& copy) {
  // A new cell's empty root volume stays online until its server has read the imported entry.
  const bool is_superseded = !entry.has_job() &&
                             (entry.exported_incarnation() == 0 || entry.store_id() != 0) &&
                             copy.incarnation() != 0 && copy.incarnation() < entry.incarnation();
  return is_superseded || copy.state() == pb::VOLUME_STATE_OFFLINE;
}

// If a disk is absent at a boot, the next one can be mounted in its place. That leaves a directory
// for which no store is registered, or a store whose registration is yet to follow it.
bool shows_moved_store(const pb::ServerEntry& server, const pb::LocalPartition& partition) {
  const auto* store =
      find_element(server.stores(), partition.store_id(), &pb::StoreEntry::store_id);
  if (store != nullptr) return store->path() != partition.directory();
  return !partition.problem().empty() &&
         find_element(server.stores(), partition.directory(), &pb::StoreEntry::path) == nullptr;
}

// A disk that has failed or is not mounted can return with newer contents than any backup.
Task<Result<>> check_store_cannot_return(Tool& tool, const pb::ServerEntry& server,
                                         const pb::StoreEntry& store) {
  CO_TRY_ASSIGN(const auto reply, co_await tool.call<pb::ListPartitions>(server.name(), {}));
  const bool may_be_shifted = std::ranges::any_of(reply.partitions(), [&](const auto& partition) {
    return shows_moved_store(server, partition);
  });
  for (const pb::LocalPartition& partition : reply.partitions()) {
    const bool is_replacement = partition.directory() == store.path() && !may_be_shifted;
    if (partition.problem().empty() && (partition.store_id() == store.store_id() || is_replacement))
      co_return {};
  }
  co_return make_error(ErrorCode::kOffline,
                       "partition {} is missing or has failed, and may hold newer data: mount or "
                       "repair it, or run `cellfs partition retire {} {:016x}`",
                       store.path(), server.name(), store.store_id());
}

// Also true if the chain cannot be read. Blocks.
bool is_newer_than_chain(const pb::StoredCopyInfo& copy, const Repository& repository,
                         const Chain& chain) {
  const auto source = repository.open_chain(chain);
  if (!source) return true;
  const auto record = (*source)->read_record().value_or(std::nullopt).value_or(pb::StreamRecord());
  return std::is_gt(compare_with_stream(copy, record.header()));
}

// The volume's version in the release of `exported`, if its last dump of that incarnation has
// exactly those contents. Blocks.
Result<std::optional<uint64_t>> find_released_version(const Repository& repository,
                                                      const pb::VolumeEntry& exported,
                                                      int64_t time_ns) {
  TRY_ASSIGN(History history, repository.get_catalog().list_volume_dumps(exported.id()));
  std::erase_if(history, [&](const pb::DumpEntry& dump) {
    return dump.incarnation() != exported.release_incarnation();
  });
  const pb::DumpEntry* dump = find_dump_as_of(history, time_ns);
  if (dump == nullptr || dump->snapshot_id() != exported.release_snapshot_id()) return std::nullopt;
  TRY_ASSIGN(const Chain chain, find_any_chain(history, dump->state_id()));
  TRY_ASSIGN(const auto source, repository.open_chain(chain));
  TRY_ASSIGN(const auto record, source->read_record());
  return record.value_or(pb::StreamRecord()).header().snapshot().volume_version();
}

Task<Result<RestoreReport>> restore_from_standby(Tool& tool, RestoreTarget target) {
  const std::string& server = target.standby->server;
  const pb::VolumeEntry& entry = *target.expected_entry;
  pb::OpenDump::Request request;
  request.set_volume_id(entry.id());
  request.set_is_standby(true);
  stream::Decoder decoder;
  uint64_t damaged_bytes = 0;
  const auto count_damage = [&](const pb::StreamRecord& record) {
    damaged_bytes += record.range().damaged_length();
    return Result<>();
  };
  const auto fetch_chunks = [&](ChunkSink sink) {
    return tool.fetch_dump(server, request, [&, sink](std::string chunk) {
      std::ignore = decoder.visit_chunk(chunk, count_damage);  // The target validates the stream.
      return sink(std::move(chunk));
    });
  };
  CO_TRY_ASSIGN(RestoreReport report,
                co_await replace_contents(tool, entry, target, get_position(target.standby->copy),
                                          fetch_chunks));
  report.damaged_bytes = damaged_bytes;
  co_return report;
}

// The recovery of one server's volumes.
class ServerRecovery {
 public:
  ServerRecovery(Tool& tool, const Repository& repository, const RecoveryOptions& options,
                 const ExistingCopies& existing_copies, std::vector<pb::VolumeEntry> entries)
      : tool_(tool),
        repository_(repository),
        options_(options),
        existing_copies_(existing_copies),
        server_(entries.front().server()),
        pending_(std::move(entries)) {}

  // The result is false for a volume that needed no restore.
  using ResultCallback = std::function<void(const pb::VolumeEntry&, const Result<bool>&)>;

  Task<> run(ResultCallback on_result) {
    if (const Result<> updated = co_await update_pending_volumes(); !updated) {
      std::erase_if(pending_, [&](const pb::VolumeEntry& entry) {
        if (can_relocate(entry)) return false;
        on_result(entry, add_context(updated.error(),
                                     "start its server, or run `cellfs partition "
                                     "retire` and restore it with --to"));
        return true;
      });
    }
    co_await run_concurrently(pending_.size(), kRestoreConcurrency,
                              [&](size_t) { return recover_next(on_result); });
  }

 private:
  bool has_other_target(const pb::VolumeEntry& entry) const {
    return !options_.target_server.empty() && options_.target_server != entry.server();
  }

  // Whether the restore needs nothing from the volume's own server, as of the start of the run.
  bool can_relocate(const pb::VolumeEntry& entry) const {
    return has_other_target(entry) &&
           find_live_store(tool_.find_server(entry.server()).value_or(nullptr), entry) == nullptr;
  }

  bool needs_release(const pb::VolumeEntry& entry) const {
    return entry.release() == 0 && options_.released_volumes.contains(entry.id());
  }

  // An earlier run may have stopped between the restore and the release.
  static bool may_have_lost_release(const pb::VolumeEntry& entry) {
    return entry.release() != 0 && entry.release_incarnation() != entry.incarnation();
  }

  // Drops the volumes that need nothing, and puts the most requested one last.
  Task<Result<>> update_pending_volumes() {
    next_update_time_ = TimePoint::max();
    if (std::ranges::all_of(pending_, std::bind_front(&ServerRecovery::can_relocate, this)))
      co_return {};
    auto volumes = co_await list_read_write_volumes(tool_, server_, {});
    next_update_time_ = Clock::now() + kDemandInterval;
    CO_TRY(volumes);
    std::erase_if(pending_, [&](const pb::VolumeEntry& entry) {
      return volumes->contains(entry.id()) && !is_lost(entry, volumes->at(entry.id())) &&
             !needs_release(entry) && !may_have_lost_release(entry);
    });
    std::ranges::sort(pending_, {}, [&](const pb::VolumeEntry& entry) {
      return (*volumes)[entry.id()].refused_call_count();
    });
    co_return {};
  }

  Task<> recover_next(const ResultCallback& on_result) {
    // If the update fails, the previous order stands.
    if (Clock::now() >= next_update_time_) (void)co_await update_pending_volumes();
    if (pending_.empty()) co_return;
    const pb::VolumeEntry entry = std::move(pending_.back());
    pending_.pop_back();
    bool is_restored = false;
    for (int attempt = 1;; ++attempt) {
      using enum ErrorCode;
      const Result<> result = co_await recover_volume(VolumeId{entry.id()}, is_restored);
      if (result) co_return on_result(entry, is_restored);
      const ErrorCode code = result.error().code;
      if (attempt < kMaxAttemptCount && (code == kConflict || code == kStale || code == kExists))
        continue;
      // Its server may have reported meanwhile that the lost database had removed it.
      const auto lookup = co_await tool_.get_location().lookup_volume(
          VolumeId{entry.id()}, client::Consistency::kLinearizable, tool_.get_deadline());
      if (!lookup && lookup.error().code == kNoSuchVolume) co_return on_result(entry, false);
      co_return on_result(entry, std::unexpected(result.error()));
    }
  }

  // Decides from the current state, because the listing can be hours old.
  Task<Result<>> recover_volume(VolumeId id, bool& is_restored) {
    client::LocationClient& location = tool_.get_location();
    const auto lookup = co_await location.lookup_volume(id, client::Consistency::kLinearizable,
                                                        tool_.get_deadline());
    if (!lookup && lookup.error().code == ErrorCode::kNoSuchVolume) co_return {};
    CO_TRY(lookup);
    const pb::VolumeEntry& entry = lookup->volume();
    if (entry.has_job()) {
      (void)co_await location.wait_for_job(entry.job().id(), tool_.get_deadline(30s));
      co_return make_error(ErrorCode::kConflict, "it has job {0}; see `cellfs job show {0}`",
                           entry.job().id());
    }
    CO_TRY_ASSIGN(const bool needs_restore, co_await confirm_loss(entry));
    if (needs_restore) {
      CO_TRY(co_await restore_entry(entry));
      is_restored = true;
    } else if (may_have_lost_release(entry)) {
      CO_TRY(co_await renew_lost_release(tool_, id));
    }
    if (needs_release(entry)) CO_TRY(co_await repeat_exported_release(id));
    co_return {};
  }

  // No copy has the release. Any contents but its own may be drafts.
  Task<Result<>> repeat_exported_release(VolumeId id) {
    CO_TRY_ASSIGN(const auto lookup,
                  co_await tool_.get_location().lookup_volume(
                      id, client::Consistency::kLinearizable, tool_.get_deadline()));
    const pb::VolumeEntry& entry = lookup.volume();
    CO_TRY_ASSIGN(auto volumes,
                  co_await list_read_write_volumes(tool_, entry.server(), {entry.id()}));
    CO_TRY_ASSIGN(const auto released_version, co_await tool_.run_on_worker([&] {
      return find_released_version(repository_, options_.released_volumes.at(entry.id()),
                                   options_.time_ns);
    }));
    if (volumes[entry.id()].volume_version() == released_version)
      co_return co_await tool_.release_volume(id);
    co_return make_error(ErrorCode::kNotFound,
                         "it is restored, but its release is lost and it may have unreleased "
                         "changes: check it, and run `cellfs volume release {}`",
                         entry.name());
  }

  // False if the volume serves. An error if it does not, but its contents may still exist.
  Task<Result<bool>> confirm_loss(const pb::VolumeEntry& entry) {
    if (entry.exported_incarnation() != 0) CO_TRY(existing_copies_.completeness);
    CO_TRY_ASSIGN(const auto listing,
                  co_await tool_.get_location().list_servers(client::Consistency::kLinearizable,
                                                             tool_.get_deadline()));
    const auto* server = find_element(listing.servers(), entry.server(), &pb::ServerEntry::name);
    const pb::StoreEntry* store = find_live_store(server, entry);
    if (store == nullptr && has_other_target(entry)) co_return true;
    CO_TRY_ASSIGN(const auto volumes,
                  co_await list_read_write_volumes(tool_, entry.server(), {entry.id()}));
    if (volumes.contains(entry.id()) && !is_lost(entry, volumes.at(entry.id()))) co_return false;
    if (store != nullptr) CO_TRY(co_await check_store_cannot_return(tool_, *server, *store));
    co_return true;
  }

  // Blocks. After a manual backup, either host can have the newer dump, so the error has its time.
  Result<> refuse_other_shard(uint64_t volume_id) const {
    TRY_ASSIGN(const History history, repository_.get_catalog().list_volume_dumps(volume_id));
    const pb::DumpEntry* dump = find_dump_as_of(history, options_.time_ns);
    return make_error(
        ErrorCode::kNotFound,
        "the backup host of shard {} has its nightly dumps: run the command there{}",
        volume_id % options_.current_shard.count,
        dump == nullptr
            ? ""
            : fmt::format(", or pass --shard-count 1 to restore this repository's dump of {}",
                          format_wall_time(dump->time_ns())));
  }

  // False if no release is newer than `position`, or the operator has asked for an older state.
  Task<Result<bool>> restore_from_newer_release(const RestoreTarget& target,
                                                VolumePosition position) {
    if (options_.time_ns != INT64_MAX) co_return false;
    const pb::VolumeEntry& entry = *target.expected_entry;
    CO_TRY_ASSIGN(const auto source, co_await find_newer_release(tool_, entry, position));
    if (!source) co_return false;
    CO_TRY_ASSIGN(const RestoreReport report,
                  co_await promote_volume(tool_, entry, target.server, source->servers,
                                          source->request, target.standby));
    CO_TRY(check_no_damage(report.damaged_bytes));
    co_return true;
  }

  Task<Result<>> restore_entry(const pb::VolumeEntry& entry) {
    if (!options_.current_shard.contains(entry.id()))
      CO_TRY(co_await tool_.run_on_worker([&] { return refuse_other_shard(entry.id()); }));
    CO_TRY_ASSIGN(const auto standby, co_await find_standby_copy(tool_, entry));
    if (entry.standby().is_in_sync()) CO_TRY(co_await check_pair_is_lost(tool_, entry));
    auto chain = co_await tool_.run_on_worker(
        [&] { return repository_.find_chain_by_id(entry.id(), options_.time_ns); });
    RestoreTarget target{.server = options_.target_server,
                         .expected_entry = entry,
                         .requires_lost = true,
                         .standby = standby};
    const bool prefers_standby = co_await tool_.run_on_worker([&] {
      return standby && (!chain || is_newer_than_chain(standby->copy, repository_, *chain));
    });
    VolumePosition position;
    if (chain)
      position = {chain->back().incarnation(), chain->back().snapshot_id(),
                  chain->back().time_ns()};
    if (prefers_standby) position = get_position(standby->copy);
    CO_TRY_ASSIGN(const bool is_promoted, co_await restore_from_newer_release(target, position));
    if (is_promoted) co_return {};
    if (!prefers_standby) CO_TRY(chain);
    if (!prefers_standby && standby) {
      CO_TRY_ASSIGN(const History history, co_await tool_.run_on_worker([&] {
        return repository_.get_catalog().list_volume_dumps(entry.id());
      }));
      // The chain ends earlier if the volume has not changed since.
      const pb::DumpEntry* dump = find_dump_as_of(history, options_.time_ns);
      if (dump != nullptr && dump->state_id() == chain->back().state_id())
        update_snapshot_names(target, *dump);
    }
    auto restore = prefers_standby ? restore_from_standby(tool_, target)
                                   : restore_chain(tool_, repository_, *chain, target);
    CO_TRY_ASSIGN(const RestoreReport report, co_await std::move(restore));
    co_return check_no_damage(report.damaged_bytes);
  }

  Tool& tool_;
  const Repository& repository_;
  const RecoveryOptions& options_;
  const ExistingCopies& existing_copies_;
  std::string server_;
  std::vector<pb::VolumeEntry> pending_;
  TimePoint next_update_time_ = TimePoint::max();
};

}  // namespace

Task<Result<RestoreReport>> restore_chain(Tool& tool, const Repository& repository, Chain chain,
                                          RestoreTarget target) {
  CO_TRY_ASSIGN(const auto source,
                co_await tool.run_on_worker([&] { return repository.open_chain(chain); }));
  co_return co_await restore_volume(tool, std::move(target), *source);
}

Task<Result<>> check_no_newer_standby(Tool& tool, const Repository& repository, const Chain& chain,
                                      std::string name) {
  const auto lookup = co_await tool.get_location().lookup_volume(
      name, client::Consistency::kLinearizable, tool.get_deadline());
  if (!lookup && lookup.error().code == ErrorCode::kNoSuchVolume) co_return {};
  CO_TRY(lookup);
  const pb::VolumeEntry& entry = lookup->volume();
  // The database protects a standby that is in sync.
  if (entry.standby().is_in_sync()) co_return {};
  if (!entry.has_standby() && !entry.has_former_standby()) co_return {};
  if (find_live_store(tool.find_server(entry.server()).value_or(nullptr), entry) != nullptr) {
    CO_TRY_ASSIGN(const auto volumes,
                  co_await list_read_write_volumes(tool, entry.server(), {entry.id()}));
    if (volumes.contains(entry.id()) && !is_lost(entry, volumes.at(entry.id()))) co_return {};
  }
  CO_TRY_ASSIGN(const auto standby, co_await find_standby_copy(tool, entry));
  if (!standby || !is_newer_than_chain(standby->copy, repository, chain)) co_return {};
  co_return make_error(ErrorCode::kConflict,
                       "the standby of volume {0} on {1} is newer than this backup: run `cellfs "
                       "volume promote {0}` first, or pass --discard-current",
                       name, standby->server);
}

Task<Result<RecoveryReport>> restore_lost_volumes(Tool& tool, const Repository& repository,
                                                  RecoveryOptions options,
                                                  ProgressCallback on_progress) {
  if (!options.server.empty()) CO_TRY(tool.find_server(options.server));
  ExistingCopies existing_copies;
  CO_TRY_ASSIGN(auto entries, co_await list_entries_after_adoption(tool, existing_copies));
  RecoveryReport report;
  for (const pb::DumpEntry& dump : options.unexported_volumes) {
    const auto is_its_entry = [&](const pb::VolumeEntry& entry) {
      return entry.id() == dump.volume_id() || entry.name() == dump.volume_name();
    };
    if (existing_copies.servers_by_volume_id.contains(dump.volume_id()) ||
        std::ranges::any_of(entries, is_its_entry)) {
      continue;
    }
    report.failures.push_back({dump.volume_name(),
                               "it is newer than the backup of the location database; `cellfs "
                               "backup restore` brings it back"});
  }
  std::erase_if(entries, [&](const pb::VolumeEntry& entry) {
    // An interrupted restore has already assigned the volume to its target.
    const bool is_selected = options.server.empty() || entry.server() == options.server ||
                             entry.lost_server() == options.server;
    return !is_selected || !options.shard.contains(entry.id()) || entry.job().creates_volume() ||
           existing_copies.awaits_adoption(entry);
  });
  std::map<std::string, std::vector<pb::VolumeEntry>> entries_by_server;
  for (const pb::VolumeEntry& entry : entries) entries_by_server[entry.server()].push_back(entry);

  const auto record_result = [&](const pb::VolumeEntry& entry, const Result<bool>& result) {
    if (result) {
      report.restored_count += *result;
    } else {
      report.failures.push_back({entry.name(), result.error().message});
    }
    on_progress(report.restored_count + report.failures.size(), entries.size());
  };
  std::list<ServerRecovery> recoveries;
  std::vector<Task<>> tasks;
  tasks.reserve(entries_by_server.size());
  for (auto& [server, server_entries] : entries_by_server) {
    tasks.push_back(
        recoveries
            .emplace_back(tool, repository, options, existing_copies, std::move(server_entries))
            .run(record_result));
  }
  co_await wait_for_all(std::move(tasks));
  co_return report;
}

}  // namespace cellfs::maintenance
