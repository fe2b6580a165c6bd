#include "base/retirement.h"
#include "cli/context.h"

namespace cellfs::cli {
namespace {

constexpr Duration kRetryDelay = 500ms;

class RemoveServer : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required(
        "NODE", server_,
        "A file server that is drained and stopped, or whose partitions are retired");
  }

  Task<Result<>> run(Context& context) override {
    pb::UpdateServer::Request request;
    request.set_server(server_);
    request.set_is_removed(true);
    request.set_drops_lost_copies(true);
    // The database takes a few seconds to notice that the server has stopped.
    const TimePoint silence_end =
        std::min(Clock::now() + kRetirementSilence, context.get_deadline() - 2 * kRetryDelay);
    while (true) {
      const bool is_last_attempt = Clock::now() >= silence_end;
      const auto reply =
          co_await context.location.write<pb::UpdateServer>(request, context.get_deadline());
      if (reply) co_return {};
      if (reply.error().code != ErrorCode::kConflict || is_last_attempt) CO_TRY(reply);
      co_await context.loop.sleep_for(kRetryDelay);
    }
  }

  std::string server_;
};

const Registration<RemoveServer> kRemove("server remove",
                                         "Remove an empty file server from the cell",
                                         "cellfs server remove file-2");

}  // namespace
}  // namespace cellfs::cli
