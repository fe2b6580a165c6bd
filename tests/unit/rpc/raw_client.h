#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>

#include <csignal>

#include "auth/openssl.h"
#include "proto/common.pb.h"
#include "rpc/frame.h"
#include "rpc/socket.h"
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
    const FrameHeader header{
        .type = FrameType::kCall, .method_id = method.id(), .timeout_ms = 60'000};
    write_bytes(encode_frame(header, &payload)->get_view());
  }

  void write_header(const FrameHeader& header) {
    write_bytes({reinterpret_cast<const char*>(&header), sizeof(header)});
  }

  void write_bytes(std::string_view bytes) { SSL_write(get_ssl(), bytes.data(), bytes.size()); }

  Frame read_frame() {
    const FrameHeader header = parse_frame_header(read_bytes(sizeof(FrameHeader)));
    return {header, read_bytes(header.payload_size)};
  }

  int get_socket() const { return socket_.get(); }
  SSL* get_ssl() const { return ssl_.get(); }

 private:
  std::string read_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (size_t offset = 0, count = 0; offset < size; offset += count) {
      if (SSL_read_ex(get_ssl(), &bytes[offset], size - offset, &count) != 1) {
        throw std::runtime_error("the connection ended");
      }
    }
    return bytes;
  }

  FileDescriptor socket_{socket(AF_INET, SOCK_STREAM, 0)};
  auth::OpenSslPointer<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_client_method())};
  auth::OpenSslPointer<SSL, SSL_free> ssl_{SSL_new(context_.get())};
};

}  // namespace cellfs::rpc
