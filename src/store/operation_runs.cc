#include "store/operation_runs.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <compare>
#include <optional>
#include <utility>

#include "store/background_work.h"
#include "store/batch.h"

namespace cellfs::store {
namespace {

// Holds the start of its key, so that few comparisons read the operation.
class SortEntry {
 public:
  SortEntry(std::string_view operations, size_t sequence)
      : operations_(operations), sequence_(sequence) {
    const std::string_view key = get_operation().key;
    std::array<unsigned char, kHeadBytes> head{};
    std::ranges::copy(key.substr(0, kHeadBytes - 1), head.begin());
    head.back() = std::min(key.size(), kHeadBytes);
    head_ = {boost::endian::load_big_u64(head.data()), boost::endian::load_big_u64(&head[8])};
  }

  Operation get_operation() const {
    std::string_view rest = operations_;
    return take_operation(rest);
  }

  std::strong_ordering compare_keys(const SortEntry& other) const {
    if (head_ != other.head_ || (head_.second & 0xff) < kHeadBytes) return head_ <=> other.head_;
    return get_operation().key <=> other.get_operation().key;
  }

  bool operator<(const SortEntry& other) const {
    const std::strong_ordering order = compare_keys(other);
    return std::is_eq(order) ? sequence_ < other.sequence_ : std::is_lt(order);
  }

 private:
  static constexpr size_t kHeadBytes = 16;  // The last one is the key's size, up to this.

  std::pair<uint64_t, uint64_t> head_;
  std::string_view operations_;  // Starts with this entry's.
  size_t sequence_;
};

}  // namespace

std::vector<TableUpdate> coalesce_operations(const OperationRuns& runs) {
  size_t step_count = 0;
  const auto count_step = [&] {
    if (++step_count % 256 == 0) yield_to_users();
  };
  std::vector<SortEntry> entries;
  for (const auto& run : runs) {
    for (std::string_view rest = *run; !rest.empty(); take_operation(rest)) {
      count_step();
      entries.emplace_back(rest, entries.size());
    }
  }
  std::ranges::sort(entries, [&](const SortEntry& left, const SortEntry& right) {
    count_step();
    return left < right;
  });

  std::vector<TableUpdate> updates;
  for (size_t begin = 0, end = 0; begin < entries.size(); begin = end) {
    count_step();
    while (end < entries.size() && std::is_eq(entries[begin].compare_keys(entries[end]))) ++end;
    const Operation last = entries[end - 1].get_operation();
    if (last.type != OperationType::kErase) {
      updates.push_back({last.key, last.value});
    } else if (entries[begin].get_operation().type != OperationType::kInsert) {
      updates.push_back({last.key, std::nullopt});
    }
  }
  return updates;
}

}  // namespace cellfs::store
