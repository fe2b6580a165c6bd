#include "raft/replicator.h"

namespace cellfs::raft {

Replicator::Replicator(const Options& options, const Log& log, TimePoint now)
    : options_(options), log_(log) {
  update_followers(now);
}

void Replicator::update_followers(TimePoint now) {
  const Configuration& configuration = log_.get_configuration();
  std::erase_if(followers_,
                [&](const auto& entry) { return !find_member(configuration, entry.first); });
  for (const pb::RaftMember& member : configuration.members()) {
    if (member.name() == options_.name) continue;
    followers_.try_emplace(member.name(),
                           Follower{.next_index = log_.get_last_index() + 1, .reply_time = now});
  }
}

void Replicator::handle_reply(const std::string& name, const pb::RaftMessage::AppendReply& reply,
                              TimePoint now) {
  const auto entry = followers_.find(name);
  if (entry == followers_.end()) return;
  Follower& follower = entry->second;
  follower.reply_time = now;
  follower.is_recovering = reply.is_recovering();
  follower.answered_round = std::max(follower.answered_round, reply.round());
  follower.durable_index = std::max(follower.durable_index, reply.durable_index());
  const uint64_t next_index = std::max(follower.durable_index, reply.index()) + 1;
  if (reply.is_accepted()) {
    if (std::exchange(follower.is_probing, false)) follower.next_index = next_index;
    follower.next_index = std::max(follower.next_index, next_index);
  } else if (next_index < follower.next_index) {
    // A rejected probe at the base is repeated only with heartbeats, until the snapshot arrives.
    if (follower.next_index > log_.get_base().index + 1) follower.heartbeat_time = now;
    follower.next_index = next_index;
    follower.is_probing = true;
  }
}

std::vector<pb::RaftMessage> Replicator::take_appends(uint64_t commit_index, uint64_t round,
                                                      TimePoint now) {
  std::vector<pb::RaftMessage> messages;
  for (auto& [name, follower] : followers_) {
    if (follower.next_index <= log_.get_base().index) {
      follower.next_index = log_.get_base().index + 1;
      follower.is_probing = true;
    }
    // An unresponsive follower gets only heartbeats.
    const bool is_eager = is_responsive(name, now);
    while (now >= follower.heartbeat_time ||
           (is_eager && (can_send_entry(follower) || follower.sent_round < round ||
                         follower.sent_commit_index < commit_index))) {
      pb::RaftMessage& message = messages.emplace_back();
      message.set_to(name);
      pb::RaftMessage::Append& append = *message.mutable_append();
      append.set_commit_index(follower.sent_commit_index = commit_index);
      append.set_round(follower.sent_round = round);
      fill_append(follower, append);
      follower.heartbeat_time = now + options_.heartbeat_interval;
    }
  }
  return messages;
}

bool Replicator::can_send_entry(const Follower& follower) const {
  return !follower.is_probing && follower.next_index <= log_.get_last_index() &&
         follower.next_index <= follower.durable_index + options_.max_unconfirmed_entry_count;
}

void Replicator::fill_append(Follower& follower, pb::RaftMessage::Append& append) const {
  const Position previous = log_.get_position(follower.next_index - 1);
  *append.mutable_previous() = encode_position(previous);
  append.set_is_previous_base(previous == log_.get_base());
  for (size_t byte_count = 0; byte_count < options_.max_append_bytes && can_send_entry(follower);) {
    const pb::LogEntry& entry = log_.get_entry(follower.next_index++);
    byte_count += entry.command().size();
    *append.add_entries() = entry;
  }
}

uint64_t Replicator::get_majority_index() const {
  return get_majority_value(log_.get_configuration(), [&](const std::string& name) {
    return name == options_.name ? log_.get_durable_index() : followers_.at(name).durable_index;
  });
}

uint64_t Replicator::get_majority_round(const Configuration& configuration,
                                        uint64_t own_round) const {
  return get_majority_value(configuration, [&](const std::string& name) {
    return name == options_.name ? own_round : followers_.at(name).answered_round;
  });
}

bool Replicator::has_responsive_majority(const Configuration& configuration, TimePoint now) const {
  return get_majority_value(configuration,
                            [&](const std::string& name) { return is_responsive(name, now); });
}

bool Replicator::has_caught_up(const std::string& name, uint64_t index) const {
  const Follower& follower = followers_.at(name);
  return !follower.is_recovering && follower.durable_index >= index;
}

bool Replicator::is_responsive(const std::string& name, TimePoint now) const {
  return name == options_.name ||
         now < followers_.at(name).reply_time + 2 * options_.election_timeout;
}

}  // namespace cellfs::raft
