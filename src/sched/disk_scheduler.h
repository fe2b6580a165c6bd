#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <vector>

#include "sched/disk_demand.h"
#include "sched/disk_rate.h"
#include "sched/fair_queue.h"
#include "sched/mirror_window.h"

namespace cellfs::sched {

// Decides when the requests for one disk start. Those of light users start at once. The rest wait
// in a fair queue, and while the disk has light users, they are paced at its DiskRate. Reads and
// writes queue apart, because their speeds differ and a stuck sync must not stop reads.
// A mirrored write also needs room in a window of its mirror, so a slow standby delays only the
// users who write to it. Not thread-safe.
class DiskScheduler {
  struct Account;
  struct Mirror;

 public:
  // The caller owns it, and keeps it until it has expired or finished.
  class Request : public FairQueue::Entry {
   public:
    explicit Request(const DiskDemand& demand) : demand_(demand) {}
    bool is_light() const { return is_light_; }  // Once it has started.

   private:
    friend class DiskScheduler;

    DiskDemand demand_;
    Account* account_ = nullptr;
    Mirror* mirror_ = nullptr;
    TimePoint start_time_;
    int64_t estimated_cost_ = 0;
    bool is_light_ = false;
    bool is_paced_ = false;
    bool is_transferred_ = false;
  };

  // Returns whether `request` has started. Otherwise start_next or pop_expired will return it.
  bool submit_request(Request& request, TimePoint expiry_time, TimePoint now);
  // `byte_count` is what the device transferred: 0 for a read from the page cache.
  void finish_request(Request& request, int64_t byte_count, TimePoint now);
  // Optional, before finish_request: only the mirror delays `request` from now on.
  void finish_transfer(Request& request, int64_t byte_count, TimePoint now);
  // For each write and sync of the device. The requests that share it also wait for other things.
  void record_device_write(TimePoint start_time, int64_t byte_count, TimePoint now) {
    get_queue(DiskDirection::kWrite).rate.record_latency(start_time, byte_count, now);
  }
  // For a transfer that had no request. It delays the account's next one.
  void charge_transfer(const DiskDemand& transfer, TimePoint now);

  // Whether a request for `direction` that cannot start now would wait in vain.
  bool is_stuck(DiskDirection direction, TimePoint now) {
    return get_queue(direction).is_stuck(now);
  }
  // Removes a request that has not started.
  void cancel_request(Request& request);

  // Both return null if there is no such request.
  Request* start_next(TimePoint now);
  Request* pop_expired(TimePoint now);
  // When one of those will return a request, unless another call comes first.
  TimePoint get_wakeup_time(TimePoint now);

  double get_paced_bytes_per_second(DiskDirection direction) {
    return get_queue(direction).rate.get_bytes_per_second();
  }

 private:
  struct InFlight {
    int request_count = 0;
    int64_t byte_count = 0;

    void add_requests(int count, int64_t cost) {
      request_count += count;
      byte_count += count * cost;
    }
  };

  struct Account {
    explicit Account(double minimum_share) : flow(minimum_share) {}

    FairQueue::Flow flow;
    InFlight in_flight;
    const Mirror* awaited_mirror = nullptr;  // The last one that has listed it.
    double cost_ratio = 1;  // A moving mean of the real cost over the demanded bytes.
  };

  struct Mirror {
    // Nobody overtakes the suspended accounts.
    bool has_heavy_room() const {
      return heavy.byte_count < window.get_size() && suspended_accounts.empty();
    }

    InFlight light;
    InFlight heavy;
    MirrorWindow window;
    std::vector<Account*> suspended_accounts;  // In their order, until the window has room.
  };

  struct Queue {
    Queue(int max_request_count, int64_t min_window_bytes, DiskRate::Evidence evidence)
        : max_request_count(max_request_count),
          min_window_bytes(min_window_bytes),
          rate(evidence) {}

    bool is_idle() const { return light.request_count + heavy.request_count == 0; }
    bool has_room(const InFlight& in_flight, double window_bytes = kMaxDiskWindowBytes) const {
      return in_flight.request_count < max_request_count && in_flight.byte_count < window_bytes;
    }
    bool is_stuck(TimePoint now) const {
      return !is_idle() && now > progress_time + kStuckDiskTimeout;
    }

    int max_request_count;
    int64_t min_window_bytes;
    // Never removed: they are small, and there is at most one for each user of the cell.
    boost::unordered_flat_map<DiskAccountId, std::unique_ptr<Account>> accounts;
    FairQueue requests{kDiskBurstBytes};
    InFlight light;
    InFlight heavy;
    DiskRate rate;
    TimePoint next_paced_time;
    TimePoint update_time;
    TimePoint progress_time;  // When a transfer last finished, or the queue was last idle.
  };

  struct LightUser {
    DiskAccountId account = 0;
    TimePoint expiry_time = TimePoint::min();
  };

  Queue& get_queue(DiskDirection direction) { return queues_[std::to_underlying(direction)]; }
  static Account& get_account(Queue& queue, DiskAccountId id);
  static bool can_start_as_light(const Queue& queue, const Request& request);
  static int64_t get_window_cost(const Queue& queue, const Request& request);
  static void add_to_disk(Queue& queue, const Request& request, int count);
  static void add_to_account_and_mirror(Queue& queue, const Request& request, int count);
  static void suspend_for_full_mirrors(Queue& queue);
  static void add_paced_cost(Queue& queue, int64_t cost, TimePoint now);
  bool has_other_light_user(DiskAccountId account, TimePoint now) const;
  void record_user(const Request& request, TimePoint now);
  TimePoint get_next_start_time(Queue& queue, TimePoint now) const;
  void start_request(Queue& queue, Request& request, TimePoint now);

  std::array<Queue, 2> queues_{
      Queue{kMaxDiskReadCount, kMinReadWindowBytes, {.request_count = kMinDelayedDiskReadCount}},
      Queue{kMaxDiskWriteCount, kMinWriteWindowBytes, {.duration = kMinDiskWriteDelayDuration}}};
  std::map<MirrorId, Mirror> mirrors_;    // Never removed: there is at most one for each server.
  std::array<LightUser, 2> light_users_;  // The latest first.
};

}  // namespace cellfs::sched
