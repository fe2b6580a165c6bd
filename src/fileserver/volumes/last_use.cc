#include "fileserver/volumes/last_use.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kScanInterval = 30s;
constexpr Duration kStoredResolution = 12h;

int64_t get_stored_time_ns(const LocalVolume& local) {
  const StoredCopy& copy = local.read_write ? local.read_write : local.replica;
  return copy ? copy.get_state().last_use_time_ns() : 0;
}

}  // namespace

int64_t get_last_use_time_ns(const Context& context, const LocalVolume& local) {
  return std::max(context.table.collect_use_time_ns(local.id), get_stored_time_ns(local));
}

Task<> store_last_use_times(Context& context) {
  while (true) {
    co_await context.loop.sleep_for(kScanInterval);
    for (const auto& [id, local] : context.volumes.get_volumes()) {
      const int64_t time_ns = context.table.collect_use_time_ns(id);
      if (time_ns == 0 || Duration(time_ns - get_stored_time_ns(local)) < kStoredResolution)
        continue;
      const auto copy = context.volumes.get_online_copy(local, /*is_replica=*/!local.read_write);
      if (!copy) continue;
      // The next scan repeats a failed commit.
      std::ignore =
          co_await context.volumes.commit(*copy, [time_ns](volume::Transaction& transaction) {
            edit_state(transaction,
                       [&](pb::CopyState& state) { state.set_last_use_time_ns(time_ns); });
            return Result<>();
          });
    }
  }
}

}  // namespace cellfs::fileserver
