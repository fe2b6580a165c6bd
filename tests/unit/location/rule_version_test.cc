// Members of different releases apply each command under the same rules, or not at all.
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

TEST_F(DatabaseTest, CommandOfALaterRuleVersionChangesNothing) {
  pb::Command command;
  command.set_time_ns(time_.count());
  command.set_rule_version(kRuleVersion + 1);
  pb::LogEntry entry;
  entry.set_command(command.SerializeAsString());
  const auto snapshot = encode_snapshot(database_);
  const Result<> result = apply_entry(database_, entry);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_TRUE(encode_snapshot(database_) == snapshot);
}

TEST_F(DatabaseTest, NewCommandsHaveTheVersionOfTheOldestSupportedMember) {
  const auto choose_with_member = [&](uint32_t rule_version) {
    get_value(write<pb::RegisterServer>(
        fmt::format("server {{name: 'member' kind: SERVER_KIND_LOCATION rule_version: {}}}",
                    rule_version),
        make_server("member")));
    return choose_rule_version(database_);
  };
  EXPECT_EQ(choose_with_member(0), kMinMemberRuleVersion);
  EXPECT_EQ(choose_with_member(4), 4U);
  EXPECT_EQ(choose_with_member(kRuleVersion + 1), kRuleVersion);
}

}  // namespace
}  // namespace cellfs::location
