// Keeps the lists of a badly damaged volume within the limit of a message.
#pragma once

#include "base/limits.h"
#include "proto/maintenance.pb.h"

namespace cellfs::fileserver {

// For each of the up to four lists that the results of a reply have in all.
inline constexpr size_t kMaxListBytes = 3 * kMiB / 2;

// Removes the elements beyond `max_bytes`, but never the first. Returns their number.
template <typename Element>
int truncate_list(google::protobuf::RepeatedPtrField<Element>& list, size_t max_bytes) {
  constexpr size_t kElementHeaderBytes = 4;
  size_t byte_count = 0;
  int count = 0;
  for (; count < list.size(); ++count) {
    if constexpr (std::is_same_v<Element, std::string>) {
      byte_count += kElementHeaderBytes + list[count].size();
    } else {
      byte_count += kElementHeaderBytes + list[count].ByteSizeLong();
    }
    if (byte_count > max_bytes && count > 0) break;
  }
  const int removed_count = list.size() - count;
  list.DeleteSubrange(count, removed_count);
  return removed_count;
}

// Limits each list to `max_bytes`. The ranges start at `first_range_index` unless all of them fit.
inline void truncate_findings(pb::CheckResult& result, size_t max_bytes = kMaxListBytes,
                              uint64_t first_range_index = 0) {
  auto& ranges = *result.mutable_damaged_ranges();
  if (result.ByteSizeLong() > max_bytes && std::cmp_less(first_range_index, ranges.size())) {
    ranges.DeleteSubrange(0, static_cast<int>(first_range_index));
    result.set_first_range_index(first_range_index);
  }
  result.set_omitted_range_count(result.omitted_range_count() + result.first_range_index() +
                                 truncate_list(ranges, max_bytes));
  result.set_omitted_problem_count(result.omitted_problem_count() +
                                   truncate_list(*result.mutable_structure_problems(), max_bytes));
}

}  // namespace cellfs::fileserver
