#pragma once

#include <vector>

#include "rpc/client/channel.h"

namespace cellfs::echo {

enum class Workload {
  kSmall,  // 64-byte requests. Three replies in four have 150 bytes, and the fourth 4 KiB.
  kRead,   // 1 MiB replies.
  kWrite,  // 1 MiB requests.
};

struct ClientOptions {
  Workload workload = Workload::kSmall;
  size_t thread_count = 10;
  size_t connection_count = 2000;
  size_t depth = 1;  // Calls in flight on each connection.
  double duration_s = 3;
  size_t busy_poll_us = 1000;
};

// Runs closed-loop clients, each as its own user, spread over `ports` on loopback. Returns the
// correct replies per second, measured once every client is connected.
double measure_call_rate(const ClientOptions& options, const std::vector<uint16_t>& ports,
                         const std::shared_ptr<rpc::ClientTlsContext>& tls);

}  // namespace cellfs::echo
