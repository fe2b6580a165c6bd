#pragma once

#include "sched/credits.h"

namespace cellfs::sched {

// A client's account of one connection's credit. Not thread-safe.
class CreditBalance {
 public:
  void set_limit(const Credits& limit) { limit_ = limit; }
  const Credits& get_limit() const { return limit_; }
  const Credits& get_used() const { return used_; }

  bool has_call_credit() const { return used_.call_count < limit_.call_count; }
  // Negative while calls that have begun wait for credit.
  int64_t get_available_bytes() const { return limit_.byte_count - used_.byte_count; }
  // `byte_count` is 0 for a small call.
  void record_call(int64_t byte_count) { used_ = used_ + Credits{1, byte_count}; }

  // `backlog` is what waits for credit. Returns the demand that the server must be told, if any.
  // While the server knows that the client waits, it is sent only with other output (`has_output`).
  std::optional<Credits> update_demand(const Credits& backlog, bool has_output) {
    const Credits demand = used_ + backlog;
    const auto is_unreported = [&](int64_t Credits::* count) {
      return demand.*count > limit_.*count && demand_.*count <= limit_.*count;
    };
    const bool is_outdated = demand != demand_ && demand_.exceeds(used_);
    if (is_unreported(&Credits::call_count) || is_unreported(&Credits::byte_count) ||
        (has_output && is_outdated)) {
      return demand_ = demand;
    }
    return std::nullopt;
  }

 private:
  Credits limit_;
  Credits used_;
  Credits demand_;  // As the server knows it.
};

}  // namespace cellfs::sched
