// Chooses and performs the operations of one client group.
#pragma once

#include <deque>
#include <unordered_map>

#include "load/clients/recorded_access.h"
#include "load/clients/simulated_client.h"

namespace cellfs::load {

struct OperationChoice {
  Operation operation = Operation::kStat;
  uint32_t volume = 0;
  uint64_t file_index = 0;
  uint64_t length = 0;
};

// Initial files keep their names, so that the popular ones exist throughout the run. `remove` and
// `rename` take a file that was created during the run, and become a `create` if there is none.
class OperationGenerator {
 public:
  // `seed` differs for each worker of a run.
  OperationGenerator(const ClientGroup& group, Recorder& recorder, uint64_t seed);

  OperationChoice choose_operation(const SimulatedClient& client);
  // Start it, if at all, before the next choice. Returns the bytes read or written.
  Task<Result<uint64_t>> perform_operation(SimulatedClient& client, OperationChoice choice,
                                           client::CallOptions options);

 private:
  using CreatedNames = std::deque<std::shared_ptr<CreatedName>>;

  Task<Result<>> start_operation(RecordedAccess& access, const OperationChoice& choice);
  Task<Result<>> change_names(RecordedAccess& access, Operation operation, InodeId directory);
  CreatedNames& get_removable_names(uint32_t volume);

  const ClientGroup& group_;
  const VolumeGroup& volume_group_;
  Recorder& recorder_;
  Random random_;
  RankSampler volume_sampler_;
  RankSampler file_sampler_;
  std::unordered_map<uint32_t, CreatedNames> removable_names_;
  // By volume. The volume's next lookup checks this name instead of an initial one.
  std::unordered_map<uint32_t, std::shared_ptr<CreatedName>> changed_names_;
};

}  // namespace cellfs::load
