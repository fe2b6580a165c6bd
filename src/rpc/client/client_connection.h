#pragma once

#include <memory>
#include <optional>

#include "base/cell_config.h"
#include "rpc/transport.h"
#include "runtime/connector.h"

namespace cellfs::rpc {

// One connection of a Channel, from name resolution to its end. It moves frames, and knows nothing
// of calls. Used on its loop's thread.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  // Called from the loop, never from a method of the connection. Any method may close it.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Runs before each send.
    virtual void prepare_output(FrameQueue& output) = 0;
    virtual Result<> handle_frame(const FrameHeader& header, std::string_view payload) = 0;
    // Must close the connection.
    virtual void handle_failure(Error error) = 0;
  };

  ClientConnection(EventLoop& loop, std::shared_ptr<ClientTlsContext> tls, const Endpoint& endpoint,
                   const ClientDigests& digests, Listener& listener);

  // Frames of one iteration of the loop share a system call.
  void send_frame(Buffer frame);
  void schedule_transfer();
  // These three need a connection that has received a frame.
  const Transport& get_transport() const { return *transport_; }
  FrameQueue& get_output() { return transport_->get_output(); }
  Duration get_min_round_trip() const {
    return cellfs::get_min_round_trip(transport_->get_socket());
  }
  // Whether the server has said that the handshake waits for its turn.
  bool was_queued() const { return transport_ && transport_->has_received_queued_alert(); }
  // Stops all I/O and all calls of the listener.
  void close() { listener_ = nullptr; }
  void set_paused(bool is_paused);

  // The last time at which the peer showed that it is alive, or else the end of name resolution.
  TimePoint get_activity_time() const;
  // When a fragmented message last moved.
  TimePoint get_progress_time() const { return progress_time_; }
  std::string get_channel_binding() const;

 private:
  void start_handshake(Result<FileDescriptor> socket);
  void request_transfer();
  void transfer_chunks();
  Result<> receive_frames();
  Result<> send_frames();
  void handle_error(Error error);
  bool is_active() const { return listener_ != nullptr && !is_paused_; }

  EventLoop& loop_;
  Listener* listener_;
  std::shared_ptr<ClientTlsContext> tls_;
  Endpoint endpoint_;
  ClientDigests digests_;

  std::optional<Connector> connector_;
  std::optional<Transport> transport_;
  FrameQueue early_output_;  // Until there is a transport.
  TimePoint activity_time_ = Clock::now();
  TimePoint progress_time_;
  bool has_received_ = false;
  bool is_transfer_scheduled_ = false;
  bool is_key_exchange_scheduled_ = false;
  bool is_paused_ = false;
};

}  // namespace cellfs::rpc
