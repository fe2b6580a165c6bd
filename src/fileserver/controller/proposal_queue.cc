#include "fileserver/controller/proposal_queue.h"

#include <vector>

namespace cellfs::fileserver {

Task<Result<>> ProposalQueue::propose_change(pb::StandbyProposal proposal, double load) {
  const bool is_urgent = proposal.change() == pb::STANDBY_CHANGE_EVICT ||
                         proposal.change() == pb::STANDBY_CHANGE_PROMOTE;
  const Completion<Result<>> result;
  proposals_.emplace(std::pair(is_urgent, load), Pending{std::move(proposal), result});
  // A second batch keeps the database busy while the first one's reply travels and is applied.
  if (sender_count_ < (is_urgent ? 2 : 1)) {
    ++sender_count_;
    loop_.defer([this] { spawn_task(send_proposals()); });
  }
  co_return co_await result;
}

Task<> ProposalQueue::send_proposals() {
  while (!proposals_.empty()) {
    pb::ProposeStandbyChanges::Request request;
    std::vector<Completion<Result<>>> results;
    while (!proposals_.empty() && results.size() < client::kLocationBatchSize) {
      const auto pending = proposals_.extract(proposals_.begin());
      *request.add_proposals() = std::move(pending.mapped().proposal);
      results.push_back(pending.mapped().result);
    }
    const auto reply = co_await link_.propose_standby_changes(std::move(request));
    if (reply) {
      for (const pb::VolumeEntry& entry : reply->volumes())
        entries_.apply_entry(VolumeId{entry.id()}, &entry);
    }
    for (const auto& result : results)
      result.set_value(reply ? Result<>() : std::unexpected(reply.error()));
  }
  --sender_count_;
}

}  // namespace cellfs::fileserver
