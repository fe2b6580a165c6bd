#pragma once

#include "stream/stream.h"
#include "volume/receiver.h"

namespace cellfs::fileserver {

// Stages the bytes of one change stream. Its calls block, and one thread at a time uses it.
struct StreamSink {
  Result<> add_bytes(std::string_view bytes) {
    if (header) TRY(receiver->add_record(*std::exchange(header, {})));
    decoder.add_bytes(bytes);
    while (true) {
      TRY_ASSIGN(auto record, decoder.read_record());
      if (!record) return {};
      if (!accepts_damage && record->range().has_damaged_length()) {
        return make_error(
            ErrorCode::kIo,
            "the source has unreadable data: run `cellfs check run`; if that cannot repair it, run "
            "`cellfs volume accept-loss` and delete the snapshots that hold it");
      }
      TRY(receiver->add_record(*std::move(record)));
    }
  }

  Result<> seal() {
    TRY(decoder.check_complete());
    return receiver->seal();
  }

  bool accepts_damage = true;
  stream::Decoder decoder;
  std::optional<pb::StreamRecord> header;    // If the owner read it to choose the receiver.
  std::optional<volume::Receiver> receiver;  // Set before the calls above.
};

}  // namespace cellfs::fileserver
