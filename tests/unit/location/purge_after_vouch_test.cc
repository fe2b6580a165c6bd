// The purge of a volume whose removal precedes a vouch, which may have lost its undelete.
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

class PurgeAfterVouchTest : public DatabaseTest {
 protected:
  PurgeAfterVouchTest() {
    command_.set_rule_version(kRuleVersion);
    create_volume("home");
    undeleted_entry_ = get_entry(1);
    get_value(write<pb::RemoveVolume>("volume_id: 1 retention_s: 60"));
    undeleted_entry_.set_generation(get_entry(1).generation() + 1);
    get_value(write<pb::SkipLostNumbers>(""));
  }

  void register_member(uint32_t rule_version) {
    ASSERT_OK(write<pb::RegisterServer>(
        fmt::format("server {{name: 'member' kind: SERVER_KIND_LOCATION rule_version: {}}}",
                    rule_version),
        make_server("member")));
  }

  void return_entry(const pb::VolumeEntry& entry) {
    ASSERT_OK(write<pb::ReportProgress>(
        fmt::format("copies {{is_cached_entry: true volume {{{}}}}}", entry.ShortDebugString()),
        make_server("a1")));
  }

  bool has_remove_job() const { return get_entry(1).job().kind() == pb::JOB_KIND_REMOVE; }

  pb::VolumeEntry undeleted_entry_;
};

TEST_F(PurgeAfterVouchTest, LostUndeleteReplacesDuePurge) {
  register_member(kRuleVersion);
  advance_time(61s);
  ASSERT_TRUE(has_remove_job());
  return_entry(undeleted_entry_);
  EXPECT_NE(database_.volumes.find_by_name("home"), nullptr);
  EXPECT_TRUE(database_.volumes.get_entries_by_job_id().empty());
}

TEST_F(PurgeAfterVouchTest, EntryFromBeforeTheRemovalDoesNotReplaceDuePurge) {
  undeleted_entry_.set_generation(get_entry(1).generation() - 1);
  advance_time(61s);
  return_entry(undeleted_entry_);
  ASSERT_TRUE(has_remove_job());
  complete_job(1);
  EXPECT_EQ(database_.volumes.find_by_id(1), nullptr);
}

TEST_F(PurgeAfterVouchTest, LostUndeleteDoesNotReplaceRequestedPurge) {
  ASSERT_OK(write<pb::StartJob>("volume_id: 1 kind: JOB_KIND_REMOVE"));
  return_entry(undeleted_entry_);
  EXPECT_TRUE(has_remove_job());
}

TEST_F(PurgeAfterVouchTest, CommandOfRuleVersion3KeepsItsResult) {
  command_.set_rule_version(3);
  advance_time(61s);
  return_entry(undeleted_entry_);
  EXPECT_TRUE(has_remove_job());
}

TEST_F(PurgeAfterVouchTest, MemberOfRuleVersion3SelectsItsRule) {
  register_member(3);
  advance_time(61s);
  return_entry(undeleted_entry_);
  EXPECT_TRUE(has_remove_job());
}

}  // namespace
}  // namespace cellfs::location
