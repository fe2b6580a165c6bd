#include "base/io_process.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <climits>

#include "base/limits.h"
#include "base/log.h"
#include "base/thread_pool.h"
#include "proto/common.pb.h"

namespace cellfs {
namespace {

constexpr size_t kMaxMessageBytes = 128 * kKiB;  // A default socket buffer holds it.
// A reply is this, or kFailure and a pb::Error. An empty message would mean that the peer has
// ended.
constexpr std::string_view kSuccess = "+";
constexpr std::string_view kFailure = "-";

bool send_message(int socket, std::string_view message) {
  return !message.empty() && message.size() <= kMaxMessageBytes &&
         TEMP_FAILURE_RETRY(send(socket, message.data(), message.size(), MSG_NOSIGNAL)) > 0;
}

// Empty if the peer has ended.
std::string receive_message(int socket) {
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, nullptr, 0, MSG_PEEK | MSG_TRUNC));
  if (size <= 0) return "";
  std::string message(size, '\0');
  return TEMP_FAILURE_RETRY(recv(socket, message.data(), size, 0)) == size ? message : "";
}

[[noreturn]] void serve_requests(int socket, IoProcess::Operation operation) {
  for (std::string request; !(request = receive_message(socket)).empty();) {
    const Result<> result = operation(request);
    std::string reply(result ? kSuccess : kFailure);
    if (!result) to_proto(result.error()).AppendToString(&reply);
    if (!send_message(socket, reply)) break;
  }
  _exit(0);
}

}  // namespace

void IoProcess::start(const std::string& process_name) {
  int sockets[2] = {-1, -1};
  const bool has_sockets = socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets) == 0;
  FileDescriptor parent_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t pid = has_sockets ? fork() : -1;
  if (pid == 0) {
    set_thread_name(process_name);
    parent_socket = {};
    CHECK(dup2(child_socket.get(), STDIN_FILENO) == STDIN_FILENO);
    close_range(STDERR_FILENO + 1, UINT_MAX, 0);
    serve_requests(STDIN_FILENO, operation_);
  }
  if (pid > 0) {
    socket_ = std::move(parent_socket);
  } else {
    log_warning("{}", make_system_error(errno, "cannot start " + process_name).error().message);
  }
}

Result<> IoProcess::execute(std::string_view request) {
  const std::scoped_lock lock(mutex_);
  const bool is_sent = socket_.is_open() && send_message(socket_.get(), request);
  const std::string reply = is_sent ? receive_message(socket_.get()) : "";
  if (reply.empty()) return operation_(request);
  if (reply == kSuccess) return {};
  pb::Error error;
  CHECK(error.ParseFromString(reply.substr(kFailure.size())));
  return std::unexpected(from_proto(error));
}

}  // namespace cellfs
