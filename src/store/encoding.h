// Byte encodings of keys and fixed-layout records.
#pragma once

#include <bit>
#include <cstring>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace cellfs::store {

static_assert(std::endian::native == std::endian::little, "stored records are little-endian");

// The take_ functions consume a prefix of `input`, which must have passed its checksum.
inline std::string_view take_bytes(std::string_view& input, size_t size) {
  CHECK(size <= input.size());
  const std::string_view bytes(input.data(), size);
  input.remove_prefix(size);
  return bytes;
}

template <FixedLayout T>
T take_fixed(std::string_view& input) {
  T value;
  take_bytes(input, sizeof(T)).copy(reinterpret_cast<char*>(&value), sizeof(T));
  return value;
}

// A length byte, then the significant bytes in big-endian order, so that keys sort numerically.
inline void append_ordered(std::string& key, uint64_t value) {
  const int size = (std::bit_width(value) + 7) / 8;
  key.push_back(static_cast<char>(size));
  for (int index = size - 1; index >= 0; --index) {
    key.push_back(static_cast<char>(value >> (8 * index)));
  }
}

inline uint64_t take_ordered(std::string_view& key) {
  uint64_t value = 0;
  for (const char byte : take_bytes(key, take_fixed<uint8_t>(key))) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

}  // namespace cellfs::store
