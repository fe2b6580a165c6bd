#pragma once

#include <list>

#include "runtime/address_resolver.h"

namespace cellfs {

// Connects to one HOST:PORT. If the host has several addresses, each gets a head start of 250 ms
// over the next, and the first that answers wins (RFC 8305). Used on its loop's thread.
class Connector {
 public:
  // The socket of a host's only address may still be connecting.
  using ConnectCallback = std::move_only_function<void(Result<FileDescriptor>)>;

  // `on_connected` runs at most once, never inside the constructor, and may destroy the connector.
  Connector(EventLoop& loop, const std::string& address, ConnectCallback on_connected);
  ~Connector();

  // When name resolution ended. Until then, the current time.
  TimePoint get_start_time() const { return start_time_.value_or(Clock::now()); }

 private:
  struct Attempt : Watcher {
    Attempt(Connector& connector, FileDescriptor socket)
        : connector(connector), socket(std::move(socket)) {}
    void handle_events(uint32_t /*events*/) override { connector.finish_attempt(*this); }

    Connector& connector;
    FileDescriptor socket;
  };

  void start_next_attempt();
  void finish_attempt(Attempt& attempt);
  void handle_failure(Error error);
  void report_result(Result<FileDescriptor> socket);

  EventLoop& loop_;
  ConnectCallback on_connected_;
  std::optional<TimePoint> start_time_;
  AddressList untried_addresses_;
  std::list<Attempt> attempts_;
  Timer timer_{loop_};
  AddressResolver resolver_;
};

}  // namespace cellfs
