#include "maintenance/held_claim.h"

namespace cellfs::maintenance {

Task<Result<>> run_under_claim(Tool& tool, std::string server, pb::Claim claim,
                               Task<Result<>> task) {
  constexpr Duration kRenewalInterval = 2s;
  std::optional<Result<>> result;
  Completion<> wake_up;
  spawn_task(std::move(task), [&](Result<> task_result) {
    result = std::move(task_result);
    Completion<>(wake_up).set_value();
  });

  Timer timer(tool.get_loop());
  while (!result) {
    wake_up = {};
    timer.start_at(Clock::now() + kRenewalInterval, [wake_up] { wake_up.set_value(); });
    co_await wake_up;
    if (result) break;
    (void)co_await tool.call<pb::RenewClaim>(server, make_claimed_request<pb::RenewClaim>(claim),
                                             kRenewalInterval);
  }
  // If this fails, the claim has ended or will expire.
  (void)co_await tool.call<pb::ReleaseClaim>(server, make_claimed_request<pb::ReleaseClaim>(claim),
                                             kRenewalInterval);
  co_return *result;
}

}  // namespace cellfs::maintenance
