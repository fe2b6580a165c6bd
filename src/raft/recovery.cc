#include "raft/recovery.h"

namespace cellfs::raft {

Recovery::Recovery(const Options& options, const Log& log, bool is_stale, uint64_t nonce,
                   TimePoint now)
    : options_(options),
      log_(log),
      is_stale_(is_stale),
      nonce_(nonce),
      contacts_(options.seed_members.begin(), options.seed_members.end()),
      step_start_time_(now),
      evidence_deadline_(now + options.evidence_wait) {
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
  const Configuration& configuration = get_latest_configuration();
  if (!has_enough_replies(configuration, now)) return;
  if (!fence_term_) {
    fence_term_ = term + 2;
    replies_.clear();
    request_time_ = step_start_time_ = now;
    return;
  }
  // A log that only a non-voter holds can never win an election.
  Position floor;
  for (const auto& [name, reply] : replies_) {
    if (is_voter(configuration, name)) floor = std::max(floor, decode_position(reply.body.last()));
  }
  floor_ = std::min(floor, floor_.value_or(floor));  // The floor of any majority is safe.
}

const Configuration& Recovery::get_latest_configuration() const {
  std::pair best(log_.get_last(), &log_.get_configuration());
  for (const auto& [name, reply] : replies_) {
    const Position last = decode_position(reply.body.last());
    if (last > best.first) best = {last, &reply.body.configuration()};
  }
  return *best.second;
}

bool Recovery::has_enough_replies(const Configuration& configuration, TimePoint now) const {
  if (is_vouched_) return true;
  size_t voter_count = 0;
  size_t silent_count = 0;
  size_t stale_count = 0;
  size_t usable_count = 0;
  size_t proven_count = 0;
  Position best = log_.get_last();
  for (const pb::RaftMember& member : configuration.members()) {
    if (!member.is_voter()) continue;
    ++voter_count;
    const auto reply = replies_.find(member.name());
    if (member.name() == options_.name) {
      stale_count += is_stale_ ? 1 : 0;
    } else if (reply == replies_.end()) {
      ++silent_count;
    } else if (reply->second.body.is_stale()) {
      ++stale_count;
    } else {
      ++usable_count;
      best = std::max(best, decode_position(reply->second.body.last()));
      proven_count += reply->second.body.is_recovering() ? 0 : 1;
    }
  }
  const size_t majority_count = voter_count / 2 + 1;
  if (silent_count == 0) return voter_count > 0 && stale_count < majority_count;
  // After a power cut no disk is proven. A short wait for every member then also covers several
  // disks that were rolled back together. So does a commit that none of these logs has.
  return proven_count >= majority_count ||
         (usable_count >= majority_count && best >= known_commit_ &&
          now >= std::max(evidence_deadline_, step_start_time_ + options_.election_timeout));
}

}  // namespace cellfs::raft
