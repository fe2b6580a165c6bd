#include "base/nightly_config.h"

#include "base/units.h"
#include "support/testing.h"

namespace cellfs {
namespace {

TEST(NightlyScheduleTest, RunsOnceEachNightOfAYearWithDaylightSaving) {
  setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3", 1);
  tzset();
  // 02:30 is skipped in March and occurs twice in October.
  for (const std::chrono::minutes time_of_day : {150min, 180min}) {
    const int64_t start_ns = get_value(parse_time_limit("2026-12-31 12:00"));
    std::string last_night = "2026-12-31";
    int run_count = 0;
    for (Duration elapsed{}; elapsed < 365 * 24h; elapsed += 10min) {
      if (!is_night_due(time_of_day, last_night, start_ns + elapsed.count())) continue;
      last_night = get_due_night(time_of_day, start_ns + elapsed.count());
      ++run_count;
    }
    EXPECT_EQ(run_count, 365);
    EXPECT_EQ(last_night, "2027-12-31");
  }
}

TEST(NightlyScheduleTest, CatchesUpAfterDowntimeAndAfterAWrongClock) {
  const int64_t noon_ns = get_value(parse_time_limit("2027-05-05 12:00"));
  EXPECT_TRUE(is_night_due(3h, "2027-05-03", noon_ns));
  EXPECT_TRUE(is_night_due(3h, "2037-01-01", noon_ns));
  EXPECT_FALSE(is_night_due(3h, "2027-05-05", noon_ns));
}

}  // namespace
}  // namespace cellfs
