// The exclusive lease of an open file: performs the actions of client::ExclusiveLease.
#pragma once

#include <memory>

#include "client/exclusive_lease.h"
#include "client/waiter.h"
#include "mount/byte_range.h"

namespace cellfs::mount {

struct OpenState;

// A member of `file`. Each action in progress shares the ownership of `file`.
class MappingLease {
 public:
  // A request that may need the lease. See client::ExclusiveLease::add_user.
  class User {
   public:
    explicit User(MappingLease& lease) : lease_(lease), id_(lease.state_.add_user()) {}
    User(const User&) = delete;
    ~User();

   private:
    MappingLease& lease_;
    uint64_t id_;
  };

  explicit MappingLease(OpenState& file);

  // Valid until the next suspension.
  const client::ExclusiveLease& get_state();
  // Whether the file has been mapped for writing since it was opened.
  bool was_granted() const { return was_granted_; }
  // Waits for the next change of the state. It fails if that is a failed acquisition.
  Task<Result<>> await_change(client::CallOptions options);
  // The same, after starting an acquisition if the lease is absent.
  Task<Result<>> await_acquisition(client::CallOptions options);
  // Is also set after each lock or unlock under a delegation.
  const client::SharedResult& get_next_change() const { return change_; }
  // Starts to drop the pages and to return the lease.
  void surrender();
  // Wakes the callers of await_change.
  void notify_waiters(Result<> result = {});

  // See client::ExclusiveLease. Each of the last two follows the change of HeldLocks.
  bool request_delegation();
  void handle_delegation_reply(bool is_granted);
  void record_local_lock();

  void record_fill(ByteRange pages) { state_.record_fill(pages.start, pages.end); }
  void record_change(const pb::FileStatus& status);

 private:
  using Action = client::ExclusiveLease::Action;

  void install_handlers();
  void start_actions();
  Task<> run_action(std::shared_ptr<OpenState> owner, Action action);
  Task<Result<>> perform_action(Action action);
  Task<Result<>> acquire_lease();

  OpenState& file_;
  client::ExclusiveLease state_;
  Timer timer_;
  client::SharedResult change_;
  bool was_granted_ = false;
};

}  // namespace cellfs::mount
