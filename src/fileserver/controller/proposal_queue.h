// Sends the standby proposals of all volumes in batches, so that the failover of a whole server
// takes a few location commits. Used only on the manager's loop.
#pragma once

#include <deque>
#include <utility>

#include "fileserver/controller/entry_tracker.h"

namespace cellfs::fileserver {

class ProposalQueue {
 public:
  ProposalQueue(EventLoop& loop, LocationLink& link, EntryTracker& entries)
      : loop_(loop), link_(link), entries_(entries) {}

  // Returns once the volume has the entry that resulted, whether or not the database accepted it.
  Task<Result<>> propose_change(pb::StandbyProposal proposal);

 private:
  Task<> send_proposals();

  EventLoop& loop_;
  LocationLink& link_;
  EntryTracker& entries_;
  std::deque<std::pair<pb::StandbyProposal, Completion<Result<>>>> proposals_;
};

}  // namespace cellfs::fileserver
