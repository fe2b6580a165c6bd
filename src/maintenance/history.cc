#include "maintenance/history.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/checksum.h"

namespace cellfs::maintenance {
namespace {

constexpr const char* kDayFormat = "{:%F}";

Result<Chain> find_shortest_chain(const History& history, uint64_t state_id, bool allows_damage) {
  // Breadth-first search from `state_id` back to the empty state 0.
  std::map<uint64_t, const pb::DumpEntry*> next_dump_by_state = {{state_id, nullptr}};
  for (std::deque queue = {state_id}; !queue.empty() && queue.front() != 0; queue.pop_front()) {
    for (const pb::DumpEntry& dump : history) {
      if (dump.state_id() == queue.front() && dump.length() > 0 && !dump.is_unreadable() &&
          (allows_damage || !dump.has_damage()) &&
          next_dump_by_state.emplace(dump.base_state_id(), &dump).second) {
        queue.push_back(dump.base_state_id());
      }
    }
  }
  Chain chain;
  for (const auto* dump = next_dump_by_state[0]; dump;
       dump = next_dump_by_state[dump->state_id()]) {
    chain.push_back(*dump);
  }
  if (chain.empty())
    return make_error(ErrorCode::kNotFound, "a dump of the chain is missing or damaged");
  return chain;
}

std::string format_period(const char* period_format, const pb::DumpEntry& dump) {
  return fmt::format(fmt::runtime(period_format), fmt::localtime(Duration(dump.time_ns()) / 1s));
}

// A backup during the day must not expire that of the night: the nightly run's dump, or else the
// first one on the day of points[last_index].
size_t find_night_index(const History& points, size_t last_index) {
  const std::string day = format_period(kDayFormat, points[last_index]);
  std::optional<size_t> nightly_index;
  size_t index = last_index;
  for (;; --index) {
    if (points[index].is_nightly()) nightly_index = index;
    if (index == 0 || format_period(kDayFormat, points[index - 1]) != day) break;
  }
  return nightly_index.value_or(index);
}

}  // namespace

DumpKey get_dump_key(const pb::DumpEntry& dump) {
  return {dump.pack_id(), dump.offset(), dump.volume_id(), dump.time_ns()};
}

uint64_t compute_state_id(uint64_t volume_id, uint64_t incarnation, const pb::Snapshot& snapshot) {
  return compute_checksum(fmt::format("{} {} {} {}", volume_id, incarnation, snapshot.id(),
                                      snapshot.creation_time_ns()));
}

int64_t choose_dump_time(const History& history, const pb::DumpEntry& dump, int64_t clone_time_ns) {
  int64_t time_ns = clone_time_ns;
  for (const pb::DumpEntry& other : history) {
    if (std::pair(other.incarnation(), other.snapshot_id()) <=
        std::pair(dump.incarnation(), dump.snapshot_id())) {
      time_ns = std::max(time_ns, other.time_ns() + 1);
    }
  }
  return time_ns;
}

Result<Chain> find_intact_chain(const History& history, uint64_t state_id) {
  return find_shortest_chain(history, state_id, /*allows_damage=*/false);
}

Result<Chain> find_chain(const History& history, uint64_t state_id) {
  if (Result<Chain> chain = find_intact_chain(history, state_id)) return chain;
  return find_shortest_chain(history, state_id, /*allows_damage=*/true);
}

History list_restore_points(const History& history) {
  History points;
  std::ranges::unique_copy(history, std::back_inserter(points), {}, &pb::DumpEntry::time_ns);
  return points;
}

History select_retained_points(const History& history, const RetentionPolicy& policy) {
  const History points = list_restore_points(history);
  std::set<size_t> retained_indexes;
  for (const auto& [period_format, count] :
       {std::pair(kDayFormat, std::max<uint64_t>(policy.daily_count, 1)),
        std::pair("{:%G-%V}", policy.weekly_count), std::pair("{:%Y-%m}", policy.monthly_count)}) {
    std::set<std::string> periods;
    for (size_t index = points.size(); index-- > 0 && periods.size() < count;) {
      if (!periods.insert(format_period(period_format, points[index])).second) continue;
      retained_indexes.insert(index);
      if (period_format == kDayFormat && count > 1)
        retained_indexes.insert(find_night_index(points, index));
    }
  }
  History retained;
  for (size_t index = 0; index < points.size(); ++index) {
    const bool precedes_damage = index + 1 < points.size() && points[index + 1].has_damage();
    if (retained_indexes.contains(index) || precedes_damage) retained.push_back(points[index]);
  }
  return retained;
}

}  // namespace cellfs::maintenance
