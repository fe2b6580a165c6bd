#include "client/client.h"

#include "auth/directory.h"
#include "auth/token.h"
#include "base/checksum.h"
#include "base/log.h"
#include "base/random.h"
#include "client/coherence.h"
#include "client/disk_cache.h"
#include "client/open_files.h"
#include "client/state.h"
#include "client/write_behind/write_behind.h"

#include <boost/algorithm/string/trim.hpp>

namespace cellfs::client {
namespace {

constexpr Duration kTokenCheckInterval = 1s;
constexpr Duration kReceiptTimeout = 60s;
constexpr Duration kMaxClockSkew = 5min;  // A server may see a token expire this much earlier.

int32_t get_token_user(std::string_view token) {
  return auth::decode_token(token).value_or(pb::TokenClaims()).user();
}

// The call is never refused under load, and is repeated if its connection ends.
void present_receipts(ServerState& server) {
  if (server.receipts.empty()) return;
  pb::PresentReceipts::Request request;
  for (const auto& [store_id, receipt] : server.receipts) *request.add_receipts() = receipt;
  server.channel.start_call(rpc::get_declaration<pb::PresentReceipts>(), request,
                            Clock::now() + kReceiptTimeout, [](Result<std::string_view>) {});
}

}  // namespace

ServerState::ServerState(ClientState& client, const Endpoint& server)
    : endpoint(server),
      preference(compute_checksum(server.name, std::to_underlying(client.session))),
      channel(client.loop, client.credentials, server, client.session) {
  channel.set_notification_handler([&client, this](uint32_t method_id, std::string_view payload) {
    if (method_id == rpc::get_declaration<pb::QueryOpenFiles>().id()) {
      return answer_open_file_query(client, payload);
    }
    if (method_id == rpc::get_declaration<pb::RecallLease>().id())
      return handle_lease_recall(client, payload);
    handle_notification(client, *this, method_id, payload);
  });
  health.record_disconnect();
  channel.set_connect_handler([this] {
    health.record_connect(Clock::now());
    present_receipts(*this);
  });
  channel.set_disconnect_handler([&client, this] {
    std::uniform_int_distribution<Duration::rep> delays(0, kMaxReconnectDelay.count());
    health.record_disconnect(Clock::now() + Duration(delays(client.random)));
    lease.record_disconnect();
    verify_epoch(client, *this);
  });
}

ClientState::ClientState(EventLoop& loop, rpc::Credentials credentials,
                         std::shared_ptr<LocationCache> locations, ClientOptions options)
    : loop(loop),
      credentials(std::move(credentials)),
      locations(std::move(locations)),
      options(std::move(options)),
      session(SessionId{generate_random_id()}),
      random(std::to_underlying(session)),
      user(get_token_user(this->credentials.token)),
      cache(this->options.cache_bytes) {
  if (const auto& disk_cache = this->options.disk_cache)
    disk_cache->set_login(user, this->credentials.token);
}

ServerState& ClientState::get_server(const Endpoint& endpoint) {
  for (const auto& server : servers) {
    if (server->endpoint == endpoint) return *server;
  }
  return *servers.emplace_back(std::make_unique<ServerState>(*this, endpoint));
}

void ClientState::set_default_deadline(CallOptions& call_options) const {
  if (call_options.deadline != TimePoint{}) return;
  call_options.deadline = Clock::now() + options.timeout;
  call_options.stall_timeout = options.timeout;
  call_options.extends_deadline_while_busy = options.waits_for_offline_volumes;
}

bool ClientState::needs_login(const Error& error, LoginWait wait) const {
  // Any call waits for withdraw_refused_token, after which it may succeed.
  const bool awaits_withdrawal =
      !refused_token.empty() && !is_logged_out() && sent_mutation_count > 0;
  if (awaits_withdrawal &&
      error.detail == (is_refused_token_expired ? auth::kExpiredDetail : auth::kLoggedOutDetail)) {
    return true;
  }
  if (wait == LoginWait::kNever) return false;
  if (wait == LoginWait::kAfterExpiry && is_logged_out() && !has_expired_token()) return false;
  // A logout revokes the token before it removes the file, and may run on another machine.
  if (error.code == ErrorCode::kUnauthenticated && error.detail == auth::kLoggedOutDetail)
    return wait == LoginWait::kAfterExpiryOrLogout;
  if (error.code == ErrorCode::kAccessDenied) return is_logged_out();
  if (error.code != ErrorCode::kUnauthenticated) return false;
  const auto claims = auth::decode_token(credentials.token);
  return claims ? claims->expiry_time_ns() < get_wall_time_ns() + kMaxClockSkew.count()
                : is_logged_out();
}

bool ClientState::reload_token() {
  if (options.token_file.empty()) return false;
  const Result<std::string> text = cellfs::read_file(options.token_file);
  const std::string token = boost::trim_copy(text.value_or(""));
  // A removed file is a logout. While the file is unreadable or half written, the old token stays.
  const bool is_logout = !text && text.error().code == ErrorCode::kNotFound;
  const std::string& previous_token = refused_token.empty() ? credentials.token : refused_token;
  if (token == previous_token || !(is_logout || auth::decode_token(token))) return false;
  refused_token.clear();
  present_token(token);
  return true;
}

// Both clocks must agree, so that one wrong clock does not take a valid token out of use.
bool ClientState::withdraw_refused_token(const Error& error) {
  const auto claims = auth::decode_token(credentials.token);
  if (!options.reads_anonymously_after_expiry || !claims) return false;
  const bool is_expired =
      error.detail == auth::kExpiredDetail && get_wall_time_ns() >= claims->expiry_time_ns();
  if (!is_expired && error.detail != auth::kLoggedOutDetail) return false;
  refused_token = credentials.token;
  is_refused_token_expired = is_expired;
  // A change of user ends the connections, so their outcomes would be unknown. No more are sent.
  if (sent_mutation_count > 0) return false;
  log_warning("{}: only public files can be read until the next login", error.message);
  present_token({});
  return true;
}

Result<> ClientState::check_login() {
  const auto has_login = [&] { return !is_logged_out() && refused_token.empty(); };
  if (has_login() || (reload_token() && has_login())) return {};
  if (!has_expired_token()) {
    return std::unexpected(Error{.code = ErrorCode::kUnauthenticated,
                                 .message = "the user has logged out",
                                 .detail = std::string(auth::kLoggedOutDetail)});
  }
  TRY_ASSIGN(const pb::TokenClaims claims, auth::decode_token(refused_token));
  return std::unexpected(auth::make_expiry_error(claims));
}

void ClientState::present_token(const std::string& token) {
  const int32_t new_user = get_token_user(token);
  if (std::exchange(user, new_user) != new_user) user_change_time = Clock::now();
  credentials.token = token;
  token_change_time = Clock::now();
  if (options.disk_cache) options.disk_cache->set_login(user, token);
  locations->get_location_client().set_token(token);
  // Calls that fail inside set_token can add servers.
  for (size_t index = 0; index < servers.size(); ++index) servers[index]->channel.set_token(token);
  for (VolumeState* volume : list_volumes(*this)) {
    spawn_background(end_callbacks(*this, *volume));
  }
}

bool ClientState::has_new_token(const Error& error, TimePoint send_time) {
  return (error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kAccessDenied) &&
         (reload_token() || token_change_time >= send_time || withdraw_refused_token(error));
}

void ClientState::poll_token_file(TimePoint now) {
  if (now < next_token_check_time) return;
  next_token_check_time = now + kTokenCheckInterval;
  reload_token();
}

void ClientState::spawn_background(Task<> task) {
  spawn_task(std::move(task), [state = shared_from_this()] {});
}

CallOptions ClientState::make_background_options(Duration timeout) {
  return {.deadline = Clock::now() + timeout, .cancellation = &shutdown, .stall_timeout = timeout};
}

Client::Client(EventLoop& loop, rpc::Credentials credentials,
               std::shared_ptr<LocationCache> locations, ClientOptions options)
    : state_(std::make_shared<ClientState>(loop, std::move(credentials), std::move(locations),
                                           std::move(options))) {
  if (state_->options.save_lost_changes && state_->has_cache())
    state_->write_behind = std::make_shared<WriteBehind>(*this, *state_);
}

Client::~Client() {
  state_->options.observer = nullptr;
  state_->shutdown.cancel();
}

std::vector<rpc::Channel*> Client::list_channels() const {
  std::vector<rpc::Channel*> channels;
  channels.reserve(state_->servers.size());
  for (const auto& server : state_->servers) channels.push_back(&server->channel);
  return channels;
}

bool Client::needs_login(const Error& error, LoginWait wait) const {
  return state_->needs_login(error, wait);
}

bool Client::has_refused_token() {
  return !state_->check_login() && !state_->refused_token.empty();
}

WriteBehind* Client::get_write_behind() const { return state_->write_behind.get(); }

size_t Client::get_view_count() const { return state_->volumes.size(); }

LocationCache& Client::get_locations() const { return *state_->locations; }

EventLoop& Client::get_loop() const { return state_->loop; }

}  // namespace cellfs::client
