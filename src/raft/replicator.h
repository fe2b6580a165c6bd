// What a leader knows of its followers during one term, and what it sends them next.
#pragma once

#include <map>

#include "raft/log.h"
#include "raft/options.h"

namespace cellfs::raft {

class Replicator {
 public:
  // `options` and `log` must outlive it.
  Replicator(const Options& options, const Log& log, TimePoint now);

  // Call after the log's configuration has changed.
  void update_followers(TimePoint now);
  void handle_reply(const std::string& name, const pb::RaftMessage::AppendReply& reply,
                    TimePoint now);
  // The appends that are due, without `from` and `term`.
  std::vector<pb::RaftMessage> take_appends(uint64_t commit_index, uint64_t round, TimePoint now);

  // The last index that is on the disks of a majority, and the last round that one has answered.
  uint64_t get_majority_index() const;
  uint64_t get_majority_round(const Configuration& configuration, uint64_t own_round) const;
  bool has_responsive_majority(const Configuration& configuration, TimePoint now) const;
  // Whether the follower has recovered its disk and stores the entry at `index`.
  bool has_caught_up(const std::string& name, uint64_t index) const;
  bool is_responsive(const std::string& name, TimePoint now) const;

 private:
  struct Follower {
    uint64_t next_index = 0;
    uint64_t durable_index = 0;
    bool is_probing = true;  // No entries are sent until the logs are known to match.
    bool is_recovering = false;
    uint64_t answered_round = 0;
    uint64_t sent_round = 0;
    uint64_t sent_commit_index = 0;
    TimePoint heartbeat_time;
    TimePoint reply_time;
  };

  bool can_send_entry(const Follower& follower) const;
  void fill_append(Follower& follower, pb::RaftMessage::Append& append) const;

  const Options& options_;
  const Log& log_;
  std::map<std::string, Follower> followers_;
};

}  // namespace cellfs::raft
