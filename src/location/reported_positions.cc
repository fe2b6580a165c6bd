#include "location/reported_positions.h"

namespace cellfs::location {
namespace {

constexpr Duration kMaxReportAge = 1500ms;

}  // namespace

void ReportedPositions::record_report(const std::string& server,
                                      const pb::ReportPositions::Request& report) {
  const std::scoped_lock lock(mutex_);
  reports_[server] = {report.last_position(), report.recovered_generation(), Clock::now()};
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
  for (const auto& [server, report] : reports_) {
    const pb::Freshness& seen = report.position;
    if (seen.database_id() == counters.database_id() &&
        seen.applied_index() >= counters.vouch_generation()) {
      latest = std::max(latest, {.term = seen.log_term(), .index = seen.log_index()});
    }
  }
  return latest;
}

bool ReportedPositions::has_report_since(const std::string& server, TimePoint time) const {
  const std::scoped_lock lock(mutex_);
  const auto report = reports_.find(server);
  return report != reports_.end() && time < report->second.time + kMaxReportAge;
}

pb::Freshness ReportedPositions::find_latest_position(const pb::DatabaseCounters& counters) const {
  const std::scoped_lock lock(mutex_);
  const pb::Freshness* latest = &pb::Freshness::default_instance();
  for (const auto& [server, report] : reports_) {
    const pb::Freshness& seen = report.position;
    if (seen.database_id() == counters.database_id() &&
        seen.cell_incarnation() == counters.cell_incarnation() &&
        seen.applied_index() > latest->applied_index()) {
      latest = &seen;
    }
  }
  return *latest;
}

bool ReportedPositions::is_return_pending(uint64_t vouch_generation) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(reports_, [&, now = Clock::now()](const auto& item) {
    return item.second.recovered_generation < vouch_generation &&
           now < item.second.time + kMaxReportAge;
  });
}

bool ReportedPositions::has_returned(const std::string& server, uint64_t vouch_generation) const {
  const std::scoped_lock lock(mutex_);
  const auto report = reports_.find(server);
  return report != reports_.end() && report->second.recovered_generation >= vouch_generation;
}

}  // namespace cellfs::location
