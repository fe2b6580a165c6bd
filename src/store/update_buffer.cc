#include "store/update_buffer.h"

#include "base/result.h"

namespace cellfs::store {
namespace {

constexpr int64_t kUpdateOverheadBytes = 128;

}  // namespace

void UpdateBuffer::add_operations(std::string operations) {
  if (!operations.empty())
    unmerged_runs_.push_back(std::make_shared<const std::string>(std::move(operations)));
}

const Updates& UpdateBuffer::get_updates() {
  if (!unmerged_runs_.empty()) merge_operations();
  return updates_;
}

void UpdateBuffer::merge_operations() {
  for (const auto& run : std::exchange(unmerged_runs_, {})) {
    unreported_bytes_ -= std::ssize(*run);
    for (std::string_view rest = *run; !rest.empty();) merge_operation(take_operation(rest));
  }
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
