// The calls of proto/write_behind.proto, and what the lease on a volume does to other calls.
#pragma once

#include "fileserver/calls/mutations.h"
#include "fileserver/calls/reads.h"
#include "proto/write_behind.pb.h"
#include "volume/volume_state.h"

namespace cellfs::fileserver {

inline bool has_volume_lease(const ResolvedView& view) {
  return view.snapshot == volume::kLiveView && view.copy->volume->get_state().has_volume_lease;
}

// Fails with kBusy while another session holds the lease, which it then recalls.
Result<> recall_volume_lease(ReadContext& context);
// The same for the server's own `transaction` in `volume`.
Result<> recall_volume_lease(ServiceState& state, VolumeId volume,
                             volume::Transaction& transaction);
// Fails likewise, which parks the mutation. It ends a lease that has expired.
Result<> await_volume_lease(MutationContext& context);
// Stores the expiry of leases, which a restart or a move would otherwise undo. It blocks.
void record_expired_volume_leases(ServiceState& state);

Result<> execute_call(MutationContext&, const pb::AcquireVolumeLease::Request&,
                      pb::AcquireVolumeLease::Reply&);
Result<> execute_call(MutationContext&, const pb::ApplyChanges::Request&, pb::ApplyChanges::Reply&);
Result<> execute_call(MutationContext&, const pb::ReleaseVolumeLease::Request&,
                      pb::ReleaseVolumeLease::Reply&);

}  // namespace cellfs::fileserver
