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

// Fails if the copy may be on an unavailable partition, unless `store_id` is retired.
Task<Result<std::optional<ServerCopy>>> find_server_standby_copy(Tool& tool,
                                                                 const pb::VolumeEntry& entry,
                                                                 std::string name,
                                                                 uint64_t store_id) {
  const pb::ServerEntry* server = tool.find_server(name).value_or(nullptr);
  if (server == nullptr || is_retired(*server)) co_return std::nullopt;
  const auto* store = find_element(server->stores(), store_id, &pb::StoreEntry::store_id);
  Result<> serves;
  if (name != entry.server()) serves = co_await check_partitions_serve(tool, *server);
  std::vector<ServerCopy> copies;
  const Result<> listed = co_await append_copies(tool, name, entry.id(), copies);
  for (ServerCopy& candidate : copies) {
    if (candidate.copy.is_standby()) co_return std::move(candidate);
  }
  if ((serves && listed) || (store != nullptr && store->is_retired())) co_return std::nullopt;
  co_return add_context((serves ? listed : serves).error(),
                        fmt::format("a standby on {0} may be newer than the backup: start {0} "
                                    "with all its partitions, or run `cellfs partition retire`",
                                    name));
}

bool is_newer(const pb::StoredCopyInfo& copy, const pb::StoredCopyInfo& other) {
  if (copy.incarnation() != other.incarnation()) return copy.incarnation() > other.incarnation();
  if (copy.epoch() != other.epoch() && copy.epoch() != 0 && other.epoch() != 0)
    return copy.epoch() > other.epoch();
  return copy.volume_version() > other.volume_version();
}

}  // namespace

std::weak_ordering compare_with_stream(const pb::StoredCopyInfo& copy,
                                       const pb::StreamHeader& header) {
  if (copy.incarnation() != header.volume_incarnation())
    return copy.incarnation() <=> header.volume_incarnation();
  if (copy.epoch() != 0 && copy.epoch() <= header.snapshot().id()) return std::weak_ordering::less;
  return copy.volume_version() <=> header.snapshot().volume_version();
}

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
  std::optional<ServerCopy> newest;
  // A replacement that is not yet in sync can be older than the standby that it replaces.
  for (const pb::StandbyEntry* standby : {&entry.standby(), &entry.former_standby()}) {
    CO_TRY_ASSIGN(auto candidate, co_await find_server_standby_copy(tool, entry, standby->server(),
                                                                    standby->store_id()));
    if (candidate && (!newest || is_newer(candidate->copy, newest->copy)))
      newest = std::move(candidate);
  }
  if (newest) co_return newest;
  // An import or an interrupted restore can have made the standby's server the volume's own.
  co_return co_await find_server_standby_copy(tool, entry, entry.server(), entry.store_id());
}

}  // namespace cellfs::maintenance
