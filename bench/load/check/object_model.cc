#include "load/check/object_model.h"

#include <algorithm>

#include "base/limits.h"
#include "load/workload/sampling.h"

namespace cellfs::load {
namespace {

constexpr size_t kMaxCandidateCount = 512;
constexpr size_t kMaxCandidateBytes = kGiB;

void apply_mutation(const Record& record, ObjectState& state) {
  if (record.kind == RecordKind::kChangeEntries) {
    state.entry_sum += record.value;
  } else if (record.kind == RecordKind::kAppend) {
    state.bytes += generate_content(record.value, record.length);
  } else if (record.kind == RecordKind::kWrite) {
    state.bytes.resize(std::max(state.bytes.size(), record.offset + record.length));
    state.bytes.replace(record.offset, record.length,
                        generate_content(record.value, record.length));
  }
}

bool matches_state(const Record& result, const ObjectState& state) {
  if (result.is_directory()) return result.is_mutation() || result.value == state.entry_sum;
  if (result.size != state.bytes.size()) return false;
  if (result.kind == RecordKind::kAppend) return result.offset + result.length == result.size;
  if (result.kind != RecordKind::kRead) return true;
  const std::string_view bytes = state.bytes;
  return result.value ==
         compute_checksum(bytes.substr(std::min(result.offset, bytes.size()), result.length));
}

}  // namespace

ObjectModel::ObjectModel(ObjectState initial_state, std::vector<const Record*> unknown_mutations)
    : initial_entry_sum_(initial_state.entry_sum),
      unknown_mutations_(std::move(unknown_mutations)) {
  candidates_.push_back({std::vector<bool>(unknown_mutations_.size()), std::move(initial_state)});
}

ObjectModel::Verdict ObjectModel::apply_result(const Record& result) {
  if (result.kind == RecordKind::kListInitialNames) {
    return result.value == initial_entry_sum_ ? Verdict::kConsistent : Verdict::kInconsistent;
  }
  if (result.previous_data_version != data_version_) add_candidates(result);
  data_version_ = result.data_version;
  const bool has_expected_time = result.is_directory() || update_access_time(result);
  for (Candidate& candidate : candidates_) apply_mutation(result, candidate.state);
  if (!has_expected_time) return Verdict::kInconsistent;
  if (candidates_.empty()) return Verdict::kUnverified;

  const auto rejected = std::ranges::partition(candidates_, [&](const Candidate& candidate) {
    return matches_state(result, candidate.state);
  });
  if (rejected.size() == candidates_.size()) {
    return has_branched_ ? Verdict::kNotAtomic : Verdict::kInconsistent;
  }
  candidates_.erase(rejected.begin(), rejected.end());
  return Verdict::kConsistent;
}

// Adds every state that some sequence of the remaining unknown mutations can have produced.
void ObjectModel::add_candidates(const Record& result) {
  for (size_t source = 0; source < candidates_.size(); ++source) {
    for (size_t index = 0; index < unknown_mutations_.size(); ++index) {
      const Record& mutation = *unknown_mutations_[index];
      if (candidates_[source].is_applied[index] || mutation.begin_ns > result.end_ns ||
          mutation.kind == RecordKind::kSetAttributes) {
        continue;
      }
      has_branched_ = true;
      Candidate candidate = candidates_[source];
      candidate.is_applied[index] = true;
      apply_mutation(mutation, candidate.state);
      if (std::ranges::count(candidates_, candidate) > 0) continue;
      if (candidates_.size() == kMaxCandidateCount ||
          candidates_.size() * candidate.state.bytes.size() > kMaxCandidateBytes) {
        candidates_.clear();
        return;
      }
      candidates_.push_back(std::move(candidate));
    }
  }
}

// Each set_attributes has a unique time, which identifies it without a search.
bool ObjectModel::update_access_time(const Record& result) {
  if (result.kind == RecordKind::kSetAttributes) {
    access_time_ns_ = result.value;
  } else if (result.access_time_ns != access_time_ns_ &&
             std::ranges::any_of(unknown_mutations_, [&](const Record* mutation) {
               return mutation->kind == RecordKind::kSetAttributes &&
                      static_cast<int64_t>(mutation->value) == result.access_time_ns;
             })) {
    access_time_ns_ = result.access_time_ns;
  }
  return result.access_time_ns == access_time_ns_;
}

}  // namespace cellfs::load
