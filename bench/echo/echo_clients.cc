#include "echo/echo_clients.h"

#include <latch>
#include <list>

#include "echo/echo_protocol.h"

namespace cellfs::echo {
namespace {

class Client {
 public:
  Client(EventLoop& loop, rpc::Credentials credentials, uint16_t port, Workload workload,
         std::latch& connected)
      : loop_(loop),
        workload_(workload),
        connected_(connected),
        channel_(loop, std::move(credentials), {kServerName, fmt::format("127.0.0.1:{}", port)},
                 SessionId{}) {}

  void start_call() {
    static const rpc::Payload kSmallRequest = rpc::make_payload(std::string(64, 'r'));
    pb::MethodDeclaration method;
    method.set_id(choose_method());
    channel_.start_call(
        method, workload_ == Workload::kWrite ? get_reply(kBulkReplyMethod) : kSmallRequest,
        Clock::now() + 30s, [this, id = method.id()](const Result<std::string_view>& reply) {
          handle_reply(id, reply);
        });
  }

  EventLoop& get_loop() const { return loop_; }
  uint64_t get_reply_count() const { return reply_count_; }

 private:
  MethodId choose_method() {
    if (workload_ == Workload::kRead) return kBulkReplyMethod;
    const bool reads_page = workload_ == Workload::kSmall && ++call_count_ % 4 == 0;
    return reads_page ? kPageReplyMethod : kSmallReplyMethod;
  }

  void handle_reply(uint32_t method_id, const Result<std::string_view>& reply) {
    if (reply) {
      CHECK(reply->ends_with(get_reply(method_id).value()));
      // The calls of connected clients would slow the handshakes of the rest.
      if (reply_count_++ == 0) return connected_.count_down();
    }
    if (reply || reply.error().code != ErrorCode::kCancelled) start_call();
  }

  EventLoop& loop_;
  Workload workload_;
  std::latch& connected_;
  uint64_t call_count_ = 0;
  std::atomic<uint64_t> reply_count_ = 0;
  rpc::Channel channel_;
};

}  // namespace

double measure_call_rate(const ClientOptions& options, const std::vector<uint16_t>& ports,
                         const std::shared_ptr<rpc::ClientTlsContext>& tls) {
  std::latch connected(options.connection_count);
  std::vector<EventLoop> loops(options.thread_count);
  std::list<Client> clients;
  for (size_t index = 0; index < options.connection_count; ++index) {
    Client& client = clients.emplace_back(loops[index * loops.size() / options.connection_count],
                                          rpc::Credentials{tls, std::to_string(index + 1)},
                                          ports[index % ports.size()], options.workload, connected);
    client.start_call();
  }
  std::list<std::jthread> threads;
  for (EventLoop& loop : loops) {
    // On loopback, the server would otherwise pay for waking the clients.
    loop.set_busy_poll(options.busy_poll_us * 1us);
    threads.emplace_back([&loop] { loop.run(); });
  }

  const auto count_replies = [&] {
    uint64_t count = 0;
    for (const Client& client : clients) count += client.get_reply_count();
    return count;
  };
  connected.wait();
  for (Client& client : clients) {
    for (size_t count = 0; count < options.depth; ++count)
      client.get_loop().post([&client] { client.start_call(); });
  }
  const TimePoint start_time = Clock::now();
  const uint64_t start_count = count_replies();
  std::this_thread::sleep_for(options.duration_s * 1s);
  const double rate = (count_replies() - start_count) / to_seconds(Clock::now() - start_time);
  for (EventLoop& loop : loops) loop.stop();
  return rate;
}

}  // namespace cellfs::echo
