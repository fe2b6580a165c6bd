#include "supervisor/http_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <thread>

#include "runtime/socket.h"

namespace cellfs::supervisor {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using boost::beast::tcp_stream;

constexpr size_t kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

class BeastServer : public HttpServer {
 public:
  BeastServer(FileDescriptor listener, Handler handler)
      : handler_(std::move(handler)), acceptor_(context_, asio::ip::tcp::v6(), listener.release()) {
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }

  ~BeastServer() override { context_.stop(); }

 private:
  asio::awaitable<void> accept_connections() {
    std::list<std::weak_ptr<tcp_stream>> streams;
    while (true) {
      boost::system::error_code error;
      auto socket = co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        co_await asio::steady_timer(context_, kAcceptRetryDelay).async_wait(use_awaitable);
        continue;
      }
      // The oldest connection is closed, so that idle ones cannot keep a scraper out.
      streams.remove_if([](const auto& stream) { return stream.expired(); });
      if (streams.size() == kMaxConnectionCount) {
        streams.front().lock()->close();
        streams.pop_front();
      }
      const auto stream = std::make_shared<tcp_stream>(std::move(socket));
      streams.emplace_back(stream);
      asio::co_spawn(context_, serve_request(stream), asio::detached);
    }
  }

  // A malformed, oversized or late request throws, which closes the connection.
  asio::awaitable<void> serve_request(std::shared_ptr<tcp_stream> stream) {
    stream->expires_after(kConnectionTimeout);
    boost::beast::flat_buffer buffer;
    http::request<http::empty_body> request;
    co_await http::async_read(*stream, buffer, request, use_awaitable);

    const std::string_view target = request.target();
    HttpReply reply = request.method() == http::verb::get
                          ? handler_(target.substr(0, target.find('?')))
                          : HttpReply{405, ""};
    http::response<http::string_body> response(http::int_to_status(reply.status_code),
                                               request.version(), std::move(reply.text));
    response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response.keep_alive(false);
    response.prepare_payload();
    co_await http::async_write(*stream, response, use_awaitable);
  }

  Handler handler_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;  // Accepting does not depend on its declared address family.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const std::string& address, Handler handler) {
  TRY_ASSIGN(FileDescriptor listener, open_listener(address));
  return std::make_unique<BeastServer>(std::move(listener), std::move(handler));
}

}  // namespace cellfs::supervisor
