#include "client/shared_miss.h"

#include "client/calls.h"

namespace cellfs::client {

SharedMiss::SharedMiss(VolumeState& volume, InodeId inode, uint64_t item,
                       const CallOptions& options)
    : volume_(volume), options_(options), key_(inode, item, options.login_wait) {
  if (volume.busy_server == nullptr) return;
  if (!volume.busy_server->is_busy(Clock::now()) && !volume.shared_misses.contains(key_)) return;
  const auto [entry, is_new] = volume.shared_misses.try_emplace(key_);
  result_ = entry->second;
  is_first_ = is_new;
}

SharedMiss::~SharedMiss() {
  if (!is_first_) return;
  volume_.shared_misses.erase(key_);
  result_->set_result({});
}

Task<> SharedMiss::await_earlier_miss(ClientState& client) const {
  if (options_.trace != nullptr) {
    options_.trace->has_awaited_background_call = true;
    options_.trace->server = volume_.busy_server->endpoint.name;
  }
  std::ignore = co_await await_result(client, volume_, *result_, options_);
}

}  // namespace cellfs::client
