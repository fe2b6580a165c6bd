#include "sched/credit_exchange.h"

#include <utility>

namespace cellfs::sched {

void CreditExchange::leave_gate() {
  set_awaiting_turn(false);
  gate_->get_queue().remove(*this);
  user_flow_ = nullptr;
}

void CreditExchange::record_cpu_time(Duration time) {
  ledger_.record_cpu_time(time);
  if (user_flow_ != nullptr && gate_->is_contended() && !ledger_.is_maintenance())
    gate_->record_usage(*user_flow_, add_contended_cpu_time(time));
}

void CreditExchange::set_awaiting_turn(bool is_awaiting) {
  const Duration backlog = is_awaiting ? ledger_.get_cpu_backlog() : 0s;
  gate_->add_backlog(backlog - std::exchange(cpu_backlog_, backlog), is_admission_light_);
}

// A demand and its grant cost as much CPU time as a small call. If light users lost their allowance
// after a short stall, that cost would keep a busy loop saturated.
void CreditExchange::record_turn(TimePoint arrival_time, TimePoint poll_time, bool is_user_light,
                                 TimePoint now) {
  input_wait_ = now - poll_time;
  lacks_cpu_ = input_wait_ > (is_user_light ? kCreditTimeout : kCongestionDelay);
  if (is_user_light && user_flow_ != nullptr && user_flow_->get_entry_count() == 0)
    gate_->record_light_wait(now - arrival_time, now);
}

std::optional<Credits> CreditExchange::exchange_credits(TimePoint now) {
  if (ledger_.take_activity()) record_activity(now);
  request_admission(get_speculative_credit());
  admit_connections(*gate_, now, this);
  if (const auto report = ledger_.take_report()) connection_.submit_report(*report);
  ledger_.record_probe_departure(now);
  // The report, or another thread at any time, may withdraw the allowance. Demand that stays out of
  // the gate because an allowance covers it must therefore get that same allowance.
  const Credits allowance = get_speculative_credit();
  request_admission(allowance);
  return ledger_.update_limit(is_queued() ? get_speculative_credit() : allowance,
                              connection_.has_output());
}

void CreditExchange::admit_connections(CpuGate& gate, TimePoint now, const CreditExchange* caller) {
  while (const auto admission = gate.pop_admission(now)) {
    auto& exchange = static_cast<CreditExchange&>(admission->entry);
    if (&exchange != caller) exchange.connection_.schedule_flush();
    exchange.pass_gate(*admission, now);
  }
}

void CreditExchange::pass_gate(const CpuGate::Admission& admission, TimePoint now) {
  gate_->add_backlog(-cpu_backlog_, is_admission_light_);
  is_admission_light_ = admission.is_light;
  gate_->add_backlog(cpu_backlog_, is_admission_light_);
  gate_->charge_admission(admission, ledger_.admit_calls(), now);
  request_admission(get_speculative_credit());
}

bool CreditExchange::must_disconnect() const {
  return ledger_.is_overdrawn() &&
         (input_wait_ > kCongestionDelay || get_speculative_credit().call_count == 0 ||
          !has_spare_capacity());
}

Credits CreditExchange::get_speculative_credit() const {
  const bool is_gated = user_flow_->is_suspended() || user_flow_->get_entry_count() > 0;
  if (is_gated || lacks_cpu_) return {};
  return get_minimum(get_allowance(), {ledger_.get_call_window(), INT64_MAX});
}

void CreditExchange::request_admission(const Credits& allowance) {
  if (is_queued() || !ledger_.needs_admission(allowance)) return;
  const bool has_minimum_share = ledger_.is_maintenance() && !user_flow_->is_suspended();
  gate_->get_queue().push(has_minimum_share ? gate_->get_maintenance_flow() : *user_flow_, *this);
}

}  // namespace cellfs::sched
