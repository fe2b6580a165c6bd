// The location database's replicated state machine. It does no I/O and reads no clock, so members
// that apply the same entries hold the same state. Not thread-safe.
#pragma once

#include "auth/directory.h"
#include "location/database/history.h"
#include "location/database/volume_entry_table.h"

namespace cellfs::location {

// See Command.rule_version.
inline constexpr uint32_t kRuleVersion = 8;
inline constexpr uint32_t kPlannerRuleVersion = 6;    // The first with the planner.
inline constexpr uint32_t kMinMemberRuleVersion = 3;  // That of release 0.4.0.

struct Database {
  uint64_t allocate_generation() {
    counters.set_generation(counters.generation() + 1);
    return counters.generation();
  }

  // An empty entry if `name` is not registered. A volume entry of 0.1.0 can name a removed server.
  const pb::ServerEntry& get_server(std::string_view name) const {
    const auto position = servers.find(name);
    return position == servers.end() ? pb::ServerEntry::default_instance() : position->second;
  }

  pb::LogBase applied;  // The last applied entry, and the member set at that entry.
  pb::DatabaseCounters counters;
  VolumeEntryTable volumes;
  std::map<std::string, pb::ServerEntry, std::less<>> servers;
  std::map<uint64_t, pb::JobProgress> job_progress;  // By job ID. Snapshots omit it.
  JobHistory ended_jobs;
  auth::Directory directory;
  pb::TokenKeys token_keys;
  RequestTable requests;
  AuditLog audit_log;
};

// The highest version that this program and every registered member have.
uint32_t get_common_rule_version(const Database& database);
// The version for a new command. Members of an earlier release can apply it during an upgrade.
uint32_t choose_rule_version(const Database& database);

// The state of a new cell, which holds the system users and groups.
Database create_database(const pb::RaftConfiguration& members);

// Applies the entry that follows database.applied. A command's result goes to database.requests.
// Fails without a change if the command is from a later version of the program.
[[nodiscard]] Result<> apply_entry(Database& database, const pb::LogEntry& entry);

}  // namespace cellfs::location
