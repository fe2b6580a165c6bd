#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "base/result.h"
#include "sched/disk_demand.h"

namespace cellfs::store {

using sched::DiskDemand;
using sched::DiskDirection;

// The queue in front of one disk: a sched::DiskScheduler with a clock and a thread. Thread-safe.
// It must outlive its permits and waiters.
class DiskQueue {
  struct State;

 public:
  // Destroying it, on any thread, ends its request.
  class Permit {
   public:
    virtual ~Permit() = default;
    virtual bool is_for_light_user() const = 0;
    // Charges transferred_bytes. From now on the request occupies only its mirror's window.
    virtual void finish_transfer() = 0;

    bool has_waited = false;        // Its callback runs on the queue's thread.
    int64_t transferred_bytes = 0;  // The cost. Initially the demand's byte_count.
  };
  using PermitPtr = std::unique_ptr<Permit>;
  using PermitCallback = std::move_only_function<void(Result<PermitPtr>)>;

  struct Statistics {
    uint64_t waiting_count = 0;
    uint64_t refusal_count = 0;
    double paced_read_bytes_per_second = 0;
    double paced_write_bytes_per_second = 0;
    uint64_t written_bytes = 0;  // The sum of record_device_write.
  };

  static constexpr std::string_view kStuckDetail = "stuck_disk";

  DiskQueue();
  ~DiskQueue();

  // `on_permit` runs once and must not block: inside this call if the demand does not wait, and
  // otherwise on the queue's thread. It gets kBusy at sched::kQueueTimeout after `arrival_time`,
  // or at once, with kStuckDetail, if the disk is stuck.
  void request_permit(const DiskDemand& demand, TimePoint arrival_time, PermitCallback on_permit);
  // Blocks. After a second it returns null, and the caller continues without a permit: a stuck
  // request must not also stop the work that would recover from it.
  PermitPtr wait_for_permit(const DiskDemand& demand);
  // For a transfer that had no permit. It delays the account's next one.
  void charge_transfer(const DiskDemand& transfer);
  // For each write and sync that has just ended. Their delays set the paced rate of writes.
  void record_device_write(TimePoint start_time, int64_t byte_count);

  Statistics get_statistics() const;  // Takes no lock.

 private:
  std::unique_ptr<State> state_;
};

}  // namespace cellfs::store
