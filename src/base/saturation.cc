#include "base/saturation.h"

#include <atomic>

namespace cellfs {
namespace {

constexpr Duration kSaturationDuration = 5ms;

std::atomic<TimePoint> saturation_end_time;

}  // namespace

void report_saturation(TimePoint now) { saturation_end_time = now + kSaturationDuration; }

bool is_process_saturated(TimePoint now) { return now < saturation_end_time.load(); }

}  // namespace cellfs
