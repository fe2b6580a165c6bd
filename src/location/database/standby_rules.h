// How a volume's entry changes with its standby. Pure functions; fileserver/standby/protocol.h
// describes the protocol.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "proto/standby.pb.h"

namespace cellfs::location {

// Leaves the standby, if there is one, out of sync. `new_term` must never have been used.
inline void end_standby_term(pb::VolumeEntry& entry, uint64_t new_term) {
  entry.set_standby_term(new_term);
  entry.clear_next_standby_server();
  if (entry.has_standby()) entry.mutable_standby()->set_is_in_sync(false);
}

// Makes `server` the standby, or leaves none if it is empty. The caller ends the term.
inline void set_standby_server(pb::VolumeEntry& entry, const std::string& server) {
  pb::StandbyEntry standby;
  standby.set_server(server);
  if (entry.former_standby().server() == server && !server.empty()) {
    standby = entry.former_standby();
    standby.clear_was_silent();
    entry.clear_former_standby();
  }
  entry.clear_standby();
  if (!standby.server().empty()) *entry.mutable_standby() = std::move(standby);
}

// Lets a standby that was ever in sync keep its copy after its replacement.
inline void retain_standby_copy(pb::VolumeEntry& entry) {
  if (entry.standby().store_id() == 0) return;
  *entry.mutable_former_standby() = entry.standby();
  entry.mutable_former_standby()->clear_is_in_sync();
}

// Eviction and promotion expect the same state, so at most one of them succeeds.
inline bool accepts_proposal(const pb::VolumeEntry& entry, const std::string& caller,
                             const pb::StandbyProposal& proposal, bool is_primary_lost = false) {
  const bool is_in_sync = entry.standby().is_in_sync();
  if (entry.has_standby() == (proposal.change() == pb::STANDBY_CHANGE_DROP_FORMER) ||
      entry.standby_term() != proposal.expected_term() ||
      is_in_sync != proposal.expects_in_sync()) {
    return false;
  }
  if (proposal.change() == pb::STANDBY_CHANGE_SWITCH) {
    return caller == entry.server() && !entry.next_standby_server().empty() &&
           entry.next_standby_server() == proposal.next_standby_server();
  }
  if (proposal.change() == pb::STANDBY_CHANGE_PROMOTE)
    return is_in_sync && (caller == entry.server() || caller == entry.standby().server());
  // A primary that can return would serve alone, without a comparison with its standby.
  if (is_primary_lost && caller == entry.standby().server())
    return proposal.change() == pb::STANDBY_CHANGE_EVICT;
  return caller == entry.server() && (!is_in_sync || proposal.change() == pb::STANDBY_CHANGE_EVICT);
}

// Requires accepts_proposal. The caller chooses the server for STANDBY_CHANGE_REPLACE.
inline void apply_proposal(pb::VolumeEntry& entry, const pb::StandbyProposal& proposal,
                           uint64_t new_term) {
  if (proposal.change() == pb::STANDBY_CHANGE_DROP_FORMER) return entry.clear_former_standby();
  if (proposal.change() == pb::STANDBY_CHANGE_SWITCH) {
    retain_standby_copy(entry);
    set_standby_server(entry, proposal.next_standby_server());
  }
  pb::StandbyEntry& standby = *entry.mutable_standby();
  if (proposal.change() == pb::STANDBY_CHANGE_IN_SYNC) {
    standby.set_is_in_sync(true);
    standby.set_store_id(proposal.standby_store().store_id());
    entry.clear_promoted_term();
    entry.clear_former_standby();
    return;
  }
  if (proposal.change() == pb::STANDBY_CHANGE_PROMOTE) {
    const uint64_t promoted_store_id = standby.store_id();
    standby.set_store_id(entry.store_id());
    entry.set_store_id(promoted_store_id);
    entry.mutable_server()->swap(*standby.mutable_server());
    entry.set_promoted_term(entry.standby_term());
    entry.set_inherits_no_leases(proposal.has_ended_callbacks());
  }
  end_standby_term(entry, new_term);
}

}  // namespace cellfs::location
