#pragma once

#include "client/state.h"

namespace cellfs::client {

// Whether one of the server's volumes has failed over, and the server has not answered since.
bool has_failed_over(const ServerState& server);

// A frozen or isolated server gives no error for seconds. So while an operation waits, this
// connects to the volume's standby, looks for its promotion, and then fails the attempts at the old
// server, which their operations repeat. `client` and `volume` must outlive it.
class FailoverWatch {
 public:
  static constexpr Duration kLookupInterval = 200ms;

  FailoverWatch(ClientState& client, const VolumeState& volume);

  // Call it before each attempt.
  void set_server(ServerState& server) {
    server_ = &server;
    has_new_attempt_ = true;
  }

 private:
  void connect_to_standby();
  void check_location(bool is_first_check);

  ClientState& client_;
  const VolumeState& volume_;
  ServerState* server_ = nullptr;
  bool has_new_attempt_ = false;  // Since the last check.
  Timer timer_;
};

}  // namespace cellfs::client
