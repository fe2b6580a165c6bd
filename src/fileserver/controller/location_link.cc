#include "fileserver/controller/location_link.h"

#include "auth/token.h"
#include "base/log.h"
#include "base/repeated_field.h"
#include "base/retirement.h"

namespace cellfs::fileserver {
namespace {

using client::Consistency;

constexpr Duration kCallTimeout = 10s;
constexpr Duration kStartupTimeout = 700ms;
constexpr Duration kMaxStartupTimeout = 3s;
constexpr Duration kPollDuration = 1s;
static_assert(2 * kPollDuration < kIsolationTimeout);
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kReturnCheckInterval = 5ms;
constexpr Duration kRegistrationCheckInterval = 100ms;
constexpr Duration kRegistrationInterval = 5s;
constexpr Duration kPositionCheckInterval = 20ms;
constexpr Duration kPositionInterval =
    250ms;  // Of unchanged ones, for a member that has restarted.
constexpr Duration kPositionTimeout = 1s;
constexpr Duration kIdleWait = 1h;
constexpr uint64_t kSpaceResolutionDivisor = 1000;

// What must be registered at once. Positions and space can wait.
std::string summarize_stores(const pb::ServerEntry& server) {
  std::string summary;
  for (const pb::StoreEntry& store : server.stores()) {
    summary += fmt::format("{}/{} ", store.store_id(), store.incarnation());
  }
  return summary;
}

// Both have the same stores. Small changes of space are ignored, so that an idle cell writes
// nothing when a partition shares its file system with log files.
bool has_usage_changed(const pb::ServerEntry& current, const pb::ServerEntry& registered) {
  return !std::equal(current.stores().begin(), current.stores().end(), registered.stores().begin(),
                     [](const pb::StoreEntry& left, const pb::StoreEntry& right) {
                       const auto [low, high] =
                           std::minmax({left.used_bytes(), right.used_bytes()});
                       return left.durable_position() == right.durable_position() &&
                              left.capacity_bytes() == right.capacity_bytes() &&
                              high - low <= left.capacity_bytes() / kSpaceResolutionDivisor;
                     });
}

uint64_t find_last_volume_id(LocalVolumes& volumes) {
  const auto& by_id = volumes.get_volumes();
  const auto last = std::find_if(by_id.rbegin(), by_id.rend(), [](const auto& item) {
    return item.second.read_write || item.second.replica || item.second.entry;
  });
  return last == by_id.rend() ? 0 : std::to_underlying(last->first);
}

void copy_batch(const auto& pending, auto& field) {
  for (size_t index = 0; index < std::min(pending.size(), client::kLocationBatchSize); ++index) {
    *field.Add() = pending[index].report;
  }
}

void finish_oldest(auto& pending, pb::VolumeResult result) {
  const Completion<pb::VolumeResult> waiter = pending.front().result;
  pending.pop_front();
  waiter.set_value(std::move(result));
}

}  // namespace

LocationLink::LocationLink(Context& context, const Config& config, rpc::Credentials credentials,
                           EntryCache& cache, const client::DirectoryFollower& directory)
    : context_(context),
      cache_(cache),
      directory_(directory),
      node_(config.node),
      token_key_id_(auth::get_token_key_id(credentials.token).value_or(0)),
      client_(context.loop, std::move(credentials), config.cell.location_servers) {}

void LocationLink::start(Observer observer) {
  observer_ = std::move(observer);
  spawn_task(register_server());
  spawn_task(follow_entries());
  spawn_task(confirm_entries());
  spawn_task(send_reports());
}

Task<std::optional<pb::ServerEntry>> LocationLink::fetch_registration() {
  // The timeout grows, so that a slow network delays the start but cannot prevent it.
  for (Duration timeout = kStartupTimeout;; timeout = std::min(2 * timeout, kMaxStartupTimeout)) {
    for (const Consistency consistency : {Consistency::kLinearizable, Consistency::kAnyMember}) {
      const auto reply = co_await client_.list_servers(consistency, Clock::now() + timeout);
      if (!reply || (consistency == Consistency::kAnyMember &&
                     reply->freshness().leader_contact_age_ms() == UINT32_MAX)) {
        continue;
      }
      observe_servers(*reply);
      const auto* self = find_element(reply->servers(), node_.name, &pb::ServerEntry::name);
      co_return self != nullptr ? *self : pb::ServerEntry();
    }
    if (is_fetch_cancelled_) co_return std::nullopt;
    co_await context_.loop.sleep_for(kRetryInterval);
  }
}

Task<> LocationLink::report_positions() {
  std::string previous_report;
  uint64_t recovered_generation = 0;
  for (TimePoint next_time{};; co_await context_.loop.sleep_for(kPositionCheckInterval)) {
    pb::ReportPositions::Request report;
    pb::Freshness& position = *report.mutable_last_position() = cache_.get_position();
    // A change of a user arrives there first, and is saved only there.
    const pb::Freshness directory_position = directory_.get_position();
    if (position.database_id() == 0 ||
        (directory_position.database_id() == position.database_id() &&
         directory_position.cell_incarnation() == position.cell_incarnation() &&
         directory_position.applied_index() > position.applied_index())) {
      position = directory_position;
    }
    if (copies_.empty())
      recovered_generation = std::min(position_.second, directory_position.applied_index());
    report.set_recovered_generation(recovered_generation);
    for (const ServedPartition* partition : context_.volumes.get_partitions())
      *report.add_stores() = partition->make_position_entry();
    const TimePoint now = Clock::now();
    const std::string serialized = report.SerializeAsString();
    if (std::exchange(previous_report, serialized) == serialized && now < next_time) continue;
    next_time = now + kPositionInterval;
    for (const Endpoint& member : get_members()) {
      // The next report replaces a lost one.
      context_.peers.get_channel(member).start_call(rpc::get_declaration<pb::ReportPositions>(),
                                                    report, now + kPositionTimeout,
                                                    [](const Result<std::string_view>&) {});
    }
  }
}

Task<Result<>> LocationLink::register_positions() {
  const Completion<> registered = registration_waiters_.emplace_back();
  context_.loop.defer([this] { registration_requested_.notify(); });
  co_await registered;
  co_return {};
}

void LocationLink::request_current_entries() {
  requested_time_ = Clock::now();
  confirmation_requested_.notify();
}

Task<bool> LocationLink::confirm_entries_since(TimePoint start_time, TimePoint deadline) {
  if (current_time_ < start_time) request_current_entries();
  while (current_time_ < start_time && Clock::now() < deadline)
    co_await confirmed_.wait_until(context_.loop, deadline);
  co_return current_time_ >= start_time;
}

Task<pb::VolumeResult> LocationLink::report_completion(pb::JobCompletion completion) {
  const Completion<pb::VolumeResult> result;
  completions_.push_back({std::move(completion), result});
  report_added_.notify();
  co_return co_await result;
}

Task<pb::VolumeResult> LocationLink::report_copy(pb::CopyReport report) {
  const Completion<pb::VolumeResult> result;
  copies_.push_back({std::move(report), result});
  report_added_.notify();
  co_return co_await result;
}

void LocationLink::report_release(VolumeId volume, uint64_t release) {
  releases_[volume] = release;
  report_added_.notify();
}

void LocationLink::report_progress(std::vector<pb::JobProgress> progress) {
  progress_ = std::move(progress);
  report_added_.notify();
}

ReplyTask<pb::ProposeStandbyChanges> LocationLink::propose_standby_changes(
    pb::ProposeStandbyChanges::Request request) {
  const TimePoint deadline = Clock::now() + kCallTimeout;
  while (is_returning_entries()) {
    if (Clock::now() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "the cached entries are yet to be returned");
    co_await context_.loop.sleep_for(kReturnCheckInterval);
  }
  co_return co_await client_.write<pb::ProposeStandbyChanges>(std::move(request),
                                                              Clock::now() + kCallTimeout);
}

// Meanwhile, a proposal or a completion could change an obsolete entry. The database would then
// take that entry for newer than the cached one.
bool LocationLink::is_returning_entries() const {
  return std::ranges::any_of(copies_,
                             [](const auto& copy) { return copy.report.is_cached_entry(); });
}

Task<> LocationLink::follow_entries() {
  while (true) {
    if (!co_await fetch_entries(kPollDuration)) co_await context_.loop.sleep_for(kRetryInterval);
  }
}

Task<Result<>> LocationLink::fetch_entries(Duration max_wait) {
  pb::FollowVolumes::Request request;
  request.set_server(node_.name);
  request.set_cell_incarnation(position_.first);
  request.set_after_index(position_.second);
  *request.mutable_last_position() = cache_.get_position();
  request.set_max_wait_ms(to_milliseconds(max_wait));
  const TimePoint send_time = Clock::now();
  CO_TRY_ASSIGN(const auto reply,
                co_await client_.follow_volumes(request, send_time + kCallTimeout));
  CO_TRY(check_database(reply.freshness()));
  contact_time_ = Clock::now();
  const std::pair position(reply.freshness().cell_incarnation(), reply.freshness().applied_index());
  if (position < position_) co_return {};
  // The first write after an upgrade sets the ID, and may leave the position unchanged.
  if (reply.freshness().database_id() != 0) database_id_ = reply.freshness().database_id();
  // A restored cell also serves the clients of the database that it replaces.
  context_.table.require_database_id(position.first > 1 ? 0 : database_id_);
  cache_.observe_position(reply.freshness());
  if (std::exchange(position_, position) != position) {
    for (const pb::ServerEntry& server : reply.servers()) {
      observe_server(server);
      // Only these replies arrive in the order of the log.
      context_.peers.set_stopping(server.name(), server.is_stopping());
      if (server.kind() == pb::SERVER_KIND_FILE && server.name() != node_.name)
        cache_.store_address(server.name(), server.address());
    }
    observer_.on_entries(reply);
    vouch_generation_ = reply.vouch_generation();
  }
  // The reply may have waited while this process was frozen.
  context_.table.set_isolation_time(send_time + kIsolationTimeout);
  co_return {};
}

Result<> LocationLink::check_database(const pb::Freshness& freshness) const {
  const uint64_t id = freshness.database_id();
  // A member that lags can lack the ID, but a majority only if the database is new.
  if ((id == 0 && !freshness.is_linearizable()) || database_id_ == 0 || id == database_id_ ||
      freshness.cell_incarnation() > position_.first) {
    return {};
  }
  return make_error(ErrorCode::kStale, "the location database was initialized again");
}

Task<> LocationLink::confirm_entries() {
  while (true) {
    const TimePoint start_time = Clock::now();
    if (requested_time_ <= current_time_) {
      co_await confirmation_requested_.wait_for(context_.loop, kIdleWait);
    } else if (!co_await fetch_committed_entries()) {
      co_await context_.loop.sleep_for(kRetryInterval);
    } else {
      if (std::exchange(current_time_, start_time) == TimePoint{}) observer_.on_current();
      confirmed_.notify_all(context_.loop);
    }
  }
}

Task<Result<>> LocationLink::fetch_committed_entries() {
  CO_TRY_ASSIGN(const auto reply, co_await client_.list_servers(Consistency::kLinearizable,
                                                                Clock::now() + kCallTimeout));
  CO_TRY(check_database(reply.freshness()));
  observe_servers(reply);  // No step may precede the detection of a rollback.
  const std::pair committed(reply.freshness().cell_incarnation(),
                            reply.freshness().applied_index());
  while (position_ < committed) CO_TRY(co_await fetch_entries(5ms));
  co_return {};
}

Task<> LocationLink::register_server() {
  std::optional<pb::ServerEntry> registered;
  TimePoint next_time{};
  while (true) {
    pb::RegisterServer::Request request;
    const pb::ServerEntry& entry = *request.mutable_server() = make_server_entry();
    // A database that was initialized again answers no poll, and does not know this server.
    if (std::exchange(is_unregistered_, false) ||
        Clock::now() >= std::max(next_time, contact_time_ + kRegistrationInterval))
      registered.reset();
    const size_t waiter_count = registration_waiters_.size();
    const bool is_due = !registered || waiter_count > 0 ||
                        summarize_stores(entry) != summarize_stores(*registered) ||
                        (Clock::now() >= next_time && has_usage_changed(entry, *registered));
    if (is_due) {
      request.set_last_volume_id(find_last_volume_id(context_.volumes));
      const auto [last_group_id, last_user_id] = directory_.get_id_range();
      request.set_last_user_id(last_user_id);
      request.set_last_group_id(last_group_id);
      request.set_database_id(database_id_);
      *request.mutable_last_position() = cache_.get_position();
      const auto reply =
          co_await client_.write<pb::RegisterServer>(request, Clock::now() + kCallTimeout);
      if (reply) {
        if (reply->has_previous()) observe_server(reply->previous());
        registered = entry;
        next_time = Clock::now() + kRegistrationInterval;
        for (size_t index = 0; index < waiter_count; ++index) {
          const Completion<> waiter = registration_waiters_.front();
          registration_waiters_.pop_front();
          waiter.set_value();
        }
        if (!registration_waiters_.empty()) continue;
      } else if (reply.error().code == ErrorCode::kAccessDenied && Clock::now() >= next_time) {
        log_error("cannot register: {}", reply.error().message);
        next_time = Clock::now() + kRegistrationInterval;
      } else {
        log_debug("cannot register: {}", reply.error().message);
      }
    }
    co_await registration_requested_.wait_for(context_.loop, kRegistrationCheckInterval);
  }
}

pb::ReportProgress::Request LocationLink::make_report() {
  pb::ReportProgress::Request request;
  request.set_server(node_.name);
  request.set_database_id(database_id_);
  request.set_vouch_generation(vouch_generation_);
  if (!is_returning_entries()) copy_batch(completions_, *request.mutable_completions());
  copy_batch(copies_, *request.mutable_copies());
  while (!releases_.empty() && std::cmp_less(request.replicas_size(), client::kLocationBatchSize)) {
    const auto release = releases_.extract(releases_.begin());
    pb::ReplicaReport& report = *request.add_replicas();
    report.set_volume_id(std::to_underlying(release.key()));
    report.set_release(release.mapped());
  }
  request.mutable_progress()->Add(progress_.begin(), progress_.end());
  progress_.clear();
  return request;
}

Task<> LocationLink::send_reports() {
  while (true) {
    if (completions_.empty() && copies_.empty() && releases_.empty() && progress_.empty()) {
      co_await report_added_.wait_for(context_.loop, kIdleWait);
      continue;
    }
    const pb::ReportProgress::Request request = make_report();
    auto reply = co_await client_.write<pb::ReportProgress>(request, Clock::now() + kCallTimeout);
    if (!reply || reply->results_size() != request.completions_size() + request.copies_size()) {
      is_unregistered_ |= !reply && reply.error().code == ErrorCode::kNotFound;
      for (const pb::ReplicaReport& report : request.replicas()) {
        releases_.try_emplace(VolumeId{report.volume_id()}, report.release());
      }
      co_await context_.loop.sleep_for(kRetryInterval);
      continue;
    }
    auto result = reply->results().begin();
    for (int index = 0; index < request.completions_size(); ++index)
      finish_oldest(completions_, *result++);
    while (result != reply->results().end()) finish_oldest(copies_, *result++);
  }
}

pb::ServerEntry LocationLink::make_server_entry() const {
  pb::ServerEntry entry;
  entry.set_name(node_.name);
  entry.set_address(node_.address);
  entry.set_control_address(node_.control_address);
  entry.set_supervisor_address(node_.supervisor_address);
  entry.set_zone(node_.zone);
  entry.set_is_stopping(is_stopping_);
  entry.set_token_key_id(token_key_id_);
  for (const ServedPartition* partition : context_.volumes.get_partitions()) {
    *entry.add_stores() = partition->make_store_entry();
  }
  return entry;
}

void LocationLink::observe_servers(const pb::ListServers::Reply& reply) {
  for (const pb::ServerEntry& server : reply.servers()) observe_server(server);
  for (const uint64_t store_id : reply.retired_store_ids())
    context_.volumes.observe_retirement(store_id);
}

void LocationLink::observe_server(const pb::ServerEntry& server) {
  if (server.name() != node_.name) context_.peers.set_address(server.name(), server.address());
  if (server.kind() == pb::SERVER_KIND_FILE) context_.peers.add_file_server(server.name());
  if (server.name() == node_.name) context_.volumes.set_own_registration(server);
  for (const pb::StoreEntry& store : server.stores()) {
    if (store.is_retired()) context_.peers.mark_retired(store.store_id());
    context_.volumes.observe_registration(store);
  }
}

}  // namespace cellfs::fileserver
