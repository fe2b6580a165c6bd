#pragma once

#include <map>
#include <optional>
#include <utility>

#include "store/batch.h"

namespace cellfs::store {

struct Update {
  std::optional<std::string> value;  // Nothing: erased.
  bool is_new = false;               // No lower layer has the key.
};
using Updates = std::map<std::string, Update, std::less<>>;

// The latest update of each key. Operations are merged when the updates are read. Not thread-safe.
class UpdateBuffer {
 public:
  // Earlier operations must have been merged.
  void set_unmerged_operations(std::string operations);
  // The result changes only after another set_unmerged_operations.
  const Updates& get_updates();
  // How much merging has changed the memory use since the last call.
  int64_t take_memory_change() { return std::exchange(unreported_bytes_, 0); }

 private:
  void merge_operations();
  void merge_operation(const Operation& operation);

  std::string unmerged_operations_;
  int64_t unreported_bytes_ = 0;
  Updates updates_;
};

}  // namespace cellfs::store
