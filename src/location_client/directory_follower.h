// Keeps a server's copy of the users, groups and revocations current.
#pragma once

#include "auth/directory_authenticator.h"
#include "base/metrics.h"
#include "location_client/location_client.h"

namespace cellfs::client {

// Follows the location database on its own thread, so no call waits for it. The copy is saved in
// a file, so that a server that restarts without the database still knows it. Thread-safe.
class DirectoryFollower {
 public:
  // Continues with the newest of `state_files`, or else saves to the first. Without a usable one,
  // tokens without a role get kUnavailable until the first reply.
  static Result<std::unique_ptr<DirectoryFollower>> start(const Config& config,
                                                          const std::vector<Path>& state_files);
  ~DirectoryFollower();

  // For rpc::ServerOptions.
  std::shared_ptr<const auth::Authenticator> get_authenticator() const { return authenticator_; }
  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.
  bool is_token_refused() const { return is_token_refused_; }
  std::pair<int32_t, int32_t> get_id_range() const { return authenticator_->get_id_range(); }
  // Of the copy. It passes a vouch only when the database has the records that it had lost.
  pb::Freshness get_position() const;
  // Saves to `state_file` from now on, and removes the previous file. Does not block.
  void move_state_file(Path state_file);

 private:
  DirectoryFollower(std::shared_ptr<auth::DirectoryAuthenticator> authenticator, Path token_file)
      : authenticator_(std::move(authenticator)), token_file_(std::move(token_file)) {}

  void load_newest_state(const std::vector<Path>& state_files);
  void apply_changes(const pb::FollowPrincipals::Reply& changes);
  void save_state();
  Task<> follow_changes();
  Task<Result<pb::FollowPrincipals::Reply>> fetch_changes();

  const std::shared_ptr<auth::DirectoryAuthenticator> authenticator_;
  const Path token_file_;
  Path state_file_;                    // After start, used only on writer_.
  std::mutex state_mutex_;             // Keeps position_ and the authenticator's state in step.
  mutable std::mutex position_mutex_;  // For get_position, which must not wait for a save.
  pb::Freshness position_;
  std::atomic<bool> is_save_queued_ = false;
  std::atomic<bool> has_save_failed_ = false;
  std::atomic<bool> is_token_refused_ = false;
  std::atomic<TimePoint> up_to_date_time_ = Clock::now();
  std::optional<LocationClient> location_;  // Reset to stop.
  std::promise<void> stopped_;
  ThreadPool writer_{"directory-save", 1};
  LoopThread thread_{"directory"};
};

}  // namespace cellfs::client
