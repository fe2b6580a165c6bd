// Exclusive claims on volumes: a state machine without I/O. Not thread-safe.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/result.h"

namespace cellfs::fileserver {

inline constexpr Duration kClaimDuration = 10s;
inline constexpr size_t kMaxClaimWaiterCount = 64;  // For one volume.

struct ClaimRequest {
  VolumeId volume{};
  std::string holder;
  std::string purpose;
  bool blocks_mutations = false;
  TimePoint wait_deadline{};         // The default does not wait.
  const void* connection = nullptr;  // Null for the server's own work.
};

struct ClaimGrant {
  ClaimRequest request;
  uint64_t fencing_number = 0;
  TimePoint start_time;
  TimePoint expiry_time;
};

// What the driver must deliver after a call.
struct ClaimOutput {
  struct Answer {
    uint64_t ticket = 0;
    Result<ClaimGrant> grant;  // The error is kClaimed.
  };

  std::vector<ClaimGrant> ended;
  std::vector<Answer> answers;
};

class ClaimTable {
 public:
  // `last_fencing_number` is at least every number that an earlier table granted.
  explicit ClaimTable(uint64_t last_fencing_number) : last_fencing_number_(last_fencing_number) {}

  // Every ticket gets exactly one answer. A volume's waiters are granted in order.
  void request_claim(uint64_t ticket, ClaimRequest request, TimePoint now);
  // Both fail with kFenced once the claim has expired, even before expire_claims runs.
  Result<> check_claim(VolumeId volume, uint64_t fencing_number, TimePoint now) const;
  Result<ClaimGrant> renew_claim(VolumeId volume, uint64_t fencing_number, TimePoint now);
  // Does nothing if the claim has ended.
  void release_claim(VolumeId volume, uint64_t fencing_number, TimePoint now);
  void drop_connection(const void* connection, TimePoint now);
  void expire_claims(TimePoint now);

  uint64_t get_last_fencing_number() const { return last_fencing_number_; }
  // Later claims get higher numbers than `fencing_number`, which another server has granted.
  void skip_fencing_numbers(uint64_t fencing_number) {
    last_fencing_number_ = std::max(last_fencing_number_, fencing_number);
  }

  ClaimOutput take_output() { return std::exchange(output_, {}); }
  const ClaimGrant* find_claim(VolumeId volume) const;
  std::vector<ClaimGrant> list_claims() const;

 private:
  struct Waiter {
    uint64_t ticket = 0;
    ClaimRequest request;
  };
  struct Entry {
    ClaimGrant grant;
    std::vector<Waiter> waiters;
  };
  using Entries = std::map<VolumeId, Entry>;

  void grant_claim(Entry& entry, Waiter waiter, TimePoint now);
  void refuse_claim(const Entry& entry, uint64_t ticket);
  void refuse_waiters(Entry& entry, auto predicate);
  Entries::iterator end_claim(Entries::iterator position, TimePoint now);

  uint64_t last_fencing_number_;
  Entries entries_;
  ClaimOutput output_;
};

}  // namespace cellfs::fileserver
