#include "sched/credit_exchange.h"

#include <utility>

namespace cellfs::sched {

void CreditExchange::leave_gate() {
  set_awaiting_turn(false);
  gate_.get_queue().remove(*this);
}

void CreditExchange::set_awaiting_turn(bool is_awaiting) {
  const Duration backlog = is_awaiting ? ledger_.get_cpu_backlog() : 0s;
  gate_.add_backlog(backlog - std::exchange(cpu_backlog_, backlog));
}

// A demand and its grant cost as much CPU time as a small call. If light users lost their allowance
// after a short stall, that cost would keep a busy loop saturated.
void CreditExchange::set_input_wait(Duration wait, bool is_user_light) {
  input_wait_ = wait;
  lacks_cpu_ = wait > (is_user_light ? kCreditTimeout : kCongestionDelay);
}

std::optional<Credits> CreditExchange::exchange_credits(TimePoint now) {
  request_admission(get_speculative_credit());
  admit_connections(gate_, now, this);
  if (const auto report = ledger_.take_report()) connection_.submit_report(*report);
  // The report, or another thread at any time, may withdraw the allowance. Demand that stays out of
  // the gate because an allowance covers it must therefore get that same allowance.
  const Credits allowance = get_speculative_credit();
  request_admission(allowance);
  return ledger_.update_limit(is_queued() ? get_speculative_credit() : allowance,
                              connection_.has_output());
}

void CreditExchange::admit_connections(CpuGate& gate, TimePoint now, const CreditExchange* caller) {
  gate.admit_entries(now, [caller](FairQueue::Entry& entry) {
    auto& exchange = static_cast<CreditExchange&>(entry);
    if (&exchange != caller) exchange.connection_.schedule_flush();
    const Duration cpu_time = exchange.ledger_.admit_calls();
    exchange.request_admission(exchange.get_speculative_credit());
    return cpu_time;
  });
}

bool CreditExchange::must_disconnect() const {
  return ledger_.is_overdrawn() &&
         (input_wait_ > kCongestionDelay || get_speculative_credit().call_count == 0 ||
          !has_spare_capacity());
}

Credits CreditExchange::get_speculative_credit() const {
  const bool is_gated = user_flow_->is_suspended() || user_flow_->get_entry_count() > 0;
  return is_gated || lacks_cpu_ ? Credits() : get_allowance();
}

void CreditExchange::request_admission(const Credits& allowance) {
  if (is_queued() || !ledger_.needs_admission(allowance)) return;
  const bool has_minimum_share = ledger_.is_maintenance() && !user_flow_->is_suspended();
  gate_.get_queue().push(has_minimum_share ? gate_.get_maintenance_flow() : *user_flow_, *this);
}

}  // namespace cellfs::sched
