#include "cli/context.h"

namespace cellfs::cli {
namespace {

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
    CO_TRY(co_await context.location.write<pb::UpdateServer>(request, context.get_deadline()));
    co_return {};
  }

  std::string server_;
};

const Registration<RemoveServer> kRemove("server remove",
                                         "Remove an empty file server from the cell",
                                         "cellfs server remove file-2");

}  // namespace
}  // namespace cellfs::cli
