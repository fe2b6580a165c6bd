// Member sets and their majorities. Pure functions.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "proto/raft.pb.h"

namespace cellfs::raft {

using Configuration = pb::RaftConfiguration;

inline const pb::RaftMember* find_member(const Configuration& configuration,
                                         const std::string& name) {
  for (const pb::RaftMember& member : configuration.members()) {
    if (member.name() == name) return &member;
  }
  return nullptr;
}

inline bool is_voter(const Configuration& configuration, const std::string& name) {
  const pb::RaftMember* member = find_member(configuration, name);
  return member != nullptr && member->is_voter();
}

// The greatest value that get_value(name) reaches for a majority of the voters. For a predicate,
// that is whether a majority satisfies it.
template <typename Getter, typename Value = std::invoke_result_t<Getter, const std::string&>>
Value get_majority_value(const Configuration& configuration, Getter get_value) {
  std::vector<Value> values;
  for (const pb::RaftMember& member : configuration.members()) {
    if (member.is_voter()) values.push_back(get_value(member.name()));
  }
  if (values.empty()) return {};
  std::sort(values.begin(), values.end());
  return values[(values.size() - 1) / 2];
}

}  // namespace cellfs::raft
