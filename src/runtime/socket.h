// Non-blocking TCP sockets and name resolution.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/file.h"
#include "runtime/event_loop.h"

namespace cellfs {

struct SocketAddress {
  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

using AddressList = std::vector<SocketAddress>;

// Blocks unless `flags`, which are those of getaddrinfo, include AI_NUMERICHOST.
Result<AddressList> resolve_address(const std::string& address, int flags);

// The socket becomes writable when it has connected. A later failure shows in its first read.
Result<FileDescriptor> start_connecting(SocketAddress address);

// Blocks while it resolves `address`, which is HOST:PORT.
Result<FileDescriptor> open_listener(const std::string& address);

// Makes a connection acceptable only when it has input, or else after a second.
void defer_accept(const FileDescriptor& listener);
uint16_t get_local_port(int socket);
// The peer's HOST:PORT.
std::string format_peer_address(int socket);
bool is_closed_by_peer(int socket);
// The first bytes that have arrived. They stay in the socket.
std::string peek_input(int socket);
// The bytes in the kernel's receive buffer.
size_t get_unread_size(int socket);
// For a socket that is full. Lets it hold a quarter as many unsent bytes as it has in flight, so
// that a fast connection does not idle between the process's wake-ups.
void adapt_unsent_limit(const FileDescriptor& socket);
// The kernel's lowest measurement of the last minutes.
Duration get_min_round_trip(int socket);
// Best effort, for a socket that is about to be closed.
void send_last_bytes(int socket, std::string_view bytes);

}  // namespace cellfs
