// TLS 1.3 record protection (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256, after OpenSSL's
// handshake. It replaces SSL_read and SSL_write: see journal/rpc-transport.md.
#pragma once

#include <array>

#include "base/limits.h"
#include "base/result.h"
#include "rpc/buffer.h"
#include "rpc/tls/aes_gcm.h"

namespace cellfs::rpc {

using TrafficSecret = std::array<uint8_t, 32>;

inline constexpr size_t kRecordHeaderBytes = 5;
inline constexpr size_t kMaxRecordContentBytes = 16 * kKiB;
inline constexpr size_t kMaxRecordBytes = kRecordHeaderBytes + kMaxRecordContentBytes + 256;

// The first record of `bytes`, or an empty view if it is incomplete.
Result<std::string_view> find_first_record(std::string_view bytes);

// Both directions of one connection. After an error it is unusable. Not thread-safe.
class RecordCipher {
 public:
  // RFC 8446 allows 2^24.5 records for one key.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  RecordCipher(const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
               uint64_t records_per_key = kRecordsPerKey);

  void prefetch_keys() {
    receive_.get_cipher().prefetch_key();
    send_.get_cipher().prefetch_key();
  }
  // Appends the records for `plaintext` to `output`, with a key update when one is due.
  void seal_records(std::string_view plaintext, Buffer& output);
  // Verifies one whole record, and appends its application data, if any, to `plaintext`.
  [[nodiscard]] Result<> open_record(std::string_view record, Buffer& plaintext);

 private:
  class Direction {
   public:
    explicit Direction(const TrafficSecret& secret);
    ~Direction();

    void update_key();
    AesGcm& get_cipher() { return cipher_; }
    AesGcm::Nonce take_nonce();
    uint64_t get_sequence() const { return sequence_; }

   private:
    void install_key();

    AesGcm cipher_;
    TrafficSecret secret_;
    std::array<uint8_t, 12> iv_{};
    uint64_t sequence_ = 0;
  };

  void seal_record(uint8_t content_type, std::string_view content, Buffer& output);
  Result<> handle_handshake_message(std::string_view message);

  Direction send_;
  Direction receive_;
  uint64_t records_per_key_;
  bool is_key_update_requested_ = false;
};

}  // namespace cellfs::rpc
