#include "maintenance/partitions.h"

#include <algorithm>

#include "base/repeated_field.h"

namespace cellfs::maintenance {

bool is_retired(const pb::ServerEntry& server) {
  return !server.stores().empty() && std::all_of(server.stores().begin(), server.stores().end(),
                                                 std::mem_fn(&pb::StoreEntry::is_retired));
}

const pb::StoreEntry* find_live_store(const pb::ServerEntry* server, const pb::VolumeEntry& entry) {
  if (server == nullptr) return nullptr;
  const auto* store = find_element(server->stores(), entry.store_id(), &pb::StoreEntry::store_id);
  return store != nullptr && !store->is_retired() ? store : nullptr;
}

Task<Result<>> check_partitions_serve(Tool& tool, const pb::ServerEntry& server) {
  CO_TRY_ASSIGN(const auto reply, co_await tool.call<pb::ListPartitions>(server.name(), {}));
  for (const pb::LocalPartition& partition : reply.partitions()) {
    pb::ServerEntry registration;  // Of this directory alone.
    for (const pb::StoreEntry& store : server.stores()) {
      if (store.path() == partition.directory()) *registration.add_stores() = store;
    }
    if (!partition.problem().empty() && !is_retired(registration))
      co_return make_error(ErrorCode::kOffline, "{}: {}", server.name(), partition.problem());
  }
  co_return {};
}

}  // namespace cellfs::maintenance
