// Member selection, hedging and retries for LocationClient, on serialized replies.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/cell_config.h"
#include "proto/location.pb.h"
#include "rpc/client/channel.h"

namespace cellfs::client {

// Used only on its loop's thread. Pending calls share ownership, so the owner ends them with close.
class LocationMembers : public std::enable_shared_from_this<LocationMembers> {
 public:
  LocationMembers(EventLoop& loop, rpc::Credentials credentials,
                  const std::vector<Endpoint>& endpoints);

  // See LocationClient::read and LocationClient::write. `request_id` is a field of `request`.
  Task<Result<std::string>> send_read(const pb::MethodDeclaration& method,
                                      const rpc::Message& request, Duration expected_wait,
                                      TimePoint deadline);
  Task<Result<std::string>> send_write(const pb::MethodDeclaration& method,
                                       const rpc::Message& request, pb::RequestId& request_id,
                                       TimePoint deadline);
  // Takes the freshness of the latest reply, and fetches a changed member set. Returns whether the
  // caller should await find_fresher_reply.
  bool observe_freshness(const pb::Freshness& freshness, Duration expected_wait);
  // Asks all members but the one that answered last. Returns the reply of one that is in contact
  // with the sync site, or else the newest one above `applied_index`.
  using FreshnessParser = Result<pb::Freshness> (*)(Result<std::string_view> payload);
  Task<std::optional<std::string>> find_fresher_reply(const pb::MethodDeclaration& method,
                                                      const rpc::Message& request,
                                                      uint64_t applied_index,
                                                      FreshnessParser parse_freshness,
                                                      TimePoint deadline);
  void set_token(std::string token);
  void follow_config(CellConfig cell) { config_ = std::move(cell); }
  void close();
  Result<> check_is_open() const;

  EventLoop& get_loop() const { return loop_; }
  std::vector<Endpoint> get_endpoints() const;

 private:
  struct Member {
    Endpoint endpoint;
    std::unique_ptr<rpc::Channel> channel;
    size_t pending_count = 0;
    TimePoint last_use_time;
  };
  using MemberPointer = std::shared_ptr<Member>;
  struct Read;

  void start_call(const MemberPointer& member, const pb::MethodDeclaration& method,
                  const rpc::Message& request, TimePoint deadline,
                  rpc::Channel::ReplyCallback on_reply);
  void start_due_attempts(const std::shared_ptr<Read>& read, const pb::MethodDeclaration& method,
                          const rpc::Message& request);
  void finish_attempt(Read& read, const MemberPointer& member, Result<std::string_view> reply);
  Task<Result<std::string>> retry_write(const pb::MethodDeclaration& method,
                                        const rpc::Message& request, TimePoint deadline);
  Task<Result<MemberPointer>> find_write_member(TimePoint deadline);
  Task<> fetch_member_set();
  void reload_config();
  void set_endpoints(const std::vector<Endpoint>& endpoints);
  void move_to_front(const MemberPointer& member);
  void move_to_back(const MemberPointer& member);
  void close_idle_channels();

  EventLoop& loop_;
  rpc::Credentials credentials_;
  std::vector<MemberPointer> members_;  // In order of preference.
  uint64_t member_set_checksum_ = 0;
  bool is_fetching_member_set_ = false;
  bool is_closed_ = false;
  CellConfig config_;  // As last read. Empty without follow_config.
  TimePoint next_reload_time_;
  TimePoint next_search_time_;  // For a fresher reply.
  TimePoint next_quick_hedge_time_;
  Timer idle_timer_;

  const uint64_t client_id_;
  uint64_t last_sequence_ = 0;
  std::set<uint64_t> pending_sequences_;
  std::weak_ptr<Member> write_member_;  // Reached a majority at last_write_time_.
  TimePoint last_write_time_;
};

// The value of Freshness.member_set_checksum. It does not depend on the order.
uint64_t compute_member_set_checksum(const std::vector<Endpoint>& endpoints);

}  // namespace cellfs::client
