#include "fileserver/controller/fill_queue.h"

namespace cellfs::fileserver {

void FillQueue::request_permit(VolumeId id, FillClass fill_class, const std::string& server,
                               double load) {
  Pool& pool = pools_[std::to_underlying(fill_class)];
  Target& target = pool.targets[server];
  if (!requests_.try_emplace(id, Request{pool, target, load}).second) return;
  target.waiting.emplace(load, id);
  grant_permits(pool);
}

void FillQueue::release_permit(VolumeId id) {
  const auto node = requests_.extract(id);
  if (!node) return;
  const Request& request = node.mapped();
  request.target.waiting.erase({request.load, id});
  request.target.granted_count -= request.is_granted;
  request.pool.free_count += request.is_granted;
  grant_permits(request.pool);
}

bool FillQueue::has_permit(VolumeId id) const {
  const auto request = requests_.find(id);
  return request != requests_.end() && request->second.is_granted;
}

// The one with the busiest waiting volume, among those below their limit.
FillQueue::Target* FillQueue::find_next_target(Pool& pool) {
  Target* next = nullptr;
  for (auto& [server, target] : pool.targets) {
    if (target.waiting.empty() || target.granted_count == pool.max_count_per_target) continue;
    if (next == nullptr || *target.waiting.begin() > *next->waiting.begin()) next = &target;
  }
  return next;
}

void FillQueue::grant_permits(Pool& pool) {
  for (; pool.free_count > 0; --pool.free_count) {
    Target* const target = find_next_target(pool);
    if (target == nullptr) return;
    const VolumeId id = target->waiting.extract(target->waiting.begin()).value().second;
    ++target->granted_count;
    requests_.at(id).is_granted = true;
    on_grant_(id);
  }
}

}  // namespace cellfs::fileserver
