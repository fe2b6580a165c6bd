#pragma once

#include <map>
#include <optional>
#include <utility>

#include "store/batch.h"
#include "store/operation_runs.h"

namespace cellfs::store {

struct Update {
  std::optional<std::string> value;  // Nothing: erased.
  bool is_new = false;               // No lower layer has the key.
};
using Updates = std::map<std::string, Update, std::less<>>;

// The latest update of each key. Operations are merged when the updates are read. Not thread-safe.
class UpdateBuffer {
 public:
  void add_operations(std::string operations);
  // The result changes only after another add_operations.
  const Updates& get_updates();
  // Without merged updates, the unmerged runs are the whole contents.
  bool has_merged_updates() const { return !updates_.empty(); }
  const OperationRuns& get_unmerged_runs() const { return unmerged_runs_; }
  // How much merging has changed the memory use since the last call.
  int64_t take_memory_change() { return std::exchange(unreported_bytes_, 0); }

 private:
  void merge_operations();
  void merge_operation(const Operation& operation);

  OperationRuns unmerged_runs_;
  int64_t unreported_bytes_ = 0;
  Updates updates_;
};

}  // namespace cellfs::store
