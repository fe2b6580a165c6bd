// Terms, storage order, recovery and the follower's side of replication.
#include "raft/node.h"

namespace cellfs::raft {
namespace {

// Bounds memory while the disk is stuck. Further messages count as lost.
constexpr size_t kMaxUnwrittenMessageCount = 1024;

template <typename T>
void move_elements(std::vector<T>& source, std::vector<T>& destination) {
  std::ranges::move(source, std::back_inserter(destination));
  source.clear();
}

}  // namespace

Node::Node(Options options, pb::LogWrite stored, DiskState disk_state, uint64_t seed, TimePoint now)
    : options_(std::move(options)),
      random_(seed),
      hard_state_(stored.hard_state()),
      log_(std::move(stored)),
      written_hard_state_(hard_state_),
      durable_term_(hard_state_.term()) {
  if (disk_state == DiskState::kStale) {
    hard_state_.set_is_stale(true);
    needs_write_ = true;
  }
  if (disk_state != DiskState::kCurrent || hard_state_.is_stale()) {
    recovery_.emplace(options_, log_, hard_state_.is_stale(), random_(), now);
  }
  // A pre-vote disturbs no leader, so the first one need not wait for a timeout.
  election_time_ = now + sample_duration(options_.heartbeat_interval);
}

void Node::tick(TimePoint now) {
  // A stored commit index lets a restarted member serve lookups without a majority.
  needs_write_ |= written_hard_state_.commit_index() != get_commit_index();
  advance_recovery(now);
  // The leader has then committed a vouch command, or was elected without a vouch.
  if (!recovery_ && !hard_state_.vouch_command().empty() &&
      log_.get_position(get_commit_index()).term == get_term()) {
    hard_state_.clear_vouch_command();
    needs_write_ = true;
  }
  if (role_ == Role::kLeader) {
    tick_leader(now);
  } else if (now >= election_time_) {
    leader_.clear();
    election_time_ =
        now + options_.heartbeat_interval / 2 + sample_duration(options_.heartbeat_interval);
    if (may_campaign()) request_votes(/*is_pre_vote=*/true, now);
  }
}

void Node::receive(Message message, TimePoint now) {
  if (message.term() > get_term()) {
    // A fence term has no leader, so the deposed one campaigns at once.
    if (role_ == Role::kLeader) election_time_ = now;
    enter_term(message.term());
  }
  if (recovery_) recovery_->add_contact(message.from());
  if (message.has_recovery_request()) {
    answer_recovery_request(message);
  } else if (message.has_recovery_reply()) {
    if (recovery_) recovery_->handle_reply(message, now);
    advance_recovery(now);
  } else if (recovery_ && !recovery_->get_fence_term()) {
    return;
  } else if (message.term() < get_term()) {
    Message term_notice;
    term_notice.set_to(message.from());
    send(std::move(term_notice));
  } else if (message.has_vote_request()) {
    handle_vote_request(message, now);
  } else if (message.has_vote_grant()) {
    const Message::VoteGrant& grant = message.vote_grant();
    if (!grant.is_pre_vote()) vouch_commands_.insert(grant.vouch_command());
    count_vote(message.from(), grant.is_pre_vote(), now);
  } else if (message.has_append()) {
    handle_append(std::move(message), now);
  } else if (message.has_append_reply() && replicator_) {
    replicator_->handle_reply(message.from(), message.append_reply(), now);
    advance_commit_index(now);
  }
}

Output Node::take_output(TimePoint now) {
  if (replicator_) {
    for (Message& append : replicator_->take_appends(get_commit_index(), round_, now)) {
      send(std::move(append));
    }
  }
  if (recovery_) {
    for (Message& request : recovery_->take_requests(now)) send(std::move(request));
  }
  if (write_start_time_) return std::exchange(output_, {});
  if (needs_write_ || log_.has_unwritten_changes()) {
    output_.write = log_.start_write();
    *output_.write->mutable_hard_state() = written_hard_state_ = hard_state_;
    needs_write_ = false;
    write_start_time_ = now;
    move_elements(unwritten_messages_, written_messages_);
  } else {
    move_elements(unwritten_messages_, output_.messages);
  }
  return std::exchange(output_, {});
}

void Node::finish_write(TimePoint now) {
  CHECK(write_start_time_);
  write_start_time_.reset();
  const uint64_t previous_index = log_.get_durable_index();
  log_.finish_write();
  durable_term_ = written_hard_state_.term();
  move_elements(written_messages_, output_.messages);
  advance_recovery(now);
  if (role_ == Role::kLeader) {
    advance_commit_index(now);
  } else if (!leader_.empty() && log_.get_durable_index() > previous_index &&
             matching_index_ > previous_index) {
    answer_append(/*is_accepted=*/true, matching_index_);
  }
}

// Appends and their replies state what is durable, so a slow disk delays no heartbeat. Any other
// message waits until the state that it reflects is durable.
void Node::send(Message message) {
  message.set_from(options_.name);
  message.set_term(get_term());
  if ((message.has_append() || message.has_append_reply()) && durable_term_ == get_term()) {
    output_.messages.push_back(std::move(message));
  } else if (unwritten_messages_.size() < kMaxUnwrittenMessageCount) {
    unwritten_messages_.push_back(std::move(message));
  }
}

void Node::enter_term(uint64_t term) {
  hard_state_.set_term(term);
  hard_state_.clear_voted_for();
  needs_write_ = true;
  matching_index_ = leader_round_ = 0;
  vouch_commands_.clear();
  become_follower();
}

void Node::become_follower() {
  role_ = Role::kFollower;
  leader_.clear();
  replicator_.reset();
  pre_voters_.clear();
  voters_.clear();
}

void Node::advance_recovery(TimePoint now) {
  if (!recovery_) return;
  recovery_->advance(get_term(), now);
  if (const uint64_t fence_term = recovery_->get_fence_term().value_or(0);
      fence_term > get_term()) {
    enter_term(fence_term);
    hard_state_.set_voted_for(options_.name);
  }
  if (recovery_->reaches_floor(log_.get_position(log_.get_durable_index()))) {
    recovery_.reset();
    hard_state_.set_is_stale(false);
    needs_write_ = true;
  }
}

void Node::answer_recovery_request(const Message& request) {
  Message message;
  message.set_to(request.from());
  Message::RecoveryReply& reply = *message.mutable_recovery_reply();
  reply.set_nonce(request.recovery_request().nonce());
  *reply.mutable_last() = encode_position(log_.get_last());
  *reply.mutable_configuration() = log_.get_configuration();
  reply.set_is_recovering(recovery_.has_value());
  reply.set_is_stale(hard_state_.is_stale());
  send(std::move(message));
}

void Node::vouch_for_disk(std::string command) {
  if (!recovery_) return;
  recovery_->vouch();
  hard_state_.set_vouch_command(std::move(command));
  needs_write_ = true;
}

void Node::set_known_commit(Position position) {
  if (recovery_) recovery_->set_known_commit(position);
}

DiskState Node::get_disk_state() const {
  if (!recovery_) return DiskState::kCurrent;
  return hard_state_.is_stale() ? DiskState::kStale : DiskState::kUnproven;
}

void Node::handle_append(Message message, TimePoint now) {
  CHECK(role_ != Role::kLeader);
  Message::Append& append = *message.mutable_append();
  become_follower();
  leader_ = message.from();
  abandonment_.reset();
  leader_round_ = std::max(leader_round_, append.round());
  append_time_ = now;
  failed_election_count_ = 0;
  reset_election_timer(now);

  uint64_t index = append.previous().index();
  if (!log_.is_consistent_with(decode_position(append.previous()))) {
    output_.has_diverged |= index <= get_commit_index();
    reject_append(append);
    return;
  }
  for (pb::LogEntry& entry : *append.mutable_entries()) {
    if (log_.is_consistent_with({entry.term(), ++index})) continue;
    if (index <= get_commit_index()) {
      output_.has_diverged = true;
      return;
    }
    log_.truncate_from(index);
    log_.append(std::move(entry));
  }
  matching_index_ = std::max(matching_index_, index);
  hard_state_.set_commit_index(
      std::max(get_commit_index(), std::min(append.commit_index(), matching_index_)));
  if (get_commit_index() >= append.commit_index()) up_to_date_time_ = now;
  answer_append(/*is_accepted=*/true, matching_index_);
}

void Node::reject_append(const Message::Append& append) {
  if (append.is_previous_base()) output_.snapshot_source = leader_;
  uint64_t index = std::min(append.previous().index(), log_.get_last_index());
  if (index == append.previous().index()) {
    const uint64_t conflicting_term = log_.get_position(index).term;
    while (index > get_commit_index() && log_.get_position(index).term == conflicting_term) --index;
  }
  answer_append(/*is_accepted=*/false, index);
}

void Node::answer_append(bool is_accepted, uint64_t index) {
  Message message;
  message.set_to(leader_);
  Message::AppendReply& reply = *message.mutable_append_reply();
  reply.set_round(leader_round_);
  reply.set_is_accepted(is_accepted);
  reply.set_index(index);
  reply.set_durable_index(std::min(matching_index_, log_.get_durable_index()));
  reply.set_is_recovering(recovery_.has_value());
  send(std::move(message));
}

void Node::install_snapshot(const pb::LogBase& base, TimePoint now) {
  const Position position = decode_position(base.position());
  if (position.index <= get_commit_index()) return;
  if (position.term > get_term()) enter_term(position.term);
  if (!log_.contains(position)) {
    // A leader that lacks a committed entry has been replaced.
    if (role_ != Role::kFollower) become_follower();
    log_.advance_base(base);
  }
  hard_state_.set_commit_index(position.index);
  advance_recovery(now);
}

void Node::compact_log(uint64_t index) {
  CHECK(index <= get_commit_index());
  if (index > log_.get_base().index) log_.advance_base(log_.make_base(index));
}

}  // namespace cellfs::raft
