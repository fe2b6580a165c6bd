#include "base/repeated_field.h"
#include "location/database/operations.h"

namespace cellfs::location {

// An operator may have changed the copies since the sync site planned the request.
Reply<pb::ChangeTemporaryReplicas> execute(const Transaction& transaction,
                                           const pb::ChangeTemporaryReplicas::Request& request) {
  const pb::VolumeEntry* stored = transaction.database.volumes.find_by_id(request.volume_id());
  if (!stored) {
    return make_error(ErrorCode::kNoSuchVolume, "no such volume: {}", request.volume_id());
  }
  pb::VolumeEntry entry = *stored;
  erase_elements(*entry.mutable_replicas(), [&](const pb::ReplicaEntry& replica) {
    return replica.is_temporary() && find_element(request.removed_servers(), replica.server());
  });
  for (const pb::ReplicaEntry& added : request.added_replicas()) {
    TRY(find_file_server(transaction.database, added.server()));
    if (find_element(entry.replicas(), added.server(), &pb::ReplicaEntry::server)) continue;
    pb::ReplicaEntry& replica = *entry.add_replicas();
    replica.set_server(added.server());
    replica.set_fill_server(added.fill_server());
    replica.set_is_temporary(true);
  }
  store_automatic_change(transaction, std::move(entry));
  return {};
}

}  // namespace cellfs::location
