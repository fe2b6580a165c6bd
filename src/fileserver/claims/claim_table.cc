#include "fileserver/claims/claim_table.h"

namespace cellfs::fileserver {

void ClaimTable::refuse_waiters(Entry& entry, auto predicate) {
  std::erase_if(entry.waiters, [&](const Waiter& waiter) {
    if (!predicate(waiter.request)) return false;
    refuse_claim(entry, waiter.ticket);
    return true;
  });
}

void ClaimTable::request_claim(uint64_t ticket, ClaimRequest request, TimePoint now) {
  const auto [position, is_free] = entries_.try_emplace(request.volume);
  Entry& entry = position->second;
  if (is_free) {
    grant_claim(entry, {ticket, std::move(request)}, now);
  } else if (request.wait_deadline <= now || entry.waiters.size() >= kMaxClaimWaiterCount) {
    refuse_claim(entry, ticket);
  } else {
    entry.waiters.push_back({ticket, std::move(request)});
  }
}

Result<> ClaimTable::check_claim(VolumeId volume, uint64_t fencing_number, TimePoint now) const {
  const ClaimGrant* grant = find_claim(volume);
  if (grant == nullptr || grant->fencing_number != fencing_number || grant->expiry_time <= now) {
    return make_error(ErrorCode::kFenced, "claim {} on volume {} has ended", fencing_number,
                      std::to_underlying(volume));
  }
  return {};
}

Result<ClaimGrant> ClaimTable::renew_claim(VolumeId volume, uint64_t fencing_number,
                                           TimePoint now) {
  TRY(check_claim(volume, fencing_number, now));
  ClaimGrant& grant = entries_.at(volume).grant;
  grant.expiry_time = now + kClaimDuration;
  return grant;
}

void ClaimTable::release_claim(VolumeId volume, uint64_t fencing_number, TimePoint now) {
  const auto position = entries_.find(volume);
  if (position != entries_.end() && position->second.grant.fencing_number == fencing_number) {
    end_claim(position, now);
  }
}

void ClaimTable::drop_connection(const void* connection, TimePoint now) {
  const auto is_dropped = [&](const ClaimRequest& request) {
    return request.connection == connection;
  };
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = position->second;
    refuse_waiters(entry, is_dropped);
    position = is_dropped(entry.grant.request) ? end_claim(position, now) : std::next(position);
  }
}

void ClaimTable::expire_claims(TimePoint now) {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = position->second;
    refuse_waiters(entry,
                   [&](const ClaimRequest& request) { return request.wait_deadline <= now; });
    // The server's own claims end with the work that holds them, or with the process.
    if (entry.grant.request.connection == nullptr) entry.grant.expiry_time = now + kClaimDuration;
    position = entry.grant.expiry_time <= now ? end_claim(position, now) : std::next(position);
  }
}

const ClaimGrant* ClaimTable::find_claim(VolumeId volume) const {
  const auto position = entries_.find(volume);
  return position == entries_.end() ? nullptr : &position->second.grant;
}

std::vector<ClaimGrant> ClaimTable::list_claims() const {
  std::vector<ClaimGrant> grants;
  grants.reserve(entries_.size());
  for (const auto& [volume, entry] : entries_) grants.push_back(entry.grant);
  return grants;
}

void ClaimTable::grant_claim(Entry& entry, Waiter waiter, TimePoint now) {
  entry.grant = {std::move(waiter.request), ++last_fencing_number_, now, now + kClaimDuration};
  output_.answers.push_back({waiter.ticket, entry.grant});
}

void ClaimTable::refuse_claim(const Entry& entry, uint64_t ticket) {
  const ClaimRequest& current = entry.grant.request;
  output_.answers.push_back(
      {ticket, make_error(ErrorCode::kClaimed, "volume {} is claimed by {} for {}",
                          std::to_underlying(current.volume), current.holder, current.purpose)});
}

ClaimTable::Entries::iterator ClaimTable::end_claim(Entries::iterator position, TimePoint now) {
  Entry& entry = position->second;
  output_.ended.push_back(std::move(entry.grant));
  if (entry.waiters.empty()) return entries_.erase(position);
  grant_claim(entry, std::move(entry.waiters.front()), now);
  entry.waiters.erase(entry.waiters.begin());
  return std::next(position);
}

}  // namespace cellfs::fileserver
