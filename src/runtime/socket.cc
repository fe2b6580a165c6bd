#include "runtime/socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "base/cell_config.h"

namespace cellfs {
namespace {

constexpr int kListenBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
constexpr size_t kPeekBytes = 2048;
constexpr int kKeepaliveIdleSeconds = 300;
// The default receive window must hold two segments. Otherwise Linux may omit the window update
// after a read, and the sender then waits 200 ms for its probe timer. Loopback's segments are
// larger.
constexpr int kMaxSegmentBytes = 32'700;
// Unsent bytes beyond this stay in the process, where urgent frames can overtake them.
constexpr int kMinUnsentLimit = 32 * 1024;
constexpr int kMaxUnsentLimit = 512 * 1024;
constexpr int kMaxSendBufferBytes = 16 * 1024 * 1024;

// The port has the same offset in IPv4 and IPv6 addresses.
in_port_t& get_port_field(SocketAddress& address) {
  return reinterpret_cast<sockaddr_in*>(&address.storage)->sin_port;
}

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

tcp_info get_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Autotuning stops at tcp_wmem, of which two thirds are in flight: by default, 135 MiB/s over a
// round trip of 20 ms. Returns whether net.core.wmem_max allows more. The buffer holds no backlog,
// because the unsent bytes have their own limit.
bool can_exceed_autotuned_send_buffer() {
  int64_t minimum = 0;
  int64_t initial = 0;
  int64_t autotuned = 0;
  int64_t requested = 0;
  return std::ifstream("/proc/sys/net/ipv4/tcp_wmem") >> minimum >> initial >> autotuned &&
         std::ifstream("/proc/sys/net/core/wmem_max") >> requested &&
         2 * std::min<int64_t>(requested, kMaxSendBufferBytes) > autotuned;
}

// Accepted sockets inherit these options from their listener.
Result<FileDescriptor> create_socket(int family) {
  FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return make_system_error(errno, "create a socket");
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_MAXSEG, kMaxSegmentBytes);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMinUnsentLimit);
  static const bool sets_send_buffer = can_exceed_autotuned_send_buffer();
  if (sets_send_buffer) set_option(socket, SOL_SOCKET, SO_SNDBUF, kMaxSendBufferBytes);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  return socket;
}

}  // namespace

Result<AddressList> resolve_address(const std::string& address, int flags) {
  TRY_ASSIGN(const HostAndPort parts, parse_address(address));
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int status =
      getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &entries);
  if (status != 0) {
    return make_error(ErrorCode::kUnavailable, "resolve {}: {}", parts.host, gai_strerror(status));
  }
  AddressList addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return addresses;
}

Result<FileDescriptor> start_connecting(SocketAddress address) {
  TRY_ASSIGN(FileDescriptor socket, create_socket(address.storage.ss_family));
  // After a close or a crash, the kernel must not go on sending requests that were abandoned.
  const linger abortive_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abortive_close, sizeof(abortive_close));
  if (connect(socket.get(), address.get_pointer(), address.size) != 0 && errno != EINPROGRESS) {
    return make_system_error(errno, "connect");
  }
  return socket;
}

Result<FileDescriptor> open_listener(const std::string& address) {
  TRY_ASSIGN(AddressList addresses, resolve_address(address, 0));
  TRY_ASSIGN(FileDescriptor socket, create_socket(addresses[0].storage.ss_family));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.get(), addresses[0].get_pointer(), addresses[0].size) != 0 ||
      listen(socket.get(), kListenBacklog) != 0) {
    return make_system_error(errno, "listen on " + address);
  }
  return socket;
}

void defer_accept(const FileDescriptor& listener) {
  set_option(listener, IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
}

uint16_t get_local_port(int socket) {
  SocketAddress address;
  CHECK(getsockname(socket, address.get_pointer(), &address.size) == 0);
  return ntohs(get_port_field(address));
}

std::string format_peer_address(int socket) {
  SocketAddress address;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getpeername(socket, address.get_pointer(), &address.size) != 0 ||
      getnameinfo(address.get_pointer(), address.size, host.data(), host.size(), port.data(),
                  port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "unknown";
  }
  return address.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                               : fmt::format("{}:{}", host.data(), port.data());
}

std::string peek_input(int socket) {
  std::string bytes(kPeekBytes, '\0');
  bytes.resize(std::max<ssize_t>(recv(socket, bytes.data(), bytes.size(), MSG_PEEK), 0));
  return bytes;
}

size_t get_unread_size(int socket) {
  int size = 0;
  ioctl(socket, FIONREAD, &size);
  return size;
}

void adapt_unsent_limit(const FileDescriptor& socket) {
  const tcp_info info = get_tcp_info(socket.get());
  const int64_t in_flight_bytes = int64_t{info.tcpi_unacked} * info.tcpi_snd_mss;
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT,
             std::clamp<int64_t>(in_flight_bytes / 4, kMinUnsentLimit, kMaxUnsentLimit));
}

Duration get_min_round_trip(int socket) {
  const tcp_info info = get_tcp_info(socket);
  return info.tcpi_min_rtt == UINT32_MAX ? 0us : info.tcpi_min_rtt * 1us;
}

void send_last_bytes(int socket, std::string_view bytes) {
  // Unread input would turn the close into a reset, which can overtake `bytes`.
  std::array<char, kPeekBytes> input;
  recv(socket, input.data(), input.size(), 0);
  send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_MORE);
}

bool is_closed_by_peer(int socket) {
  pollfd entry{.fd = socket, .events = POLLRDHUP};
  return poll(&entry, 1, 0) == 1;
}

}  // namespace cellfs
