#pragma once

#include <string>
#include <vector>

namespace cellfs::store {

struct KeyRange {
  std::string begin;
  std::string end;  // Exclusive.

  bool is_empty() const { return begin >= end; }
  bool overlaps(const KeyRange& other) const { return begin < other.end && other.begin < end; }
};

struct KeyValue {
  std::string key;
  std::string value;
};

// The least key that is greater than `key`.
inline std::string get_successor(std::string_view key) { return std::string(key) + '\0'; }

// The keys that start with `prefix`, which must have a byte other than 0xff.
inline KeyRange make_prefix_range(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  ++end.back();
  return {prefix, std::move(end)};
}

}  // namespace cellfs::store
