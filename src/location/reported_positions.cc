#include "location/reported_positions.h"

namespace cellfs::location {

void ReportedPositions::record_report(const std::string& server,
                                      const pb::ReportPositions::Request& report) {
  const std::scoped_lock lock(mutex_);
  database_positions_[server] = report.last_position();
  for (const pb::StoreEntry& store : report.stores()) {
    auto& position = store_positions_[store.store_id()];
    position = std::max(position, {store.incarnation(), store.durable_position()});
  }
}

void ReportedPositions::raise_store_positions(pb::ServerEntry& server) const {
  const std::scoped_lock lock(mutex_);
  for (pb::StoreEntry& store : *server.mutable_stores()) {
    const auto reported = store_positions_.find(store.store_id());
    if (reported == store_positions_.end() ||
        reported->second < std::pair(store.incarnation(), store.durable_position())) {
      continue;
    }
    store.set_incarnation(reported->second.first);
    store.set_durable_position(reported->second.second);
  }
}

raft::Position ReportedPositions::find_known_commit(const pb::DatabaseCounters& counters) const {
  const std::scoped_lock lock(mutex_);
  raft::Position latest;
  for (const auto& [server, seen] : database_positions_) {
    if (seen.database_id() == counters.database_id() &&
        seen.applied_index() >= counters.vouch_generation()) {
      latest = std::max(latest, {.term = seen.log_term(), .index = seen.log_index()});
    }
  }
  return latest;
}

}  // namespace cellfs::location
