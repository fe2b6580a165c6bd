// The file server's only access to the volume entries of the location database. Everything runs in
// the background on the manager's loop, and is retried until it succeeds.
#pragma once

#include <deque>

#include "client/location_client.h"
#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

class LocationLink {
 public:
  struct Observer {
    // Entries arrive in the order of the database's log.
    std::function<void(const pb::FollowVolumes::Reply&)> on_entries;
    // Runs once, when the entries first include everything from before this process started.
    std::function<void()> on_current;
  };

  LocationLink(Context& context, const Config& config, rpc::Credentials credentials);

  void start(Observer observer);
  // Compares the partitions with their registrations, in the freshest member that answers soon.
  Task<> verify_partitions();

  // The entries received include every change that was committed before this time.
  TimePoint get_current_time() const { return current_time_; }
  // Advances get_current_time, once a majority answers.
  void request_current_entries();

  // Reports are sent in batches.
  Task<pb::VolumeResult> report_completion(pb::JobCompletion completion);
  Task<pb::VolumeResult> report_copy(pb::CopyReport report);
  void report_release(VolumeId volume, uint64_t release);
  void report_progress(std::vector<pb::JobProgress> progress);

  TimePoint get_contact_time() const { return contact_time_; }

 private:
  template <typename Report>
  struct Pending {
    Report report;
    Completion<pb::VolumeResult> result;
  };

  Task<> follow_entries();
  Task<Result<>> fetch_entries(Duration max_wait);
  Task<> confirm_entries();
  Task<Result<>> fetch_committed_entries();
  Task<> register_server();
  Task<> send_reports();
  pb::ReportProgress::Request make_report();
  pb::ServerEntry make_server_entry() const;
  void observe_server(const pb::ServerEntry& server);

  Context& context_;
  NodeConfig node_;
  client::LocationClient client_;
  Observer observer_;
  std::pair<uint64_t, uint64_t> position_;  // Cell incarnation and log index of the entries.
  TimePoint contact_time_ = Clock::now();
  TimePoint current_time_{};
  TimePoint requested_time_ = Clock::now();
  Signal confirmation_requested_;

  std::deque<Pending<pb::JobCompletion>> completions_;
  std::deque<Pending<pb::CopyReport>> copies_;
  std::map<VolumeId, uint64_t> releases_;
  std::vector<pb::JobProgress> progress_;
  Signal report_added_;
};

}  // namespace cellfs::fileserver
