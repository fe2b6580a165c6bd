#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace cellfs::client {

using SharedBuffer = std::shared_ptr<const std::string>;

// Part of an immutable buffer, which it keeps alive. Any thread may read it.
struct SharedSlice {
  SharedBuffer buffer;
  std::string_view bytes;
};

inline SharedSlice make_shared_slice(std::string data) {
  auto buffer = std::make_shared<const std::string>(std::move(data));
  const std::string_view bytes = *buffer;
  return {std::move(buffer), bytes};
}

inline size_t count_bytes(std::span<const SharedSlice> slices) {
  size_t byte_count = 0;
  for (const SharedSlice& slice : slices) byte_count += slice.bytes.size();
  return byte_count;
}

}  // namespace cellfs::client
