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

uint64_t get_damage_size(const pb::DumpEntry* dump) {
  return std::max<uint64_t>(dump->damaged_bytes(), dump->has_damage());
}

// Damage can appear in one file as it ends in another, so the size alone does not tell. After a
// repair of the structure, a dump can lack files although it has no damaged range.
bool may_have_new_damage(const pb::DumpEntry& dump, const pb::DumpEntry& previous) {
  return get_damage_size(&dump) > get_damage_size(&previous) ||
         (dump.has_damage() && dump.damage_checksum() != previous.damage_checksum()) ||
         (dump.repair_id() != 0 && dump.repair_id() != previous.repair_id());
}

Result<Chain> find_shortest_chain(const History& history, uint64_t state_id, bool allows_damage) {
  std::vector<const pb::DumpEntry*> candidates;
  for (const pb::DumpEntry& dump : history) {
    if (dump.length() > 0 && !dump.is_unreadable() && (allows_damage || !dump.has_damage()))
      candidates.push_back(&dump);
  }
  // The least damaged first, then the newest: a state is dumped again only to replace a dump.
  std::ranges::sort(candidates, {}, [&](const pb::DumpEntry* dump) {
    return std::pair(get_damage_size(dump), &history.back() - dump);
  });
  // Breadth-first search from `state_id` back to the empty state 0.
  std::map<uint64_t, const pb::DumpEntry*> next_dump_by_state = {{state_id, nullptr}};
  for (std::deque queue = {state_id}; !queue.empty() && queue.front() != 0; queue.pop_front()) {
    for (const pb::DumpEntry* dump : candidates) {
      if (dump->state_id() == queue.front() &&
          next_dump_by_state.emplace(dump->base_state_id(), dump).second) {
        queue.push_back(dump->base_state_id());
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

bool is_older(const pb::DumpEntry& left, const pb::DumpEntry& right) {
  if (left.run_number() == 0 && right.run_number() == 0) return left.time_ns() < right.time_ns();
  // A run that began first can reach a volume last. Neither sign alone shows that: clocks can be
  // wrong, and a disk that is rolled back uses its snapshot IDs again.
  const auto precedes = [](const pb::DumpEntry& first, const pb::DumpEntry& second) {
    return first.volume_id() == second.volume_id() && first.time_ns() < second.time_ns() &&
           std::pair(first.incarnation(), first.snapshot_id()) <
               std::pair(second.incarnation(), second.snapshot_id());
  };
  if (precedes(left, right) || precedes(right, left)) return precedes(left, right);
  // Runs that overlap can share a number.
  const auto get_order = [](const pb::DumpEntry& dump) {
    return std::tuple(dump.run_number(), dump.incarnation(), dump.snapshot_id(), dump.generation(),
                      dump.time_ns());
  };
  return get_order(left) < get_order(right);
}

// Starts at the closest time, so that a dump whose clock was far behind hides no earlier dump.
const pb::DumpEntry* find_dump_as_of(const History& history, int64_t time_ns) {
  const auto is_later = [&](const pb::DumpEntry& dump) { return dump.time_ns() > time_ns; };
  const auto closest = std::ranges::max_element(history, {}, [&](const pb::DumpEntry& dump) {
    return is_later(dump) ? INT64_MIN : dump.time_ns();
  });
  if (closest == history.end() || is_later(*closest)) return nullptr;
  return &*std::prev(std::find_if(closest, history.end(), is_later));
}

Result<Chain> find_intact_chain(const History& history, uint64_t state_id) {
  return find_shortest_chain(history, state_id, /*allows_damage=*/false);
}

Result<Chain> find_chain(const History& history, uint64_t state_id) {
  if (Result<Chain> chain = find_intact_chain(history, state_id)) return chain;
  return find_shortest_chain(history, state_id, /*allows_damage=*/true);
}

Result<Chain> find_any_chain(History history, uint64_t state_id) {
  if (Result<Chain> chain = find_chain(history, state_id)) return chain;
  for (pb::DumpEntry& dump : history) dump.clear_is_unreadable();
  return find_chain(history, state_id);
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
    std::string later_period;
    for (size_t index = points.size(); index-- > 0 && periods.size() < count;) {
      // After a wrong clock, a period can end more than once.
      const std::string period = format_period(period_format, points[index]);
      if (std::exchange(later_period, period) == period) continue;
      periods.insert(period);
      retained_indexes.insert(index);
      if (period_format == kDayFormat && count > 1)
        retained_indexes.insert(find_night_index(points, index));
    }
  }
  // The damaged point stays too, because it tells the next pruning to keep its predecessor.
  for (size_t index = 1; index < points.size(); ++index) {
    if (may_have_new_damage(points[index], points[index - 1]))
      retained_indexes.insert({index - 1, index});
  }
  History retained;
  for (const size_t index : retained_indexes) retained.push_back(points[index]);
  return retained;
}

}  // namespace cellfs::maintenance
