#include "location/peer_transport.h"

#include "base/limits.h"

namespace cellfs::location {
namespace {

constexpr Duration kDeliveryTimeout = 2s;
// Replaces the channel's own backoff, which would delay elections.
constexpr Duration kReconnectDelay = 20ms;
constexpr size_t kMaxPendingBytes = 32 * kMiB;
constexpr size_t kCallOverheadBytes = 32 * kKiB;  // Also bounds the number of pending calls.

}  // namespace

PeerTransport::PeerTransport(EventLoop& loop, const Config& config, rpc::Credentials credentials,
                             const ServerActivity& activity)
    : loop_(loop),
      own_address_(config.node.address),
      credentials_(std::move(credentials)),
      activity_(activity) {
  for (const auto& [name, address] : config.cell.location_servers) set_address(name, address);
}

void PeerTransport::set_address(const std::string& name, const std::string& address) {
  peers_[name].address = address;
}

void PeerTransport::send_messages(std::vector<pb::RaftMessage> messages) {
  std::map<std::string, std::pair<pb::DeliverRaftMessages::Request, size_t>> batches;
  for (pb::RaftMessage& message : messages) {
    const std::string name = message.to();
    auto& [request, byte_count] = batches[name];
    byte_count += message.ByteSizeLong();
    *request.add_messages() = std::move(message);
    if (byte_count >= kMiB) send_request(name, std::move(batches.extract(name).mapped().first));
  }
  for (auto& [name, batch] : batches) send_request(name, std::move(batch.first));
}

void PeerTransport::send_activity(const std::string& name) {
  pb::DeliverRaftMessages::Request request;
  for (std::string& server : activity_.list_polling(Clock::now())) {
    request.add_polling_servers(std::move(server));
  }
  send_request(name, std::move(request));
}

std::shared_ptr<rpc::Channel> PeerTransport::get_forwarding_channel(const std::string& name) {
  open_channel(peers_[name].forwarding_channel, name);
  return peers_[name].forwarding_channel;
}

void PeerTransport::open_channel(std::shared_ptr<rpc::Channel>& channel, const std::string& name) {
  const Endpoint endpoint = get_endpoint(name);
  if (channel && channel->get_endpoint() == endpoint) return;
  channel = std::make_shared<rpc::Channel>(loop_, credentials_, endpoint, SessionId{0});
}

void PeerTransport::send_request(const std::string& name,
                                 pb::DeliverRaftMessages::Request request) {
  Peer& peer = peers_[name];
  const TimePoint now = Clock::now();
  if (peer.address.empty() || peer.pending_bytes > kMaxPendingBytes || now < peer.reconnect_time) {
    return;
  }
  if (peer.reconnect_time) peer.channel.reset();
  peer.reconnect_time.reset();
  open_channel(peer.channel, name);
  request.set_sender_address(own_address_);
  const size_t byte_count = request.ByteSizeLong() + kCallOverheadBytes;
  peer.pending_bytes += byte_count;
  peer.channel->start_call(rpc::get_declaration<pb::DeliverRaftMessages>(), request,
                           now + kDeliveryTimeout,
                           [&peer, byte_count](const Result<std::string_view>& reply) {
                             peer.pending_bytes -= byte_count;
                             if (!reply && reply.error().code == ErrorCode::kUnavailable) {
                               peer.reconnect_time = Clock::now() + kReconnectDelay;
                             }
                           });
}

}  // namespace cellfs::location
