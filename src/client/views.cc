#include "client/views.h"

#include "base/log.h"
#include "client/calls.h"
#include "client/coherence.h"
#include "client/disk_cache.h"
#include "client/open_files.h"

namespace cellfs::client {
namespace {

// How long a read waits for news of a release before it uses the known one.
constexpr Duration kReleaseCheckWait = 400ms;
constexpr Duration kSwitchLoadWait = 3s;  // The same, once a newer release is known.
constexpr Duration kReleaseCheckInterval = 1s;
constexpr Duration kChangeListTimeout = 2s;
constexpr Duration kReleaseQueryTimeout = 5s;
// A longer list costs more than revalidating the cache.
constexpr size_t kMaxChangedInodes = 256 * 1024;

// Every release and snapshot is a new view. The others are bounded by the number of volumes, and
// remember what the observer caches and which release was seen.
Task<> erase_unused_views(ClientState& client) {
  co_await client.loop.sleep_for(1ms);  // The caller's callers may hold pointers.
  boost::unordered::erase_if(client.volumes, [&](const auto& item) {
    const std::shared_ptr<VolumeState>& volume = item.second;
    const bool is_unused = volume->is_fixed() && volume.use_count() == 1 &&
                           volume->cache.inodes.empty() && volume->prefetches.empty() &&
                           volume->open_files.empty();
    if (is_unused) client.held_volumes.erase(volume.get());
    return is_unused;
  });
  client.next_sweep_size = 2 * client.volumes.size() + ClientState::kMinSweepSize;
}

void select_cell(const ClientState& client) {
  if (const auto& disk_cache = client.options.disk_cache)
    disk_cache->get_records().select_cell(client.locations->get_database_id());
}

// The disk cache keeps the highest incarnation that was shown as the minimum of incarnation 0.
View make_incarnation_record(const View& view) {
  return {view.volume, view.kind, get_stored_incarnation(view)};
}

// A lagging location member must not lead back to the releases from before a restore. A restored
// cell may have lost the incarnations below its own.
uint64_t choose_incarnation(const ClientState& client, const VolumeState& volume) {
  const uint64_t incarnation = volume.location->get_incarnation(volume.view.kind);
  if (!volume.release_watch || !client.options.disk_cache) return incarnation;
  const uint64_t shown = client.options.disk_cache->get_records().get_minimum_release(
      make_incarnation_record(volume.view));
  if (shown < volume.location->cell_incarnation) return incarnation;
  return std::max(incarnation, volume.location->incarnation_offset + shown);
}

void record_release(CacheRecords& records, const View& view) {
  records.raise_minimum_release(view);
  records.raise_minimum_release(make_incarnation_record(view));
}

// The highest release that any copy has. It fails unless all answer.
Task<Result<View>> fetch_latest_copy_release(ClientState& client, const VolumeState& volume) {
  const CallOptions options = client.make_background_options(kReleaseQueryTimeout);
  View view = volume.view;
  pb::GetVolumeInfo::Request request;
  volume.location->fill_view(view, *request.mutable_header()->mutable_view());
  const std::vector<Endpoint> endpoints = volume.location->replicas;
  for (const Endpoint& endpoint : endpoints) {
    pb::GetVolumeInfo::Reply reply;
    const Call call{rpc::get_declaration<pb::GetVolumeInfo>(), request, reply};
    CO_TRY(co_await call_server(client, client.get_server(endpoint), call, options));
    view.number = std::max(view.number, reply.release());
  }
  co_return view;
}

// The location database commits a release before any copy serves it.
Task<Result<View>> fetch_latest_release(ClientState& client, VolumeState& volume) {
  const auto reply = co_await client.locations->get_location_client().lookup_volume(
      volume.view.volume, Consistency::kLinearizable, Clock::now() + kReleaseQueryTimeout);
  if (!reply) co_return co_await fetch_latest_copy_release(client, volume);
  const VolumeLocation& location = client.locations->add_location(*reply);
  follow_location(client, volume);
  co_return View{location.id, pb::VIEW_KIND_RELEASE, location.release,
                 location.release_incarnation};
}

// After a gap in the records, only the latest release is certainly not older than any shown one.
Task<Result<>> close_record_gap(ClientState& client, VolumeState& volume,
                                const CallOptions& options) {
  CacheRecords& records = client.options.disk_cache->get_records();
  while (records.has_gap(volume.view.volume)) {
    const Result<View> latest = co_await fetch_latest_release(client, volume);
    if (latest) {
      record_release(records, *latest);
      records.close_gap(volume.view.volume);
    } else {
      if (is_cancelled(options) || Clock::now() >= options.deadline) CO_TRY(latest);
      co_await sleep_until(client.loop, Clock::now() + kReleaseCheckInterval, options.cancellation);
    }
  }
  co_return {};
}

// The old release gets a cache of its own, from which its changed open files are read in an outage.
void keep_open_files_cached(ClientState& client, const VolumeState& volume,
                            const ReleaseSwitch& change) {
  const auto old = client.volumes.find({volume.view.volume, volume.view.kind, volume.view.number});
  if (old == client.volumes.end() || old->second->view != volume.view || !old->second->is_fixed())
    return;
  for (const auto& [inode, file] : old->second->open_files) {
    if (may_have_changed(change.changed_inodes, inode))
      client.cache.copy_inode(volume.cache, inode, old->second->cache);
  }
}

// `reply` is the first page, which may be empty.
Task<std::optional<std::vector<InodeId>>> list_changes(ClientState& client, VolumeState& volume,
                                                       View old_view, View new_view,
                                                       pb::ListChanges::Reply reply) {
  const CallOptions options = client.make_background_options(kChangeListTimeout);
  pb::ListChanges::Request request;
  volume.location->fill_view(new_view, *request.mutable_header()->mutable_view());
  request.set_base_number(old_view.number);
  const Call call{rpc::get_declaration<pb::ListChanges>(), request, reply};
  std::vector<InodeId> inodes;
  do {
    for (const uint64_t inode : reply.inodes()) inodes.push_back(InodeId{inode});
    if (reply.is_complete()) co_return inodes;
    if (!inodes.empty()) request.set_after_inode(std::to_underlying(inodes.back()));
  } while (inodes.size() < kMaxChangedInodes &&
           co_await call_replicas(client, volume, call, options));
  co_return std::nullopt;
}

// Reads wait for the switch, but only for kReleaseCheckWait: the observer may itself wait for them.
Task<> switch_release(ClientState& client, VolumeState& volume, uint64_t release,
                      pb::ListChanges::Reply first_changes) {
  ReleaseWatch& watch = *volume.release_watch;
  ReleaseSwitch change{.old_view = volume.view, .new_view = volume.view};
  change.new_view.number = release;
  const bool is_first = !watch.has_shown_release;
  watch.is_loading_switch = true;
  // After a restore, the number is 0 and everything has changed.
  if (change.old_view.number != 0) {
    change.changed_inodes = co_await list_changes(client, volume, change.old_view, change.new_view,
                                                  std::move(first_changes));
  }
  watch.is_loading_switch = false;
  if (!is_first && client.options.observer != nullptr) {
    watch.pending_switch = change;
    if (CacheObserver* observer = client.options.observer) {
      co_await observer->prepare_release_switch(change);
    }
    watch.pending_switch.reset();
  }
  if (volume.view != change.old_view) co_return;  // The volume was restored meanwhile.

  if (const auto& disk_cache = client.options.disk_cache)
    record_release(disk_cache->get_records(), change.new_view);
  keep_open_files_cached(client, volume, change);
  const TimePoint now = Clock::now();
  volume.view = change.new_view;
  watch.has_shown_release = true;
  // A rollback publishes lower versions under a new number, so no version of a changed inode
  // counts.
  const auto forget_status = [now](CachedInode& inode) {
    inode.invalidation_time = now;
    inode.attributes.clear_version();
    inode.needs_new_listing |= inode.entries.is_complete();
  };
  if (change.changed_inodes) {
    for (const InodeId id : *change.changed_inodes) {
      if (CachedInode* inode = volume.cache.peek_inode(id)) forget_status(*inode);
    }
  } else {
    for (const auto& [id, inode] : volume.cache.inodes) forget_status(*inode);
  }
  if (!is_first && client.options.observer != nullptr) {
    client.options.observer->commit_release_switch(change);
  }
}

// What a copy has said about the current release.
struct ReleaseReport {
  TimePoint start_time;
  Attempt attempt;
  pb::GetVolumeInfo::Reply reply;
  std::string refused_name;
};

// Any copy can thus confirm the cached rights, also after a lapse of the lease.
void apply_identity_digest(VolumeState& volume, uint64_t digest, TimePoint start_time) {
  ReleaseWatch& watch = *volume.release_watch;
  if (watch.identity_digest.value_or(digest) != digest) volume.cache.invalidate_all(Clock::now());
  if (start_time < watch.identity_digest_time) return;
  watch.identity_digest = digest;
  watch.identity_digest_time = start_time;
}

Task<Result<ReleaseReport>> fetch_release_report(ClientState& client, VolumeState& volume,
                                                 const CallOptions& options) {
  ReleaseReport report;
  pb::GetVolumeInfo::Request request;
  request.mutable_header()->set_requests_callback(true);
  const Call call{rpc::get_declaration<pb::GetVolumeInfo>(), request, report.reply};
  while (true) {
    report.start_time = Clock::now();
    const View view = volume.view;
    volume.location->fill_view(view, *request.mutable_header()->mutable_view());
    request.set_expected_name(volume.location->name);
    request.set_base_release(view.number);
    request.mutable_header()->set_replica_generation(volume.location->replica_generation);
    auto attempt = co_await call_replicas(client, volume, call, options);
    if (volume.view != view) continue;
    CO_TRY_ASSIGN(report.attempt, std::move(attempt));
    apply_routing_hints(client, volume, *report.attempt.server, report.reply.header());
    apply_identity_digest(volume, report.reply.header().identity_digest(), report.start_time);
    if (report.reply.has_other_name()) report.refused_name = request.expected_name();
    co_return report;
  }
}

// A copy that was removed and added again may still have a release from before its removal.
uint64_t get_minimum_first_release(const VolumeState& volume, const ReleaseReport& report) {
  const VolumeLocation& location = *volume.location;
  const bool is_first =
      volume.view.number == 0 && volume.view.incarnation == location.release_incarnation;
  const bool is_new_copy =
      std::ranges::count(location.new_replicas, report.attempt.server->endpoint) > 0;
  return is_first && is_new_copy ? location.release : 0;
}

Task<Result<>> update_release(ClientState& client, VolumeState& volume, ReleaseReport report) {
  ReleaseWatch& watch = *volume.release_watch;
  const CallOptions options = client.make_background_options(client.options.timeout);
  // The callback may end at any suspension, as it does when the server or the incarnation changes.
  const auto is_obsolete = [&] { return report.start_time <= watch.invalidation_time; };
  bool has_callback = false;
  do {
    if (is_obsolete()) {
      CO_TRY_ASSIGN(report, co_await fetch_release_report(client, volume, options));
    }
    if (client.options.disk_cache && volume.view.number == 0) {
      CO_TRY(co_await close_record_gap(client, volume, options));
      if (is_obsolete()) continue;
    }
    pb::GetVolumeInfo::Reply& reply = report.reply;
    has_callback = accept_lease(client, volume, *report.attempt.server, reply.header().lease(),
                                report.attempt.send_time) &&
                   reply.has_callback();
    watch.refused_name = report.refused_name;
    uint64_t release = std::max(reply.release(), get_minimum_first_release(volume, report));
    if (const auto& disk_cache = client.options.disk_cache) {
      release = std::max(release, disk_cache->get_records().get_minimum_release(volume.view));
    }
    if (release != reply.release()) reply.clear_changes();
    if (release > volume.view.number)
      co_await switch_release(client, volume, release, reply.changes());
  } while (is_obsolete());
  watch.has_callback = has_callback;
  if (volume.view.number != 0) co_return {};
  co_return make_error(ErrorCode::kReleaseMissing, "volume {} has no release",
                       volume.location->name);
}

Task<> check_release(ClientState& client, VolumeState& volume, SharedResult check,
                     ReleaseReport report) {
  ReleaseWatch& watch = *volume.release_watch;
  watch.has_callback = false;
  watch.next_check_time = {};
  const Result<> result = co_await update_release(client, volume, std::move(report));
  // A refusal is no disconnection: the cached rights end with the token.
  if (!result && result.error().code == ErrorCode::kUnauthenticated)
    volume.cache.invalidate_all(Clock::now());
  watch.is_disconnected = !result;
  watch.next_check_time = Clock::now() + kReleaseCheckInterval;
  watch.check.reset();
  const SharedResult switch_result = std::exchange(watch.switch_result, {});
  check.set_result(result);
  switch_result.set_result(result);
}

void start_release_check(ClientState& client, VolumeState& volume, ReleaseReport report) {
  std::optional<SharedResult>& check = volume.release_watch->check;
  if (check) return;
  client.spawn_background(check_release(client, volume, check.emplace(), std::move(report)));
}

bool needs_release_check(const ClientState& client, const VolumeState& volume) {
  if (!volume.release_watch || !client.has_cache()) return false;
  if (volume.view.number == 0) return true;
  const TimePoint now = Clock::now();
  return !is_release_current(volume, now) && now >= volume.release_watch->next_check_time;
}

// While no copy answers, the known release stays in use, so that cached software keeps working.
Task<Result<>> await_release_check(ClientState& client, VolumeState& volume, CallOptions options) {
  ReleaseWatch& watch = *volume.release_watch;
  start_release_check(client, volume);
  if (options.trace != nullptr && !watch.is_disconnected)
    options.trace->has_awaited_background_call = true;
  if (volume.view.number != 0 && watch.check && !watch.is_disconnected) {
    CallOptions wait_options = options;
    const SharedResult check = *watch.check;
    const TimePoint end_time = std::min(options.deadline, Clock::now() + kSwitchLoadWait);
    Result<> result;
    do {
      wait_options.deadline = std::min(end_time, Clock::now() + kReleaseCheckWait);
      result = co_await check.wait(client.loop, wait_options);
    } while (!check.has_result() && watch.is_loading_switch && !is_cancelled(options) &&
             Clock::now() < end_time);
    if (!result && !is_cancelled(options)) watch.is_disconnected = true;
  }
  while (volume.view.number == 0) CO_TRY(co_await await_current_release(client, volume, options));
  co_return {};
}

}  // namespace

Task<Result<const VolumeLocation*>> locate_volume(ClientState& client, LocationCache::Key key,
                                                  CallOptions options) {
  Backoff backoff;
  while (true) {
    const TimePoint start_time = Clock::now();
    auto location = co_await client.locations->get_location(key, options);
    if (location) co_return location;
    if (client.has_new_token(location.error(), start_time)) continue;
    const ErrorKind kind = classify_error(location.error());
    const bool is_retried = kind == ErrorKind::kBusy || (kind == ErrorKind::kUnreachable &&
                                                         client.options.waits_for_offline_volumes);
    const TimePoint retry_time = Clock::now() + backoff.compute_next_delay(client.random);
    if (!is_retried || retry_time >= options.deadline) co_return location;
    co_await sleep_until(client.loop, retry_time, options.cancellation);
  }
}

VolumeState* find_volume(const ClientState& client, const View& view) {
  const auto find_number = [&](uint64_t number) {
    const auto volume = client.volumes.find({view.volume, view.kind, number});
    return volume == client.volumes.end() ? nullptr : volume->second.get();
  };
  if (view.kind == pb::VIEW_KIND_RELEASE && view.number != 0) {
    VolumeState* current = find_number(0);
    if (current != nullptr && current->view.number == view.number) return current;
  }
  return find_number(view.number);
}

VolumeState& get_volume(ClientState& client, const View& view) {
  std::shared_ptr<VolumeState>& volume = client.volumes[{view.volume, view.kind, view.number}];
  if (volume) return *volume;
  select_cell(client);
  volume = std::make_shared<VolumeState>();
  volume->location = client.locations->find_location(view.volume);
  CHECK(volume->location != nullptr);
  volume->view = view;
  volume->cache.is_immutable = view.kind != pb::VIEW_KIND_READ_WRITE;
  volume->cell_incarnation = volume->location->cell_incarnation;
  if (view.kind == pb::VIEW_KIND_RELEASE && view.number == 0) {
    volume->release_watch = std::make_unique<ReleaseWatch>();
  }
  if (view.incarnation == volume->location->skipped_incarnation) volume->view.incarnation = 0;
  volume->view.incarnation =
      std::max(volume->view.incarnation, choose_incarnation(client, *volume));
  if (client.volumes.size() >= client.next_sweep_size) {
    client.next_sweep_size = SIZE_MAX;
    client.spawn_background(erase_unused_views(client));
  }
  return *volume;
}

Task<Result<std::shared_ptr<VolumeState>>> prepare_volume(ClientState& client, View view,
                                                          CallOptions& options) {
  client.set_default_deadline(options);
  VolumeState* volume = find_volume(client, view);
  if (volume == nullptr) {
    CO_TRY(co_await locate_volume(client, view.volume, options));
    volume = &get_volume(client, view);
  }
  follow_location(client, *volume);
  if (view.incarnation > volume->view.incarnation &&
      view.incarnation != volume->location->skipped_incarnation) {
    adopt_incarnation(client, *volume, view.incarnation);
  }
  const bool checks_release = view.number == 0 ? options.release_check != ReleaseCheck::kDeferred
                                               : options.release_check == ReleaseCheck::kFirst;
  if (checks_release && needs_release_check(client, *volume)) {
    CO_TRY(co_await await_release_check(client, *volume, options));
  }
  CO_TRY(check_incarnation(*volume, view.incarnation));
  co_return volume->shared_from_this();
}

Result<> check_incarnation(const VolumeState& volume, uint64_t incarnation) {
  if (incarnation == 0 || incarnation == volume.view.incarnation) return {};
  return make_error(ErrorCode::kStale, "volume {} was restored: incarnation {} replaced {}",
                    volume.location->name, volume.view.incarnation, incarnation);
}

void adopt_incarnation(ClientState& client, VolumeState& volume, uint64_t incarnation) {
  volume.view.incarnation = incarnation;
  if (volume.release_watch) volume.view.number = 0;
  volume.available_bytes.reset();
  detach_open_files(volume);
  client.cache.erase_volume(volume.cache, Clock::now());
  client.spawn_background(end_callbacks(client, volume));
}

void follow_location(ClientState& client, VolumeState& volume) {
  const VolumeLocation& location = *volume.location;
  const uint64_t incarnation = location.get_incarnation(volume.view.kind);
  if (location.cell_incarnation != volume.cell_incarnation ||
      incarnation > volume.view.incarnation ||
      (location.skipped_incarnation != 0 &&
       volume.view.incarnation == location.skipped_incarnation)) {
    select_cell(client);
    volume.cell_incarnation = location.cell_incarnation;
    // The restored cell has adopted the copy that this view shows.
    if (location.skipped_incarnation != 0 && volume.view.incarnation == incarnation) return;
    adopt_incarnation(client, volume, choose_incarnation(client, volume));
  }
}

bool is_release_current(const VolumeState& volume, TimePoint now) {
  return volume.release_watch && volume.release_watch->has_callback &&
         volume.callback_server->lease.get_expiry() > now;
}

void end_release_callback(VolumeState& volume) {
  ReleaseWatch& watch = *volume.release_watch;
  watch.has_callback = false;
  watch.invalidation_time = Clock::now();
  watch.next_check_time = {};
}

void start_release_check(ClientState& client, VolumeState& volume) {
  start_release_check(client, volume, {});
}

bool needs_release_check(const ClientState& client, const View& view) {
  const VolumeState* volume = find_volume(client, view);
  return volume != nullptr && needs_release_check(client, *volume);
}

bool can_defer_release_check(const ClientState& client, const View& view,
                             const CallOptions& options) {
  if (view.kind != pb::VIEW_KIND_RELEASE || view.number != 0 || !client.has_cache() ||
      options.release_check != ReleaseCheck::kAutomatic) {
    return false;
  }
  if (const VolumeState* volume = find_volume(client, view)) {
    // Without the callback, a new release is likely, and the read would be wasted.
    return volume->release_watch->has_callback && needs_release_check(client, *volume);
  }
  const VolumeLocation* location = client.locations->find_location(view.volume);
  return location != nullptr && location->release > 0;
}

void apply_release_reply(ClientState& client, VolumeState& volume, TimePoint start_time,
                         const Attempt& attempt, const pb::ReadReplyHeader& header) {
  apply_identity_digest(volume, header.identity_digest(), start_time);
  if (!header.has_release_callback() || header.release() < volume.view.number) return;
  ReleaseReport report{.start_time = start_time, .attempt = attempt};
  *report.reply.mutable_header()->mutable_lease() = header.lease();
  report.reply.set_release(header.release());
  report.reply.set_has_callback(true);
  start_release_check(client, volume, std::move(report));
}

Task<Result<>> await_current_release(ClientState& client, VolumeState& volume,
                                     CallOptions options) {
  const SharedResult switch_result = volume.release_watch->switch_result;
  start_release_check(client, volume);
  return switch_result.wait(client.loop, options);
}

}  // namespace cellfs::client
