// What the two sides of a TLS 1.3 handshake have in common.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "rpc/buffer.h"
#include "rpc/tls/key_schedule.h"

namespace cellfs::rpc {

// The exporter's label for channel bindings, from RFC 9266.
inline constexpr std::string_view kChannelBindingLabel = "EXPORTER-Channel-Binding";

// One side of a handshake, without I/O. After an error or its completion, it must be destroyed.
class TlsHandshake {
 public:
  struct Secrets {
    TlsSecret send;
    TlsSecret receive;
    std::string channel_binding;
  };

  virtual ~TlsHandshake() = default;

  // Takes one record from the peer (none, to start) and appends the answer to `output`, also on
  // failure. Returns the secrets once the handshake is complete.
  virtual Result<std::optional<Secrets>> process_record(std::string_view record,
                                                        Buffer& output) = 0;
};

}  // namespace cellfs::rpc
