// Leases and invalidations on the network.
#pragma once

#include "client/state.h"

namespace cellfs::client {

// A copy, which stays valid while the observer uses the client.
std::vector<VolumeState*> list_volumes(const ClientState& client);

// Ends the volume's callbacks at once. The returned task tells the observer.
Task<> end_callbacks(ClientState& client, VolumeState& volume);

// Applies the lease in a reply. False if the reply is from an obsolete epoch.
bool extend_lease(ClientState& client, ServerState& server, const pb::LeaseState& lease,
                  TimePoint send_time);
// The same for a reply with callbacks on `volume`. False if the reply's callbacks are void.
bool accept_lease(ClientState& client, VolumeState& volume, ServerState& server,
                  const pb::LeaseState& lease, TimePoint send_time);

// Renews the lease in the background if it is half expired.
void maintain_lease(ClientState& client, ServerState& server, TimePoint now);

// Call it after a disconnect. A restarted server delays mutations of the volumes that this client
// caches, so the client asks for the server's epoch until its lease has expired.
void verify_epoch(ClientState& client, ServerState& server);

void handle_notification(ClientState& client, ServerState& server, uint32_t method_id,
                         std::string_view payload);

}  // namespace cellfs::client
