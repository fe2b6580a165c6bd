#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "store/blob.h"
#include "store/encoding.h"

namespace cellfs {
class EventLoop;
}

namespace cellfs::store {

enum class OperationType : uint8_t {
  kPut = 1,
  kInsert = 2,
  kErase = 3,
  kRetain = 4,
  kRelease = 5,
  kPatch = 6,  // See value_patch.h.
};

struct Operation {
  OperationType type{};
  std::string_view key;
  std::string_view value;  // A BlobPointer for kRetain and kRelease.
};

inline void append_operation(std::string& operations, const Operation& operation) {
  operations.push_back(static_cast<char>(operation.type));
  operations.push_back(static_cast<char>(operation.key.size()));
  operations.append(as_bytes(static_cast<uint32_t>(operation.value.size())));
  operations.append(operation.key).append(operation.value);
}

// Consumes one operation of Batch::get_operations.
inline Operation take_operation(std::string_view& operations) {
  const auto type = take_fixed<OperationType>(operations);
  const auto key_size = take_fixed<uint8_t>(operations);
  const auto value_size = take_fixed<uint32_t>(operations);
  return {type, take_bytes(operations, key_size), take_bytes(operations, value_size)};
}

// Changes that commit atomically. A key has at most 255 bytes, and starts with an ordered integer
// (encoding.h): its prefix. Not thread-safe.
class Batch {
 public:
  void put(std::string_view key, std::string_view value) { add({OperationType::kPut, key, value}); }
  // A put of a key that does not exist. If the key is erased before the next checkpoint, the tables
  // see neither operation.
  void insert(std::string_view key, std::string_view value) {
    add({OperationType::kInsert, key, value});
  }
  void erase(std::string_view key) { add({OperationType::kErase, key, {}}); }
  // These add a blob to the live bytes of its segment, and subtract it.
  void retain_blob(const BlobPointer& blob) { add({OperationType::kRetain, {}, as_bytes(blob)}); }
  void release_blob(const BlobPointer& blob) { add({OperationType::kRelease, {}, as_bytes(blob)}); }

  // The log does not wait for more commits on account of a heavy one.
  void mark_heavy() { is_heavy_ = true; }
  // `loop` runs the commit's callback, and must exist until then. See CommitCompleter.
  void set_completion_loop(EventLoop* loop) { completion_loop_ = loop; }

  std::string_view get_operations() const { return operations_; }
  const std::vector<SegmentPin>& get_pins() const { return pins_; }
  uint64_t get_logged_bytes() const { return operations_.size() + log_blob_bytes_; }
  uint64_t get_stored_bytes() const { return get_logged_bytes() + bulk_blob_bytes_; }

 private:
  friend class PatchEncoder;
  friend class Store;

  void patch(std::string_view key, std::string_view patch, std::string value) {
    add({OperationType::kPatch, key, patch});
    patched_values_.push_back(std::move(value));
  }

  void add(const Operation& operation) {
    constexpr size_t kTypicalBytes = 1000;
    CHECK(operation.key.size() <= UINT8_MAX);
    if (operations_.empty()) operations_.reserve(kTypicalBytes);
    append_operation(operations_, operation);
  }

  std::string operations_;
  std::vector<std::string> patched_values_;  // The result of each patch.
  std::vector<SegmentPin> pins_;
  uint64_t log_blob_bytes_ = 0;
  uint64_t bulk_blob_bytes_ = 0;
  uint64_t bulk_position_ = 0;  // The last bulk frame that must be durable first.
  EventLoop* completion_loop_ = nullptr;
  bool is_heavy_ = false;
};

}  // namespace cellfs::store
