#pragma once

#include <google/protobuf/text_format.h>

#include "base/result.h"

namespace cellfs {

// Builds a message from protobuf's text format.
template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

}  // namespace cellfs
