// Checks the history of one volume against promises P1 and P2. No I/O.
//
// The versions in the replies propose an order of each inode's mutations. They are not trusted: the
// order must agree with real time, and replaying it must reproduce every result.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "base/clock.h"
#include "load/check/object_model.h"
#include "load/check/violation.h"

namespace cellfs::load {

struct VolumeCheckOptions {
  std::string volume_name;
  // The bound on the difference between the clocks of two shards.
  Duration clock_skew{0};
  std::function<ObjectState(InodeId)> get_initial_state;
};

// Adds violations and verification counts to `report`. Reorders and modifies `records`.
void check_volume(std::span<Record> records, const VolumeCheckOptions& options,
                  pb::RunReport& report);

// Calls visit(span) for each maximal run of `records` with the same key.
template <typename Key, typename Visitor>
void visit_runs(std::span<Record> records, Key key, Visitor visit) {
  while (!records.empty()) {
    const auto end = std::ranges::find_if(records, [&](const Record& record) {
      return std::invoke(key, record) != std::invoke(key, records.front());
    });
    visit(std::span(records.begin(), end));
    records = {end, records.end()};
  }
}

}  // namespace cellfs::load
