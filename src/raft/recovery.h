// How a node rejoins when its disk may have lost votes and entries that it had confirmed.
//
// Messages that it sent before the loss may still be counted, so learning the others' state is not
// enough. It proceeds in two steps, each needing replies from a majority that excludes itself, or
// from every member if only a minority of the disks is stale:
//
// 1. It learns their highest term H. A candidate enters a term only after pre-votes from a majority
//    in the term before, so the node has acted in no term after H + 1.
// 2. It makes them enter the fence term H + 2, in which it does not vote. No majority can form in
//    an earlier term after that, so the best of their logs, the floor, covers every entry that was
//    committed with its help.
//
// It then votes only for logs that reach the floor, and has recovered once its own does.
#pragma once

#include <map>
#include <optional>

#include "raft/log.h"
#include "raft/options.h"

namespace cellfs::raft {

class Recovery {
 public:
  // `options` and `log` must outlive it. `nonce` must differ from that of any earlier recovery.
  Recovery(const Options& options, const Log& log, bool is_stale, uint64_t nonce, TimePoint now);

  // The requests that are due, without `from` and `term`.
  std::vector<pb::RaftMessage> take_requests(TimePoint now);
  void handle_reply(const pb::RaftMessage& message, TimePoint now);
  void add_contact(const std::string& name) { contacts_.insert(name); }
  // Proceeds with whichever members reply, on an operator's word that nothing is lost.
  void vouch() { is_vouched_ = true; }
  void set_known_commit(Position position) { known_commit_ = position; }
  // Completes the steps that the replies so far allow. `term` is the highest that the node has
  // seen.
  void advance(uint64_t term, TimePoint now);

  std::optional<uint64_t> get_fence_term() const { return fence_term_; }
  bool reaches_floor(Position position) const { return floor_ && position >= *floor_; }

 private:
  struct Reply {
    pb::RaftMessage::RecoveryReply body;
    TimePoint time;
  };

  const Configuration& get_latest_configuration() const;
  bool has_enough_replies(const Configuration& configuration, TimePoint now) const;

  const Options& options_;
  const Log& log_;
  bool is_stale_;
  uint64_t nonce_;
  bool is_vouched_ = false;
  std::set<std::string> contacts_;
  std::map<std::string, Reply> replies_;
  TimePoint request_time_;
  TimePoint step_start_time_;
  TimePoint evidence_deadline_;
  Position known_commit_;
  std::optional<uint64_t> fence_term_;
  std::optional<Position> floor_;
};

}  // namespace cellfs::raft
