#include "rpc/tls/record_cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include "base/bytes.h"

namespace cellfs::rpc {
namespace {

using namespace std::string_view_literals;

constexpr size_t kTagBytes = sizeof(AesGcm::Tag);
constexpr size_t kRecordOverheadBytes = kRecordHeaderBytes + 1 + kTagBytes;
// Up to this size, copying the content costs less than encrypting it in two parts.
constexpr size_t kMaxCopiedContentBytes = 2048;
constexpr std::string_view kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\1\1"sv;

// HKDF-Expand-Label with an empty context. One HMAC block suffices for these sizes.
template <size_t kSize>
std::array<uint8_t, kSize> expand_label(const TrafficSecret& secret, std::string_view label) {
  std::string info{0, kSize, static_cast<char>(label.size())};
  info.append(label).append("\0\1"sv);
  TrafficSecret block;
  CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), get_bytes(info), info.size(), block.data(),
             nullptr) != nullptr);
  std::array<uint8_t, kSize> output;
  std::copy_n(block.begin(), kSize, output.begin());
  OPENSSL_cleanse(block.data(), block.size());
  return output;
}

}  // namespace

Result<std::string_view> find_first_record(std::string_view bytes) {
  if (bytes.size() < kRecordHeaderBytes) return {};
  const uint8_t* header = get_bytes(bytes);
  const size_t size = kRecordHeaderBytes + (header[3] << 8 | header[4]);
  if (header[1] != SSL3_VERSION_MAJOR || size > kMaxRecordBytes) {
    return make_error(ErrorCode::kCorrupt, "malformed TLS record header");
  }
  return bytes.substr(0, size <= bytes.size() ? size : 0);
}

RecordCipher::Direction::Direction(const TrafficSecret& secret) : secret_(secret) { install_key(); }

RecordCipher::Direction::~Direction() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void RecordCipher::Direction::install_key() {
  auto key = expand_label<16>(secret_, "tls13 key");
  cipher_.set_key(key);
  OPENSSL_cleanse(key.data(), key.size());
  iv_ = expand_label<12>(secret_, "tls13 iv");
  sequence_ = 0;
}

void RecordCipher::Direction::update_key() {
  secret_ = expand_label<32>(secret_, "tls13 traffic upd");
  install_key();
}

AesGcm::Nonce RecordCipher::Direction::take_nonce() {
  auto nonce = iv_;
  for (size_t index = 0; index < sizeof(sequence_); ++index) {
    nonce[nonce.size() - 1 - index] ^= sequence_ >> (8 * index);
  }
  ++sequence_;
  return nonce;
}

RecordCipher::RecordCipher(const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
                           uint64_t records_per_key)
    : send_(send_secret), receive_(receive_secret), records_per_key_(records_per_key) {}

void RecordCipher::seal_records(std::string_view plaintext, Buffer& output) {
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxRecordContentBytes) {
    if (std::exchange(is_key_update_requested_, false) ||
        send_.get_sequence() >= records_per_key_) {
      seal_record(SSL3_RT_HANDSHAKE, kKeyUpdate, output);
      send_.update_key();
    }
    seal_record(SSL3_RT_APPLICATION_DATA, plaintext.substr(offset, kMaxRecordContentBytes), output);
  }
}

void RecordCipher::seal_record(uint8_t content_type, std::string_view content, Buffer& output) {
  const size_t length = content.size() + 1 + kTagBytes;
  const std::array<uint8_t, kRecordHeaderBytes> header{
      SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR,
      static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)};
  auto* record = reinterpret_cast<uint8_t*>(output.extend(header.size() + length));
  uint8_t* body = std::ranges::copy(header, record).out;
  AesGcm::Tag tag;
  if (content.size() <= kMaxCopiedContentBytes) {
    std::copy_n(get_bytes(content), content.size(), body);
    body[content.size()] = content_type;
    tag = send_.get_cipher().encrypt(send_.take_nonce(), header, {body, content.size() + 1});
  } else {
    const std::array<AesGcm::Bytes, 2> parts{
        {{get_bytes(content), content.size()}, {&content_type, 1}}};
    tag = send_.get_cipher().encrypt_parts(send_.take_nonce(), header, parts, body);
  }
  std::ranges::copy(tag, body + content.size() + 1);
}

Result<> RecordCipher::open_record(std::string_view record, Buffer& plaintext) {
  if (record.size() < kRecordOverheadBytes || record[0] != SSL3_RT_APPLICATION_DATA) {
    return make_error(ErrorCode::kCorrupt, "unprotected TLS record after the handshake");
  }
  const size_t size = record.size() - kRecordHeaderBytes - kTagBytes;
  if (size > kMaxRecordContentBytes + 1)
    return make_error(ErrorCode::kCorrupt, "a TLS record has {} bytes of plaintext", size);
  const uint8_t* ciphertext = get_bytes(record) + kRecordHeaderBytes;
  char* output = plaintext.extend(size);
  // The bytes join `plaintext` only once they are verified.
  plaintext.remove_suffix(size);

  AesGcm::Tag tag;
  std::copy_n(ciphertext + size, tag.size(), tag.begin());
  if (!receive_.get_cipher().decrypt(receive_.take_nonce(), {get_bytes(record), kRecordHeaderBytes},
                                     {ciphertext, size}, tag, reinterpret_cast<uint8_t*>(output))) {
    return make_error(ErrorCode::kCorrupt, "a TLS record failed authentication");
  }

  // The content type is the last byte before the zero padding.
  const size_t content_size = std::string_view(output, size).find_last_not_of('\0');
  switch (content_size != std::string_view::npos ? output[content_size] : 0) {
    case SSL3_RT_APPLICATION_DATA:
      plaintext.extend(content_size);
      return {};
    case SSL3_RT_HANDSHAKE:
      return handle_handshake_message({output, content_size});
    case SSL3_RT_ALERT:
      return make_error(ErrorCode::kUnavailable, "the peer sent a TLS alert");
    default:
      return make_error(ErrorCode::kCorrupt, "unknown TLS content type");
  }
}

Result<> RecordCipher::handle_handshake_message(std::string_view message) {
  if (message.starts_with(SSL3_MT_NEWSESSION_TICKET)) return {};  // Sessions are never resumed.
  if (message != kKeyUpdate && message != kKeyUpdateWithRequest) {
    return make_error(ErrorCode::kCorrupt, "unexpected TLS message after the handshake");
  }
  receive_.update_key();
  is_key_update_requested_ |= message == kKeyUpdateWithRequest;
  return {};
}

}  // namespace cellfs::rpc
