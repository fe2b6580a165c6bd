// The framing of the files that hold location data (docs/internals/formats/location.md).
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

#include "base/result.h"

namespace cellfs {

// The first line of a file of `kind`.
std::string make_file_header(std::string_view kind);
// Removes that line from `data`. kUnsupportedVersion if only its version differs.
[[nodiscard]] Result<> take_file_header(std::string_view& data, std::string_view kind);

void append_record(std::string& data, const google::protobuf::MessageLite& message);
// Removes one record from `data`. Returns false, with `data` unchanged, unless it is intact.
[[nodiscard]] bool take_record(std::string_view& data, google::protobuf::MessageLite& message);
// Whether an intact record starts anywhere in `data`.
bool contains_record(std::string_view data);

}  // namespace cellfs
