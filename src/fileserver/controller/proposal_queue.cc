#include "fileserver/controller/proposal_queue.h"

#include <algorithm>
#include <vector>

namespace cellfs::fileserver {

Task<Result<>> ProposalQueue::propose_change(pb::StandbyProposal proposal) {
  const Completion<Result<>> result;
  proposals_.emplace_back(std::move(proposal), result);
  if (proposals_.size() == 1) loop_.defer([this] { spawn_task(send_proposals()); });
  co_return co_await result;
}

Task<> ProposalQueue::send_proposals() {
  for (bool has_more = true; has_more;) {
    pb::ProposeStandbyChanges::Request request;
    const size_t count = std::min(proposals_.size(), client::kLocationBatchSize);
    std::vector<Completion<Result<>>> results;
    for (size_t index = 0; index < count; ++index) {
      *request.add_proposals() = proposals_[index].first;
      results.push_back(proposals_[index].second);
    }
    const auto reply = co_await link_.propose_standby_changes(std::move(request));
    if (reply) {
      for (const pb::VolumeEntry& entry : reply->volumes())
        entries_.apply_entry(VolumeId{entry.id()}, &entry);
    }
    proposals_.erase(proposals_.begin(), proposals_.begin() + std::ssize(results));
    has_more = !proposals_.empty();
    for (const auto& result : results)
      result.set_value(reply ? Result<>() : std::unexpected(reply.error()));
  }
}

}  // namespace cellfs::fileserver
