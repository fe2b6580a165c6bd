#include "fileserver/partition_set.h"

#include <thread>

#include "base/checksum.h"
#include "base/log.h"
#include "fileserver/jobs/move_protocol.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kHealthCheckInterval = 100ms;
constexpr Duration kMaxOpenWait = 5s;
// Symlinks in the runtime directory, which outlast the configured disks that list the added ones.
constexpr char kAddedPartitionLinks[] = "added-partitions";

std::vector<Path> read_partition_links(const Path& runtime_directory) {
  std::vector<Path> directories;
  std::error_code error;
  for (const auto& link :
       std::filesystem::directory_iterator(runtime_directory / kAddedPartitionLinks, error)) {
    if (Path target = std::filesystem::read_symlink(link, error); !error)
      directories.push_back(std::move(target));
  }
  return directories;
}

Result<> mark_volumes_rolled_back(const ServedPartition& partition) {
  for (const volume::VolumePtr& volume : partition.get_storage().list_volumes()) {
    auto marked = volume->mutate_and_wait([](volume::Transaction& transaction) {
      edit_state(transaction, mark_rolled_back);
      return Result<>{};
    });
    if (!marked && marked.error().code != ErrorCode::kNoSuchVolume) return marked;
  }
  return {};
}

void republish_volumes(Context& context, const ServedPartition& partition) {
  for (auto& [id, local] : context.volumes.get_volumes()) {
    if (local.read_write.partition != &partition && local.replica.partition != &partition) continue;
    context.volumes.publish_volume(local);
    context.files.break_volume_callbacks(id, [] {});
    context.files.break_release_callbacks(id);
  }
}

Task<> watch_partition(Context& context, ServedPartition& partition) {
  std::string reported_problem;
  while (true) {
    const Result<> health = partition.check_usable();
    const std::string problem = health ? "" : health.error().message;
    const bool has_changed = std::exchange(reported_problem, problem) != problem;
    if (has_changed) {
      if (!health) log_error("{}", problem);
      republish_volumes(context, partition);
    }
    if (partition.is_retired() ? has_changed : partition.is_rolled_back()) {
      const Result<> saved = co_await context.workers.run_work(partition, WorkKind::kUrgent, [&] {
        if (partition.is_retired()) return partition.save_state();
        return partition.handle_rollback([&] { return mark_volumes_rolled_back(partition); });
      });
      if (saved) continue;
      if (has_changed) log_error("{}", saved.error().message);
    }
    co_await context.loop.sleep_for(kHealthCheckInterval);
  }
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

// A missing directory is usually a disk that is not mounted, and a full one somebody's data.
Result<> check_new_directory(const Path& directory) {
  std::error_code error;
  bool is_empty = true;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    is_empty &= entry.path().filename() == "lost+found";
  }
  if (directory.is_absolute() && !error && is_empty) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not the absolute path of an empty directory on the server",
                    directory.string());
}

}  // namespace

PartitionSet::PartitionSet(const FileServerConfig& settings, Path runtime_directory,
                           std::string receipt_key)
    : settings_(settings),
      runtime_directory_(std::move(runtime_directory)),
      receipt_key_(std::move(receipt_key)) {}

Result<std::unique_ptr<ServedPartition>> PartitionSet::open_partition(const Path& directory,
                                                                      size_t index) const {
  const size_t share_count = std::max(settings_.data_directories.size(), index + 1);
  auto partition = ServedPartition::open(
      {.directory = directory, .cache_bytes = settings_.cache_bytes / share_count}, index,
      runtime_directory_, receipt_key_);
  if (partition) return partition;
  return add_context(partition.error(), "cannot open partition " + directory.string());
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
    if (index == kMaxPartitionCount ||
        std::ranges::count(members_, directory, &Member::directory) > 0) {
      continue;
    }
    pending_indexes.push_back(index);
    members_.push_back(
        {directory,
         make_error(ErrorCode::kTimeout, "partition {} is still opening", directory.string()),
         std::async(std::launch::async, &PartitionSet::open_partition, this, directory, index)});
  }
  const TimePoint deadline = Clock::now() + kMaxOpenWait;
  while (!pending_indexes.empty() && (Clock::now() < deadline || list_open_partitions().empty())) {
    std::erase_if(pending_indexes,
                  [this](size_t index) { return members_[index].try_finish_opening(10ms); });
  }
}

Result<> PartitionSet::open_partitions() {
  TRY(make_directories(runtime_directory_));
  open_in_parallel(settings_.data_directories);
  for (ServedPartition* partition : list_open_partitions()) {
    open_in_parallel(partition->list_added_directories());
  }
  open_in_parallel(read_partition_links(runtime_directory_));
  for (const Member& member : members_) record_directory(member.directory, list_open_partitions());
  for (const Member& member : members_) {
    if (member.partition) continue;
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
    const bool is_configured = partition->get_index() < settings_.data_directories.size();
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
  return std::ranges::max(list_open_partitions(), {}, &ServedPartition::get_start_position)
      ->get_start_position();
}

Path PartitionSet::get_state_directory() const {
  return list_open_partitions().front()->get_directory();
}

bool PartitionSet::has_volumes() const {
  return std::ranges::any_of(members_, [](const Member& member) {
    return !member.partition || !(*member.partition)->get_storage().list_volumes().empty();
  });
}

bool PartitionSet::needs_verification() const {
  return std::ranges::any_of(list_open_partitions(), [](const ServedPartition* partition) {
    return !partition->is_proven_current() && !partition->get_storage().list_volumes().empty();
  });
}

void PartitionSet::start(Context& context) {
  for (ServedPartition* partition : list_open_partitions()) serve_partition(context, *partition);
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!members_[index].partition) ++context.closed_partition_count;
    if (members_[index].opening.valid()) spawn_task(serve_when_open(context, index));
  }
}

Task<> PartitionSet::serve_when_open(Context& context, size_t index) {
  ++context.opening_partition_count;
  while (!members_[index].try_finish_opening(0s))
    co_await context.loop.sleep_for(kHealthCheckInterval);
  --context.opening_partition_count;
  if (const auto& partition = members_[index].partition) {
    resize_caches({partition->get()}, settings_.cache_bytes / members_.size());
    --context.closed_partition_count;
    serve_partition(context, **partition);
  } else {
    log_error("{}", partition.error().message);
  }
}

void PartitionSet::serve_partition(Context& context, ServedPartition& partition) {
  for (const volume::VolumePtr& volume : partition.get_storage().list_volumes()) {
    context.files.start_grace_period(VolumeId{volume->get_info().metadata->volume().id()});
  }
  context.volumes.add_partition(partition);
  spawn_task(watch_partition(context, partition));
}

ReplyTask<pb::AddPartition> PartitionSet::add_partition(Context& context, rpc::Call& call,
                                                        pb::AddPartition::Request request) {
  call.mark_parked();
  const ScopeGuard lock = co_await addition_lock_.acquire_permit(context.loop);
  if (members_.size() == kMaxPartitionCount) {
    co_return make_error(ErrorCode::kTooLarge, "a server has at most {} partitions",
                         kMaxPartitionCount);
  }
  const Path directory = (Path(request.directory()) / "").lexically_normal().parent_path();
  const auto open_and_record = [&, others = list_open_partitions(),
                                index =
                                    members_.size()]() -> Result<std::unique_ptr<ServedPartition>> {
    TRY(check_new_directory(directory));
    TRY_ASSIGN(auto partition, open_partition(directory, index));
    if (record_directory(directory, others)) {
      resize_caches(others, settings_.cache_bytes / (index + 1));
      return partition;
    }
    return make_error(ErrorCode::kIo,
                      "no configured partition can record {}; add it to data_directories instead",
                      directory.string());
  };
  CO_TRY_ASSIGN(auto partition,
                co_await rpc::run_on_pool(context.loop, addition_thread_, open_and_record));
  pb::AddPartition::Reply reply;
  reply.set_store_id(partition->get_store_id());
  serve_partition(context, *partition);
  members_.push_back({.directory = directory, .partition = std::move(partition)});
  co_return reply;
}

ReplyTask<pb::ListPartitions> PartitionSet::list_partitions(
    Context& /*context*/, rpc::Call& /*call*/, pb::ListPartitions::Request /*request*/) {
  pb::ListPartitions::Reply reply;
  for (const auto& [directory, partition, opening] : members_) {
    pb::LocalPartition& row = *reply.add_partitions();
    row.set_directory(directory);
    row.set_problem(describe_problem(partition));
    if (!partition) continue;
    const pb::StoreEntry store = (*partition)->make_store_entry();
    row.set_store_id(store.store_id());
    row.set_capacity_bytes(store.capacity_bytes());
    row.set_used_bytes(store.used_bytes());
    row.set_volume_count((*partition)->get_storage().list_volumes().size());
  }
  co_return reply;
}

void PartitionSet::add_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::AddPartition>(server, context,
                                     std::bind_front(&PartitionSet::add_partition, this));
  add_task_handler<pb::ListPartitions>(server, context,
                                       std::bind_front(&PartitionSet::list_partitions, this));
}

void PartitionSet::collect_status(pb::ServerStatus& status) const {
  for (const auto& [directory, partition, opening] : members_) {
    if (partition && (*partition)->is_retired()) continue;
    if (partition) (*partition)->get_storage().collect_status(status);
    if (const std::string problem = describe_problem(partition); !problem.empty()) {
      add_problem(status, problem,
                  "Repair the disk and restart the server, or run `cellfs partition retire` and "
                  "restore its volumes.");
    }
  }
}

}  // namespace cellfs::fileserver
