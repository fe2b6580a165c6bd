#include "cli/sync/home_sync.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "cli/account_import.h"
#include "cli/name_change.h"
#include "cli/sync/sync_plan.h"
#include "cli/volume_calls.h"

namespace cellfs::cli {
namespace {

constexpr size_t kConcurrency = 32;

std::string make_volume_name(const std::string& user_name) { return "user." + user_name; }

// Empty unless the volume exists and `user` owns it.
Task<Result<std::optional<pb::VolumeEntry>>> find_owned_volume(Context context,
                                                               const pb::Principal& user,
                                                               std::string name) {
  context.start_time = Clock::now();
  const auto volume = co_await find_volume(context, std::move(name));
  if (!volume && volume.error().code == ErrorCode::kNoSuchVolume) co_return std::nullopt;
  CO_TRY(volume);
  if (volume->settings().owner() != user.id()) co_return std::nullopt;
  co_return *volume;
}

// Does nothing unless the volume exists and `user` owns it.
Task<Result<>> advance_generation(Context context, const pb::Principal& user, std::string name) {
  context.start_time = Clock::now();
  CO_TRY_ASSIGN(const auto volume, co_await find_owned_volume(context, user, std::move(name)));
  if (!volume) co_return {};
  pb::UpdateVolume::Request request;
  request.set_volume_id(volume->id());
  CO_TRY(co_await context.location.write<pb::UpdateVolume>(request, context.get_deadline()));
  co_return {};
}

class HomeSync {
 public:
  HomeSync(FileContext& context, const LdapConfig& config, const auth::Directory& cell,
           const std::set<int32_t>& adopted_ids, uint64_t sync_id)
      : context_(context),
        config_(config),
        cell_(cell),
        adopted_ids_(adopted_ids),
        sync_id_(sync_id) {
    for (const auto& [name, id] : cell.get_ids_by_name()) {
      const pb::Principal* user = cell.find_by_id(id);
      if (id < 0 || !user->has_ldap()) continue;
      lower_names_.insert(boost::to_lower_copy(name));
      if (user->ldap().home_name() != name) homes_.push_back({user});
    }
  }

  Task<Result<HomeSyncReport>> run() {
    if (homes_.empty()) co_return report_;
    CO_TRY_ASSIGN(directory_, co_await prepare_home_directory(context_, config_.home_directory));
    co_await visit_homes(&HomeSync::vacate_former_name);
    co_await visit_homes(&HomeSync::take_present_name);
    CO_TRY(co_await import_homes());
    CO_TRY(co_await release_home_directory());
    for (const Home& home : homes_) {
      if (home.has_failed) continue;
      report_.changes.emplace_back(make_sync_change(*home.user)).set_home_name(home.user->name());
    }
    co_return report_;
  }

 private:
  struct Home {
    const pb::Principal* user;
    bool needs_import = true;
    bool has_failed = false;
  };
  using Step = Task<Result<>> (HomeSync::*)(Home&);

  void record_failure(Home& home, const Error& error) {
    home.has_failed = true;
    report_.problems.push_back(fmt::format("the home of {}: {}", home.user->name(), error.message));
  }

  Task<> run_step(Step step, Home& home) {
    if (home.has_failed) co_return;
    if (const Result<> result = co_await (this->*step)(home); !result)
      record_failure(home, result.error());
  }

  Task<> visit_homes(Step step) {
    co_await run_concurrently(homes_.size(), kConcurrency,
                              [&](size_t index) { return run_step(step, homes_[index]); });
  }

  // Does nothing unless `user` owns the volume of `old_name`.
  Task<Result<>> rename_volume(const pb::Principal& user, std::string old_name,
                               std::string new_name) {
    if (old_name == new_name) co_return {};
    Context cell = context_.cell;
    cell.start_time = Clock::now();  // Each rename has the timeout of a command.
    CO_TRY_ASSIGN(const auto volume,
                  co_await find_owned_volume(cell, user, make_volume_name(old_name)));
    if (!volume) co_return {};
    // A sync that begins after this check changes the generation, in record_partial_home.
    pb::SyncPrincipals::Request check;
    check.set_sync_id(sync_id_);
    CO_TRY(co_await cell.location.write<pb::SyncPrincipals>(check, cell.get_deadline()));
    pb::UpdateVolume::Request request;
    set_request_volume(request, *volume);
    request.set_expected_generation(volume->generation());
    request.set_name(make_volume_name(new_name));
    CO_TRY_ASSIGN(const auto reply,
                  co_await cell.location.write<pb::UpdateVolume>(request, cell.get_deadline()));
    co_return co_await await_name_change(cell, reply.volume(), NameChange::kNameRemoved);
  }

  Task<Result<>> remove_mount_point(std::string name) {
    const client::EntryAddress entry{directory_.address, name};
    const auto status = co_await get_entry_status(context_.client, entry, context_.options);
    if (!status && status.error().code == ErrorCode::kNotFound) co_return {};
    CO_TRY(status);
    if (status->attributes.target() != "#" + make_volume_name(name)) co_return {};
    pb::RemoveFile::Request request;
    request.set_directory(std::to_underlying(entry.directory.inode));
    request.set_name(name);
    request.set_expected_inode(status->attributes.inode());
    CO_TRY(co_await context_.client.mutate<pb::RemoveFile>(entry.directory.view, request,
                                                           context_.options));
    co_return {};
  }

  // Whether the entry `name` leads to a volume of `user` that is not named after the entry, as it
  // can for an adopted user. Such a volume keeps its name, and its mount point moves.
  Task<Result<bool>> is_custom_home(const pb::Principal& user, std::string name) {
    const auto status =
        co_await get_entry_status(context_.client, {directory_.address, name}, context_.options);
    if (!status && status.error().code == ErrorCode::kNotFound) co_return false;
    CO_TRY(status);
    const std::string& target = status->attributes.target();
    if (status->attributes.type() != pb::FILE_TYPE_MOUNT_POINT ||
        target == "#" + make_volume_name(name)) {
      co_return false;
    }
    CO_TRY_ASSIGN(const auto volume,
                  co_await find_owned_volume(context_.cell, user, target.substr(1)));
    co_return volume.has_value();
  }

  Task<Result<>> move_custom_home(const pb::Principal& user, std::string old_name,
                                  std::string new_name) {
    CO_TRY_ASSIGN(const bool is_custom, co_await is_custom_home(user, old_name));
    if (!is_custom || old_name == new_name) co_return {};
    CO_TRY(co_await remove_mount_point(new_name));
    pb::RenameFile::Request request;
    request.set_source_directory(std::to_underlying(directory_.address.inode));
    request.set_source_name(old_name);
    request.set_target_directory(request.source_directory());
    request.set_target_name(new_name);
    request.set_mode(pb::RENAME_MODE_NO_REPLACE);
    CO_TRY(co_await context_.client.mutate<pb::RenameFile>(directory_.address.view, request,
                                                           context_.options));
    co_return {};
  }

  // A home with another owner, as after an import, would be replaced by an empty one.
  Task<Result<>> check_home_owner(const pb::Principal& user, std::string name) {
    const std::string volume_name = make_volume_name(name);
    const auto status =
        co_await get_entry_status(context_.client, {directory_.address, name}, context_.options);
    if (!status && status.error().code != ErrorCode::kNotFound) CO_TRY(status);
    if (!status || status->attributes.target() != "#" + volume_name) co_return {};
    Context cell = context_.cell;
    cell.start_time = Clock::now();
    const auto volume = co_await find_volume(cell, volume_name);
    if (!volume && volume.error().code == ErrorCode::kNoSuchVolume) co_return {};
    CO_TRY(volume);
    // After an incomplete sync, it can be the home of the name's next user.
    const pb::Principal* successor = cell_.find_by_name(name);
    const int32_t owner = volume->settings().owner();
    if (owner == user.id() || (successor && owner == successor->id())) co_return {};
    co_return make_error(ErrorCode::kConflict,
                         "volume {0} has another owner: run `cellfs volume set {0} --owner {1}`",
                         volume_name, user.name());
  }

  // All of these precede the next step, because two users can exchange their names.
  Task<Result<>> vacate_former_name(Home& home) {
    const std::string& name = home.user->ldap().home_name();
    if (name.empty()) co_return {};
    CO_TRY(co_await check_home_owner(*home.user, name));
    CO_TRY(co_await move_custom_home(*home.user, name, make_former_name(name, home.user->id())));
    // A mount point names its volume, so it also serves the name's next user.
    const pb::Principal* successor = cell_.find_by_name(name);
    if (!successor || successor->id() < 0) CO_TRY(co_await remove_mount_point(name));
    if (!lower_names_.contains(boost::to_lower_copy(name))) co_return {};
    co_return co_await rename_volume(*home.user, name, make_former_name(name, home.user->id()));
  }

  Task<Result<>> take_present_name(Home& home) {
    const pb::Principal& user = *home.user;
    const std::string& name = user.ldap().home_name();
    home.needs_import = !has_former_name(user);
    if (!name.empty()) {
      CO_TRY(co_await move_custom_home(user, make_former_name(name, user.id()), user.name()));
      CO_TRY(co_await rename_volume(user, name, user.name()));
      CO_TRY(co_await rename_volume(user, make_former_name(name, user.id()), user.name()));
    } else if (adopted_ids_.contains(user.id())) {
      const auto status = co_await get_entry_status(
          context_.client, {directory_.address, user.name()}, context_.options);
      if (!status && status.error().code != ErrorCode::kNotFound) CO_TRY(status);
      home.needs_import = !status;
    }
    if (!home.needs_import || directory_.is_new) co_return {};
    CO_TRY_ASSIGN(const bool is_custom, co_await is_custom_home(user, user.name()));
    home.needs_import = !is_custom;
    co_return {};
  }

  Task<Result<>> import_homes() {
    std::vector<Home*> homes;
    std::vector<Account> accounts;
    for (Home& home : homes_) {
      if (home.has_failed || !home.needs_import) continue;
      homes.push_back(&home);
      accounts.push_back({.user = home.user->name(),
                          .id = home.user->id(),
                          .quota_bytes = config_.quota_bytes,
                          .volume = make_volume_name(home.user->name())});
    }
    CO_TRY_ASSIGN(const ImportReport imported,
                  co_await import_accounts(context_, accounts, directory_.address, {}));
    report_.created_volume_count = imported.created_volume_count;
    for (size_t index = 0; index < homes.size(); ++index) {
      if (const auto& error = imported.errors[index]) record_failure(*homes[index], *error);
    }
    co_return {};
  }

  // Mounts see the directory through its release. A home that keeps failing releases nothing.
  Task<Result<>> release_home_directory() {
    if (std::ranges::all_of(homes_, &Home::has_failed)) co_return {};
    Context cell = context_.cell;
    cell.start_time = Clock::now();
    CO_TRY_ASSIGN(const auto found, co_await cell.location.lookup_volume(
                                        directory_.address.view.volume,
                                        client::Consistency::kLinearizable, cell.get_deadline()));
    if (found.volume().release() == 0 || found.volume().replicas().empty()) co_return {};
    pb::StartJob::Request request;
    set_request_volume(request, found.volume());
    request.set_kind(pb::JOB_KIND_RELEASE);
    CO_TRY(
        name_argument(co_await run_job(cell, request), "cannot release " + found.volume().name()));
    co_return {};
  }

  FileContext& context_;
  const LdapConfig& config_;
  const auth::Directory& cell_;
  const std::set<int32_t>& adopted_ids_;
  const uint64_t sync_id_;
  std::set<std::string> lower_names_;  // Of the linked users.
  std::vector<Home> homes_;            // Those that are not set up for the user's name.
  HomeDirectory directory_;
  HomeSyncReport report_;
};

}  // namespace

Task<Result<>> record_partial_home(Context context, const pb::Principal& user,
                                   pb::SyncPrincipals::Change& rename) {
  const std::string& home_name = user.ldap().home_name();
  if (home_name == user.name()) co_return {};
  for (const std::string& name : {home_name, make_former_name(home_name, user.id())}) {
    if (!home_name.empty())
      CO_TRY(co_await advance_generation(context, user, make_volume_name(name)));
  }
  CO_TRY_ASSIGN(const auto volume,
                co_await find_owned_volume(context, user, make_volume_name(user.name())));
  if (volume) {
    rename.set_home_name(user.name());
  } else if (rename.name() == home_name) {
    // The home would count as complete, although that name may have been vacated.
    rename.set_home_name(make_former_name(home_name, user.id()));
  }
  co_return {};
}

Task<Result<HomeSyncReport>> sync_homes(FileContext& context, const LdapConfig& config,
                                        const auth::Directory& cell,
                                        const std::set<int32_t>& adopted_ids, uint64_t sync_id) {
  co_return co_await HomeSync(context, config, cell, adopted_ids, sync_id).run();
}

}  // namespace cellfs::cli
