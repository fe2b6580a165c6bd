// Steps that the commands on volumes and jobs share.
#pragma once

#include "cli/context.h"

namespace cellfs::cli {

// Without --timeout, a command stops watching work whose server has been down for this long.
inline constexpr Duration kServerOutageTimeout = 60s;

// The current entry. Needs a majority, as the change that follows does.
Task<Result<pb::VolumeEntry>> find_volume(Context& context, std::string name);

// Directs `request` at `volume`, on the condition that it still has its name.
void set_request_volume(auto& request, const pb::VolumeEntry& volume) {
  request.set_volume_id(volume.id());
  request.set_expected_name(volume.name());
}

// Waits for the volume's running job, if it has one, and starts the requested one.
Task<Result<pb::Job>> start_job_in_turn(Context& context, const pb::StartJob::Request& request);

// Starts the job in turn, and runs it to its end. After a release, it also waits briefly for the
// copies that hold the release to switch to it, and after a move for a promoted standby to serve.
Task<Result<pb::JobCompletion>> run_job(Context& context, pb::StartJob::Request request);

// Shows the job's progress until it ends. Without --timeout, it waits as long as the job's servers
// run. kOutcomeUnknown if it stops waiting.
Task<Result<pb::JobCompletion>> watch_job(Context& context, pb::Job job);

// "JOB_KIND_MOVE" becomes "move".
std::string shorten_enum_name(const std::string& name);
void warn_of_stale_read(const Error& cause);

// Awaits read(consistency) as a linearizable read. Without a majority, it says so on standard error
// and reads from any member.
template <typename Read>
std::invoke_result_t<Read, client::Consistency> read_with_fallback(Read read) {
  auto result = co_await read(client::Consistency::kLinearizable);
  if (result || result.error().code != ErrorCode::kNoMajority) co_return result;
  warn_of_stale_read(result.error());
  co_return co_await read(client::Consistency::kAnyMember);
}

// The same for one call. After a fallback, `request` stays non-linearizable for further pages.
template <typename Method>
Task<Result<typename Method::Reply>> read_page(Context& context,
                                               typename Method::Request& request) {
  return read_with_fallback([&](client::Consistency consistency) {
    if (consistency == client::Consistency::kAnyMember) request.set_requires_linearizable(false);
    return context.location.read<Method>(request, context.get_deadline());
  });
}

// Since the job started or last transferred data.
Duration get_idle_time(const pb::Job& job, const pb::JobProgress& progress);

}  // namespace cellfs::cli
