// Scripted schedules. LibraftDefect has one for each defect that libraft fixed after version 0.15.
#include "simulation/raft/simulated_group.h"
#include "support/testing.h"

namespace cellfs::raft {
namespace {

// Five members and one spare machine. Only the member that a test elects runs its timer. A leader
// sends one entry at a time.
class Scenario : public testing::Test {
 protected:
  Scenario() { elect("a"); }

  // Returns as soon as `name` leads.
  void start_leading(const std::string& name) {
    for (const std::string& other : group_.get_names()) {
      group_.get_machine(other).is_timer_stopped = other != name;
    }
    ASSERT_TRUE(group_.run_until([&] { return group_.find_leader() == name; }));
  }

  void elect(const std::string& name) {
    start_leading(name);
    group_.run_for(300ms);
  }

  void start_all_timers() {
    for (const std::string& name : group_.get_names()) {
      group_.get_machine(name).is_timer_stopped = false;
    }
  }

  // The members in `side` reach only each other.
  void partition(const std::string& side) {
    group_.drops_message = [side](const pb::RaftMessage& message) {
      return side.contains(message.from()) != side.contains(message.to());
    };
  }

  Position propose(const std::string& name, Duration wait = 300ms) {
    const Position position = get_value(group_.propose(name, std::to_string(++command_count_)));
    group_.run_for(wait);
    return position;
  }

  void restart(const std::string& name, DiskState disk_state = DiskState::kCurrent) {
    group_.crash(name);
    Machine& machine = group_.get_machine(name);
    machine.disk_state = disk_state;
    if (disk_state == DiskState::kStale) machine.disk = {};
    group_.start(name);
  }

  void set_disks_stuck(std::string_view names, bool is_stuck) {
    for (const char name : names) group_.get_machine({name}).is_disk_stuck = is_stuck;
  }

  Result<Position> add_spare_member() {
    pb::RaftMember member;
    member.set_name("f");
    return get_node("a").propose_addition(member, "", group_.get_time());
  }

  Node& get_node(const std::string& name) { return group_.get_node(name); }
  const Log& get_log(const std::string& name) { return get_node(name).get_log(); }

  SimulatedGroup group_{5, 6, 1, {.max_append_bytes = 1}};
  int command_count_ = 0;
};

using LibraftDefect = Scenario;

TEST_F(LibraftDefect, EntryOfEarlierTermIsNotCommittedByCountingReplicas) {
  partition("ab");
  const Position earlier = propose("a");
  restart("a");
  group_.drops_message = [&](const pb::RaftMessage& message) {
    const auto& entries = message.append().entries();
    return !entries.empty() && entries.rbegin()->term() > earlier.term;
  };
  elect("a");
  for (const char* name : {"b", "c", "d", "e"}) ASSERT_EQ(get_log(name).get_last(), earlier);
  EXPECT_LT(get_node("a").get_commit_index(), earlier.index);
}

TEST_F(LibraftDefect, NewLeaderCommitsEarlierEntriesWithoutAProposal) {
  partition("ab");
  const Position earlier = propose("a");
  group_.crash("a");
  partition("");
  elect("b");
  EXPECT_TRUE(group_.is_committed(earlier));
}

TEST_F(LibraftDefect, UncommittedConfigurationRollsBackAfterCompactionAndRestart) {
  group_.conditions.snapshot_interval = 1;
  propose("a");
  partition("a");
  ASSERT_OK(add_spare_member());
  group_.run_for(100ms);
  restart("a");
  ASSERT_EQ(get_log("a").get_configuration().members_size(), 6);
  group_.conditions.snapshot_interval = UINT64_MAX;
  elect("b");
  partition("");
  group_.run_for(1s);
  EXPECT_EQ(get_log("a").get_configuration().members_size(), 5);
}

TEST_F(LibraftDefect, WriteThatEndsInALaterTermConfirmsNothingOfThatTerm) {
  set_disks_stuck("b", true);
  partition("ab");
  const Position replaced = propose("a");
  group_.crash("a");
  start_leading("c");
  ASSERT_EQ(get_log("c").get_last_index(), replaced.index);
  group_.crash("e");
  bool is_confirmed = false;
  group_.drops_message = [&](const pb::RaftMessage& message) {
    if (message.from() == "b" && message.append_reply().durable_index() >= replaced.index) {
      EXPECT_EQ(group_.get_machine("b").disk.log.entries().rbegin()->term(), message.term());
      EXPECT_GT(message.term(), replaced.term);
      is_confirmed = true;
    }
    return false;
  };
  ASSERT_TRUE(group_.run_until([&] { return get_node("b").get_leader() == "c"; }));
  set_disks_stuck("b", false);
  EXPECT_TRUE(group_.run_until([&] { return is_confirmed; }));
}

TEST_F(LibraftDefect, CommitIndexNeverPassesTheStoredEntries) {
  set_disks_stuck("abc", true);
  const Position position = propose("a");
  EXPECT_FALSE(group_.is_committed(position));
  set_disks_stuck("c", false);
  ASSERT_TRUE(group_.run_until([&] { return get_node("b").get_commit_index() == position.index; }));
  for (const char* name : {"a", "b"}) {
    restart(name);
    EXPECT_LT(get_log(name).get_last_index(), position.index);
    EXPECT_LE(get_node(name).get_commit_index(), get_log(name).get_last_index());
  }
}

TEST_F(LibraftDefect, ElectionWaitsForTheDisksOfTheCandidateAndTheVoters) {
  group_.crash("a");
  group_.get_machine("b").is_timer_stopped = false;
  ASSERT_TRUE(group_.run_until([&] { return get_node("b").get_role() == Role::kCandidate; }));
  for (const char* stuck_names : {"b", "cde"}) {
    set_disks_stuck(stuck_names, true);
    EXPECT_FALSE(group_.run_until([&] { return !group_.find_leader().empty(); }, 3s));
    set_disks_stuck(stuck_names, false);
  }
  elect("b");
}

TEST_F(LibraftDefect, RepeatedAppendDoesNotConfirmAnEntryWhoseWriteFailed) {
  group_.conditions.duplicate_probability = 0.5;
  set_disks_stuck("b", true);
  partition("abc");
  const Position position = propose("a");
  ASSERT_TRUE(get_log("b").contains(position));
  EXPECT_FALSE(group_.is_committed(position));
  restart("b");
  EXPECT_FALSE(get_log("b").contains(position));
  EXPECT_TRUE(group_.run_until([&] { return group_.is_committed(position); }));
}

TEST_F(Scenario, ReturningMemberDoesNotDeposeTheLeader) {
  start_all_timers();
  const uint64_t term = get_node("a").get_term();
  group_.drops_message = [](const auto& message) {
    return message.from() == "a" && message.to() == "b";
  };
  group_.run_for(10s);
  partition("");
  group_.run_for(1s);
  EXPECT_EQ(get_node("b").get_leader(), "a");
  EXPECT_EQ(get_node("b").get_term(), term);
}

TEST_F(Scenario, LeaderThatReceivesNothingIsReplaced) {
  start_all_timers();
  group_.drops_message = [](const auto& message) { return message.to() == "a"; };
  EXPECT_TRUE(group_.run_until([&] { return group_.find_leader() > "a"; }, 2s));
}

TEST_F(Scenario, LeaderWithAStuckDiskCommitsAndIsReplaced) {
  start_all_timers();
  set_disks_stuck("a", true);
  EXPECT_TRUE(group_.is_committed(propose("a")));
  EXPECT_TRUE(group_.run_until([&] { return group_.find_leader() > "a"; }, 7s));
}

TEST_F(Scenario, ElectionEndsOnDisksSlowerThanItsTimeout) {
  start_all_timers();
  group_.conditions.max_write_delay = 3s;
  group_.crash("a");
  const uint64_t index = group_.get_committed_index();
  EXPECT_TRUE(group_.run_until([&] { return group_.get_committed_index() > index; }));
}

TEST_F(Scenario, EmptiedMemberDoesNotElectALogWithoutACommittedEntry) {
  partition("abc");
  const Position position = propose("a");
  ASSERT_TRUE(group_.is_committed(position));
  partition("ab");
  restart("c", DiskState::kStale);
  start_all_timers();
  group_.run_for(10s);
  EXPECT_EQ(group_.find_leader(), "");
  partition("a");
  group_.run_for(3s);
  EXPECT_EQ(get_node("c").get_disk_state(), DiskState::kCurrent);
  EXPECT_TRUE(get_log("c").contains(position));
}

TEST_F(Scenario, TwoEmptiedMembersDoNotConfirmEachOther) {
  partition("abc");
  const Position position = propose("a");
  partition("a");
  for (const char* name : {"b", "c"}) restart(name, DiskState::kStale);
  start_all_timers();
  group_.run_for(10s);
  EXPECT_EQ(group_.find_leader(), "");
  partition("");
  group_.run_for(3s);
  for (const char* name : {"b", "c", "d", "e"}) EXPECT_TRUE(get_log(name).contains(position));
}

// Without the fence term, a commits the entry with the lost confirmation of c and a new one of b.
// Then c, d and e form a majority that lacks it.
TEST_F(Scenario, ConfirmationFromALostDiskCommitsNothing) {
  group_.get_machine("a").is_timer_stopped = true;
  partition("ac");
  const Position position = propose("a");
  partition("a");
  restart("c", DiskState::kStale);
  group_.run_for(300ms);
  partition("ab");
  group_.run_for(1s);
  EXPECT_FALSE(group_.is_committed(position));
}

TEST_F(Scenario, RebootOfAFollowerInterruptsCommitsBriefly) {
  start_all_timers();
  const uint64_t term = get_node("a").get_term();
  restart("e", DiskState::kUnproven);
  ASSERT_TRUE(group_.run_until([&] { return get_node("a").get_term() > term; }));
  EXPECT_TRUE(group_.run_until([&] { return !group_.find_leader().empty(); }, 50ms));
}

TEST_F(Scenario, ThreeRebootedMembersWaitUntilAnOperatorVouches) {
  const Position position = propose("a");
  for (const char* name : {"d", "e"}) group_.crash(name);
  for (const char* name : {"a", "b", "c"}) restart(name, DiskState::kUnproven);
  start_all_timers();
  group_.run_for(10s);
  EXPECT_EQ(group_.find_leader(), "");
  for (const char* name : {"a", "b", "c"}) get_node(name).vouch_for_disk();
  EXPECT_TRUE(group_.run_until([&] { return group_.get_committed_index() > position.index; }));
}

TEST_F(Scenario, VouchCommandSurvivesARestartAndPrecedesEveryProposal) {
  for (const char* name : {"c", "d", "e"}) group_.crash(name);
  restart("b", DiskState::kUnproven);
  group_.run_for(1s);
  get_node("b").vouch_for_disk("vouch");
  start_all_timers();
  group_.run_for(2s);
  ASSERT_EQ(get_node("b").get_disk_state(), DiskState::kCurrent);
  restart("b");
  const uint64_t first_index = get_log("a").get_last_index() + 1;
  group_.start("c");
  start_leading("a");
  EXPECT_GT(propose("a").index, first_index);
  EXPECT_EQ(get_log("a").get_entry(first_index).command(), "vouch");

  start_all_timers();
  group_.run_for(1s);
  const uint64_t next_index = get_log("c").get_last_index() + 1;
  restart("a");
  start_leading("c");
  EXPECT_EQ(get_log("c").get_entry(next_index).command(), "");
}

TEST_F(Scenario, MinorityThatAbandonsTheOthersKeepsItsLongestLog) {
  partition("abd");
  const Position position = propose("a");
  for (const char* name : {"a", "b", "c"}) group_.crash(name);
  restart("e", DiskState::kUnproven);
  partition("de");
  start_all_timers();
  const auto abandon_members = [&](const std::string& name) {
    group_.run_for(1s);
    get_node(name).abandon_members({"a", "b", "c"}, {"first", "second"}, group_.get_time());
  };
  abandon_members("e");
  group_.run_for(10s);
  EXPECT_EQ(group_.find_leader(), "");

  abandon_members("d");
  ASSERT_TRUE(group_.run_until([&] { return group_.get_committed_index() > position.index + 1; }));
  EXPECT_EQ(get_log("e").get_configuration().members_size(), 2);
  EXPECT_EQ(get_log("e").get_entry(position.index + 1).command(), "first");
  EXPECT_EQ(get_log("e").get_entry(position.index + 2).command(), "second");
}

TEST_F(Scenario, AbandonmentNeedsEverySurvivorAndExpires) {
  for (const char* name : {"a", "b", "c"}) group_.crash(name);
  start_all_timers();
  group_.run_for(1s);
  for (const char* name : {"d", "e"})
    get_node(name).abandon_members({"a", "b"}, {"command"}, group_.get_time());
  group_.run_for(10s);
  EXPECT_EQ(group_.find_leader(), "");

  group_.crash("e");
  get_node("d").abandon_members({"a", "b", "c"}, {"command"}, group_.get_time());
  group_.run_for(10s);
  group_.start("e");
  group_.run_for(10s);
  EXPECT_EQ(group_.find_leader(), "");
}

TEST_F(Scenario, PowerCutThatEmptiesAMinorityNeedsNoOperator) {
  const Position position = propose("a");
  for (const char* name : {"a", "b"}) restart(name, DiskState::kStale);
  for (const char* name : {"c", "d", "e"}) restart(name, DiskState::kUnproven);
  start_all_timers();
  EXPECT_TRUE(group_.run_until([&] { return group_.get_committed_index() > position.index; }));
}

TEST_F(Scenario, NewMemberVotesOnlyAfterItHasCaughtUp) {
  group_.conditions.snapshot_interval = 2;
  for (int count = 0; count < 5; ++count) propose("a");
  ASSERT_OK(add_spare_member());
  group_.run_for(2s);
  EXPECT_FALSE(is_voter(get_log("a").get_configuration(), "f"));
  start_all_timers();
  group_.start("f");
  EXPECT_TRUE(group_.run_until([&] { return is_voter(get_log("a").get_configuration(), "f"); }));
  EXPECT_GT(group_.get_installed_snapshot_count(), 0U);
}

TEST_F(Scenario, RemovedLeaderIsReplaced) {
  start_all_timers();
  ASSERT_OK(get_node("a").propose_removal("a", "", group_.get_time()));
  EXPECT_EQ(get_error_code(add_spare_member()), ErrorCode::kBusy);
  ASSERT_TRUE(group_.run_until([&] { return group_.find_leader() > "a"; }));
  EXPECT_TRUE(group_.is_committed(propose(group_.find_leader())));
}

TEST_F(Scenario, RemovalWaitsForAnswersOfTheRemainingMajority) {
  partition("de");
  uint64_t round = 0;
  group_.act("a", [&](Node& node) { round = node.start_confirmation(); });
  group_.run_for(200ms);
  EXPECT_EQ(get_error_code(get_node("a").check_removal("b", round, group_.get_time())),
            ErrorCode::kBusy);
  EXPECT_OK(get_node("a").check_removal("e", round, group_.get_time()));
}

TEST_F(Scenario, RemovalThatWouldEndTheMajorityIsRefused) {
  partition("de");
  group_.run_for(2s);
  EXPECT_EQ(get_error_code(get_node("a").propose_removal("b", "", group_.get_time())),
            ErrorCode::kConflict);
  EXPECT_OK(get_node("a").propose_removal("e", "", group_.get_time()));
}

}  // namespace
}  // namespace cellfs::raft
