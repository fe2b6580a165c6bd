#pragma once

#include <map>
#include <optional>

#include "store/batch.h"

namespace cellfs::store {

struct Update {
  std::optional<std::string> value;  // Nothing: erased.
  bool is_new = false;               // No lower layer has the key.
};
using Updates = std::map<std::string, Update, std::less<>>;

// The latest update of each key. Operations are only appended until there are many or the updates
// are read, because a run of insertions has far fewer CPU cache misses than single ones. Not
// thread-safe.
class UpdateBuffer {
 public:
  // Returns the change in memory use since the last call.
  int64_t add_operation(const Operation& operation);
  // The result changes only after another add_operation.
  const Updates& get_updates();

 private:
  void merge_operations();
  void merge_operation(const Operation& operation);

  std::string unmerged_operations_;
  int64_t unreported_bytes_ = 0;
  Updates updates_;
};

}  // namespace cellfs::store
