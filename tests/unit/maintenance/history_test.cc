#include "maintenance/history.h"

#include "base/units.h"
#include "support/testing.h"

namespace cellfs::maintenance {
namespace {

using ::testing::ElementsAre;

// The dump of state `day`, at noon on that day of 2027.
pb::DumpEntry make_dump(uint64_t base_state_id, uint64_t day) {
  pb::DumpEntry dump;
  dump.set_base_state_id(base_state_id);
  dump.set_state_id(day);
  dump.set_snapshot_id(day);
  dump.set_time_ns(get_value(parse_time_limit("2026-12-31 12:00")) + Duration(day * 24h).count());
  dump.set_length(1);
  return dump;
}

History make_daily_history(uint64_t day_count) {
  History history;
  for (uint64_t day = 1; day <= day_count; ++day) history.push_back(make_dump(day - 1, day));
  return history;
}

std::vector<uint64_t> list_states(const History& dumps) {
  std::vector<uint64_t> states(dumps.size());
  std::ranges::transform(dumps, states.begin(), &pb::DumpEntry::state_id);
  return states;
}

TEST(HistoryTest, FindsTheShortestChain) {
  History history = make_daily_history(5);
  history.push_back(make_dump(1, 4));
  EXPECT_THAT(list_states(get_value(find_chain(history, 5))), ElementsAre(1, 4, 5));
  history.erase(history.begin());
  EXPECT_EQ(get_error_code(find_chain(history, 5)), ErrorCode::kNotFound);
}

TEST(HistoryTest, RetainsTheLastPointOfEachDayWeekAndMonth) {
  // Day 100 is Saturday, 10 April. Days 94 and 87 are Sundays; 90 and 59 end their months.
  EXPECT_THAT(list_states(select_retained_points(make_daily_history(100), {2, 3, 3})),
              ElementsAre(59, 87, 90, 94, 99, 100));
}

TEST(HistoryTest, LaterDumpsOfADayDoNotExpireTheNightlyOne) {
  History history = make_daily_history(4);
  for (pb::DumpEntry& dump : history) dump.set_time_ns(make_dump(0, 1).time_ns() + dump.state_id());
  EXPECT_THAT(list_states(select_retained_points(history, {})), ElementsAre(1, 4));
  history[1].set_is_nightly(true);
  EXPECT_THAT(list_states(select_retained_points(history, {})), ElementsAre(2, 4));
  EXPECT_THAT(list_states(select_retained_points(history, {1, 0, 0})), ElementsAre(4));
}

TEST(HistoryTest, RetainsTheLastPointBeforeDamage) {
  History history = make_daily_history(10);
  history[4].set_has_damage(true);
  const History retained = select_retained_points(history, {1, 0, 0});
  EXPECT_THAT(list_states(retained), ElementsAre(4, 5, 10));
  EXPECT_THAT(list_states(select_retained_points(retained, {1, 0, 0})), ElementsAre(4, 5, 10));
}

TEST(HistoryTest, LastingDamageRetainsPointsOnlyWhereItGrows) {
  History history = make_daily_history(10);
  for (size_t index = 2; index < history.size(); ++index) {
    history[index].set_has_damage(true);
    history[index].set_damaged_bytes(index < 6 ? 100 : 200);
  }
  EXPECT_THAT(list_states(select_retained_points(history, {1, 0, 0})), ElementsAre(2, 3, 6, 7, 10));
}

TEST(HistoryTest, ClockSetBackDoesNotReorderDumps) {
  pb::DumpEntry earlier = make_dump(2, 3);
  pb::DumpEntry later = make_dump(3, 4);
  later.set_time_ns(0);
  later.set_run_number(2);
  // Release 0.1.0, an earlier run and an overlapping run.
  for (const uint64_t run_number : {0, 1, 2}) {
    earlier.set_run_number(run_number);
    EXPECT_TRUE(is_older(earlier, later));
    EXPECT_FALSE(is_older(later, earlier));
  }
}

TEST(HistoryTest, DumpWithAWrongTimeHidesNoOtherDate) {
  for (const int64_t wrong_time_ns : {int64_t{0}, make_dump(0, 1000).time_ns()}) {
    History history = make_daily_history(5);
    history[2].set_time_ns(wrong_time_ns);
    for (const size_t index : {0, 3, 4})
      EXPECT_EQ(find_dump_as_of(history, history[index].time_ns()), &history[index]);
    EXPECT_EQ(find_dump_as_of(history, INT64_MAX), &history.back());
  }
}

}  // namespace
}  // namespace cellfs::maintenance
