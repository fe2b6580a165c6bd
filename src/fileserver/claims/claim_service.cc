#include "fileserver/claims/claim_service.h"

namespace cellfs::fileserver {

Task<Result<ClaimGrant>> ClaimService::acquire_claim(ClaimRequest request) {
  const uint64_t ticket = ++last_ticket_;
  const Completion<Result<ClaimGrant>> answer = requests_[ticket];
  update_table([&](TimePoint now) { table_.request_claim(ticket, std::move(request), now); });
  co_return co_await answer;
}

Task<Result<ScopedClaim>> ClaimService::acquire_scoped_claim(ClaimRequest request) {
  CO_TRY_ASSIGN(ClaimGrant grant, co_await acquire_claim(std::move(request)));
  co_return ScopedClaim(new ClaimGrant(std::move(grant)), [this](const ClaimGrant* released) {
    const std::unique_ptr<const ClaimGrant> owner(released);
    release_claim(owner->request.volume, owner->fencing_number);
  });
}

Result<ClaimGrant> ClaimService::renew_claim(VolumeId volume, uint64_t fencing_number) {
  const std::scoped_lock lock(mutex_);
  return table_.renew_claim(volume, fencing_number, Clock::now());
}

void ClaimService::release_claim(VolumeId volume, uint64_t fencing_number) {
  update_table([&](TimePoint now) { table_.release_claim(volume, fencing_number, now); });
}

void ClaimService::drop_connection(const void* connection) {
  update_table([&](TimePoint now) { table_.drop_connection(connection, now); });
}

void ClaimService::expire_claims() {
  update_table([&](TimePoint now) { table_.expire_claims(now); });
}

uint64_t ClaimService::get_last_fencing_number() const {
  const std::scoped_lock lock(mutex_);
  return table_.get_last_fencing_number();
}

void ClaimService::skip_fencing_numbers(uint64_t fencing_number) {
  const std::scoped_lock lock(mutex_);
  table_.skip_fencing_numbers(fencing_number);
}

volume::TransactionHook ClaimService::make_guard(const ClaimGrant& grant,
                                                 volume::TransactionHook body) {
  return [this, volume = grant.request.volume, fencing_number = grant.fencing_number,
          body = std::move(body)](volume::Transaction& transaction) -> Result<> {
    TRY(renew_claim(volume, fencing_number));
    return volume::run_hook(body, transaction);
  };
}

bool ClaimService::is_claimed(VolumeId volume) const {
  const std::scoped_lock lock(mutex_);
  return table_.find_claim(volume) != nullptr;
}

bool ClaimService::are_mutations_blocked(VolumeId volume) const {
  const std::scoped_lock lock(mutex_);
  const ClaimGrant* grant = table_.find_claim(volume);
  return grant != nullptr && grant->request.blocks_mutations;
}

std::vector<ClaimGrant> ClaimService::list_claims() const {
  const std::scoped_lock lock(mutex_);
  return table_.list_claims();
}

void ClaimService::update_table(const std::function<void(TimePoint)>& update) {
  ClaimOutput output;
  {
    const std::scoped_lock lock(mutex_);
    update(Clock::now());
    output = table_.take_output();
  }
  for (const ClaimGrant& grant : output.ended) {
    for (const Observer& observer : observers_) observer(grant, true);
  }
  for (ClaimOutput::Answer& answer : output.answers) {
    if (answer.grant) {
      for (const Observer& observer : observers_) observer(*answer.grant, false);
    }
    requests_.extract(answer.ticket).mapped().set_value(std::move(answer.grant));
  }
}

}  // namespace cellfs::fileserver
