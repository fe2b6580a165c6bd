#include "volume/mutation_group.h"

#include "volume/volume_state.h"

namespace cellfs::volume {

void MutationGroup::submit(const Volume& volume,
                           std::move_only_function<Result<>(Transaction&)> body) {
  const VolumeState& volume_state = volume.get_state();
  volume_state.get_store().wait_for_log_admission(volume_state.get_maintenance_account());
  {
    std::unique_lock lock(state_->mutex);
    state_->has_completed.wait(
        lock, [this] { return state_->outstanding_count < max_outstanding_count_; });
    ++state_->outstanding_count;
  }
  Mutation mutation{.is_long_running = true};
  mutation.body = [body =
                       std::move(body)](Transaction& transaction) mutable -> Result<std::string> {
    TRY(body(transaction));
    return {};
  };
  mutation.on_done = [state = state_](Result<Commit> commit) {
    const std::lock_guard lock(state->mutex);
    if (!commit && state->status) state->status = std::unexpected(std::move(commit).error());
    --state->outstanding_count;
    state->has_completed.notify_one();
  };
  volume.get_state().mutate(std::move(mutation), ReadMode::kBlocking);
}

Result<> MutationGroup::get_status() const {
  const std::lock_guard lock(state_->mutex);
  return state_->status;
}

Result<> MutationGroup::wait_for_all() const {
  std::unique_lock lock(state_->mutex);
  state_->has_completed.wait(lock, [this] { return state_->outstanding_count == 0; });
  return state_->status;
}

}  // namespace cellfs::volume
