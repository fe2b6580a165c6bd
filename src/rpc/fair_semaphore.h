// Fair, bounded queues in front of resources that event loops must not wait for: disks, the commit
// queue, worker threads. All of it is thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/metrics.h"
#include "base/thread_priority.h"
#include "rpc/server.h"

namespace cellfs::rpc {

// Who asks for a resource, and for how much of it.
struct Demand {
  static Demand from_call(const Call& call, uint64_t unit_count = 1) {
    return {call.get_identity().user, call.get_class(), call.get_arrival_time(), unit_count};
  }

  PrincipalId user = auth::kServerUser;
  pb::CallClass call_class = pb::CALL_CLASS_USER;
  TimePoint arrival_time = Clock::now();  // The queueing timeout starts here.
  uint64_t unit_count = 1;
};

// A counting semaphore that serves users in proportion to the units that they hold and the time for
// which they hold them. A quarter of the capacity is reserved for users who hold little, and while
// several users are active each may hold a sixth. A waiter is refused by a timer, in time for the
// promised busy reply, even if no permit is ever released.
class FairSemaphore {
  struct State;

 public:
  // Releases its units when it is destroyed, on any thread. It may outlive the semaphore.
  class Permit {
   public:
    struct Grant;
    Permit();
    explicit Permit(std::unique_ptr<Grant> grant);
    Permit(Permit&&) noexcept;
    Permit& operator=(Permit&&) noexcept;
    ~Permit();

   private:
    std::unique_ptr<Grant> grant_;
  };
  using PermitCallback = std::move_only_function<void(Result<Permit>)>;

  // `name` appears in busy replies and metrics.
  FairSemaphore(std::string name, uint64_t capacity);
  ~FairSemaphore();  // Refuses the waiters.

  // `on_permit` runs once, with a permit or kBusy, and must not block. It runs inside acquire if
  // the demand does not wait, and otherwise on the semaphore's own thread.
  void acquire(const Demand& demand, PermitCallback on_permit);

  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.

 private:
  std::shared_ptr<State> state_;
  std::jthread dispatcher_;
};

// Threads for blocking work behind a FairSemaphore. The destructor waits for the running work.
class FairExecutor {
 public:
  FairExecutor(const std::string& name, size_t thread_count,
               std::optional<ThreadPriority> priority = {});

  // `work` runs once: with success on a worker thread, where it may block, or else with kBusy on
  // any thread, where it must not.
  void submit(const Demand& demand, std::move_only_function<void(Result<>)> work);

  void collect_status(pb::ServerStatus& status) const { semaphore_.collect_status(status); }

 private:
  std::optional<ThreadPriority> priority_;
  ThreadPool pool_;
  FairSemaphore semaphore_;
};

}  // namespace cellfs::rpc
