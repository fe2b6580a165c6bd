#pragma once

#include <mutex>

#include "support/echo_service.h"
#include "support/testing.h"

namespace cellfs::rpc {

inline const pb::MethodDeclaration kEcho = declare_method(1);
inline const pb::MethodDeclaration kHold = declare_method(2);  // Answered by the test.
inline const pb::MethodDeclaration kLeaseEcho = declare_method(3, pb::CALL_CLASS_LEASE);
inline const pb::MethodDeclaration kCustom = declare_method(4);  // A test adds its own handler.

using Reply = Result<std::string>;
using PendingReply = std::shared_ptr<std::optional<Reply>>;

// A server on loopback. The clients' loop runs on the test's thread, inside wait_until.
class RpcTest : public ::testing::Test {
 protected:
  RpcTest() { create_server(); }

  void create_server() {
    server_.emplace(options_);
    server_->add_raw_handler(kEcho, handle_echo);
    server_->add_raw_handler(kLeaseEcho, handle_echo);
    server_->add_raw_handler(kHold, [this](Call call, std::string_view) {
      const std::scoped_lock lock(mutex_);
      held_calls_.push_back(std::move(call));
    });
  }

  void start_server() {
    ASSERT_OK(server_->start());
    endpoint_.address = fmt::format("127.0.0.1:{}", server_->get_port());
  }

  static void handle_echo(Call call, std::string_view payload) {
    call.send_reply(get_value(Channel::parse_payload<Payload>(payload)));
  }

  std::unique_ptr<Channel> open_channel(std::string token = "7", SessionId session = {}) {
    return std::make_unique<Channel>(loop_, Credentials{tls_, std::move(token)}, endpoint_,
                                     session);
  }

  static PendingReply start_call(Channel& channel, const pb::MethodDeclaration& method,
                                 std::string text = "", Duration timeout = 60s) {
    auto reply = std::make_shared<std::optional<Reply>>();
    channel.start_call(method, make_payload(std::move(text)), Clock::now() + timeout,
                       [reply](Result<std::string_view> bytes) {
                         auto payload = Channel::parse_payload<Payload>(std::move(bytes));
                         *reply = payload ? Reply(payload->value())
                                          : Reply(std::unexpected(payload.error()));
                       });
    return reply;
  }

  static std::vector<PendingReply> start_calls(Channel& channel, size_t count,
                                               const pb::MethodDeclaration& method,
                                               const std::string& text = "") {
    std::vector<PendingReply> replies(count);
    for (PendingReply& reply : replies) reply = start_call(channel, method, text);
    return replies;
  }

  Reply wait_for_reply(const PendingReply& reply) {
    wait_until([&] { return reply->has_value(); });
    return **reply;
  }

  // Retries busy replies, which a loaded machine can cause at any time.
  Reply call_method(Channel& channel, const pb::MethodDeclaration& method = kEcho,
                    const std::string& text = "") {
    Reply reply;
    wait_until([&] {
      reply = wait_for_reply(start_call(channel, method, text));
      return get_error_code(reply) != ErrorCode::kBusy;
    });
    return reply;
  }

  void run_loop_for(Duration duration) {
    Timer timer(loop_);
    timer.start_at(Clock::now() + duration, [this] { loop_.stop(); });
    loop_.run();
  }

  void wait_until(const std::function<bool()>& condition) {
    const TimePoint deadline = Clock::now() + 60s;
    while (!condition()) {
      if (Clock::now() > deadline) throw std::runtime_error("timed out waiting for a condition");
      run_loop_for(200us);
    }
  }

  std::vector<Call> take_held_calls(size_t count) {
    wait_until([&] { return get_held_count() >= count; });
    const std::scoped_lock lock(mutex_);
    return std::exchange(held_calls_, {});
  }

  size_t get_held_count() {
    const std::scoped_lock lock(mutex_);
    return held_calls_.size();
  }

  // `label` is the value of the metric's only label.
  double get_metric(std::string_view name, const std::string& label = "") const {
    pb::ServerStatus status;
    server_->collect_status(status);
    for (const pb::Metric& metric : status.metrics()) {
      if (metric.name() == name && (label.empty() || metric.labels().begin()->second == label)) {
        return metric.value();
      }
    }
    throw std::runtime_error("no such metric");
  }

  double get_refusal_count(const std::string& reason) const {
    return get_metric("cellfs_rpc_refusals_total", reason);
  }

  const auth::CertifiedKey authority_ = get_value(auth::create_certificate_authority("test"));
  std::shared_ptr<ClientTlsContext> tls_ =
      get_value(create_client_tls_context(authority_.certificate_pem));
  const std::shared_ptr<NumericAuthenticator> authenticator_ =
      std::make_shared<NumericAuthenticator>();
  Endpoint endpoint_{.name = "file-0"};
  ServerOptions options_{
      .listen_address = "127.0.0.1:0",
      .certificate = get_value(auth::issue_server_certificate(authority_, endpoint_.name)),
      .authenticator = authenticator_};
  EventLoop loop_;
  std::mutex mutex_;
  std::vector<Call> held_calls_;
  std::optional<Server> server_;
};

}  // namespace cellfs::rpc
