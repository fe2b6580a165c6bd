// Sends the standby proposals of all volumes in batches, so that the failover of a whole server
// takes a few location commits, of which the first have the busiest volumes. Used only on the
// manager's loop.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "fileserver/controller/entry_tracker.h"

namespace cellfs::fileserver {

class ProposalQueue {
 public:
  ProposalQueue(EventLoop& loop, LocationLink& link, EntryTracker& entries)
      : loop_(loop), link_(link), entries_(entries) {}

  // Returns once the volume has the entry that resulted, whether or not the database accepted it.
  Task<Result<>> propose_change(pb::StandbyProposal proposal, double load);

 private:
  struct Pending {
    pb::StandbyProposal proposal;
    Completion<Result<>> result;
  };

  Task<> send_proposals();

  EventLoop& loop_;
  LocationLink& link_;
  EntryTracker& entries_;
  // By whether users wait for it, and by load.
  std::multimap<std::pair<bool, double>, Pending, std::greater<>> proposals_;
  size_t sender_count_ = 0;
};

}  // namespace cellfs::fileserver
