#include "location/database/operations.h"
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

class StandbyPlacementTest : public DatabaseTest {
 protected:
  StandbyPlacementTest() {
    command_.set_rule_version(kPlannerRuleVersion - 1);  // As in a log of 0.5.0.
    create_volume("home");
    get_value(write<pb::SetStandby>("volume_id: 1 server: 'b1'"));
  }

  std::string replace_standby(const std::string& fields) {
    get_value(write<pb::ProposeStandbyChanges>(
        fmt::format(
            "proposals {{volume_id: 1 expected_term: {} change: STANDBY_CHANGE_REPLACE {}}}",
            get_entry(1).standby_term(), fields),
        make_server("a1")));
    return get_entry(1).standby().server();
  }
};

TEST_F(StandbyPlacementTest, ReplacementTriesEveryServerBeforeOneThatHasFailed) {
  EXPECT_EQ(replace_standby("failed_servers: ['b1']"), "c1");
  EXPECT_EQ(replace_standby("failed_servers: ['b1', 'c1']"), "a2");
  EXPECT_EQ(replace_standby("failed_servers: ['b1', 'c1', 'a2']"), "b1");
}

TEST_F(StandbyPlacementTest, ReplacementNeedsAServerWithSpace) {
  EXPECT_EQ(replace_standby("required_bytes: 950"), "b1");
  EXPECT_EQ(replace_standby("required_bytes: 850"), "c1");
}

}  // namespace
}  // namespace cellfs::location
