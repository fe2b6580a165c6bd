#include "runtime/connector.h"

#include <sys/epoll.h>

namespace cellfs {
namespace {

constexpr Duration kAttemptDelay = 250ms;

}  // namespace

Connector::Connector(EventLoop& loop, const std::string& address, ConnectCallback on_connected)
    : loop_(loop),
      on_connected_(std::move(on_connected)),
      resolver_(loop, address, [this](Result<AddressList> addresses) {
        start_time_ = Clock::now();
        if (!addresses) return handle_failure(std::move(addresses).error());
        if (addresses->size() == 1) return report_result(start_connecting(addresses->front()));
        untried_addresses_ = *std::move(addresses);
        start_next_attempt();
      }) {}

Connector::~Connector() {
  for (const Attempt& attempt : attempts_) loop_.unwatch_descriptor(attempt.socket.get());
}

void Connector::start_next_attempt() {
  if (untried_addresses_.empty()) return;
  auto socket = start_connecting(untried_addresses_.front());
  untried_addresses_.erase(untried_addresses_.begin());
  if (!socket) return handle_failure(std::move(socket).error());
  Attempt& attempt = attempts_.emplace_back(*this, *std::move(socket));
  loop_.watch_descriptor(attempt.socket.get(), EPOLLOUT, attempt);
  timer_.start_at(Clock::now() + kAttemptDelay, [this] { start_next_attempt(); });
}

void Connector::finish_attempt(Attempt& attempt) {
  FileDescriptor socket = std::move(attempt.socket);
  loop_.unwatch_descriptor(socket.get());
  attempts_.remove_if([](const Attempt& other) { return !other.socket.is_open(); });
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) return handle_failure(make_system_error(error, "connect").error());
  report_result(std::move(socket));
}

void Connector::handle_failure(Error error) {
  if (!untried_addresses_.empty()) return start_next_attempt();
  if (attempts_.empty()) report_result(std::unexpected(std::move(error)));
}

void Connector::report_result(Result<FileDescriptor> socket) {
  untried_addresses_.clear();
  if (on_connected_) std::exchange(on_connected_, nullptr)(std::move(socket));
}

}  // namespace cellfs
