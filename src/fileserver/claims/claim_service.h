// Drives the ClaimTable for coroutines.
#pragma once

#include <mutex>

#include "base/task.h"
#include "fileserver/claims/claim_table.h"
#include "volume/types.h"

namespace cellfs::fileserver {

// Releases its claim when the last copy is destroyed, which must be on the manager's loop.
using ScopedClaim = std::shared_ptr<const ClaimGrant>;

// Used on the manager's loop. Guards run on any thread.
class ClaimService {
 public:
  // Runs when a claim ends, and before the holder learns that one has started.
  using Observer = std::function<void(const ClaimGrant&, bool has_ended)>;

  explicit ClaimService(uint64_t last_fencing_number) : table_(last_fencing_number) {}

  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  Task<Result<ClaimGrant>> acquire_claim(ClaimRequest request);
  Task<Result<ScopedClaim>> acquire_scoped_claim(ClaimRequest request);
  Result<ClaimGrant> renew_claim(VolumeId volume, uint64_t fencing_number);  // Thread-safe.
  void release_claim(VolumeId volume, uint64_t fencing_number);
  void drop_connection(const void* connection);
  void expire_claims();
  uint64_t get_last_fencing_number() const;
  void skip_fencing_numbers(uint64_t fencing_number);

  // Returns a hook that fails with kFenced after the claim has ended. Otherwise it renews the claim
  // and runs `body`, if there is one.
  volume::TransactionHook make_guard(const ClaimGrant& grant, volume::TransactionHook body = {});

  bool is_claimed(VolumeId volume) const;
  bool are_mutations_blocked(VolumeId volume) const;
  std::vector<ClaimGrant> list_claims() const;

 private:
  void update_table(const std::function<void(TimePoint)>& update);

  mutable std::mutex mutex_;
  ClaimTable table_;  // Guarded by mutex_.
  uint64_t last_ticket_ = 0;
  std::map<uint64_t, Completion<Result<ClaimGrant>>> requests_;
  std::vector<Observer> observers_;
};

}  // namespace cellfs::fileserver
