// Calls to the location database.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "location_client/location_members.h"

namespace cellfs::client {

// The number of items that bulk helpers put in one request. The database accepts ten times as many.
inline constexpr size_t kLocationBatchSize = 1000;

enum class Consistency {
  kAnyMember,     // A hint from the first member that answers. Works without a majority.
  kLinearizable,  // kNoMajority without one.
};

// Used only on its loop's thread. It connects to a member on first use and disconnects when idle,
// and it follows changes of the member set. Destroying it ends the pending calls with an error.
class LocationClient {
 public:
  LocationClient(EventLoop& loop, rpc::Credentials credentials,
                 const std::vector<Endpoint>& members);
  LocationClient(const LocationClient&) = delete;
  LocationClient& operator=(const LocationClient&) = delete;
  ~LocationClient();

  // Asks one member, and further ones when it fails, is slow or has lost the sync site. A long poll
  // (a request with max_wait_ms) goes to two members and waits at most 1 s. Fails with kUnavailable
  // or kNoMajority within 2 s if no member can answer, and with kTimeout at `deadline`.
  template <typename Method>
  Task<Result<typename Method::Reply>> read(Method::Request request, TimePoint deadline) {
    Duration expected_wait{};
    if constexpr (requires { request.max_wait_ms(); }) {
      request.set_max_wait_ms(std::min(request.max_wait_ms(), kMaxPollMilliseconds));
      expected_wait = request.max_wait_ms() * 1ms;
    }
    const auto members = members_;  // Outlives a destruction of the client.
    const auto& method = rpc::get_declaration<Method>();
    auto reply =
        parse_reply<Method>(co_await members->send_read(method, request, expected_wait, deadline));
    if constexpr (requires { reply->freshness(); }) {
      if (!reply || !members->observe_freshness(reply->freshness(), expected_wait)) co_return reply;
      const auto parse_freshness = [](Result<std::string_view> payload) -> Result<pb::Freshness> {
        TRY_ASSIGN(const auto other,
                   rpc::Channel::parse_payload<typename Method::Reply>(std::move(payload)));
        return other.freshness();
      };
      if (const auto fresher = co_await members->find_fresher_reply(
              method, request, reply->freshness().applied_index(), parse_freshness, deadline))
        reply = parse_reply<Method>(*fresher);
      CO_TRY(members->check_is_open());
    }
    co_return reply;
  }

  // Sets the request ID, and retries across member failures and elections. The change is
  // executed at most once. The error is kOutcomeUnknown if it may have been executed; any other
  // error means that it was not. Without a majority it fails with kNoMajority within 2 s.
  template <typename Method>
  Task<Result<typename Method::Reply>> write(Method::Request request, TimePoint deadline) {
    co_return parse_reply<Method>(co_await members_->send_write(
        rpc::get_declaration<Method>(), request, *request.mutable_request_id(), deadline));
  }

  // A successful reply has `volume`. kNoSuchVolume is final: a miss is confirmed by a linearizable
  // read, and is kNoMajority if that is impossible.
  Task<Result<pb::LookupVolume::Reply>> lookup_volume(std::string name, Consistency consistency,
                                                      TimePoint deadline);
  Task<Result<pb::LookupVolume::Reply>> lookup_volume(VolumeId id, Consistency consistency,
                                                      TimePoint deadline);

  // Every page, in ascending order of ID. A non-empty `server` selects the entries that name it.
  Task<Result<std::vector<pb::VolumeEntry>>> list_volumes(std::string server,
                                                          Consistency consistency,
                                                          TimePoint deadline);
  Task<Result<std::vector<pb::VolumeEntry>>> list_volumes(pb::ListVolumes::Request request,
                                                          TimePoint deadline);
  Task<Result<pb::ListServers::Reply>> list_servers(Consistency consistency, TimePoint deadline);
  // FollowVolumes, with its pages merged.
  Task<Result<pb::FollowVolumes::Reply>> follow_volumes(pb::FollowVolumes::Request request,
                                                        TimePoint deadline);

  // Creates any number of volumes in batches, and waits for their create jobs (but not for restore
  // jobs). Returns one result for each volume, in order.
  Task<std::vector<Result<pb::VolumeEntry>>> create_volumes(std::vector<pb::NewVolume> volumes,
                                                            TimePoint deadline);

  // Returns the entry with its new job. kConflict if the volume has a job.
  Task<Result<pb::VolumeEntry>> start_job(VolumeId id, pb::JobKind kind, std::string target_server,
                                          TimePoint deadline);

  // Returns one completion for each job, in order; a failed job's has `error`. kOutcomeUnknown if
  // a job still runs at `deadline`.
  Task<Result<std::vector<pb::JobCompletion>>> wait_for_jobs(std::vector<uint64_t> job_ids,
                                                             TimePoint deadline);
  // The same for one job, whose failure becomes the result's error.
  Task<Result<pb::JobCompletion>> wait_for_job(uint64_t job_id, TimePoint deadline);

  // After a failed read, takes the members from `cell`'s file if they have changed there.
  void follow_config(CellConfig cell) { members_->follow_config(std::move(cell)); }
  // Later calls present `token`.
  void set_token(std::string token) { members_->set_token(std::move(token)); }

  EventLoop& get_loop() const { return members_->get_loop(); }
  // The member that answered last is the first.
  std::vector<Endpoint> get_members() const { return members_->get_endpoints(); }

 private:
  static constexpr uint32_t kMaxPollMilliseconds = 1000;

  template <typename Method>
  static Result<typename Method::Reply> parse_reply(const Result<std::string>& payload) {
    if (!payload) return std::unexpected(payload.error());
    return rpc::Channel::parse_payload<typename Method::Reply>(*payload);
  }

  Task<Result<pb::LookupVolume::Reply>> send_lookup(pb::LookupVolume::Request request,
                                                    TimePoint deadline);

  std::shared_ptr<LocationMembers> members_;
};

}  // namespace cellfs::client
