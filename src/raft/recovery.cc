#include "raft/recovery.h"

namespace cellfs::raft {

Recovery::Recovery(const Options& options, const Log& log, bool is_stale, uint64_t nonce,
                   TimePoint now)
    : options_(options),
      log_(log),
      is_stale_(is_stale),
      nonce_(nonce),
      contacts_(options.seed_members.begin(), options.seed_members.end()),
      step_start_time_(now) {
  for (const pb::RaftMember& member : log.get_configuration().members()) add_contact(member.name());
}

std::vector<pb::RaftMessage> Recovery::take_requests(TimePoint now) {
  std::vector<pb::RaftMessage> messages;
  if (now < request_time_) return messages;
  request_time_ = now + options_.heartbeat_interval;
  for (const std::string& name : contacts_) {
    if (name == options_.name) continue;
    pb::RaftMessage& message = messages.emplace_back();
    message.set_to(name);
    message.mutable_recovery_request()->set_nonce(nonce_);
  }
  return messages;
}

void Recovery::handle_reply(const pb::RaftMessage& message, TimePoint now) {
  const pb::RaftMessage::RecoveryReply& body = message.recovery_reply();
  if (body.nonce() != nonce_ || message.term() < fence_term_.value_or(0)) return;
  replies_[message.from()] = {.body = body, .time = now};
  for (const pb::RaftMember& member : body.configuration().members()) add_contact(member.name());
}

void Recovery::advance(uint64_t term, TimePoint now) {
  // Replies expire, because the member with the best log may fail before anyone else reaches it.
  std::erase_if(replies_, [&](const auto& entry) {
    return now > entry.second.time + 2 * options_.election_timeout;
  });
  if (!has_enough_replies(now)) return;
  if (!fence_term_) {
    fence_term_ = term + 2;
    replies_.clear();
    request_time_ = step_start_time_ = now;
    return;
  }
  const Reply* best = find_best_reply();
  const Position floor = best ? decode_position(best->body.last()) : Position{};
  floor_ = std::min(floor, floor_.value_or(floor));  // The floor of any majority is safe.
}

const Recovery::Reply* Recovery::find_best_reply() const {
  const auto best = std::ranges::max_element(
      replies_, {}, [](const auto& entry) { return decode_position(entry.second.body.last()); });
  return best == replies_.end() ? nullptr : &best->second;
}

bool Recovery::has_enough_replies(TimePoint now) const {
  if (is_vouched_) return true;
  const Reply* best = find_best_reply();
  const Configuration& configuration = best && decode_position(best->body.last()) > log_.get_last()
                                           ? best->body.configuration()
                                           : log_.get_configuration();
  size_t voter_count = 0;
  size_t other_count = 0;
  size_t usable_count = 0;
  size_t proven_count = 0;
  for (const pb::RaftMember& member : configuration.members()) {
    if (!member.is_voter()) continue;
    ++voter_count;
    if (member.name() != options_.name) ++other_count;
    const auto reply = replies_.find(member.name());
    if (reply == replies_.end() || reply->second.body.is_stale()) continue;
    ++usable_count;
    if (!reply->second.body.is_recovering()) ++proven_count;
  }
  if (other_count == 0) return !is_stale_;
  const size_t required_count = std::min(voter_count / 2 + 1, other_count);
  // After a power cut no disk is proven. A short wait for every member then also covers several
  // disks that were rolled back together.
  return proven_count >= required_count || usable_count == other_count ||
         (usable_count >= required_count && now >= step_start_time_ + options_.election_timeout);
}

}  // namespace cellfs::raft
