// Receiving a change stream: stage, seal, then publish or discard. Every call blocks.
//
// A full stream needs a new, empty volume (Partition::create_volume); to replace an old volume,
// call Transaction::remove_volume in the hook of publish_staged. A difference needs a volume whose
// contents equal the stream's base snapshot, and otherwise fails with kConflict. Until the stream
// is published, readers see the volume as it was, and changes of its contents fail with kClaimed.
// VolumeMetadata.staging shows the progress and survives a restart.
#pragma once

#include "store/space_reservation.h"
#include "volume/volume.h"

namespace cellfs::volume {

// Used by one thread at a time. After an error it is unusable. A newer Receiver of the same volume
// discards what this one staged, sealed or not, and this one then fails with kFenced.
class Receiver {
 public:
  // `guard` runs in every commit. The stream uses up `reservation`, which is from the volume's
  // partition, and then free space. Without one, it reserves the growth that its header announces.
  explicit Receiver(VolumePtr volume, TransactionHook guard = {},
                    std::shared_ptr<store::SpaceReservation> reservation = {});
  ~Receiver();  // Does not block, and discards nothing.

  // Optional, and first. Stages the undoing of all changes after `base`, so that a difference from
  // that snapshot can follow. The contents must equal the newest snapshot. kCorrupt if `base` has
  // unreadable data.
  Result<> stage_reversal(SnapshotId base);
  // Takes the records of one stream, from the header on, as stream::Decoder returns them.
  Result<> add_record(pb::StreamRecord record);
  // Makes the staged stream durable, in one commit with `hook`.
  Result<> seal(const TransactionHook& hook = {});
  uint64_t get_received_bytes() const;  // Of the submitted records, uncompressed.

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Makes the sealed stream the volume's contents, with the source's versions and settings, and a
// snapshot with the source's ID and no labels. `hook` runs after that in the same commit, so it can
// label the snapshot. kConflict if no stream is sealed.
Result<SnapshotPin> publish_staged(const Volume& volume, const TransactionHook& hook = {});

// Undoes the staged stream, if there is one. `guard` runs in every commit. An unsealed stream is
// also discarded after a restart.
Result<> discard_staged(const Volume& volume, const TransactionHook& guard = {});

}  // namespace cellfs::volume
