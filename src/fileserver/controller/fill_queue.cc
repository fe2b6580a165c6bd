#include "fileserver/controller/fill_queue.h"

namespace cellfs::fileserver {

void FillQueue::request_permit(VolumeId id, FillClass fill_class, double load) {
  if (!requests_.try_emplace(id, Request{fill_class, load}).second) return;
  Pool& pool = pools_[std::to_underlying(fill_class)];
  pool.waiting.emplace(load, id);
  grant_permits(pool);
}

void FillQueue::release_permit(VolumeId id) {
  const auto request = requests_.extract(id);
  if (!request) return;
  Pool& pool = pools_[std::to_underlying(request.mapped().fill_class)];
  pool.waiting.erase({request.mapped().load, id});
  pool.free_count += request.mapped().is_granted;
  grant_permits(pool);
}

bool FillQueue::has_permit(VolumeId id) const {
  const auto request = requests_.find(id);
  return request != requests_.end() && request->second.is_granted;
}

void FillQueue::grant_permits(Pool& pool) {
  for (; pool.free_count > 0 && !pool.waiting.empty(); --pool.free_count) {
    const VolumeId id = pool.waiting.extract(pool.waiting.begin()).value().second;
    requests_.at(id).is_granted = true;
    on_grant_(id);
  }
}

}  // namespace cellfs::fileserver
