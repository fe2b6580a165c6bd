#pragma once

#include "store/key_index.h"

namespace cellfs::store {

// Iterates over a range within one prefix, a page at a time. It holds no resource between calls,
// and sees the commits that precede each page. Blocks.
class Cursor {
 public:
  Cursor(const KeyIndex& index, KeyRange range, size_t page_size = 128)
      : index_(index), range_(std::move(range)), page_size_(page_size) {}

  // Returns null at the end. The entry is valid until the next call.
  Result<const KeyValue*> read_next() {
    while (next_index_ == page_.size()) {
      if (range_.is_empty()) return nullptr;
      TRY_ASSIGN(page_, index_.scan(range_, page_size_));
      next_index_ = 0;
    }
    return &page_[next_index_++];
  }

 private:
  const KeyIndex& index_;
  KeyRange range_;
  size_t page_size_;
  std::vector<KeyValue> page_;
  size_t next_index_ = 0;
};

// Calls `visit`, which returns Result<>, for each entry of `range` until it fails.
template <typename Visitor>
Result<> for_each_key(const KeyIndex& index, KeyRange range, Visitor visit) {
  Cursor cursor(index, std::move(range));
  while (true) {
    TRY_ASSIGN(const KeyValue* entry, cursor.read_next());
    if (entry == nullptr) return {};
    TRY(visit(*entry));
  }
}

}  // namespace cellfs::store
