#include "fileserver/standby/link_pool.h"

#include <algorithm>

namespace cellfs::fileserver {

std::shared_ptr<StandbyLink> LinkPool::get_link(const std::string& server) {
  std::shared_ptr<StandbyLink> link = find_link(server);
  if (link && !link->is_revoked()) return link;
  link = std::make_shared<StandbyLink>(
      context_, server,
      StandbyLink::Observer{[this] { update_renewal_deadline(); }, on_volume_change_});
  current_links_[server] = link;
  links_.push_back(link);
  spawn_task(StandbyLink::renew_leases(link));
  return link;
}

std::shared_ptr<StandbyLink> LinkPool::find_link(const std::string& server) const {
  const auto found = current_links_.find(server);
  return found == current_links_.end() ? nullptr : found->second.lock();
}

std::vector<std::shared_ptr<StandbyLink>> LinkPool::list_links() {
  std::erase_if(links_, [](const auto& link) { return link.expired(); });
  std::vector<std::shared_ptr<StandbyLink>> links;
  links.reserve(links_.size());
  for (const auto& link : links_) links.push_back(link.lock());
  return links;
}

void LinkPool::update_renewal_deadline() {
  TimePoint deadline = TimePoint::max();
  for (const auto& link : list_links()) deadline = std::min(deadline, link->get_renewal_deadline());
  context_.files.set_renewal_deadline(deadline);
}

}  // namespace cellfs::fileserver
