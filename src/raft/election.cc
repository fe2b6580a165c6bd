// Pre-votes and votes.
#include "raft/node.h"

namespace cellfs::raft {
namespace {

constexpr size_t kMaxElectionTimeoutFactor = 8;

}  // namespace

// The timeout grows with repeated failures, so that an election also ends on slow disks.
void Node::reset_election_timer(TimePoint now) {
  const Duration timeout =
      options_.election_timeout *
      static_cast<int>(std::clamp<size_t>(failed_election_count_, 1, kMaxElectionTimeoutFactor));
  election_time_ = now + timeout + sample_duration(timeout / 2);
}

Duration Node::sample_duration(Duration maximum) { return Duration(random_() % maximum.count()); }

// A member whose removal is not committed may hold the only log that can win.
bool Node::may_campaign() const {
  return !recovery_ && (is_voter(log_.get_configuration(), options_.name) ||
                        is_voter(log_.get_configuration(get_commit_index()), options_.name));
}

void Node::request_votes(bool is_pre_vote, TimePoint now) {
  if (!is_pre_vote) {
    enter_term(get_term() + 1);
    hard_state_.set_voted_for(options_.name);
    role_ = Role::kCandidate;
    ++failed_election_count_;
    reset_election_timer(now);
  }
  for (const pb::RaftMember& member : log_.get_configuration().members()) {
    if (!member.is_voter() || member.name() == options_.name) continue;
    Message message;
    message.set_to(member.name());
    message.mutable_vote_request()->set_is_pre_vote(is_pre_vote);
    *message.mutable_vote_request()->mutable_last() = encode_position(log_.get_last());
    send(std::move(message));
  }
  (is_pre_vote ? pre_voters_ : voters_) = {options_.name};
  count_vote(options_.name, is_pre_vote, now);
}

void Node::handle_vote_request(const Message& message, TimePoint now) {
  const Position last = decode_position(message.vote_request().last());
  if (last < log_.get_last() || (recovery_ && !recovery_->reaches_floor(last))) return;
  const bool is_pre_vote = message.vote_request().is_pre_vote();
  if (is_pre_vote) {
    const bool has_live_leader =
        !leader_.empty() &&
        now < append_time_ + options_.election_timeout - options_.heartbeat_interval;
    if (role_ == Role::kLeader || has_live_leader) return;
    // Postponing its own campaign makes a split vote rare.
    election_time_ = std::max(election_time_, now + options_.heartbeat_interval / 4);
  } else {
    if (!hard_state_.voted_for().empty() && hard_state_.voted_for() != message.from()) return;
    hard_state_.set_voted_for(message.from());
    needs_write_ = true;
    pre_voters_.clear();
    ++failed_election_count_;
    reset_election_timer(now);
  }
  Message grant;
  grant.set_to(message.from());
  grant.mutable_vote_grant()->set_is_pre_vote(is_pre_vote);
  grant.mutable_vote_grant()->set_vouch_command(hard_state_.vouch_command());
  send(std::move(grant));
}

void Node::abandon_members(std::set<std::string> lost_members, std::vector<std::string> commands,
                           TimePoint now) {
  if (!leader_.empty() || lost_members.contains(options_.name)) return;
  if (recovery_) vouch_for_disk(commands.front());
  abandonment_ = {std::move(lost_members), std::move(commands),
                  now + kMaxElectionTimeoutFactor * options_.election_timeout};
}

// With fewer, a survivor could have applied an entry that the new leader lacks.
bool Node::has_votes_of_survivors(const std::set<std::string>& names, TimePoint now) const {
  return abandonment_ && now < abandonment_->expiry &&
         std::ranges::all_of(
             log_.get_configuration().members(),
             [&](const pb::RaftMember& member) {
               return !member.is_voter() || names.contains(member.name()) ||
                      abandonment_->lost_members.contains(member.name());
             });
}

void Node::count_vote(const std::string& name, bool is_pre_vote, TimePoint now) {
  std::set<std::string>& names = is_pre_vote ? pre_voters_ : voters_;
  if (names.empty()) return;
  names.insert(name);
  const bool has_majority = get_majority_value(
      log_.get_configuration(), [&](const std::string& voter) { return names.contains(voter); });
  if (!has_majority && !has_votes_of_survivors(names, now)) return;
  if (is_pre_vote) return request_votes(/*is_pre_vote=*/false, now);
  if (has_majority) abandonment_.reset();
  become_leader(now);
}

}  // namespace cellfs::raft
