#include "load/clients/simulated_client.h"

#include "base/random.h"
#include "client/mount_profile.h"

namespace cellfs::load {
namespace {

constexpr Duration kSlowCallThreshold = 1s;

// In place of a mount's kernel cache.
class EmptyCacheObserver : public client::CacheObserver {
  Task<> invalidate(pb::Invalidation /*invalidation*/) override { co_return; }
  Task<> prepare_release_switch(const client::ReleaseSwitch& /*change*/) override { co_return; }
  void commit_release_switch(const client::ReleaseSwitch& /*change*/) override {}
};

template <typename... Methods>
bool is_any_method(const pb::MethodDeclaration& method) {
  return ((method.id() == rpc::get_declaration<Methods>().id()) || ...);
}

bool has_waited_for_lease(const pb::MethodDeclaration& method,
                          const Result<std::string_view>& payload) {
  const auto has_waited = [&]<typename Method>(std::type_identity<Method>) {
    if (!payload || !is_any_method<Method>(method)) return false;
    const auto reply = rpc::Channel::parse_payload<typename Method::Reply>(payload);
    return reply && reply->header().waited_for_lease_expiry();
  };
  return has_waited(std::type_identity<pb::WriteFile>()) ||
         has_waited(std::type_identity<pb::SetAttributes>()) ||
         has_waited(std::type_identity<pb::CreateFile>()) ||
         has_waited(std::type_identity<pb::RemoveFile>()) ||
         has_waited(std::type_identity<pb::RenameFile>());
}

}  // namespace

SimulatedClient::SimulatedClient(const ClientGroup& group, uint32_t index,
                                 rpc::Credentials credentials,
                                 const std::shared_ptr<client::LocationCache>& locations,
                                 ResendQueue& resend_queue, GroupMeter& meter)
    : group_(group),
      index_(index),
      credentials_(std::move(credentials)),
      resend_queue_(resend_queue),
      meter_(meter),
      client_(locations->get_location_client().get_loop(), credentials_, locations,
              make_options()) {}

// A hedged read can outlive its operation, and its callback needs client_.
SimulatedClient::~SimulatedClient() {
  is_closing_ = true;
  std::exchange(storm_channels_, {}).clear();
}

void SimulatedClient::apply_action(Action action) {
  if (action != Action::kReconnectClients) is_paused_ = action == Action::kPauseClients;
  if (is_paused_) ++pause_count_;
  for (rpc::Channel* channel : list_channels()) {
    if (action == Action::kReconnectClients) channel->disconnect();
    is_paused_ ? channel->pause() : channel->resume();
  }
}

std::vector<rpc::Channel*> SimulatedClient::list_channels() const {
  std::vector<rpc::Channel*> channels = client_.list_channels();
  for (const auto& channel : storm_channels_) channels.push_back(channel.get());
  return channels;
}

client::ClientOptions SimulatedClient::make_options() {
  client::ClientOptions options;
  if (group_.uses_cache) {
    static EmptyCacheObserver observer;
    options = client::apply_mount_profile({}, observer);
  } else {
    options.cache_bytes = 0;
  }
  options.call_interceptor = [this](rpc::Channel& channel, const pb::MethodDeclaration& method,
                                    const rpc::Message& request, TimePoint deadline,
                                    rpc::Channel::ReplyCallback on_reply) {
    prepare_channel(channel);
    if (!group_.is_storm) {
      return start_measured_call(channel, method, request, deadline, std::move(on_reply));
    }
    std::unique_ptr<rpc::Message> copy(request.New());
    copy->CheckTypeAndMergeFrom(request);
    spawn_task(run_storm_call(channel, method, std::move(copy), deadline, std::move(on_reply)));
  };
  return options;
}

void SimulatedClient::prepare_channel(rpc::Channel& channel) {
  channel.set_busy_observer([this](Duration latency) {
    meter_.add_busy_reply(latency);
    was_refused_by_server_ = true;
  });
  if (group_.is_storm) {
    channel.ignore_credits();
  }
  if (is_paused_) channel.pause();
}

void SimulatedClient::start_measured_call(rpc::Channel& channel,
                                          const pb::MethodDeclaration& method,
                                          const rpc::Message& request, TimePoint deadline,
                                          rpc::Channel::ReplyCallback on_reply) {
  CallOutcome call{.method_statistics = &meter_.get_method_statistics(method, request),
                   .server = channel.get_endpoint().name,
                   .submit_time = Clock::now(),
                   .request_bytes = request.ByteSizeLong()};
  auto measure_reply = [this, &channel, &method, call, pause_count = pause_count_,
                        was_paused = is_paused_,
                        on_reply = std::move(on_reply)](Result<std::string_view> reply) mutable {
    if (is_closing_) return on_reply(std::move(reply));
    if (!was_paused && pause_count == pause_count_ && !has_waited_for_lease(method, reply)) {
      call.first_response_time = channel.get_admission_time();
    }
    if (reply) {
      call.reply_bytes = reply->size();
    } else if (was_refused_by_server_) {
      call.refusal = Counter::kServerRefusals;
    } else if (reply.error().code == ErrorCode::kBusy) {
      call.refusal = Counter::kLocalRefusals;
      call.request_bytes = 0;
    }
    meter_.add_call(call);
    on_reply(std::move(reply));
    was_refused_by_server_ = false;
  };
  channel.start_call(method, request, deadline, std::move(measure_reply));
}

// Resends a refused call at once, so the library never sees the retry delay or spends its budget.
Task<> SimulatedClient::run_storm_call(rpc::Channel& own_channel,
                                       const pb::MethodDeclaration& method,
                                       std::unique_ptr<rpc::Message> request, TimePoint deadline,
                                       rpc::Channel::ReplyCallback on_reply) {
  // Request IDs and callbacks belong to the session, so only uncached reads can use another.
  const bool can_change_session =
      !group_.uses_cache &&
      is_any_method<pb::GetAttributes, pb::Lookup, pb::ListDirectory, pb::ReadFile>(method);
  Timer slow_call_timer(client_.get_loop());
  slow_call_timer.start_at(Clock::now() + kSlowCallThreshold,
                           [&] { open_storm_channel(own_channel.get_endpoint()); });
  bool uses_any_channel = can_change_session;
  while (true) {
    rpc::Channel& channel = uses_any_channel ? choose_storm_channel(own_channel) : own_channel;
    const Completion<Result<std::string_view>> completion;
    start_measured_call(
        channel, method, *request, deadline,
        [completion](Result<std::string_view> reply) { completion.set_value(std::move(reply)); });
    Result<std::string_view> reply = co_await completion;
    if (was_refused_by_server_ && !reply && reply.error().code == ErrorCode::kBusy) {
      open_storm_channel(own_channel.get_endpoint());
      uses_any_channel = can_change_session;
      co_await resend_queue_.wait_for_turn();
    } else if (!reply && &channel != &own_channel && !is_closing_) {
      uses_any_channel = false;
    } else {
      on_reply(std::move(reply));
      co_return;
    }
  }
}

rpc::Channel& SimulatedClient::choose_storm_channel(rpc::Channel& own_channel) {
  const size_t index = storm_call_count_++ % (storm_channels_.size() + 1);
  const bool is_usable = index < storm_channels_.size() &&
                         storm_channels_[index]->get_endpoint() == own_channel.get_endpoint();
  return is_usable ? *storm_channels_[index] : own_channel;
}

// The connection has a new session, so the server cannot refuse it as a duplicate.
void SimulatedClient::open_storm_channel(const Endpoint& server) {
  if (storm_channels_.size() == kMaxStormConnections) return;
  rpc::Channel& channel = *storm_channels_.emplace_back(std::make_unique<rpc::Channel>(
      client_.get_loop(), credentials_, server, SessionId{generate_random_id()}));
  prepare_channel(channel);
  // A channel connects on its first call. This one has no effect on a new session.
  channel.start_call(rpc::get_declaration<pb::SurrenderLease>(), pb::SurrenderLease::Request(),
                     Clock::now() + kSlowCallThreshold, [](const auto&) {});
}

}  // namespace cellfs::load
