#include "base/record_format.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>

#include "base/bytes.h"
#include "base/checksum.h"

namespace cellfs {
namespace {

constexpr int kFormatVersion = 1;
constexpr uint32_t kRecordMarker = 0xc31f5a7e;

struct RecordHeader {
  boost::endian::little_uint32_t marker;
  boost::endian::little_uint32_t size;
  boost::endian::little_uint64_t checksum;
};

std::optional<std::string_view> find_payload(std::string_view data) {
  RecordHeader header{};
  if (data.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, data.data(), sizeof(header));
  const std::string_view payload = data.substr(sizeof(header), header.size);
  if (header.marker != kRecordMarker || payload.size() != header.size ||
      compute_checksum(payload) != header.checksum) {
    return std::nullopt;
  }
  return payload;
}

}  // namespace

std::string make_file_header(std::string_view kind) {
  return fmt::format("cellfs location {} {}\n", kind, kFormatVersion);
}

Result<> take_file_header(std::string_view& data, std::string_view kind) {
  const std::string header = make_file_header(kind);
  if (data.starts_with(header)) {
    data.remove_prefix(header.size());
    return {};
  }
  if (data.starts_with(header.substr(0, header.rfind(' ') + 1))) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "unknown format '{:.40}': this program reads version {}",
                      data.substr(0, data.find('\n')), kFormatVersion);
  }
  return make_error(ErrorCode::kCorrupt, "the {} file has no header", kind);
}

void append_record(std::string& data, const google::protobuf::MessageLite& message) {
  const std::string payload = message.SerializeAsString();
  const RecordHeader header{kRecordMarker, static_cast<uint32_t>(payload.size()),
                            compute_checksum(payload)};
  data.append(as_bytes(header)).append(payload);
}

bool take_record(std::string_view& data, google::protobuf::MessageLite& message) {
  const std::optional<std::string_view> payload = find_payload(data);
  if (!payload || !message.ParseFromArray(payload->data(), payload->size())) return false;
  data.remove_prefix(sizeof(RecordHeader) + payload->size());
  return true;
}

bool contains_record(std::string_view data) {
  while (!data.empty() && !find_payload(data)) data.remove_prefix(1);
  return !data.empty();
}

}  // namespace cellfs
