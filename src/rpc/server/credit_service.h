#pragma once

#include <atomic>
#include <mutex>

#include "base/metrics.h"
#include "sched/credit_exchange.h"
#include "sched/load_average.h"

namespace cellfs::rpc {

class ServerConnection;
class Shard;

// The server's credit pool, shared by its threads. Whichever thread frees credit posts the grants
// to the threads of their connections. Thread-safe. `shard` is that of the calling thread.
class CreditService {
 public:
  using Member = sched::CreditExchange;  // Of a ServerConnection.

  void add_member(Member& member, PrincipalId user, const std::string& address);
  void remove_member(Member& member);
  // The grants of `member` itself are applied before it returns.
  void apply_report(Shard& shard, Member& member, const sched::CreditReport& report);
  void distribute_grants(Shard& shard);
  // Counts the users who wait in the loops' CpuGates, for the load.
  void add_gated_users(int64_t change) { gated_user_count_ += change; }

  // These take no lock.
  double get_load(TimePoint now) const { return load_.get_mean(now); }
  void collect_status(pb::ServerStatus& status) const;

 private:
  void finish_change(std::unique_lock<std::mutex> lock, Shard& shard, TimePoint now,
                     const Member* caller = nullptr);

  std::mutex mutex_;
  sched::CreditPool pool_;
  sched::LoadAverage load_;
  std::atomic<Duration> link_delay_{};
  std::atomic<int64_t> window_bytes_ = sched::kMinWindowBytes;
  std::atomic<uint64_t> grant_count_ = 0;
  alignas(64) std::atomic<int64_t> gated_user_count_ = 0;
};

}  // namespace cellfs::rpc
