// The expected contents of one file or directory, while its results are replayed in version order.
//
// A mutation without a reply may have been executed at any time after it began, or never. So the
// model is a set of candidate states. It branches only where the versions show a change that no
// acknowledged mutation made, and each result removes the candidates that contradict it.
#pragma once

#include <string>
#include <vector>

#include "load/check/history.h"

namespace cellfs::load {

struct ObjectState {
  uint64_t entry_sum = 0;  // Of a directory.
  std::string bytes;       // Of a file.

  bool operator==(const ObjectState&) const = default;
};

class ObjectModel {
 public:
  enum class Verdict {
    kConsistent,
    kInconsistent,
    kNotAtomic,   // Inconsistent after a change that only a mutation without a reply can have made.
    kUnverified,  // There were too many candidates.
  };

  // The records must outlive the model.
  ObjectModel(ObjectState initial_state, std::vector<const Record*> unknown_mutations);

  // Results come in ascending version, and a mutation before the reads of its version.
  Verdict apply_result(const Record& result);

 private:
  struct Candidate {
    std::vector<bool> is_applied;  // For each of unknown_mutations_.
    ObjectState state;

    bool operator==(const Candidate&) const = default;
  };

  void add_candidates(const Record& result);
  bool update_access_time(const Record& result);

  uint64_t initial_entry_sum_;
  std::vector<const Record*> unknown_mutations_;
  std::vector<Candidate> candidates_;  // Empty after an overflow.
  uint64_t data_version_ = UINT64_MAX;
  int64_t access_time_ns_ = kInitialAccessTimeNs;
  bool has_branched_ = false;
};

}  // namespace cellfs::load
