// One member of a Raft group, with pre-vote, check-quorum, snapshots and single-member changes. It
// does no I/O, reads no clock and is not thread-safe.
//
// After any call that changes it, the driver calls take_output and then:
// 1. sends the messages, which may be lost, repeated or reordered;
// 2. stores the write atomically and durably, at any pace, and calls finish_write. If that fails it
//    must destroy the node;
// 3. applies the log's entries up to get_commit_index.
#pragma once

#include <optional>
#include <random>

#include "base/result.h"
#include "raft/recovery.h"
#include "raft/replicator.h"

namespace cellfs::raft {

enum class Role { kFollower, kCandidate, kLeader };

// Whether the disk holds everything that the member has ever confirmed.
enum class DiskState { kCurrent, kUnproven, kStale };

struct Output {
  std::vector<pb::RaftMessage> messages;
  std::optional<pb::LogWrite> write;
  std::string snapshot_source;  // The driver fetches this member's snapshot for install_snapshot.
  bool has_diverged = false;    // The leader contradicts a committed entry: another group's disk.
};

class Node {
 public:
  // `seed` must differ at every start.
  Node(Options options, pb::LogWrite stored, DiskState disk_state, uint64_t seed, TimePoint now);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // Call several times in each heartbeat interval.
  void tick(TimePoint now);
  void receive(pb::RaftMessage message, TimePoint now);
  Output take_output(TimePoint now);
  void finish_write(TimePoint now);

  // The command was executed if the entry that commits at the returned index has the returned term.
  // After an error it was not. Commands that precede one take_output share its write and messages.
  Result<Position> propose(std::string command);
  // These also carry a command. A new member becomes a voter once it has caught up.
  Result<Position> propose_addition(pb::RaftMember member, std::string command, TimePoint now);
  Result<Position> propose_removal(const std::string& name, std::string command, TimePoint now);

  // Once get_confirmed_round reaches the returned round, the node has led a majority after this
  // call, and its commit index includes every entry that was committed before it.
  uint64_t start_confirmation() { return ++round_; }
  uint64_t get_confirmed_round() const;
  // Whether a majority of the members without `name` has answered `round`. kBusy if it still may.
  Result<> check_removal(const std::string& name, uint64_t round, TimePoint now) const;

  // Both require that the snapshot is durable. At start, install the stored snapshot.
  void install_snapshot(const pb::LogBase& base, TimePoint now);
  void compact_log(uint64_t index);
  // The node's vote may then elect a leader that lacks committed entries. No later proposal
  // commits before `command`, or that of another vouch. It may commit more than once.
  void vouch_for_disk(std::string command = {});
  // For a short time, the votes of all other members elect the node without a majority. It then
  // removes `lost_members`, and commits `commands` first. Committed entries can be lost, and the
  // lost members must never run again. Does nothing while the node knows a leader.
  void abandon_members(std::set<std::string> lost_members, std::vector<std::string> commands,
                       TimePoint now);
  // A client has seen the entry at `position` committed. A recovering node does not trust unproven
  // disks that all lack it.
  void set_known_commit(Position position);

  Role get_role() const { return role_; }
  uint64_t get_term() const { return hard_state_.term(); }
  uint64_t get_commit_index() const { return hard_state_.commit_index(); }
  const Log& get_log() const { return log_; }
  const std::string& get_leader() const { return leader_; }  // Empty if none is known.
  DiskState get_disk_state() const;
  // When the commit index last was the leader's.
  TimePoint get_leader_contact_time() const { return up_to_date_time_; }
  std::vector<std::string> list_unresponsive_followers(TimePoint now) const;

 private:
  using Message = pb::RaftMessage;

  struct Abandonment {
    std::set<std::string> lost_members;
    std::vector<std::string> commands;
    TimePoint expiry;
  };

  // node.cc
  void send(Message message);
  void enter_term(uint64_t term);
  void become_follower();
  void advance_recovery(TimePoint now);
  void answer_recovery_request(const Message& request);
  void handle_append(Message message, TimePoint now);
  void reject_append(const Message::Append& append);
  void answer_append(bool is_accepted, uint64_t index);

  // election.cc
  void reset_election_timer(TimePoint now);
  Duration sample_duration(Duration maximum);
  bool may_campaign() const;
  void request_votes(bool is_pre_vote, TimePoint now);
  void handle_vote_request(const Message& message, TimePoint now);
  bool has_votes_of_survivors(const std::set<std::string>& names, TimePoint now) const;
  void count_vote(const std::string& name, bool is_pre_vote, TimePoint now);

  // leader.cc
  void become_leader(TimePoint now);
  void remove_lost_members(TimePoint now);
  void tick_leader(TimePoint now);
  void advance_commit_index(TimePoint now);
  bool has_committed_in_term() const;
  Result<> check_configuration_change() const;
  Position append_entry(pb::LogEntry entry);
  Position append_configuration(Configuration configuration, std::string command, TimePoint now);

  Options options_;
  std::mt19937_64 random_;
  pb::HardState hard_state_;
  Log log_;
  std::optional<Recovery> recovery_;
  std::optional<Replicator> replicator_;  // While it leads.

  Role role_ = Role::kFollower;
  std::string leader_;
  TimePoint append_time_;  // Of the last append from leader_.
  TimePoint up_to_date_time_;
  uint64_t matching_index_ = 0;  // The log is known to match leader_'s up to here.
  uint64_t leader_round_ = 0;
  uint64_t round_ = 0;

  TimePoint election_time_;
  size_t failed_election_count_ = 0;
  std::set<std::string> pre_voters_;  // Empty unless it is asking for pre-votes.
  std::set<std::string> voters_;
  std::set<std::string> vouch_commands_;  // Of the votes in this term.
  std::optional<Abandonment> abandonment_;

  Output output_;
  bool needs_write_ = false;
  pb::HardState written_hard_state_;  // Includes the write in progress.
  uint64_t durable_term_ = 0;
  std::optional<TimePoint> write_start_time_;
  // Messages that wait for the next write, and for the one in progress.
  std::vector<Message> unwritten_messages_;
  std::vector<Message> written_messages_;
};

}  // namespace cellfs::raft
