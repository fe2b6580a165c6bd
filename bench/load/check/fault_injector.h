// Deliberate misbehavior between the client library and the history, which shows that the checks
// can fail (--inject-fault).
#pragma once

#include <map>
#include <optional>

#include "load/check/history.h"
#include "load/check/violation.h"

namespace cellfs::load {

class FaultInjector {
 public:
  explicit FaultInjector(std::optional<Violation> fault) : fault_(fault) {}

  // Before `data` is sent. Returns whether the write's reply must be treated as lost.
  bool alter_write(std::string& data);
  // Before a result is recorded.
  void alter_result(Record& result);

 private:
  std::optional<Violation> fault_;
  std::map<std::pair<uint32_t, InodeId>, Record> first_statuses_;
  uint64_t status_count_ = 0;
};

}  // namespace cellfs::load
