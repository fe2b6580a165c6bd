// Steps that several commands share.
#pragma once

#include "base/clock.h"
#include "location/database/commands.h"

namespace cellfs::location {

inline constexpr size_t kMaxBatchSize = 10'000;

Result<> check_batch_size(size_t item_count);
// Whether a server that sent `database_id` still follows a lost database.
bool is_other_database(const Database& database, uint64_t database_id);
// Whether `generation` lies in one of counters.generation_gaps.
bool is_skipped_generation(const pb::DatabaseCounters& counters, uint64_t generation);
// Whether a server that has seen the position `seen` knows changes that the database lacks.
bool has_lost_changes(const pb::DatabaseCounters& counters, const pb::Freshness& seen);

// A copy of the entry of a volume that is not removed, to change and pass to store_volume.
Result<pb::VolumeEntry> copy_volume(const Database& database, uint64_t id);
// kStale if `expected_name` is neither empty nor the entry's.
Result<> check_expected_name(const pb::VolumeEntry& entry, const std::string& expected_name);
// Also fails a handover whose standby is no longer in sync.
const pb::VolumeEntry& store_volume(Database& database, pb::VolumeEntry entry);
// Stores a change that nobody has requested. An entry that a vouch has lost still replaces it.
const pb::VolumeEntry& store_automatic_change(const Transaction& transaction,
                                              pb::VolumeEntry entry);
// Does nothing if `server` has a configured copy. A temporary one becomes configured.
void add_configured_replica(pb::VolumeEntry& entry, const std::string& server);
// If the removed copy was itself a replacement, its own replacement takes that over.
void remove_replica(pb::VolumeEntry& entry, const std::string& server);
Result<> add_automatic_replicas(const Transaction& transaction, pb::VolumeEntry& entry,
                                size_t count);
// kFenced if `sync_id` is neither 0 nor that of the `user sync` that began last.
Result<> check_sync_id(const Transaction& transaction, uint64_t sync_id);
void store_principal(Database& database, pb::Principal principal);
void erase_retired_keys(pb::TokenKeys& keys);
// Retires those of counters.pending_retired_key_ids that no member is registered with.
void retire_pending_keys(Database& database);

Result<const pb::ServerEntry*> find_file_server(const Database& database, const std::string& name);
bool is_unresponsive(const Transaction& transaction, const std::string& server);
// Whether no store is left that could know the outcome of the entry's job.
bool has_orphaned_job(const Database& database, const pb::VolumeEntry& entry);
// Whether no server can come back with the read-write volume's contents.
bool has_lost_store(const Database& database, const pb::VolumeEntry& entry);
Result<> check_store_is_lost(const Database& database, const pb::VolumeEntry& entry);
void store_server(Database& database, pb::ServerEntry server);
// Records a store's registration. Its position never falls.
void merge_store(pb::ServerEntry& server, const pb::StoreEntry& reported);

// Starts a term with an out-of-sync standby on `server`, or with none if that is empty.
void assign_standby(Database& database, pb::VolumeEntry& entry, const std::string& server);
// The same, and the last standby that was in sync keeps its copy.
void replace_standby(const Transaction& transaction, pb::VolumeEntry& entry,
                     const std::string& server);
// Ends the term of a standby whose store has been retired.
void evict_retired_standby(const Transaction& transaction, pb::VolumeEntry entry);
// Replaces the out-of-sync standby of a volume that has moved into that standby's zone.
void separate_standby_zone(const Transaction& transaction, uint64_t volume_id);
// Whether the primary may have served alone since an eviction that a rollback has lost.
bool has_unconfirmed_primary(const Database& database, const pb::VolumeEntry& entry);
bool is_unconfirmed_takeover(const Database& database, const std::string& caller,
                             const pb::VolumeEntry& entry, const pb::StandbyProposal& proposal);
// kConflict if the standby is in sync, and the volume's server is silent or has lost its store.
Result<> check_standby_is_redundant(const Transaction& transaction, const pb::VolumeEntry& entry);

Result<> check_no_job(const pb::VolumeEntry& entry);
pb::Job& attach_job(const Transaction& transaction, pb::VolumeEntry& entry, pb::JobKind kind);
// Ends the job of `entry` as JobCompletion describes, and stores or erases the entry.
void end_job(Database& database, pb::VolumeEntry entry, pb::JobCompletion completion);
void fail_job(Database& database, pb::VolumeEntry entry, const std::unexpected<Error>& error);
// Marks `entry` as removed, and makes its remove job due after `retention`.
void schedule_purge(const Database& database, pb::VolumeEntry& entry, Duration retention);
// Gives the calling server's copy an entry, as CopyReport describes. Null if it has none.
const pb::VolumeEntry* register_copy(const Transaction& transaction, const pb::CopyReport& report);
// Stores `entry` with a remove job, and returns it. For `is_automatic`, see store_automatic_change.
pb::VolumeEntry start_removal(const Transaction& transaction, pb::VolumeEntry entry,
                              bool is_automatic = false);

}  // namespace cellfs::location
