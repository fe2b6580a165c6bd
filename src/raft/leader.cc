// Proposals, commitment and member changes.
#include <ranges>

#include "raft/node.h"

namespace cellfs::raft {
namespace {

// A leader whose disk is stuck for this many election timeouts gives up the role.
constexpr int kStuckWriteTimeoutCount = 10;

std::unexpected<Error> make_not_leader_error() {
  return make_error(ErrorCode::kNotLeader, "this member is not the sync site");
}

Configuration copy_without_member(const Configuration& current, const std::string& name) {
  Configuration configuration;
  for (const pb::RaftMember& member : current.members()) {
    if (member.name() != name) *configuration.add_members() = member;
  }
  return configuration;
}

}  // namespace

void Node::become_leader(TimePoint now) {
  become_follower();
  role_ = Role::kLeader;
  leader_ = options_.name;
  failed_election_count_ = 0;
  replicator_.emplace(options_, log_, now);
  if (abandonment_) remove_lost_members(now);
  vouch_commands_.insert(hard_state_.vouch_command());
  for (const std::string& command : vouch_commands_) {
    if (!command.empty()) std::ignore = propose(command);
  }
  append_entry({});  // Entries of earlier terms commit only with one of this term.
}

// The first command shares the entry, so that no log has the new member set without it.
void Node::remove_lost_members(TimePoint now) {
  const Abandonment abandonment = *std::exchange(abandonment_, {});
  Configuration configuration = log_.get_configuration();
  for (const std::string& name : abandonment.lost_members)
    configuration = copy_without_member(configuration, name);
  append_configuration(std::move(configuration), abandonment.commands.front(), now);
  for (const std::string& command : abandonment.commands | std::views::drop(1))
    std::ignore = propose(command);
}

void Node::tick_leader(TimePoint now) {
  const bool is_disk_stuck =
      now > write_start_time_.value_or(now) + kStuckWriteTimeoutCount * options_.election_timeout;
  if (is_disk_stuck || !replicator_->has_responsive_majority(log_.get_configuration(), now)) {
    become_follower();
    reset_election_timer(now);
    return;
  }
  if (has_committed_in_term()) up_to_date_time_ = now;
  if (!check_configuration_change()) return;
  const auto& members = log_.get_configuration().members();
  for (int index = 0; index < members.size(); ++index) {
    if (members[index].is_voter() ||
        !replicator_->has_caught_up(members[index].name(), log_.get_configuration_index())) {
      continue;
    }
    Configuration configuration = log_.get_configuration();
    configuration.mutable_members(index)->set_is_voter(true);
    append_configuration(std::move(configuration), {}, now);
    return;
  }
}

void Node::advance_commit_index(TimePoint now) {
  const uint64_t index = replicator_->get_majority_index();
  if (index <= get_commit_index() || log_.get_position(index).term != get_term()) return;
  hard_state_.set_commit_index(index);
  up_to_date_time_ = now;
  if (!may_campaign()) become_follower();  // It has committed its own removal.
}

bool Node::has_committed_in_term() const {
  return role_ == Role::kLeader && log_.get_position(get_commit_index()).term == get_term();
}

uint64_t Node::get_confirmed_round() const {
  return has_committed_in_term() ? replicator_->get_majority_round(log_.get_configuration(), round_)
                                 : 0;
}

Result<Position> Node::propose(std::string command) {
  if (role_ != Role::kLeader) return make_not_leader_error();
  pb::LogEntry entry;
  entry.set_command(std::move(command));
  return append_entry(std::move(entry));
}

// Majorities of successive configurations intersect only if each differs by one voter from one that
// this leader has committed.
Result<> Node::check_configuration_change() const {
  if (!has_committed_in_term()) return make_not_leader_error();
  if (log_.get_configuration_index() > get_commit_index()) {
    return make_error(ErrorCode::kBusy, "another change of the member set is in progress");
  }
  return {};
}

Result<Position> Node::propose_addition(pb::RaftMember member, std::string command, TimePoint now) {
  TRY(check_configuration_change());
  Configuration configuration = log_.get_configuration();
  if (const pb::RaftMember* existing = find_member(configuration, member.name())) {
    if (existing->address() == member.address()) return propose(std::move(command));
    return make_error(ErrorCode::kExists, "{} is a member with address {}", member.name(),
                      existing->address());
  }
  member.set_is_voter(false);
  *configuration.add_members() = std::move(member);
  return append_configuration(std::move(configuration), std::move(command), now);
}

Result<> Node::check_removal(const std::string& name, uint64_t round, TimePoint now) const {
  TRY(check_configuration_change());
  const Configuration configuration = copy_without_member(log_.get_configuration(), name);
  if (!replicator_->has_responsive_majority(configuration, now)) {
    return make_error(ErrorCode::kConflict,
                      "without {}, the members that answer would not be a majority", name);
  }
  // A member counts as responsive for a while after its failure, and after every election.
  if (replicator_->get_majority_round(configuration, round_) < round)
    return make_error(ErrorCode::kBusy, "a majority without {} has not answered yet", name);
  return {};
}

Result<Position> Node::propose_removal(const std::string& name, std::string command,
                                       TimePoint now) {
  TRY(check_removal(name, /*round=*/0, now));
  return append_configuration(copy_without_member(log_.get_configuration(), name),
                              std::move(command), now);
}

Position Node::append_entry(pb::LogEntry entry) {
  entry.set_term(get_term());
  log_.append(std::move(entry));
  return log_.get_last();
}

Position Node::append_configuration(Configuration configuration, std::string command,
                                    TimePoint now) {
  pb::LogEntry entry;
  entry.set_command(std::move(command));
  *entry.mutable_configuration() = std::move(configuration);
  const Position position = append_entry(std::move(entry));
  replicator_->update_followers(now);
  return position;
}

std::vector<std::string> Node::list_unresponsive_followers(TimePoint now) const {
  std::vector<std::string> names;
  if (!replicator_) return names;
  for (const pb::RaftMember& member : log_.get_configuration().members()) {
    if (!replicator_->is_responsive(member.name(), now)) names.push_back(member.name());
  }
  return names;
}

}  // namespace cellfs::raft
