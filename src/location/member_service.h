// The calls between members, and a member's own status.
#pragma once

#include "location/replica.h"
#include "rpc/server.h"

namespace cellfs::location {

class MemberService {
 public:
  MemberService(std::string name, Consensus& consensus, const Replica& replica,
                const DataDirectory& directory)
      : name_(std::move(name)), consensus_(consensus), replica_(replica), directory_(directory) {}

  void add_handlers(rpc::Server& server);
  void collect_status(pb::ServerStatus& status) const;  // A StatusCollector.

 private:
  Result<pb::ReadSnapshot::Reply> read_snapshot(uint64_t offset) const;

  std::string name_;
  Consensus& consensus_;
  const Replica& replica_;
  const DataDirectory& directory_;
  ThreadPool snapshot_reader_{"snapshot-reader", 1};
};

}  // namespace cellfs::location
