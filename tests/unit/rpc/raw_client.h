#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>

#include <csignal>

#include "auth/openssl.h"
#include "proto/common.pb.h"
#include "rpc/frame_queue.h"
#include "rpc/message_assembler.h"
#include "runtime/socket.h"
#include "unit/rpc/rpc_fixture.h"

namespace cellfs::rpc {

// A blocking client on OpenSSL's own record layer, which can send what a Channel never would.
class RawClient {
 public:
  struct Frame {
    FrameHeader header;
    std::string payload;
  };

  explicit RawClient(const Server& server) {
    std::signal(SIGPIPE, SIG_IGN);
    const int is_enabled = 1;
    setsockopt(get_socket(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
    const timeval timeout{.tv_sec = 60};
    setsockopt(get_socket(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(server.get_port()),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CHECK(connect(get_socket(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
  }

  void start_tls() {
    SSL_set_fd(get_ssl(), get_socket());
    CHECK(SSL_connect(get_ssl()) == 1);
  }

  // Returns the server's answer to the hello.
  Frame log_in(const std::string& token = "9", uint32_t minimum_version = 1,
               uint32_t maximum_version = 99) {
    start_tls();
    pb::Hello hello;
    hello.set_minimum_version(minimum_version);
    hello.set_maximum_version(maximum_version);
    hello.set_token(token);
    write_bytes(encode_frame({.type = FrameType::kHello}, &hello)->get_view());
    return read_frame();
  }

  void send_call(const pb::MethodDeclaration& method, const std::string& text = "") {
    const Payload payload = make_payload(text);
    FrameQueue frames;
    frames.raise_limit(INT64_MAX);
    frames.push(*encode_frame({.type = FrameType::kCall,
                               .needs_credit = !is_priority_class(method.call_class()),
                               .call_id = ++last_call_id_,
                               .method_id = method.id(),
                               .timeout_ms = 60'000},
                              &payload));
    frames.pop_bytes(kGiB, [&](std::string_view bytes) { write_bytes(bytes); });
  }

  // Waits for the credit of the next small call, and discards all other frames. A client that sends
  // without credit is disconnected as soon as its server is delayed.
  void acquire_call_credit() {
    FrameQueue frames;
    frames.push_credits(FrameType::kDemand, {.call_count = last_call_id_ + 1});
    frames.pop_bytes(0, [&](std::string_view bytes) { write_bytes(bytes); });
    while (call_limit_ <= last_call_id_) {
      const Frame frame = read_single_frame();
      if (frame.header.type == FrameType::kProbe) write_header(frame.header);
      if (frame.header.type == FrameType::kCredit)
        call_limit_ = get_value(parse_credits(frame.payload)).call_count;
    }
  }

  void write_header(const FrameHeader& header) {
    write_bytes({reinterpret_cast<const char*>(&header), sizeof(header)});
  }

  void write_bytes(std::string_view bytes) { SSL_write(get_ssl(), bytes.data(), bytes.size()); }

  // Joins fragments, and skips credits, probes and admissions.
  Frame read_frame() {
    while (true) {
      const auto [header, payload] = read_single_frame();
      if (header.is_fragmented != 0) {
        assembler_.begin_message(header);
      } else if (header.type == FrameType::kFragment) {
        if (const auto message = get_value(assembler_.add_fragment(header.call_id, payload)))
          return {message->header, std::string(message->payload.get_view())};
      } else if (header.type != FrameType::kCredit && header.type != FrameType::kProbe &&
                 header.type != FrameType::kAdmission) {
        return {header, payload};
      }
    }
  }

  // Skips all other frames, and returns the payload.
  std::string read_frame_of_type(FrameType type) {
    while (true) {
      const auto [header, payload] = read_single_frame();
      if (header.type == type) return payload;
    }
  }

  int get_socket() const { return socket_.get(); }
  SSL* get_ssl() const { return ssl_.get(); }

 private:
  Frame read_single_frame() {
    const FrameHeader header = parse_frame_header(read_bytes(sizeof(FrameHeader)));
    return {header, read_bytes(header.get_attached_size())};
  }

  std::string read_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (size_t offset = 0, count = 0; offset < size; offset += count) {
      if (SSL_read_ex(get_ssl(), &bytes[offset], size - offset, &count) != 1) {
        throw std::runtime_error("the connection ended");
      }
    }
    return bytes;
  }

  uint32_t last_call_id_ = 0;
  int64_t call_limit_ = 0;
  MessageAssembler assembler_;
  FileDescriptor socket_{socket(AF_INET, SOCK_STREAM, 0)};
  auth::OpenSslPointer<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_client_method())};
  auth::OpenSslPointer<SSL, SSL_free> ssl_{SSL_new(context_.get())};
};

}  // namespace cellfs::rpc
