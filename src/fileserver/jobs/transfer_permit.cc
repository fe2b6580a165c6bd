#include "fileserver/jobs/transfer_permit.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMaxWriteWait = 4s;
constexpr Duration kStallCheckInterval = 500ms;

bool has_stalled_disk(const CopySlots& copies) {
  return std::ranges::any_of(copies, [](const StoredCopy* copy) {
    return copy->is_usable() && copy->partition->get_storage().get_write_wait() >= kMaxWriteWait;
  });
}

struct HeldPermit {
  HeldPermit(EventLoop& loop, ScopeGuard permit, CopySlots copies)
      : permit(std::move(permit)), copies(std::move(copies)), timer(loop) {}

  void schedule_stall_check() {
    timer.start_at(Clock::now() + kStallCheckInterval,
                   [this] { has_stalled_disk(copies) ? permit.reset() : schedule_stall_check(); });
  }

  ScopeGuard permit;
  CopySlots copies;
  Timer timer;
};

}  // namespace

Task<ScopeGuard> acquire_transfer_permit(EventLoop& loop, TaskSemaphore& permits,
                                         CopySlots copies) {
  while (true) {
    while (has_stalled_disk(copies)) co_await loop.sleep_for(kStallCheckInterval);
    ScopeGuard permit = co_await permits.acquire_permit(loop);
    if (has_stalled_disk(copies)) continue;
    const auto held = std::make_shared<HeldPermit>(loop, std::move(permit), std::move(copies));
    held->schedule_stall_check();
    co_return held;
  }
}

}  // namespace cellfs::fileserver
