// The standby's side of the links from primaries. Used only on the manager's loop.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "fileserver/standby/protocol.h"
#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

class LeaseGrantors {
 public:
  explicit LeaseGrantors(Context& context) : context_(context) {}

  void add_handler(rpc::Server& server);

  std::shared_ptr<LeaseGrantor> find_grantor(uint64_t link_id) const;  // Null if it is unknown.
  // Covers the leases that an earlier process has granted.
  LeaseGrantor& get_inherited_grantor() { return inherited_grantor_; }
  // Starts the probes that are due. Returns whether a primary has become silent since the previous
  // call.
  bool poll_primaries(TimePoint now);

  // The primary's server, of a link whose grantor the caller holds.
  const std::string& get_server(uint64_t link_id) const { return links_.at(link_id).server; }

  void observe_attachment_id(uint64_t id) {
    last_attachment_id_ = std::max(last_attachment_id_, id);
  }
  // The highest that a primary has reported.
  uint64_t get_peer_fencing_number() const { return peer_fencing_number_; }

 private:
  struct Link {
    std::string server;
    std::shared_ptr<LeaseGrantor> grantor;  // Shared with the standbys that were attached under it.
    TimePoint next_probe_time{};
  };

  ReplyTask<pb::RenewStandbyLease> renew_lease(std::string caller,
                                               pb::RenewStandbyLease::Request request);
  Task<> probe_primary(uint64_t link_id);

  Context& context_;
  LeaseGrantor inherited_grantor_{Clock::now()};
  std::map<uint64_t, Link> links_;  // By ID.
  TimePoint poll_time_{};
  uint64_t peer_fencing_number_ = 0;
  uint64_t last_attachment_id_ = 0;
};

}  // namespace cellfs::fileserver
