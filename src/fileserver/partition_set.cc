#include "fileserver/partition_set.h"

#include <thread>
#include "fileserver/volumes/volume_status.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/mapped_value.h"
#include "base/retirement.h"
#include "fileserver/partition_health.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMaxOpenWait = 5s;
// Symlinks in the runtime directory, which outlast the configured disks that list the added ones.
constexpr char kAddedPartitionLinks[] = "added-partitions";
constexpr char kHeartbeatFile[] = "heartbeat-v1";
constexpr char kUnverifiedProblem[] =
    "the server waits for a location server to confirm that its partitions are current";

std::vector<Path> read_partition_links(const Path& runtime_directory) {
  std::vector<Path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator link(runtime_directory / kAddedPartitionLinks, error),
       end;
       link != end; link.increment(error)) {
    if (Path target = std::filesystem::read_symlink(*link, error); !error)
      directories.push_back(std::move(target));
  }
  return directories;
}

std::string describe_problem(const Result<std::unique_ptr<ServedPartition>>& partition) {
  if (!partition) return partition.error().message;
  const Result<> health = (*partition)->check_usable();
  return health ? "" : health.error().message;
}

void resize_caches(const std::vector<ServedPartition*>& partitions, uint64_t share_bytes) {
  for (ServedPartition* partition : partitions)
    partition->get_storage().set_cache_bytes(share_bytes);
}

// Two copies of a disk would share one record of their position, so each would look rolled back.
Result<> check_stores_are_distinct(const std::vector<ServedPartition*>& partitions) {
  for (const ServedPartition* partition : partitions) {
    const ServedPartition* first =
        *std::ranges::find(partitions, partition->get_store_id(), &ServedPartition::get_store_id);
    if (first == partition) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} and {} hold copies of store {:016x}: unmount one, or remove it from "
                      "data_directories",
                      first->get_directory().string(), partition->get_directory().string(),
                      partition->get_store_id());
  }
  return {};
}

// A missing directory is usually a disk that is not mounted, and a full one somebody's data.
Result<> check_new_directory(const Path& directory) {
  std::error_code error;
  bool is_empty = true;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    // The server goes on saving its state when the disk of its state directory is replaced.
    const Path name = entry->path().filename();
    const bool is_being_saved = name.string().starts_with('.') && name.extension() == ".tmp";
    is_empty &= name == "lost+found" || name == kPrincipalsFile || name == kEntryCacheFile ||
                is_being_saved;
  }
  if (directory.is_absolute() && !error && is_empty) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not the absolute path of an empty directory on the server",
                    directory.string());
}

// Without a trailing slash. It does not access the disk, which may hang.
Path normalize_directory(const Path& directory) {
  return (directory / "").lexically_normal().parent_path();
}

}  // namespace

bool holds_store(const Path& directory) {
  return std::ranges::any_of(std::array{"lock", "checkpoint", "segments"}, [&](const char* name) {
    std::error_code error;  // Opening the store reports it.
    return std::filesystem::exists(directory / name, error) || error;
  });
}

PartitionSet::PartitionSet(const FileServerConfig& settings, Path runtime_directory,
                           std::string receipt_key, PartitionRecord record)
    : settings_(settings),
      runtime_directory_(std::move(runtime_directory)),
      receipt_key_(std::move(receipt_key)),
      record_(std::move(record)) {}

Result<std::unique_ptr<ServedPartition>> PartitionSet::open_partition(const Path& directory,
                                                                      size_t index,
                                                                      bool may_format) const {
  if (!may_format && !holds_store(directory)) {
    return make_error(ErrorCode::kOffline, "partition {} is missing: the directory holds no store",
                      directory.string());
  }
  const size_t share_count = std::max(settings_.data_directories.size(), index + 1);
  auto partition = ServedPartition::open(
      {.directory = directory, .cache_bytes = settings_.cache_bytes / share_count}, index,
      runtime_directory_, receipt_key_);
  if (partition) return partition;
  return add_context(partition.error(), "cannot open partition " + directory.string());
}

void PartitionSet::start_opening(size_t index, bool may_format) {
  members_[index].partition = make_error(ErrorCode::kTimeout, "partition {} is still opening",
                                         members_[index].directory.string());
  members_[index].opening = std::async(std::launch::async, &PartitionSet::open_partition, this,
                                       members_[index].directory, index, may_format);
}

bool PartitionSet::Member::try_finish_opening(Duration timeout) {
  if (opening.valid() && opening.wait_for(timeout) == std::future_status::ready)
    partition = opening.get();
  return !opening.valid();
}

void PartitionSet::open_in_parallel(const std::vector<Path>& directories) {
  std::vector<size_t> pending_indexes;
  for (const Path& directory : directories) {
    const size_t index = members_.size();
    if (index == kMaxPartitionCount || std::ranges::any_of(members_, [&](const Member& member) {
          return normalize_directory(member.directory) == normalize_directory(directory);
        })) {
      continue;
    }
    pending_indexes.push_back(index);
    members_.push_back({.directory = directory});
    start_opening(index, /*may_format=*/false);
  }
  const TimePoint deadline = Clock::now() + kMaxOpenWait;
  while (!pending_indexes.empty() && Clock::now() < deadline) {
    std::erase_if(pending_indexes,
                  [this](size_t index) { return members_[index].try_finish_opening(10ms); });
  }
}

Result<> PartitionSet::open_partitions() {
  TRY(make_directories(runtime_directory_));
  TRY_ASSIGN(heartbeat_time_ns_,
             map_value<std::atomic<int64_t>>(runtime_directory_ / kHeartbeatFile));
  const auto open_added_partitions = [this] {
    for (ServedPartition* partition : list_open_partitions())
      open_in_parallel(partition->list_added_directories());
  };
  open_in_parallel(settings_.data_directories);
  open_added_partitions();
  open_in_parallel(read_partition_links(runtime_directory_));
  for (bool is_opening = true; is_opening && list_open_partitions().empty();) {
    is_opening = false;
    for (Member& member : members_) is_opening |= !member.try_finish_opening(10ms);
  }
  open_added_partitions();
  TRY(check_stores_are_distinct(list_open_partitions()));
  for (const Member& member : members_) record_directory(member.directory, list_open_partitions());
  for (const Member& member : members_) {
    if (member.partition || member.is_missing()) continue;
    const Error& error = member.partition.error();
    if (error.code == ErrorCode::kLocked || list_open_partitions().empty()) {
      return std::unexpected(error);
    }
    log_error("{}", error.message);
  }
  resize_caches(list_open_partitions(), settings_.cache_bytes / members_.size());
  return {};
}

bool PartitionSet::record_directory(const Path& directory,
                                    const std::vector<ServedPartition*>& partitions) const {
  if (std::ranges::count(settings_.data_directories, directory) > 0) return true;
  bool is_recorded = false;
  for (ServedPartition* partition : partitions) {
    const bool is_configured =
        std::ranges::count(settings_.data_directories, partition->get_directory()) > 0;
    is_recorded |= is_configured && partition->check_usable() &&
                   (std::ranges::count(partition->list_added_directories(), directory) > 0 ||
                    partition->save_state(directory));
  }
  if (!is_recorded) return false;
  const Path links = runtime_directory_ / kAddedPartitionLinks;
  std::error_code ignored;  // The link usually exists, and is only a second record.
  std::filesystem::create_directory(links, ignored);
  std::filesystem::create_symlink(
      directory, links / fmt::format("{:016x}", compute_checksum(directory.native())), ignored);
  return true;
}

std::vector<ServedPartition*> PartitionSet::list_open_partitions() const {
  std::vector<ServedPartition*> partitions;
  for (const Member& member : members_) {
    if (member.partition) partitions.push_back(member.partition->get());
  }
  return partitions;
}

uint64_t PartitionSet::get_start_position() const {
  uint64_t position = list_open_partitions().empty() ? get_wall_time_ns() : 0;
  for (const ServedPartition* partition : list_open_partitions())
    position = std::max(position, partition->get_start_position());
  return position;
}

Path PartitionSet::get_state_directory() const {
  const std::vector<ServedPartition*> partitions = list_open_partitions();
  return partitions.empty() ? runtime_directory_ : partitions.front()->get_directory();
}

std::vector<Path> PartitionSet::list_state_paths(std::string_view name) const {
  std::vector<Path> paths;
  for (const ServedPartition* partition : list_open_partitions())
    paths.push_back(partition->get_directory() / name);
  paths.push_back(runtime_directory_ / name);
  return paths;
}

bool PartitionSet::may_inherit_leases() const {
  return std::ranges::any_of(members_, [](const Member& member) {
    if (!member.partition) return !member.is_missing();
    const ServedPartition& partition = **member.partition;
    return !partition.is_unused_since_boot() && !partition.get_storage().list_volumes().empty();
  });
}

bool PartitionSet::needs_verification() const {
  const Duration downtime(get_wall_time_ns() - *heartbeat_time_ns_);
  return downtime < 0s || downtime >= kRetirementSilence ||
         std::ranges::any_of(
             members_,
             [](const Member& member) {
               return member.partition ? !(*member.partition)->is_proven_current()
                                       : member.is_missing();
             });
}

Task<> PartitionSet::format_new_directories(Context& context, pb::ServerEntry registration) {
  // A store can have moved to another directory, so any absent one makes every empty one suspect.
  bool has_absent_store = false;
  for (const pb::StoreEntry& store : registration.stores()) {
    const auto member = std::ranges::find(members_, Path(store.path()), &Member::directory);
    if (member != members_.end()) member->registered_store_ids.push_back(store.store_id());
    has_absent_store |= member == members_.end() && !store.is_retired() &&
                        std::ranges::count(list_open_partitions(), store.store_id(),
                                           &ServedPartition::get_store_id) == 0;
  }
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    if (!member.is_missing() || !member.registered_store_ids.empty() || has_absent_store ||
        record_.contains(member.directory)) {
      continue;
    }
    start_opening(index, /*may_format=*/true);
    const TimePoint deadline = Clock::now() + kMaxOpenWait;
    while (!member.try_finish_opening(0s) &&
           (Clock::now() < deadline || list_open_partitions().empty()))
      co_await context.loop.sleep_for(2ms);
  }
}

Task<> PartitionSet::start(Context& context, std::optional<pb::ServerEntry> registration) {
  if (registration) co_await format_new_directories(context, *std::move(registration));
  for (ServedPartition* partition : list_open_partitions()) serve_partition(context, *partition);
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!members_[index].partition) spawn_task(serve_when_open(context, index));
  }
  has_started_ = true;
  spawn_task(record_heartbeats(context));
}

void PartitionSet::serve_replicas(Context& context) const {
  for (ServedPartition* partition : list_open_partitions())
    context.volumes.publish_replicas(*partition);
}

Task<> PartitionSet::record_heartbeats(Context& context) {
  while (true) {
    *heartbeat_time_ns_ = get_wall_time_ns();
    co_await context.loop.sleep_for(kHealthCheckInterval);
  }
}

Task<> PartitionSet::serve_when_open(Context& context, size_t index) {
  ++context.closed_partition_count;
  if (members_[index].is_missing()) {
    log_error("{}", members_[index].partition.error().message);
    const Path directory = members_[index].directory;
    // A store that another process is formatting is locked.
    const auto can_open = [&] {
      const Result<File> lock_file = File::open(directory / "lock", O_RDONLY);
      return holds_store(directory) && !(lock_file && lock_file->is_locked());
    };
    while (!co_await run_on_pool(context.loop, addition_thread_, can_open))
      co_await context.loop.sleep_for(kHealthCheckInterval);
    start_opening(index, /*may_format=*/false);
  }
  if (!members_[index].opening.valid()) co_return;
  ++context.opening_partition_count;
  while (!members_[index].try_finish_opening(0s))
    co_await context.loop.sleep_for(kHealthCheckInterval);
  if (Result<> distinct = check_stores_are_distinct(list_open_partitions()); !distinct)
    members_[index].partition = std::unexpected(std::move(distinct).error());
  if (members_[index].partition) {
    ServedPartition& partition = **members_[index].partition;
    // A server that started without volumes, or after a reboot, does not delay mutations for
    // earlier leases.
    if (!partition.get_storage().list_volumes().empty())
      co_await context.loop.sleep_for(context.files.get_inherited_lease_end() - Clock::now());
    resize_caches({&partition}, settings_.cache_bytes / members_.size());
    --context.closed_partition_count;
    serve_partition(context, partition);
  } else {
    log_error("{}", members_[index].partition.error().message);
  }
  --context.opening_partition_count;
}

void PartitionSet::serve_partition(Context& context, ServedPartition& partition) {
  for (const volume::VolumePtr& volume : partition.get_storage().list_volumes()) {
    context.files.start_grace_period(VolumeId{volume->get_info().metadata->volume().id()});
  }
  context.volumes.add_partition(partition);
  spawn_task(watch_partition(context, partition));
  addition_thread_.post([this, &partition] { record_.add_directory(partition.get_directory()); });
}

ReplyTask<pb::AddPartition> PartitionSet::replace_partition(Context& context, size_t index) {
  const Path directory = members_[index].directory;
  CO_TRY(co_await run_on_pool(context.loop, addition_thread_, [&]() -> Result<> {
    TRY(check_new_directory(directory));
    TRY(volume::Partition::open({.directory = directory}));
    return {};
  }));
  while (members_[index].is_missing() || members_[index].opening.valid())
    co_await context.loop.sleep_for(kHealthCheckInterval);  // For serve_when_open.
  if (!members_[index].partition) co_return std::unexpected(members_[index].partition.error());
  pb::AddPartition::Reply reply;
  reply.set_store_id((*members_[index].partition)->get_store_id());
  co_return reply;
}

Task<Result<PartitionSet::Member*>> PartitionSet::find_detached_member(Context& context,
                                                                       const Path& directory) {
  for (Member& member : members_) {
    if (!member.partition || member.is_replaced ||
        normalize_directory(member.directory) != directory)
      continue;
    const TimePoint deadline = Clock::now() + kMaxOpenWait;
    while (!(*member.partition)->get_storage().is_detached()) {
      if (Clock::now() >= deadline) {
        co_return make_error(
            ErrorCode::kConflict,
            "the previous disk of {} is still open: run `cellfs server restart` first",
            directory.string());
      }
      co_await context.loop.sleep_for(kHealthCheckInterval);
    }
    co_return &member;
  }
  co_return nullptr;
}

ReplyTask<pb::AddPartition> PartitionSet::add_partition(Context& context, rpc::Call& call,
                                                        pb::AddPartition::Request request) {
  call.mark_parked();
  const ScopeGuard lock = co_await addition_lock_.acquire_permit(context.loop);
  if (!has_started_) co_return make_error(ErrorCode::kUnavailable, "{}", kUnverifiedProblem);
  Path directory = normalize_directory(request.directory());
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!members_[index].is_missing()) continue;
    const auto is_same_directory = [&directory, other = members_[index].directory] {
      std::error_code error;
      return std::filesystem::equivalent(directory, other, error);
    };
    if (co_await run_on_pool(context.loop, addition_thread_, is_same_directory))
      co_return co_await replace_partition(context, index);
  }
  if (members_.size() == kMaxPartitionCount) {
    co_return make_error(ErrorCode::kTooLarge, "a server has at most {} partitions",
                         kMaxPartitionCount);
  }
  CO_TRY(co_await run_on_pool(context.loop, addition_thread_,
                              [&] { return check_new_directory(directory); }));
  CO_TRY_ASSIGN(Member* const detached, co_await find_detached_member(context, directory));
  if (detached != nullptr) directory = detached->directory;  // As the configuration spells it.
  const auto open_and_record = [&, others = list_open_partitions(),
                                index =
                                    members_.size()]() -> Result<std::unique_ptr<ServedPartition>> {
    TRY_ASSIGN(auto partition, open_partition(directory, index, /*may_format=*/true));
    if (record_directory(directory, others)) {
      resize_caches(others, settings_.cache_bytes / (index + 1));
      return partition;
    }
    return make_error(ErrorCode::kIo,
                      "no configured partition can record {}; add it to data_directories instead",
                      directory.string());
  };
  CO_TRY_ASSIGN(auto partition,
                co_await run_on_pool(context.loop, addition_thread_, open_and_record));
  pb::AddPartition::Reply reply;
  reply.set_store_id(partition->get_store_id());
  serve_partition(context, *partition);
  if (detached != nullptr) detached->is_replaced = true;
  members_.push_back({.directory = directory, .partition = std::move(partition)});
  co_return reply;
}

ReplyTask<pb::ListPartitions> PartitionSet::list_partitions(
    Context& context, rpc::Call& /*call*/, pb::ListPartitions::Request /*request*/) {
  pb::ListPartitions::Reply reply;
  for (const auto& [directory, partition, opening, store_ids, is_replaced] : members_) {
    if (is_replaced) continue;
    pb::LocalPartition& row = *reply.add_partitions();
    row.set_directory(directory);
    row.set_problem(describe_problem(partition));
    const bool is_served =
        partition && std::ranges::count(context.volumes.get_partitions(), partition->get()) > 0;
    if (!has_started_ || (partition && !is_served))
      row.set_problem(has_started_ ? "the partition is still opening" : kUnverifiedProblem);
    if (!partition) continue;
    const pb::StoreEntry store = (*partition)->make_store_entry();
    row.set_store_id(store.store_id());
    row.set_capacity_bytes(store.capacity_bytes());
    row.set_used_bytes(store.used_bytes());
    row.set_is_stuck(is_partition_stuck(partition->get()));
    row.set_volume_count((*partition)->get_storage().list_volumes().size());
  }
  co_return reply;
}

void PartitionSet::add_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::AddPartition>(server, context,
                                     std::bind_front(&PartitionSet::add_partition, this));
  add_task_handler<pb::RetireStore>(server, context, retire_store);
  add_task_handler<pb::ListPartitions>(server, context,
                                       std::bind_front(&PartitionSet::list_partitions, this));
}

void PartitionSet::collect_status(const Context& context, pb::ServerStatus& status) const {
  if (!has_started_) {
    return add_problem(status, kUnverifiedProblem,
                       "Start or reconnect a majority of the location servers. If no partition of "
                       "this server was retired, `cellfs server vouch NODE` makes it serve now.");
  }
  for (const Member& member : members_) {
    const auto& [directory, partition, opening, store_ids, is_replaced] = member;
    if (is_replaced) continue;
    if (member.is_missing()) {
      if (!store_ids.empty() &&
          std::ranges::all_of(store_ids, std::bind_front(&Peers::is_retired, &context.peers)))
        continue;
      add_problem(status, partition.error().message,
                  fmt::format("Mount its disk. To format a new disk instead, run `cellfs partition "
                              "add NODE {}`.",
                              directory.string()));
      continue;
    }
    if (partition && (*partition)->is_retired()) continue;
    const int previous_problem_count = status.problems_size();
    if (partition) (*partition)->get_storage().collect_status(status);
    if (partition && status.problems_size() == previous_problem_count &&
        (*partition)->is_nearly_full()) {
      add_problem(status, fmt::format("partition {} is nearly full", directory.string()),
                  "Run `cellfs balance`, or move volumes with `cellfs volume move`.");
    }
    if (const std::string problem = describe_problem(partition); !problem.empty()) {
      add_problem(status, problem,
                  "Repair the disk and restart the server, or run `cellfs partition retire` and "
                  "restore its volumes.");
    }
  }
}

}  // namespace cellfs::fileserver
