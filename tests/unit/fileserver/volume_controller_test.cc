// Orders of events that the simulation does not reach, or reaches too rarely.
#include "fileserver/controller/volume_controller.h"

#include "fileserver/controller/fill_queue.h"
#include "fileserver/jobs/pull.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

using enum ActionKind;
using Kinds = std::vector<ActionKind>;

class VolumeControllerTest : public testing::Test {
 protected:
  VolumeControllerTest() {
    entry_.set_server("a");
    entry_.set_standby_term(4);
    entry_.mutable_standby()->set_server("b");
  }

  Kinds step(const Event& event = ObservationChanged()) {
    decision_ = controller_.step(event, observation_);
    Kinds kinds;
    for (const Action& action : decision_.actions) kinds.push_back(action.kind);
    return kinds;
  }

  Kinds end_action(ActionSlot slot, PeerReply reply = {}) { return step(ActionEnded{slot, reply}); }
  pb::StandbyChange get_proposed_change() { return decision_.actions.back().proposal.change(); }

  void become_primary() {
    observation_.read_write.emplace();
    observation_.has_fill_lease = observation_.has_fill_permit = true;
    ASSERT_EQ(step(), (Kinds{kRequestFillPermit, kFill}));
    observation_.mirror = MirrorStatus::kCatchingUp;
    observation_.has_lease = true;
    ASSERT_EQ(end_action(ActionSlot::kTransfer), (Kinds{kPair, kReleaseFillPermit}));
    observation_.read_write->paired_term = 4;
    ASSERT_EQ(end_action(ActionSlot::kRole), Kinds{kRegisterPairing});
    ASSERT_EQ(step(PairingRegistered{4}), Kinds{kStartShipping});
    observation_.mirror = MirrorStatus::kInSync;
    ASSERT_EQ(step(), Kinds{kPropose});
    entry_.mutable_standby()->set_is_in_sync(true);
    ASSERT_EQ(end_action(ActionSlot::kRole), Kinds{});
    observation_.now += 1s;
  }

  pb::VolumeEntry entry_;
  Observation observation_{
      .now = TimePoint(1h), .entry = &entry_, .confirmation_time = TimePoint(1s)};
  VolumeController controller_{"a"};
  Decision decision_;
};

TEST_F(VolumeControllerTest, NextStandbyIsFilledBeforeTheSwitch) {
  become_primary();
  entry_.set_next_standby_server("c");
  EXPECT_EQ(step(), (Kinds{kRequestFillPermit, kFillNext}));
  EXPECT_EQ(step(), Kinds{});
  // The planner changes its choice, and the obsolete fill succeeds.
  entry_.set_next_standby_server("d");
  EXPECT_EQ(step(), Kinds{kCancelTransfer});
  EXPECT_EQ(end_action(ActionSlot::kTransfer), Kinds{kFillNext});
  EXPECT_EQ(end_action(ActionSlot::kTransfer), (Kinds{kPropose, kReleaseFillPermit}));
  EXPECT_EQ(decision_.actions[0].proposal.change(), pb::STANDBY_CHANGE_SWITCH);
  EXPECT_EQ(decision_.actions[0].proposal.next_standby_server(), "d");
}

class PlannedCatchUpTest : public VolumeControllerTest {
 protected:
  // Ends while the copy serves alone and fills the new standby.
  void SetUp() override {
    become_primary();
    entry_.set_standby_term(5);
    entry_.set_planned_term(5);
    entry_.mutable_standby()->set_server("c");
    entry_.mutable_standby()->set_is_in_sync(false);
    ASSERT_EQ(step(), (Kinds{kHoldAcknowledgements, kUnpair}));
    observation_.read_write->paired_term = 0;
    observation_.mirror = MirrorStatus::kNone;
    ASSERT_EQ(end_action(ActionSlot::kRole), (Kinds{kRequestFillPermit, kFill}));
  }
};

TEST_F(PlannedCatchUpTest, AcknowledgementsWaitUntilTheStandbyHasEveryCommit) {
  observation_.mirror = MirrorStatus::kCatchingUp;
  EXPECT_EQ(end_action(ActionSlot::kTransfer), (Kinds{kPair, kReleaseFillPermit}));
  observation_.read_write->paired_term = 5;
  EXPECT_EQ(end_action(ActionSlot::kRole), Kinds{kRegisterPairing});
  EXPECT_EQ(step(PairingRegistered{5}), Kinds{kStartShipping});
  observation_.mirror = MirrorStatus::kInSync;
  EXPECT_EQ(step(), (Kinds{kPropose, kReleaseAcknowledgements}));
}

TEST_F(PlannedCatchUpTest, SlowStandbyDelaysAcknowledgementsOnlyOnce) {
  EXPECT_EQ(decision_.wake_time, observation_.now + kPlannedCatchUpTimeout);
  observation_.now = decision_.wake_time;
  EXPECT_EQ(step(), Kinds{kReleaseAcknowledgements});
  observation_.mirror = MirrorStatus::kFailed;
  EXPECT_EQ(end_action(ActionSlot::kTransfer), (Kinds{kUnpair, kReleaseFillPermit}));
}

TEST_F(PlannedCatchUpTest, NothingWaitsForAStandbyThatStops) {
  observation_.is_peer_stopping = true;
  EXPECT_EQ(step(), (Kinds{kCancelTransfer, kReleaseAcknowledgements}));
}

TEST_F(VolumeControllerTest, EvictionWaitsForNoTransferOrJob) {
  become_primary();
  entry_.set_next_standby_server("c");
  observation_.job_step = Step::kRelease;
  EXPECT_EQ(step(), (Kinds{kRequestFillPermit, kFillNext, kRunStep}));
  observation_.mirror = MirrorStatus::kFailed;
  EXPECT_EQ(step(), (Kinds{kPropose, kCancelTransfer}));
  EXPECT_EQ(decision_.actions[0].proposal.change(), pb::STANDBY_CHANGE_EVICT);
}

TEST_F(VolumeControllerTest, StandbyOnAStoppingServerIsEvictedAndNotFilled) {
  become_primary();
  observation_.is_peer_stopping = true;
  EXPECT_EQ(step(), Kinds{kPropose});
  EXPECT_EQ(get_proposed_change(), pb::STANDBY_CHANGE_EVICT);
  entry_.set_standby_term(5);
  entry_.mutable_standby()->set_is_in_sync(false);
  EXPECT_EQ(end_action(ActionSlot::kRole), Kinds{kUnpair});
  observation_.read_write->paired_term = 0;
  observation_.mirror = MirrorStatus::kNone;
  EXPECT_EQ(end_action(ActionSlot::kRole), Kinds{});
  observation_.is_peer_stopping = false;
  EXPECT_EQ(step(), (Kinds{kRequestFillPermit, kFill}));
}

TEST_F(VolumeControllerTest, PromotedDiskThatWasRolledBackToAnEarlierPrimaryGoesOffline) {
  entry_.set_promoted_term(2);
  observation_.read_write = {.paired_term = 1};
  EXPECT_EQ(step(), Kinds{kMarkRolledBack});
  observation_.read_write = {.paired_term = 3};
  EXPECT_EQ(end_action(ActionSlot::kRole), Kinds{kComparePositions});
  EXPECT_EQ(end_action(ActionSlot::kRole, {.sync_state = SyncState::kCurrent}), Kinds{kUnpair});
}

TEST_F(VolumeControllerTest, StandbyOnAFullDiskWaitsUntilThePrimaryIsLost) {
  entry_.set_server("b");
  entry_.mutable_standby()->set_server("a");
  entry_.mutable_standby()->set_is_in_sync(true);
  observation_.standby = {.paired_term = 4, .is_disk_full = true};
  observation_.is_proven_by_runtime_directory = true;
  observation_.silence_time = observation_.now;
  EXPECT_EQ(step(), Kinds{});
  EXPECT_EQ(decision_.wake_time, observation_.now + kServerLossTimeout);
  observation_.now = decision_.wake_time;
  EXPECT_EQ(step(), Kinds{kRequestEntries});
  observation_.confirmation_time = observation_.now;
  EXPECT_EQ(step(), (Kinds{kRevokeLease, kPropose}));
  EXPECT_EQ(get_proposed_change(), pb::STANDBY_CHANGE_PROMOTE);
}

TEST_F(VolumeControllerTest, DeletionWaitsForEntriesThatAreNewerThanTheLastTransfer) {
  observation_.job_step = Step::kDropIncoming;
  EXPECT_EQ(step(), Kinds{kRequestEntries});
  observation_.confirmation_time = observation_.now;
  observation_.now += 1ms;
  ++observation_.transfer_count;
  EXPECT_EQ(step(), Kinds{kRequestEntries});
  observation_.confirmation_time = observation_.now;
  EXPECT_EQ(step(), Kinds{kRunStep});
}

TEST_F(VolumeControllerTest, RepeatedStepWaitsForItsDelayOrAnotherEntry) {
  observation_.replica_step = Step::kCatchUp;
  EXPECT_EQ(step(), Kinds{kRunStep});
  EXPECT_EQ(end_action(ActionSlot::kReplica), Kinds{});
  observation_.now = decision_.wake_time;
  EXPECT_EQ(step(), Kinds{kRunStep});
  EXPECT_EQ(end_action(ActionSlot::kReplica), Kinds{});
  entry_.set_generation(1);
  EXPECT_EQ(step(), Kinds{kRunStep});
}

TEST(FillQueue, BusiestVolumeIsNextAndShortFillsPassLongOnes) {
  std::vector<VolumeId> granted;
  FillQueue queue([&](VolumeId id) { granted.push_back(id); });
  for (uint64_t id = 1; id <= 1000; ++id)
    queue.request_permit(VolumeId{id}, FillClass::kRebuild, id % 2 ? "a" : "b", id == 500 ? 2 : 1);
  granted.clear();
  queue.request_permit(VolumeId{1001}, FillClass::kShort, "a", 0);
  queue.release_permit(VolumeId{1000});
  queue.release_permit(VolumeId{1});
  EXPECT_EQ(granted, (std::vector{VolumeId{1001}, VolumeId{500}}));
}

TEST(FillQueue, SlowTargetDoesNotBlockTheShortFillsToAnother) {
  std::vector<VolumeId> granted;
  FillQueue queue([&](VolumeId id) { granted.push_back(id); });
  const auto is_slow = [](VolumeId id) { return std::to_underlying(id) % 2 == 0; };
  for (uint64_t id = 1; id <= 2000; ++id)
    queue.request_permit(VolumeId{id}, FillClass::kShort, is_slow(VolumeId{id}) ? "a" : "b", 1);
  int finished_count = 0;
  while (!granted.empty()) {
    for (const VolumeId id : std::exchange(granted, {})) {
      if (is_slow(id)) continue;
      queue.release_permit(id);
      ++finished_count;
    }
  }
  EXPECT_EQ(finished_count, 1000);
}

TEST(TransferKind, OnlyAPlannedCatchUpPassesOtherTransfers) {
  const auto entry = std::make_shared<pb::VolumeEntry>();
  entry->mutable_standby()->set_server("b");
  entry->set_standby_term(7);
  LocalVolume local;
  local.entry = entry;
  EXPECT_EQ(choose_transfer_kind(local, "b"), WorkKind::kTransfer);
  entry->set_planned_term(7);
  EXPECT_EQ(choose_transfer_kind(local, "b"), WorkKind::kFill);
  EXPECT_EQ(choose_transfer_kind(local, "c"), WorkKind::kTransfer);
  entry->mutable_standby()->set_is_in_sync(true);
  EXPECT_EQ(choose_transfer_kind(local, "b"), WorkKind::kTransfer);
}

TEST(StandbyTakeover, AnsweredProbeDelaysTheSilenceButNotTheLeaseExpiry) {
  const TimePoint start{1h};
  LeaseGrantor grantor(start);
  EXPECT_FALSE(grantor.needs_probe(start + 200ms));
  EXPECT_TRUE(grantor.needs_probe(start + kStandbyLeaseDuration / 2));
  grantor.record_probe(start + 1s);
  EXPECT_EQ(grantor.get_silence_time(), start + 1s + kStandbyLeaseDuration);
  EXPECT_EQ(grantor.get_expiry(), start + kStandbyLeaseDuration);
}

}  // namespace
}  // namespace cellfs::fileserver
