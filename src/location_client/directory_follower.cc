#include "location_client/directory_follower.h"

#include "base/checksum.h"
#include "base/log.h"
#include "location_client/identity_calls.h"
#include "location_client/lost_principals.h"
#include "location_client/token_renewal.h"

namespace cellfs::client {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr Duration kPollDuration = 1s;
constexpr Duration kPollTimeout = 30s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMaxDirectoryAge = 10s;

Result<pb::FollowPrincipals::Reply> read_state(const Path& state_file) {
  TRY_ASSIGN(const std::string data, read_file(state_file));
  pb::StoredDirectory stored;
  pb::FollowPrincipals::Reply state;
  if (stored.ParseFromString(data) && stored.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has the unknown format version {}",
                      state_file.string(), stored.format_version());
  }
  if (stored.checksum() != compute_checksum(stored.state()) ||
      !state.ParseFromString(stored.state())) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged", state_file.string());
  }
  return state;
}

}  // namespace

Result<std::unique_ptr<DirectoryFollower>> DirectoryFollower::start(
    const Config& config, const std::vector<Path>& state_files) {
  TRY_ASSIGN(auto credentials, rpc::load_credentials(config.cell, config.node.token_file));
  TRY_ASSIGN(auto authenticator, auth::load_directory_authenticator(config));
  std::unique_ptr<DirectoryFollower> follower(
      new DirectoryFollower(std::move(authenticator), config.node.token_file));
  follower->load_newest_state(state_files);
  EventLoop& loop = follower->thread_.get_loop();
  follower->location_.emplace(loop, std::move(credentials), config.cell.location_servers);
  loop.post([self = follower.get()] {
    spawn_task(self->follow_changes(), [self] { self->stopped_.set_value(); });
  });
  return follower;
}

DirectoryFollower::~DirectoryFollower() {
  const std::future<void> stopped = stopped_.get_future();
  thread_.get_loop().post([this] { location_.reset(); });
  stopped.wait();
}

// A disk that was absent for a while returns with an old copy.
void DirectoryFollower::load_newest_state(const std::vector<Path>& state_files) {
  const auto get_position = [](const pb::FollowPrincipals::Reply& state) {
    return std::pair(state.freshness().cell_incarnation(), state.freshness().applied_index());
  };
  state_file_ = state_files.front();
  std::optional<pb::FollowPrincipals::Reply> newest;
  std::vector<Path> outdated_files;
  for (const Path& path : state_files) {
    auto state = read_state(path);
    if (!state) {
      if (state.error().code != ErrorCode::kNotFound)
        log_warning("ignoring a copy of the user directory: {}", state.error().message);
    } else if (newest && get_position(*state) <= get_position(*newest)) {
      outdated_files.push_back(path);
    } else {
      if (newest) outdated_files.push_back(state_file_);
      newest = *std::move(state);
      state_file_ = path;
    }
  }
  if (newest) apply_changes(*newest);
  writer_.post([outdated_files] {
    for (const Path& path : outdated_files) unlink(path.c_str());
  });
}

void DirectoryFollower::apply_changes(const pb::FollowPrincipals::Reply& changes) {
  const std::lock_guard lock(state_mutex_);
  authenticator_->apply_changes(changes);
  const std::lock_guard position_lock(position_mutex_);
  position_ = changes.freshness();
}

pb::Freshness DirectoryFollower::get_position() const {
  const std::lock_guard lock(position_mutex_);
  return position_;
}

// Runs on its own thread, because a stuck disk must not delay a revocation.
void DirectoryFollower::save_state() {
  std::unique_lock lock(state_mutex_);
  is_save_queued_ = false;
  pb::FollowPrincipals::Reply state = authenticator_->export_state();
  *state.mutable_freshness() = position_;
  lock.unlock();
  pb::StoredDirectory stored;
  stored.set_format_version(kFormatVersion);
  stored.set_state(state.SerializeAsString());
  stored.set_checksum(compute_checksum(stored.state()));
  const Result<> saved = write_file_atomically(state_file_, stored.SerializeAsString());
  if (!has_save_failed_.exchange(!saved) && !saved) {
    log_warning("cannot save the user directory: {}", saved.error().message);
  }
}

void DirectoryFollower::move_state_file(Path state_file) {
  writer_.post([this, state_file = std::move(state_file)] {
    const Path previous_file = std::exchange(state_file_, state_file);
    std::error_code ignored;
    if (previous_file == state_file_ || !std::filesystem::exists(previous_file, ignored)) return;
    const Result<std::string> data = read_file(previous_file);
    // The next start prefers `previous_file`, so it must stay current while it exists.
    if (!data || !write_file_atomically(state_file_, *data) ||
        !std::filesystem::remove(previous_file, ignored)) {
      log_warning("cannot move the user directory to {}", state_file_.string());
      state_file_ = previous_file;
    }
  });
}

// After a vouch it first returns the lost records, so that a restart in between repeats that.
Task<Result<pb::FollowPrincipals::Reply>> DirectoryFollower::fetch_changes() {
  const TimePoint deadline = Clock::now() + kPollTimeout;
  CO_TRY_ASSIGN(auto changes,
                co_await follow_principals(*location_, position_, kPollDuration, deadline));
  if (changes.is_full() || !changes.has_token_keys()) co_return changes;
  const pb::FollowPrincipals::Reply copy = authenticator_->export_state();
  if (changes.token_keys().recovery_time_ns() == copy.token_keys().recovery_time_ns())
    co_return changes;
  CO_TRY_ASSIGN(const auto database, co_await follow_principals(*location_, {}, 0s, deadline));
  const auto requests = make_recovery_requests(copy, database);
  if (requests.empty()) co_return changes;
  for (const pb::RecoverPrincipals::Request& request : requests)
    CO_TRY(co_await location_->write<pb::RecoverPrincipals>(request, deadline));
  // `changes` would undo the returned revocations until the next poll.
  co_return co_await follow_principals(*location_, position_, 0s, deadline);
}

Task<> DirectoryFollower::follow_changes() {
  while (location_) {
    const auto changes = co_await fetch_changes();
    is_token_refused_ = !changes && changes.error().code == ErrorCode::kUnauthenticated;
    if (changes) {
      apply_changes(*changes);
      // A reply from a member that lags does not make the copy older.
      up_to_date_time_ = std::max<TimePoint>(
          up_to_date_time_, Clock::now() - position_.leader_contact_age_ms() * 1ms);
      const bool needs_save =
          !changes->principals().empty() || changes->has_token_keys() || has_save_failed_;
      if (needs_save && !is_save_queued_.exchange(true)) writer_.post([this] { save_state(); });
    } else if (changes.error().code == ErrorCode::kCancelled) {
      break;
    } else {
      if (is_token_refused_ && location_) {  // `server renew` may have replaced it.
        if (auto token = read_token_file(token_file_)) location_->set_token(*std::move(token));
      }
      co_await thread_.get_loop().sleep_for(kRetryDelay);
    }
  }
}

void DirectoryFollower::collect_status(pb::ServerStatus& status) const {
  const Duration age = Clock::now() - up_to_date_time_.load();
  add_metric(status, "cellfs_directory_age_seconds", to_seconds(age));
  if (age > kMaxDirectoryAge) {
    add_problem(status, "its copy of the users and groups may be out of date",
                "check that it reaches a majority of the location servers");
  }
}

}  // namespace cellfs::client
