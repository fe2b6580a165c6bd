#pragma once

#include "fileserver/maintenance/stream_rebaser.h"
#include "stream/stream.h"
#include "volume/receiver.h"

namespace cellfs::fileserver {

class RevocationFilter;

// Stages the bytes of a restored stream. A full stream replaces the contents of the volume's last
// received snapshot, if there is one. Its snapshot ID and versions then come from another history,
// so they are raised above the volume's own. One thread at a time uses it.
class RestoreSink {
 public:
  // Returns the header once `bytes` complete it. Does not block.
  Result<std::optional<pb::StreamHeader>> read_header(std::string_view bytes);

  // Call it before `open`. A full stream then gives nobody access that `current` has revoked.
  void keep_revocations(volume::VolumePtr current, const pb::StreamHeader& header);
  uint64_t get_restricted_count() const { return restricted_count_; }

  // The rest block. `available_bytes` is the free space of the volume's partition.
  Result<> open(const volume::VolumePtr& volume, pb::StreamHeader header,
                volume::TransactionHook guard, uint64_t available_bytes);
  bool is_open() const { return receiver_.has_value(); }
  Result<> add_bytes(std::string_view bytes);
  // Fails if the stream is truncated.
  Result<> seal();

 private:
  void filter_record(pb::StreamRecord& record);
  Result<> stage_record(pb::StreamRecord& record);

  stream::Decoder decoder_;
  std::optional<volume::Receiver> receiver_;
  std::optional<StreamRebaser> rebaser_;
  std::shared_ptr<RevocationFilter> filter_;
  InodeId inode_{};  // Of the last inode record.
  uint64_t restricted_count_ = 0;
  std::optional<uint64_t> version_;  // Replaces the version of each inode.
  uint64_t max_staged_bytes_ = UINT64_MAX;
};

}  // namespace cellfs::fileserver
