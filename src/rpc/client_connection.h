#pragma once

#include <memory>
#include <optional>

#include "base/cell_config.h"
#include "rpc/socket.h"
#include "rpc/transport.h"

namespace cellfs::rpc {

// One connection of a Channel, from name resolution to its end. It moves frames, and knows nothing
// of calls. Used on its loop's thread.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  // Called from the loop, never from a method of the connection. Either method may close it.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_frame(const FrameHeader& header, std::string_view payload) = 0;
    // Must close the connection.
    virtual void handle_failure(Error error) = 0;
  };

  ClientConnection(EventLoop& loop, std::shared_ptr<ClientTlsContext> tls, const Endpoint& endpoint,
                   const ClientDigests& digests, Listener& listener);

  // Frames of one iteration of the loop share a system call.
  void send_frame(Buffer frame);
  // Tells the server how long its probe has waited for this process, which is no network delay.
  void answer_probe();
  // See FrameQueue::remove_frames. Needs an established connection.
  void remove_unsent_frames(const auto& is_obsolete) {
    transport_->remove_unsent_frames(is_obsolete);
  }
  // Stops all I/O and all calls of the listener.
  void close() { listener_ = nullptr; }
  void set_paused(bool is_paused);

  // The last time at which the peer showed that it is alive, or else the creation time.
  TimePoint get_activity_time() const { return activity_time_; }
  std::string get_channel_binding() const;

 private:
  void connect_to_next_address();
  void schedule_transfer();
  void transfer_chunks();
  Result<> receive_frames();
  Result<> send_frames();
  void handle_error(Error error);
  bool is_active() const { return listener_ != nullptr && !is_paused_; }

  EventLoop& loop_;
  Listener* listener_;
  std::shared_ptr<ClientTlsContext> tls_;
  std::string server_name_;
  ClientDigests digests_;

  std::optional<AddressResolver> resolver_;
  AddressList untried_addresses_;
  std::optional<Transport> transport_;
  Buffer early_output_;  // Held until an address has answered.
  TimePoint activity_time_ = Clock::now();
  bool has_received_ = false;
  bool is_transfer_scheduled_ = false;
  bool is_paused_ = false;
};

}  // namespace cellfs::rpc
