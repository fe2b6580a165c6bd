// Views of an object's bytes.
#pragma once

#include <cstdint>
#include <string_view>
#include <type_traits>

namespace cellfs {

template <typename T>
concept FixedLayout = std::has_unique_object_representations_v<T>;

template <FixedLayout T>
std::string_view as_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

inline const uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

}  // namespace cellfs
