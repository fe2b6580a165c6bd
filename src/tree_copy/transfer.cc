#include "tree_copy/transfer.h"

#include "base/random.h"

namespace cellfs::client {
namespace {

Task<> run_unless_failed(const std::function<Task<Result<>>(size_t)>& make_task, size_t index,
                         Result<>& overall_result) {
  if (!overall_result) co_return;
  Result<> result = co_await make_task(index);
  if (!result && (overall_result || result.error().code == ErrorCode::kOutcomeUnknown)) {
    overall_result = std::move(result);
  }
}

}  // namespace

std::string make_temporary_name() {
  return fmt::format(".cellfs-partial-{:016x}", generate_random_id());
}

Task<> release_unnamed_file(Client& client, InodeAddress address) {
  pb::RenewHolds::Request request;
  request.add_closed_orphans(std::to_underlying(address.inode));
  std::ignore = co_await client.read<pb::RenewHolds>(address.view, request, {Clock::now() + 2s});
}

bool is_all_zeros(std::string_view data) {
  return data.starts_with('\0') && data.starts_with(data.substr(1));  // One memcmp.
}

Task<Result<>> run_until_error(size_t count, size_t concurrency,
                               std::function<Task<Result<>>(size_t)> make_task) {
  Result<> result;
  co_await run_concurrently(count, concurrency, [&](size_t index) {
    return run_unless_failed(make_task, index, result);
  });
  co_return result;
}

std::unexpected<Error> mark_partly_done(Error error, uint64_t done_count) {
  if (done_count == 0) return std::unexpected(std::move(error));
  return make_error(ErrorCode::kOutcomeUnknown, "{} (stopped after {} files and directories)",
                    error.message, done_count);
}

}  // namespace cellfs::client
