#include "client/directory_follower.h"

#include "base/checksum.h"
#include "base/log.h"
#include "client/identity_calls.h"

namespace cellfs::client {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr Duration kPollDuration = 1s;
constexpr Duration kPollTimeout = 30s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMinSaveInterval = 500ms;
constexpr Duration kMaxDirectoryAge = 10s;

}  // namespace

Result<std::unique_ptr<DirectoryFollower>> DirectoryFollower::start(const Config& config,
                                                                    Path state_file) {
  TRY_ASSIGN(auto credentials, rpc::load_credentials(config.cell, config.node.token_file));
  TRY_ASSIGN(auto authenticator, auth::load_directory_authenticator(config));
  std::unique_ptr<DirectoryFollower> follower(
      new DirectoryFollower(std::move(authenticator), std::move(state_file)));
  if (const Result<> loaded = follower->load_state();
      !loaded && loaded.error().code != ErrorCode::kNotFound) {
    log_warning("fetching the user directory again: {}", loaded.error().message);
  }
  rpc::EventLoop& loop = follower->thread_.get_loop();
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
  if (has_unsaved_changes_) start_saving();
}

Result<> DirectoryFollower::load_state() {
  TRY_ASSIGN(const std::string data, read_file(state_file_));
  pb::StoredDirectory stored;
  pb::FollowPrincipals::Reply state;
  if (stored.ParseFromString(data) && stored.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has the unknown format version {}",
                      state_file_.string(), stored.format_version());
  }
  if (stored.checksum() != compute_checksum(stored.state()) ||
      !state.ParseFromString(stored.state())) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged", state_file_.string());
  }
  apply_changes(state);
  return {};
}

void DirectoryFollower::apply_changes(const pb::FollowPrincipals::Reply& changes) {
  authenticator_->apply_changes(changes);
  position_ = changes.freshness();
}

// A stuck disk must not delay a revocation, so nothing waits for the write.
void DirectoryFollower::start_saving() {
  has_unsaved_changes_ = false;
  is_saving_ = true;
  next_save_time_ = Clock::now() + kMinSaveInterval;
  pb::FollowPrincipals::Reply state = authenticator_->export_state();
  *state.mutable_freshness() = position_;
  pb::StoredDirectory stored;
  stored.set_format_version(kFormatVersion);
  stored.set_state(state.SerializeAsString());
  stored.set_checksum(compute_checksum(stored.state()));
  writer_.post([this, data = stored.SerializeAsString()] {
    if (const Result<> saved = write_file_atomically(state_file_, data); !saved) {
      log_warning("cannot save the user directory: {}", saved.error().message);
      has_unsaved_changes_ = true;
    }
    is_saving_ = false;
  });
}

Task<> DirectoryFollower::follow_changes() {
  while (location_) {
    const auto changes = co_await follow_principals(*location_, position_, kPollDuration,
                                                    Clock::now() + kPollTimeout);
    if (changes) {
      apply_changes(*changes);
      up_to_date_time_ = Clock::now() - position_.leader_contact_age_ms() * 1ms;
      if (!changes->principals().empty() || changes->has_token_keys()) has_unsaved_changes_ = true;
    } else if (changes.error().code == ErrorCode::kCancelled) {
      break;
    } else {
      co_await thread_.get_loop().sleep_for(kRetryDelay);
    }
    if (has_unsaved_changes_ && !is_saving_ && Clock::now() >= next_save_time_) start_saving();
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
