// The calls between members, and a member's own status.
#pragma once

#include "location/database_service.h"
#include "rpc/server/server.h"

namespace cellfs::location {

class MemberService {
 public:
  MemberService(std::string name, rpc::Credentials credentials, Consensus& consensus,
                StateMachine& state_machine, DatabaseService& database_service,
                const DataDirectory& directory)
      : name_(std::move(name)),
        credentials_(std::move(credentials)),
        consensus_(consensus),
        state_machine_(state_machine),
        database_service_(database_service),
        directory_(directory) {}

  void add_handlers(rpc::Server& server);
  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.

 private:
  Result<pb::ReadSnapshot::Reply> read_snapshot(uint64_t offset) const;
  template <typename Method>
  pb::Command make_command(const auth::Identity& administrator,
                           const Method::Request& request) const;
  void abandon_members(const auth::Identity& administrator, std::set<std::string> names);
  void vouch_for_disk(const auth::Identity& administrator);
  Task<> forward_vouch(rpc::Call call, std::string member);
  Task<> skip_lost_numbers(auth::Identity administrator, pb::RequestId request_id);

  std::string name_;
  rpc::Credentials credentials_;
  Consensus& consensus_;
  StateMachine& state_machine_;
  DatabaseService& database_service_;
  const DataDirectory& directory_;
  std::atomic<bool> is_skip_pending_ = false;
  ThreadPool snapshot_reader_{"snapshot-reader", 1};
};

}  // namespace cellfs::location
