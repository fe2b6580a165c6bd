// The file server's only access to the volume entries of the location database. Everything runs in
// the background on the manager's loop, and is retried until it succeeds. A database that was
// initialized again gets only registrations, until an import has raised its cell incarnation.
#pragma once

#include <deque>
#include <optional>

#include "fileserver/controller/entry_cache.h"
#include "fileserver/volumes/context.h"
#include "location_client/directory_follower.h"
#include "location_client/location_client.h"
#include "proto/standby.pb.h"

namespace cellfs::fileserver {

class LocationLink {
 public:
  struct Observer {
    // Entries arrive in the order of the database's log.
    std::function<void(const pb::FollowVolumes::Reply&)> on_entries;
    // Runs once, when the entries first include everything from before this process started.
    std::function<void()> on_current;
  };

  LocationLink(Context& context, const Config& config, rpc::Credentials credentials,
               EntryCache& cache, const client::DirectoryFollower& directory);

  void start(Observer observer);
  // Waits for a majority, or for a member that has been part of one since it started, and returns
  // this server's registration. It exposes the partitions that are retired or rolled back.
  // Returns nothing after cancel_registration_fetch.
  Task<std::optional<pb::ServerEntry>> fetch_registration();
  void cancel_registration_fetch() { is_fetch_cancelled_ = true; }

  // Keeps every member informed with pb::ReportPositions. Needs no `start`, and never returns.
  Task<> report_positions();

  // Returns once a majority has the positions that this server's stores have now. Never fails.
  Task<Result<>> register_positions();
  // The same, and the database then knows that this process is about to stop.
  Task<Result<>> register_stop() {
    is_stopping_ = true;
    return register_positions();
  }

  // The entries received include every change that was committed before this time.
  TimePoint get_current_time() const { return current_time_; }
  // Advances get_current_time, once a majority answers.
  void request_current_entries();
  // Returns whether get_current_time has reached `start_time` before `deadline`.
  Task<bool> confirm_entries_since(TimePoint start_time, TimePoint deadline = TimePoint::max());

  // Reports are sent in batches.
  Task<pb::VolumeResult> report_completion(pb::JobCompletion completion);
  Task<pb::VolumeResult> report_copy(pb::CopyReport report);
  void report_release(VolumeId volume, uint64_t release);
  void report_progress(std::vector<pb::JobProgress> progress);
  // Makes one attempt, after the reports of cached entries.
  ReplyTask<pb::ProposeStandbyChanges> propose_standby_changes(
      pb::ProposeStandbyChanges::Request request);

  EntryCache& get_cache() const { return cache_; }
  TimePoint get_contact_time() const { return contact_time_; }
  std::vector<Endpoint> get_members() const { return client_.get_members(); }

 private:
  template <typename Report>
  struct Pending {
    Report report;
    Completion<pb::VolumeResult> result;
  };

  Task<> follow_entries();
  Task<Result<>> fetch_entries(Duration max_wait);
  Result<> check_database(const pb::Freshness& freshness) const;
  Task<> confirm_entries();
  Task<Result<>> fetch_committed_entries();
  Task<> register_server();
  Task<> send_reports();
  bool is_returning_entries() const;
  pb::ReportProgress::Request make_report();
  pb::ServerEntry make_server_entry() const;
  void observe_servers(const pb::ListServers::Reply& reply);
  void observe_server(const pb::ServerEntry& server);

  Context& context_;
  EntryCache& cache_;
  const client::DirectoryFollower& directory_;
  NodeConfig node_;
  uint64_t token_key_id_;
  client::LocationClient client_;
  Observer observer_;
  bool is_fetch_cancelled_ = false;
  bool is_stopping_ = false;
  bool is_unregistered_ = false;            // As the refusal of a report has shown.
  std::pair<uint64_t, uint64_t> position_;  // Cell incarnation and log index of the entries.
  uint64_t database_id_ = 0;                // Of the entries.
  uint64_t vouch_generation_ = 0;           // Of the entries.
  TimePoint contact_time_ = Clock::now();
  TimePoint current_time_{};
  TimePoint requested_time_ = Clock::now();
  Signal confirmation_requested_;
  Condition confirmed_;
  std::deque<Completion<>> registration_waiters_;
  Signal registration_requested_;

  std::deque<Pending<pb::JobCompletion>> completions_;
  std::deque<Pending<pb::CopyReport>> copies_;
  std::map<VolumeId, uint64_t> releases_;
  std::vector<pb::JobProgress> progress_;
  Signal report_added_;
};

}  // namespace cellfs::fileserver
