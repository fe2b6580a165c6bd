#include "client/failover_watch.h"

#include <algorithm>
#include <utility>

namespace cellfs::client {
namespace {

constexpr Duration kFirstLookupDelay = 1s;  // No standby takes over sooner.
constexpr Duration kConnectionDelay = 300ms;
constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kSilenceDuration = 1100ms;  // A channel pings after 1 s.

// Disconnecting resumes operations inline, which must not destroy a timer inside its callback.
Task<> disconnect_server(ClientState& client, ServerState& server) {
  co_await sleep_until(client.loop, Clock::now(), &client.shutdown);
  server.channel.disconnect();
}

}  // namespace

bool has_failed_over(const ServerState& server) {
  return server.failover_time > server.channel.get_activity_time();
}

FailoverWatch::FailoverWatch(ClientState& client, const VolumeState& volume)
    : client_(client), volume_(volume), timer_(client.loop) {
  timer_.start_at(Clock::now() + kConnectionDelay, [this] {
    // A server that has stopped as planned has closed its connections, and handed the volume over.
    const bool may_have_stopped = volume_.location->standby && server_ != nullptr &&
                                  server_->channel.get_activity_time() == TimePoint();
    timer_.start_at(Clock::now() + (may_have_stopped ? 0s : kFirstLookupDelay - kConnectionDelay),
                    [this] { check_location(true); });
    connect_to_standby();
  });
}

// The handshakes of all the server's clients then precede the promotion, and their backlog.
void FailoverWatch::connect_to_standby() {
  const TimePoint now = Clock::now();
  if (!volume_.location->standby || server_ == nullptr || client_.is_closed() ||
      now < server_->channel.get_activity_time() + kConnectionDelay) {
    return;
  }
  rpc::Channel& channel = client_.get_server(*volume_.location->standby).channel;
  if (channel.get_activity_time() != TimePoint()) return;
  channel.start_call(rpc::get_declaration<pb::PresentReceipts>(), pb::PresentReceipts::Request(),
                     now + kConnectionTimeout, [](Result<std::string_view>) {});
}

void FailoverWatch::check_location(bool is_first_check) {
  const VolumeLocation& location = *volume_.location;
  const TimePoint now = Clock::now();
  const TimePoint silence_time =
      server_ != nullptr ? server_->channel.get_activity_time() + kSilenceDuration : now;
  const bool has_new_attempt = std::exchange(has_new_attempt_, false);
  TimePoint check_time = now + kLookupInterval / 2;
  if (!location.standby) {
    // The standby may be newer than the cached entry.
    if (is_first_check && server_ != nullptr && server_->busy_time + kFirstLookupDelay < now)
      client_.locations->start_refresh(location.id, kFirstLookupDelay);
    if (!is_first_check) check_time = now + kFirstLookupDelay;
  } else if (server_ != nullptr && server_->endpoint != location.server) {
    server_->failover_time = now;
    client_.spawn_background(disconnect_server(client_, *server_));
    // A call that waits for credit survives that, and waits for the next connection.
    if (now < silence_time) server_ = nullptr;
  } else if (has_new_attempt || now >= silence_time) {
    client_.locations->start_refresh(location.id, kLookupInterval);
  } else {
    // The server answers pings. The call probably waits for a lease, and rarely for a hung disk.
    client_.locations->start_refresh(location.id, kFirstLookupDelay);
    check_time = std::min(silence_time, now + kFirstLookupDelay / 2);
  }
  timer_.start_at(check_time, [this] { check_location(false); });
}

}  // namespace cellfs::client
