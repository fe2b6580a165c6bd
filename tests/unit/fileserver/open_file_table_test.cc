#include "fileserver/calls/open_file_table.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr Duration kLease = 5s;
constexpr Duration kHold = HoldTable::kHoldDuration;
constexpr VolumeId kVolume{1};
constexpr ObjectKey kFile{kVolume, InodeId{2}};
constexpr uint64_t kFileBytes = 100;

class OpenFileTableTest : public ::testing::Test {
 protected:
  std::shared_ptr<Session> add_session(uint64_t id) {
    auto session = std::make_shared<Session>(SessionKey{SessionId{id}}, id, kLease, now_);
    session->begin_call(kVolume, now_);
    table_.add_session(kVolume, session);
    return session;
  }

  void remove_file(ObjectKey file = kFile) {
    ASSERT_FALSE(table_.begin_deletion(file, now_));
    table_.add_orphan(file, kFileBytes);
    table_.schedule_query(file, now_);
  }

  std::vector<OpenFileTable::Query> advance_time(Duration duration) {
    return table_.advance_time(now_ += duration);
  }

  void answer_query(const OpenFileTable::Query& query, bool is_open) {
    pb::RenewHolds::Request report;
    report.set_answered_sequence(query.request.sequence());
    if (is_open) *report.mutable_open_orphans() = query.request.inodes();
    table_.apply_report(kVolume, query.session->get_key(), report, now_);
    advance_time(0s);
  }

  std::vector<InodeId> list_closed_orphans() { return table_.list_closed_orphans(now_)[kVolume]; }

  TimePoint now_{1h};
  OpenFileTable table_{1000};
};

TEST_F(OpenFileTableTest, AnOrphanStaysUntilEverySessionHasAnswered) {
  add_session(1);
  add_session(2);
  remove_file();
  EXPECT_THAT(advance_time(OpenFileTable::kQueryDelay - 1ms), IsEmpty());
  const auto queries = advance_time(1ms);
  ASSERT_THAT(queries, SizeIs(2));
  remove_file({kVolume, InodeId{3}});
  answer_query(queries[0], false);
  EXPECT_THAT(list_closed_orphans(), IsEmpty());
  answer_query(queries[1], false);
  EXPECT_THAT(list_closed_orphans(), ElementsAre(kFile.inode));
}

TEST_F(OpenFileTableTest, AnOrphanCountsAgainstTheQuotaUntilItsLastHoldEnds) {
  add_session(1);
  add_session(2);
  remove_file();
  EXPECT_EQ(table_.get_unheld_usage(kVolume).byte_count, kFileBytes);
  for (const auto& query : advance_time(1s)) {
    advance_time(1s);
    answer_query(query, true);
  }
  advance_time(kHold - 1s);
  EXPECT_THAT(list_closed_orphans(), IsEmpty());
  EXPECT_EQ(table_.get_unheld_usage(kVolume).byte_count, 0);
  advance_time(1s);
  EXPECT_EQ(table_.get_unheld_usage(kVolume).byte_count, kFileBytes);
  table_.forget_absent_holders(kVolume);
  EXPECT_THAT(list_closed_orphans(), ElementsAre(kFile.inode));
  table_.forget_orphans(kVolume, list_closed_orphans());
  EXPECT_EQ(table_.get_unheld_usage(kVolume).file_count, 0);
}

TEST_F(OpenFileTableTest, AnAbsentHolderKeepsItsOrphanUntilItsSessionEnds) {
  const auto session = add_session(1);
  remove_file();
  answer_query(advance_time(1s).at(0), true);
  advance_time(12h);
  EXPECT_THAT(list_closed_orphans(), IsEmpty());
  session->end_if_expired(now_);
  advance_time(1s);
  EXPECT_THAT(list_closed_orphans(), ElementsAre(kFile.inode));
}

TEST_F(OpenFileTableTest, AnAbsentHolderKeepsItsOrphanAfterItsInvalidationsOverflow) {
  const auto session = add_session(1);
  remove_file();
  answer_query(advance_time(1s).at(0), true);
  advance_time(kLease);
  for (size_t count = 0; count <= Session::kMaxUnconfirmedCount; ++count) {
    session->issue_invalidation({}, 0, now_);
  }
  ASSERT_TRUE(session->is_ended());
  advance_time(12h);
  EXPECT_THAT(list_closed_orphans(), IsEmpty());
  advance_time(12h);
  EXPECT_THAT(list_closed_orphans(), ElementsAre(kFile.inode));
}

TEST_F(OpenFileTableTest, ASessionWithoutAValidAnswerIsAskedAgainForOneHold) {
  const auto session = add_session(1);
  remove_file();
  for (Duration elapsed = 1s; elapsed < kHold; elapsed += 1s) {
    session->begin_call(kVolume, now_);
    OpenFileTable::Query query = advance_time(1s).at(0);
    query.request.set_sequence(query.request.sequence() + 1);
    answer_query(query, false);
    ASSERT_THAT(list_closed_orphans(), IsEmpty());
  }
  advance_time(1s);
  EXPECT_THAT(list_closed_orphans(), ElementsAre(kFile.inode));
}

TEST_F(OpenFileTableTest, ASessionThatReturnsInTheGracePeriodIsAsked) {
  table_.start_grace_period(kVolume, now_);
  remove_file();
  advance_time(kHold - 2s);
  add_session(1);
  answer_query(advance_time(1s).at(0), true);
  advance_time(2s);
  EXPECT_THAT(list_closed_orphans(), IsEmpty());
}

TEST_F(OpenFileTableTest, TheGracePeriodKeepsOnlyOlderFiles) {
  constexpr ObjectKey kNewFile{kVolume, InodeId{3}};
  table_.record_creation(kFile);
  table_.start_grace_period(kVolume, now_);
  table_.record_creation(kNewFile);
  EXPECT_FALSE(table_.may_be_open(kNewFile, now_));
  add_session(1);
  remove_file();
  remove_file(kNewFile);
  answer_query(advance_time(1s).at(0), false);
  EXPECT_THAT(list_closed_orphans(), ElementsAre(kNewFile.inode));
}

TEST_F(OpenFileTableTest, AStoredOrphanCountsAsAdoptedUntilItIsHeld) {
  add_session(1);
  table_.adopt_orphan(kFile, kFileBytes, now_);
  EXPECT_EQ(table_.get_unheld_usage(kVolume).adopted_byte_count, kFileBytes);
  answer_query(advance_time(1s).at(0), true);
  advance_time(kHold);
  EXPECT_EQ(table_.get_unheld_usage(kVolume).byte_count, kFileBytes);
  EXPECT_EQ(table_.get_unheld_usage(kVolume).adopted_byte_count, 0);
}

TEST_F(OpenFileTableTest, AFileIsDeletedAtOnceIfAllSessionsHaveLeft) {
  add_session(1);
  advance_time(kLease + kHold - 1ms);
  add_session(2)->surrender_lease();
  EXPECT_FALSE(table_.begin_deletion(kFile, now_));
  advance_time(1ms);
  ASSERT_TRUE(table_.begin_deletion(kFile, now_));
  EXPECT_TRUE(table_.is_being_deleted(kFile));
  table_.end_deletion(kFile);
  EXPECT_FALSE(table_.is_being_deleted(kFile));
}

}  // namespace
}  // namespace cellfs::fileserver
