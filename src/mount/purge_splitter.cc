#include "mount/purge_splitter.h"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <thread>
#include <utility>

#include "base/limits.h"
#include "mount/notifications.h"
#include "mount/thread_state.h"

namespace cellfs::mount {
namespace {

constexpr uint64_t kPartCount = 16;
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 250ms;

bool is_thread_blocked(pid_t thread_id) {
  return thread_id != 0 && ProgressCheck().read_progress(thread_id) == ThreadProgress::kBlocked;
}

}  // namespace

void PurgeSplitter::purge_remaining_pages(NodeId node, const std::function<bool()>& is_obsolete) {
  const TimePoint start_time = Clock::now();
  Parts parts;
  start_parts(node, {0, std::bit_ceil(kMaxFileBytes)}, parts);
  while (!parts.empty() && !is_obsolete()) {
    std::this_thread::sleep_for(
        std::clamp((Clock::now() - start_time) / 16, kMinPollInterval, kMaxPollInterval));
    for (const auto& part : std::exchange(parts, {})) {
      const bool is_blocked = !part->is_finished && is_thread_blocked(part->thread_id);
      if (part->is_finished) continue;  // Its thread may be blocked in another part.
      is_blocked ? start_parts(node, part->range, parts) : parts.push_back(part);
    }
  }
}

void PurgeSplitter::start_parts(NodeId node, ByteRange range, Parts& divisible_parts) {
  const uint64_t length = std::max((range.end - range.start) / kPartCount, get_page_size());
  for (uint64_t offset = range.start; offset < range.end; offset += length) {
    const auto part = std::make_shared<Part>();
    part->range = {offset, offset + length};
    if (length > get_page_size()) divisible_parts.push_back(part);
    threads_.post([device = device_, node, part] {
      part->thread_id = gettid();
      send_purge(device, node, part->range);
      part->is_finished = true;
    });
  }
}

}  // namespace cellfs::mount
