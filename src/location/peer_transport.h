// A member's connections to the other members.
#pragma once

#include <map>

#include "location/server_activity.h"
#include "proto/location_peer.pb.h"
#include "rpc/client/channel.h"

namespace cellfs::location {

// Used only on its loop's thread.
class PeerTransport {
 public:
  PeerTransport(EventLoop& loop, const Config& config, rpc::Credentials credentials,
                const ServerActivity& activity);

  void set_address(const std::string& name, const std::string& address);
  Endpoint get_endpoint(const std::string& name) { return {name, peers_[name].address}; }

  // Drops the messages to a peer that is unreachable or far behind in receiving.
  void send_messages(std::vector<pb::RaftMessage> messages);
  // Shares the file servers' activity. It also keeps followers connected to each other, so that an
  // election needs no handshake with a server that clients may be overloading.
  void send_activity(const std::string& name);
  // A connection of its own, so that forwarded commands never delay a heartbeat.
  std::shared_ptr<rpc::Channel> get_forwarding_channel(const std::string& name);
  // Ends the reconnect backoff of that connection.
  void reset_forwarding_channel(const std::string& name) {
    peers_[name].forwarding_channel.reset();
  }

 private:
  struct Peer {
    std::string address;
    std::shared_ptr<rpc::Channel> channel;
    std::shared_ptr<rpc::Channel> forwarding_channel;
    std::optional<TimePoint> reconnect_time;  // Set while it is unreachable.
    size_t pending_bytes = 0;
  };

  void open_channel(std::shared_ptr<rpc::Channel>& channel, const std::string& name);
  void send_request(const std::string& name, pb::DeliverRaftMessages::Request request);

  EventLoop& loop_;
  std::string own_address_;
  rpc::Credentials credentials_;
  const ServerActivity& activity_;
  std::map<std::string, Peer> peers_;
};

}  // namespace cellfs::location
