#include "cli/backlog_recall.h"

#include "base/busy_error.h"
#include "proto/file.pb.h"

namespace cellfs::cli {
namespace {

// A server answers a parked call within a second. The command itself reports a silent one.
constexpr Duration kAttemptTimeout = 3s;

}  // namespace

Task<Result<>> recall_backlog_before_release(Context& context, const pb::VolumeEntry& volume) {
  const auto server = co_await context.find_server(volume.server());
  if (!server) co_return {};
  const auto channel = context.open_channel({server->name(), server->address()});
  pb::GetVolumeInfo::Request request;
  request.mutable_header()->mutable_view()->set_volume_id(volume.id());
  const TimePoint deadline = context.get_deadline(kUnlimitedTimeout);
  while (true) {
    const auto reply = co_await channel->call_until_admitted<pb::GetVolumeInfo>(
        request, std::min(deadline, Clock::now() + kAttemptTimeout),
        /*retry_deadline=*/Clock::now() + kAttemptTimeout / 2);
    if (reply || reply.error().detail != kParkedCallDetail) co_return {};
    if (Clock::now() >= deadline) co_return add_context(reply.error(), "volume " + volume.name());
  }
}

}  // namespace cellfs::cli
