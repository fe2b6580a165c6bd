// Lets a command wait until a change of what a volume's name means has reached the clients.
#include "fileserver/calls/callback_table.h"
#include "fileserver/jobs/owner_transfer.h"
#include "fileserver/jobs/plan.h"
#include "fileserver/maintenance/handlers.h"

namespace cellfs::fileserver {
namespace {

constexpr auto kEntryRetryDelay = 5ms;

// The controller does the same, but only after the running step, which may be a long transfer.
Task<Result<>> store_name(Context& context, StoredCopy copy, const pb::VolumeEntry& entry) {
  if (!copy.is_usable()) co_return {};
  const bool is_removed = entry.purge_time_ns() != 0;
  if (copy.get_metadata()->volume().name() == entry.name() &&
      copy.get_state().is_removed() == is_removed) {
    co_return {};
  }
  co_return co_await context.volumes.commit(copy, [&](volume::Transaction& transaction) {
    transaction.edit_descriptor().set_name(entry.name());
    edit_state(transaction, [&](pb::CopyState& state) { state.set_is_removed(is_removed); });
    return Result<>{};
  });
}

Task<Result<>> store_settings(Context& context, LocalVolume& local) {
  const auto entry = local.entry;
  const StoredCopy copy = local.read_write;
  const auto online = context.volumes.get_online_copy(local);
  if (!online && online.error().code != ErrorCode::kClaimed) co_return {};
  if (online && has_settings_of(*entry, copy.get_status())) co_return {};
  // A handoff and a restore rely on an unchanged version.
  if (!online || local.write_block_count > 0 || context.claims.are_mutations_blocked(local.id) ||
      copy.get_metadata()->has_staging()) {
    co_return make_busy_error(kEntryRetryDelay, fmt::format("volume {} is claimed", entry->name()));
  }
  const pb::VolumeSettings settings =
      get_immediate_settings(copy.get_metadata()->settings(), entry->settings());
  const bool changes_owner = copy.get_metadata()->settings().owner() != entry->settings().owner();
  CO_TRY(co_await context.volumes.commit(copy, [&](volume::Transaction& transaction) {
    transaction.set_settings(settings);
    return Result<>{};
  }));
  context.volumes.publish_volume(local);
  if (changes_owner) context.files.break_volume_callbacks(local.id, [] {});
  if (has_settings_of(*entry, copy.get_status())) co_return {};
  co_return make_busy_error(kEntryRetryDelay,
                            fmt::format("volume {} is passing to its new owner", entry->name()));
}

// A client confirms the end of a release's callback before its kernel's entries have expired.
Task<> break_release_callbacks(Context& context, VolumeId volume) {
  co_await wait_for_callback(
      context.loop, [&](auto on_done) { context.files.break_release_callbacks(volume, on_done); });
  co_await context.loop.sleep_for(CallbackTable::kNameTrackingDuration);
}

ReplyTask<pb::AwaitNameChange> await_name_change(Context& context, rpc::Call& call,
                                                 pb::AwaitNameChange::Request request) {
  const Result<LocalVolume*> found = context.volumes.find_volume(request.volume_id());
  const auto entry = found ? (*found)->entry : nullptr;
  if (!entry || entry->generation() < request.generation()) {
    co_return make_busy_error(
        kEntryRetryDelay,
        fmt::format("{} has not received generation {} of volume {}", context.self.name,
                    request.generation(), request.volume_id()));
  }
  LocalVolume& local = **found;
  if (request.changes_only_settings()) {
    CO_TRY(co_await store_settings(context, local));
    co_return {};
  }
  // Any user may call, so a repeated call must not break callbacks again.
  if (local.announced_entry == entry) co_return {};
  call.mark_parked();
  for (const StoredCopy* copy : {&local.incoming, &local.read_write, &local.replica}) {
    CO_TRY(co_await store_name(context, *copy, *entry));
  }
  context.volumes.publish_volume(local);
  std::vector<Task<>> breaks;
  breaks.push_back(break_callbacks(context, local.id));
  if (request.includes_releases()) breaks.push_back(break_release_callbacks(context, local.id));
  co_await wait_for_all(std::move(breaks));
  local.announced_entry = entry;
  co_return {};
}

}  // namespace

void add_name_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::AwaitNameChange>(server, context, await_name_change);
}

}  // namespace cellfs::fileserver
