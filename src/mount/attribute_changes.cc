#include "mount/attribute_changes.h"

#include "auth/acl.h"
#include "base/set_id_bits.h"
#include "mount/dependent_changes.h"
#include "mount/name_space.h"

namespace cellfs::mount {
namespace {

// A change that only repeats the attributes leaves a change time that is at most this old.
constexpr Duration kChangeTimePrecision = 500ms;

bool changes_ownership(const pb::AttributeChanges& changes) {
  return changes.has_owner() || changes.has_group();
}

// A refusal would lose the data of the write that carries the changes. With --write-behind, they
// would overtake the later writes to other files.
bool can_accompany_write(const MountState& mount, const Node& node,
                         const pb::AttributeChanges& changes) {
  return !mount.options.writes_behind && !changes.has_size() && !changes_ownership(changes) &&
         node.attributes.st_uid == mount.owners.local_user && !mount.owners.shows_only_local_user;
}

bool repeats_attributes(const pb::AttributeChanges& changes, const pb::Attributes& current) {
  return !changes.has_size() && !changes.has_access_time_ns() &&
         !changes.has_modification_time_ns() &&
         (!changes.has_mode() || changes.mode() == current.mode()) &&
         (!changes.has_owner() || changes.owner() == current.owner()) &&
         (!changes.has_group() || changes.group() == current.group()) &&
         (!changes.clears_set_id_bits() || get_set_id_bits(current.mode()) == 0);
}

// rsync, SQLite and many others give a new file the mode or the owner that it has already. Returns
// the file's status if `changes` need no call.
std::optional<client::Status> find_unchanged_status(Request& request, const Node& node,
                                                    const pb::AttributeChanges& changes) {
  const auto state = node.open_state.lock();
  if (!node.is_read_write() || (state && !state->write_back.writes.is_empty())) return std::nullopt;
  const TimePoint now = Clock::now();
  std::optional<client::Status> status = request.client.find_status(node.view, node.inode);
  if (!status || status->cache_expiry <= now || (status->rights & auth::kWriteRight) == 0 ||
      !repeats_attributes(changes, status->attributes)) {
    return std::nullopt;
  }
  const Duration age(request.mount.server_clock.get_time_ns(now) -
                     status->attributes.change_time_ns());
  return std::chrono::abs(age) < kChangeTimePrecision ? status : std::nullopt;
}

Task<Result<client::Status>> send_changes(Request& request, NodePointer node,
                                          pb::AttributeChanges changes) {
  if (const auto status = find_unchanged_status(request, *node, changes)) co_return *status;
  const client::CallOptions options = request.get_call_options();
  // tar and cp set the times between their last write and close, so this saves them a round trip.
  const auto state = node->open_state.lock();
  if (state && can_accompany_write(request.mount, *node, changes) &&
      state->write_back.writes.attach_changes(changes)) {
    request.record_mutation();
    const uint64_t conflict_count = state->write_back.abandoned_conflict_count;
    CO_TRY(co_await state->write_back.flush_writes(state->write_back.failure_count, options));
    // Otherwise the changes may have been refused with another program's write.
    if (state->write_back.abandoned_conflict_count == conflict_count)
      co_return co_await request.client.get_status(node->view, node->inode, options);
  }
  CO_TRY(co_await drain_writes(node, options));
  pb::SetAttributes::Request message;
  message.set_inode(std::to_underlying(node->inode));
  *message.mutable_changes() = std::move(changes);
  CO_TRY_ASSIGN(const auto reply, co_await mutate_under_locks<pb::SetAttributes>(
                                      request, node->view, std::move(message)));
  request.mount.server_clock.observe_past_time(reply.status().attributes().change_time_ns(),
                                               Clock::now());
  if (const auto file = find_mutable_file(*node)) file->handle_stored_write(reply.status());
  co_return client::Status{.attributes = reply.status().attributes()};
}

}  // namespace

bool clear_set_id_bits(const Node& node, pb::AttributeChanges& changes) {
  const mode_t mode = node.attributes.st_mode;
  if (S_ISDIR(mode) || changes.has_mode()) return false;
  // The cached mode can be out of date, so the server computes the new one.
  changes.set_clears_set_id_bits(true);
  return get_set_id_bits(mode) != 0;
}

Task<Result<pb::Attributes>> change_attributes(Request& request, NodePointer node,
                                               pb::AttributeChanges changes) {
  const bool is_truncation = changes.has_size();
  if (changes_ownership(changes) || (is_truncation && request.get_caller().uid != 0)) {
    clear_set_id_bits(*node, changes);
  }
  CO_TRY_ASSIGN(const client::Status status,
                co_await send_changes(request, node, std::move(changes)));
  store_attributes(request.mount, *node, status.attributes);
  co_await request.mount.kernel_cache.invalidate_alias_attributes(node);
  co_return status.attributes;
}

}  // namespace cellfs::mount
