#include "echo/reference_server.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <list>
#include <map>

#include "auth/key.h"
#include "auth/openssl.h"
#include "echo/echo_protocol.h"
#include "rpc/frame_queue.h"

namespace cellfs::echo {
namespace {

using rpc::Buffer;
using rpc::FrameHeader;
using rpc::FrameType;

struct Connection {
  FileDescriptor socket;
  auth::OpenSslPointer<SSL, SSL_free> ssl;
  Buffer input;
  std::map<uint32_t, FrameHeader> uploads;  // By call ID, with the size that has yet to arrive.
};

auto create_context(const auth::CertifiedKey& certificate) {
  auth::OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_server_method()));
  const auth::OpenSslPointer<X509, X509_free> x509(PEM_read_bio_X509(
      auth::open_text(certificate.certificate_pem).get(), nullptr, nullptr, nullptr));
  const auth::Key key = auth::parse_private_key(certificate.private_key_pem).value();
  CHECK(SSL_CTX_use_cert_and_key(context.get(), x509.get(), key.get(), nullptr, 1) == 1);
  CHECK(SSL_CTX_set1_groups_list(context.get(), "X25519") == 1);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

Buffer answer_frames(Buffer& input, std::map<uint32_t, FrameHeader>& uploads) {
  rpc::FrameQueue frames;
  frames.raise_limit(INT64_MAX);
  while (input.get_size() >= sizeof(FrameHeader)) {
    FrameHeader header = rpc::parse_frame_header(input.get_view());
    if (input.get_size() < sizeof(header) + header.get_attached_size()) break;
    input.consume(sizeof(header) + header.get_attached_size());
    if (header.type == FrameType::kHello) {
      frames.push(*rpc::encode_frame({.type = FrameType::kWelcome}));
      frames.push_credits(FrameType::kCredit, {INT64_MAX, INT64_MAX});
      continue;
    }
    if (header.is_fragmented != 0) {
      uploads[header.call_id] = header;
      continue;
    }
    if (header.type == FrameType::kFragment) {
      uploads[header.call_id].payload_size -= header.payload_size;
      if (uploads[header.call_id].payload_size > 0) continue;
      header = uploads.extract(header.call_id).mapped();
    }
    if (header.type != FrameType::kCall) continue;
    frames.push(*rpc::encode_frame(
        {.type = FrameType::kReply, .needs_credit = 1, .call_id = header.call_id},
        &get_reply(header.method_id)));
  }
  Buffer output;
  frames.pop_bytes(frames.get_sendable_size(),
                   [&](std::string_view bytes) { output.append(bytes); });
  return output;
}

void serve_connection(Connection& connection) {
  SSL* ssl = connection.ssl.get();
  std::array<char, rpc::kMaxRecordContentBytes> plaintext;
  int size = 0;
  do {
    size = SSL_read(ssl, plaintext.data(), plaintext.size());
    if (size > 0) connection.input.append(std::string_view(plaintext.data(), size));
  } while (size > 0 && SSL_has_pending(ssl) == 1);
  if (size <= 0 && SSL_get_error(ssl, size) != SSL_ERROR_WANT_READ) {
    connection = {};
    return;
  }
  Buffer output = answer_frames(connection.input, connection.uploads);
  // The benchmark's clients always read, so spinning on a full socket ends soon.
  while (!output.is_empty() &&
         SSL_get_error(ssl, SSL_write(ssl, output.get_data(), output.get_size())) ==
             SSL_ERROR_WANT_WRITE) {
  }
}

}  // namespace

void run_reference_server(int listener, const auth::CertifiedKey& certificate) {
  const auto context = create_context(certificate);
  const FileDescriptor epoll(epoll_create1(0));
  const auto watch_socket = [&](int socket, Connection* connection) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = connection}};
    CHECK(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, socket, &event) == 0);
  };
  watch_socket(listener, nullptr);

  std::list<Connection> connections;
  std::array<epoll_event, 256> events{};
  while (true) {
    const int count = epoll_wait(epoll.get(), events.data(), events.size(), -1);
    for (int index = 0; index < count; ++index) {
      if (void* connection = events[index].data.ptr) {
        serve_connection(*static_cast<Connection*>(connection));
      } else if (const int socket = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK);
                 socket >= 0) {
        Connection& accepted = connections.emplace_back(FileDescriptor(socket));
        accepted.ssl.reset(SSL_new(context.get()));
        SSL_set_fd(accepted.ssl.get(), socket);
        SSL_set_accept_state(accepted.ssl.get());
        watch_socket(socket, &accepted);
      }
    }
  }
}

}  // namespace cellfs::echo
