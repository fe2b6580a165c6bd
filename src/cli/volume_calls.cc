#include "cli/volume_calls.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "base/repeated_field.h"
#include "cli/name_change.h"
#include "cli/output.h"
#include "proto/maintenance.pb.h"

namespace cellfs::cli {
namespace {

using client::Consistency;

constexpr Duration kSwitchTimeout = 2s;
constexpr Duration kSwitchPollInterval = 1ms;
constexpr Duration kActivationTimeout = 4s;  // Covers an announcement and a standby's lease.
constexpr Duration kProgressInterval = 500ms;

// Returns whether the job can advance.
Task<bool> show_job_progress(Context& context, const pb::Job& job, ProgressBar& bar) {
  const TimePoint deadline = Clock::now() + kProgressInterval;
  pb::ListJobs::Request request;
  request.set_after_job_id(job.id() - 1);
  const auto jobs = co_await context.location.read<pb::ListJobs>(request, deadline);
  if (jobs && !jobs->progress().empty() && jobs->progress(0).job_id() == job.id()) {
    bar.show_progress(jobs->progress(0).done_bytes(), jobs->progress(0).total_bytes());
  }
  const auto servers = co_await context.location.list_servers(Consistency::kLinearizable, deadline);
  if (!servers) co_return false;
  const auto* server = find_element(servers->servers(), job.server(), &pb::ServerEntry::name);
  co_return server != nullptr && !server->is_unresponsive();
}

Task<> wait_for_switch(Context& context, const pb::JobCompletion& release) {
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + kSwitchTimeout;
  const auto is_pending = [&](const pb::ReplicaEntry& replica) {
    return replica.release() < release.release() &&
           find_element(release.sealed_servers(), replica.server()) != nullptr;
  };
  while (Clock::now() < deadline) {
    const auto reply = co_await context.location.lookup_volume(VolumeId{release.volume_id()},
                                                               Consistency::kAnyMember, deadline);
    if (!reply) co_return;
    const auto& replicas = reply->volume().replicas();
    if (std::none_of(replicas.begin(), replicas.end(), is_pending)) co_return;
    co_await context.loop.sleep_for(std::max(kSwitchPollInterval, (Clock::now() - start_time) / 4));
  }
}

// A promotion ends a move before the new server serves the volume.
Task<> wait_for_activation(Context& context, VolumeId id) {
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + kActivationTimeout;
  const auto lookup =
      co_await context.location.lookup_volume(id, Consistency::kLinearizable, deadline);
  if (!lookup || !lookup->volume().has_standby()) co_return;
  const auto* server =
      find_element(lookup->servers(), lookup->volume().server(), &pb::ServerEntry::name);
  if (server == nullptr) co_return;
  const auto channel = context.open_channel({server->name(), server->address()});
  pb::ListLocalVolumes::Request request;
  request.add_volume_ids(std::to_underlying(id));
  const auto has_contents = [](const pb::LocalVolume& copy) {
    return !copy.is_replica() && copy.store_id() != 0;
  };
  while (Clock::now() < deadline) {
    const auto reply = co_await channel->call<pb::ListLocalVolumes>(request, deadline);
    if (!reply || std::ranges::any_of(reply->volumes(), has_contents)) co_return;
    co_await context.loop.sleep_for(std::max(kSwitchPollInterval, (Clock::now() - start_time) / 8));
  }
}

}  // namespace

Task<Result<pb::Job>> start_job_in_turn(Context& context, const pb::StartJob::Request& request) {
  while (true) {
    const TimePoint deadline = context.get_deadline(Clock::now() - context.start_time + 30s);
    const auto reply = co_await context.location.write<pb::StartJob>(request, deadline);
    if (reply) co_return reply->volume().job();
    const auto refusal = std::unexpected(reply.error());
    if (reply.error().code != ErrorCode::kConflict || reply.error().detail.empty())
      co_return refusal;
    CO_TRY_ASSIGN(const auto running_job,
                  rpc::Channel::parse_payload<pb::Job>(reply.error().detail));
    const auto ended = co_await watch_job(context, running_job);
    if (!ended && ended.error().code == ErrorCode::kOutcomeUnknown) co_return refusal;
  }
}

Task<Result<pb::VolumeEntry>> find_volume(Context& context, std::string name) {
  CO_TRY_ASSIGN(const auto reply,
                co_await context.location.lookup_volume(std::move(name), Consistency::kLinearizable,
                                                        context.get_deadline()));
  co_return reply.volume();
}

Task<Result<pb::JobCompletion>> run_job(Context& context, pb::StartJob::Request request) {
  CO_TRY_ASSIGN(const pb::Job job, co_await start_job_in_turn(context, request));
  CO_TRY_ASSIGN(const pb::JobCompletion completion, co_await watch_job(context, job));
  if (job.kind() == pb::JOB_KIND_MOVE)
    co_await wait_for_activation(context, VolumeId{request.volume_id()});
  if (job.kind() == pb::JOB_KIND_RELEASE) co_await wait_for_switch(context, completion);
  if (job.kind() == pb::JOB_KIND_RELEASE && completion.release() == 1) {
    pb::VolumeEntry volume;
    volume.set_id(completion.volume_id());
    CO_TRY(co_await await_name_change(context, std::move(volume), NameChange::kFirstRelease));
  }
  co_return completion;
}

Task<Result<pb::JobCompletion>> watch_job(Context& context, pb::Job job) {
  ProgressBar bar(shorten_enum_name(pb::JobKind_Name(job.kind())));
  TimePoint advance_time = Clock::now();
  while (true) {
    const TimePoint deadline =
        context.get_deadline(advance_time - context.start_time + kServerOutageTimeout);
    const TimePoint poll_deadline = std::min(deadline, Clock::now() + kProgressInterval);
    const auto completions = co_await context.location.wait_for_jobs({job.id()}, poll_deadline);
    if (completions) {
      const pb::JobCompletion& completion = completions->front();
      if (completion.has_error()) co_return std::unexpected(from_proto(completion.error()));
      co_return completion;
    }
    if (Clock::now() < poll_deadline || poll_deadline == deadline) {
      co_return std::unexpected(completions.error());
    }
    if (co_await show_job_progress(context, job, bar)) advance_time = Clock::now();
  }
}

Duration get_idle_time(const pb::Job& job, const pb::JobProgress& progress) {
  const int64_t change_time_ns = std::max(job.start_time_ns(), progress.change_time_ns());
  return Duration(std::max<int64_t>(get_wall_time_ns() - change_time_ns, 0));
}

std::string shorten_enum_name(const std::string& name) {
  return boost::to_lower_copy(name.substr(name.rfind('_') + 1));
}

void warn_of_stale_read(const Error& cause) {
  fmt::print(stderr, "warning: the result may be out of date: {}\n", escape_text(cause.message));
}

}  // namespace cellfs::cli
