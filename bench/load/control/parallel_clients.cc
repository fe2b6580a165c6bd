#include "load/control/parallel_clients.h"

namespace cellfs::load {
namespace {

constexpr size_t kMaxThreadCount = 12;

}  // namespace

client::Client make_administrator_client(EventLoop& loop, const RunPlan& plan) {
  auto locations =
      std::make_shared<client::LocationCache>(loop, plan.credentials, plan.cell.location_servers);
  return {loop, plan.credentials, std::move(locations), {.cache_bytes = 0}};
}

Result<> run_on_parallel_clients(const RunPlan& plan,
                                 const std::function<Task<Result<>>(client::Client&)>& work) {
  std::vector<std::future<Result<>>> results(std::min(get_cpu_count(), kMaxThreadCount));
  for (auto& result : results) {
    result = std::async(std::launch::async, [&] {
      EventLoop loop;
      client::Client client = make_administrator_client(loop, plan);
      return run_to_completion(loop, work(client));
    });
  }
  for (auto& result : results) TRY(result.get());
  return {};
}

}  // namespace cellfs::load
