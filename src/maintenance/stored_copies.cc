#include "maintenance/stored_copies.h"

#include "base/repeated_field.h"
#include "maintenance/partitions.h"

namespace cellfs::maintenance {
namespace {

// `volume_id` 0 selects all volumes.
Task<Result<>> append_copies(Tool& tool, std::string server, uint64_t volume_id,
                             std::vector<ServerCopy>& copies) {
  pb::ListStoredCopies::Request request;
  request.set_volume_id(volume_id);
  do {
    CO_TRY_ASSIGN(const auto reply, co_await tool.call<pb::ListStoredCopies>(server, request));
    for (const pb::StoredCopyInfo& copy : reply.copies()) copies.push_back({server, copy});
    request.set_first_id(reply.next_id());
  } while (request.first_id() != 0);
  co_return {};
}

Task<> add_server_copies(Tool& tool, const pb::ServerEntry& server, CopyListing& listing) {
  // In this order, so that a partition that opens meanwhile does not count as listed.
  const Result<> serves = co_await check_partitions_serve(tool, server);
  const Result<> listed = co_await append_copies(tool, server.name(), 0, listing.copies);
  if (!serves || !listed) listing.completeness = serves ? listed : serves;
}

}  // namespace

Task<CopyListing> list_stored_copies(Tool& tool) {
  CopyListing listing;
  std::vector<Task<>> tasks;
  for (const auto& [name, server] : tool.get_servers()) {
    if (!is_retired(server)) tasks.push_back(add_server_copies(tool, server, listing));
  }
  co_await wait_for_all(std::move(tasks));
  co_return listing;
}

Task<Result<std::optional<ServerCopy>>> find_standby_copy(Tool& tool,
                                                          const pb::VolumeEntry& entry) {
  // An import or an interrupted restore can have made the standby's server the volume's own.
  for (const std::string& name : {entry.standby().server(), entry.server()}) {
    const pb::ServerEntry* server = tool.find_server(name).value_or(nullptr);
    if (server == nullptr || is_retired(*server)) continue;
    const bool is_standby_server = name != entry.server();
    const auto* store = find_element(
        server->stores(), is_standby_server ? entry.standby().store_id() : entry.store_id(),
        &pb::StoreEntry::store_id);
    const Result<> serves =
        is_standby_server ? co_await check_partitions_serve(tool, *server) : Result<>();
    std::vector<ServerCopy> copies;
    const Result<> listed = co_await append_copies(tool, name, entry.id(), copies);
    for (ServerCopy& candidate : copies) {
      if (candidate.copy.is_standby()) co_return std::move(candidate);
    }
    if ((serves && listed) || (store != nullptr && store->is_retired())) continue;
    co_return add_context((serves ? listed : serves).error(),
                          fmt::format("a standby on {0} may be newer than the backup: start {0} "
                                      "with all its partitions, or run `cellfs partition retire`",
                                      name));
  }
  co_return std::nullopt;
}

}  // namespace cellfs::maintenance
