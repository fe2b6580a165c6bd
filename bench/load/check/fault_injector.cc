#include "load/check/fault_injector.h"

namespace cellfs::load {

bool FaultInjector::alter_write(std::string& data) {
  if (fault_ == Violation::kLostWrite) data.assign(data.size(), '\0');
  if (fault_ != Violation::kPartialWrite || data.size() < 2) return false;
  data.resize(data.size() / 2);
  return true;
}

void FaultInjector::alter_result(Record& result) {
  if (fault_ == Violation::kWrongData && result.kind == RecordKind::kRead) result.value ^= 1;
  const bool replays_statuses = result.release == 0 ? fault_ == Violation::kStaleRead
                                                    : fault_ == Violation::kMixedRelease ||
                                                          fault_ == Violation::kReleaseRegression;
  if (!replays_statuses || result.kind != RecordKind::kStatus) return;

  // Every second status comes from a cache that is never invalidated.
  Record cached = first_statuses_.try_emplace({result.volume, result.inode}, result).first->second;
  if (++status_count_ % 2 == 0) return;
  cached.begin_ns = result.begin_ns;
  cached.end_ns = result.end_ns;
  cached.client = result.client;
  if (fault_ == Violation::kMixedRelease) cached.release = result.release;
  result = cached;
}

}  // namespace cellfs::load
