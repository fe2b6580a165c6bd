#include "store/update_buffer.h"

#include <utility>

#include "base/limits.h"

namespace cellfs::store {
namespace {

constexpr int64_t kUpdateOverheadBytes = 128;
// Bounds the time for which one merge delays commits.
constexpr size_t kMaxUnmergedBytes = 64 * kKiB;

}  // namespace

int64_t UpdateBuffer::add_operation(const Operation& operation) {
  unreported_bytes_ -= std::ssize(unmerged_operations_);
  append_operation(unmerged_operations_, operation);
  unreported_bytes_ += std::ssize(unmerged_operations_);
  if (unmerged_operations_.size() > kMaxUnmergedBytes) merge_operations();
  return std::exchange(unreported_bytes_, 0);
}

const Updates& UpdateBuffer::get_updates() {
  if (!unmerged_operations_.empty()) merge_operations();
  return updates_;
}

void UpdateBuffer::merge_operations() {
  const std::string operations = std::exchange(unmerged_operations_, {});
  unreported_bytes_ -= std::ssize(operations);
  for (std::string_view rest = operations; !rest.empty();) merge_operation(take_operation(rest));
}

void UpdateBuffer::merge_operation(const Operation& operation) {
  unreported_bytes_ += std::ssize(operation.value);
  auto entry = updates_.lower_bound(operation.key);
  if (entry == updates_.end() || entry->first != operation.key) {
    entry = updates_.emplace_hint(entry, operation.key,
                                  Update{.is_new = operation.type == OperationType::kInsert});
    unreported_bytes_ += kUpdateOverheadBytes;
  }
  Update& update = entry->second;
  if (update.value) unreported_bytes_ -= std::ssize(*update.value);
  if (operation.type != OperationType::kErase) {
    update.value = operation.value;
  } else if (update.is_new) {
    updates_.erase(entry);
    unreported_bytes_ -= kUpdateOverheadBytes;
  } else {
    update.value.reset();
  }
}

}  // namespace cellfs::store
