#include "load/testbed/kernel_files.h"

#include <array>
#include <sstream>

namespace cellfs::load {

Result<std::string> read_field(const Path& path, std::string_view label) {
  TRY_ASSIGN(const std::string text, read_file(path));
  const size_t label_offset = text.find(label);
  if (label_offset == std::string::npos) {
    return make_error(ErrorCode::kNotFound, "{} does not contain '{}'", path.string(), label);
  }
  const size_t offset = label_offset + label.size();
  return text.substr(offset, text.find('\n', offset) - offset);
}

Result<uint64_t> read_number(const Path& path, std::string_view label) {
  TRY_ASSIGN(const std::string field, read_field(path, label));
  return std::stoull(field);
}

std::map<std::string, uint64_t> read_traffic_counters(pid_t pid) {
  const Path directory = fmt::format("/proc/{}", pid);
  std::map<std::string, uint64_t> counters;
  for (const std::string key : {"read_bytes", "write_bytes"}) {
    if (const auto bytes = read_number(directory / "io", key + ":"))
      counters["disk_" + key] = *bytes;
  }
  if (const auto line = read_field(directory / "net/dev", "uplink:")) {
    std::istringstream stream(*line);
    std::array<uint64_t, 10> columns{};
    for (uint64_t& column : columns) stream >> column;
    counters["link_received_bytes"] = columns[0];
    counters["link_sent_bytes"] = columns[8];
  }
  return counters;
}

}  // namespace cellfs::load
