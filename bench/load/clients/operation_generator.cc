#include "load/clients/operation_generator.h"

#include "client/mount_profile.h"

namespace cellfs::load {
namespace {

size_t get_max_file_count(const Dataset& dataset) {
  size_t count = 0;
  for (const InitialVolume& volume : dataset.volumes) count = std::max(count, volume.files.size());
  return count;
}

Task<Result<>> lookup_shared_name(RecordedAccess& access, std::shared_ptr<CreatedName> entry) {
  co_return co_await access.lookup_created_name(*entry);
}

}  // namespace

OperationGenerator::OperationGenerator(const ClientGroup& group, Recorder& recorder, uint64_t seed)
    : group_(group),
      volume_group_(recorder.plan.workload.volume_groups[group.volume_group]),
      recorder_(recorder),
      random_(seed),
      volume_sampler_(group.volume_exponent, volume_group_.count),
      file_sampler_(group.file_exponent, get_max_file_count(recorder.plan.dataset)) {}

OperationChoice OperationGenerator::choose_operation(const SimulatedClient& client) {
  OperationChoice choice;
  choice.operation = Operation(draw_weighted_index(random_, group_.cumulative_mix));
  choice.volume =
      volume_group_.first_volume + (group_.uses_own_volume
                                        ? client.get_index() % volume_group_.count
                                        : volume_sampler_.draw_rank(random_, volume_group_.count));
  if (choice.operation == Operation::kRemove || choice.operation == Operation::kRename) {
    const CreatedNames& names = get_removable_names(choice.volume);
    if (names.empty()) {
      choice.operation = Operation::kCreate;
    } else {
      choice.volume = names.front()->volume;  // Its create drew it from the same distribution.
    }
  }
  choice.file_index =
      file_sampler_.draw_rank(random_, recorder_.plan.dataset.volumes[choice.volume].files.size());
  if (choice.operation >= Operation::kRead && choice.operation <= Operation::kAppend) {
    choice.length = std::max<uint64_t>(1, group_.io_size_bytes.draw_value(random_));
  }
  return choice;
}

Task<Result<uint64_t>> OperationGenerator::perform_operation(SimulatedClient& client,
                                                             OperationChoice choice,
                                                             client::CallOptions options) {
  RecordedAccess access{
      .recorder = recorder_,
      .client = client.get_client(),
      .view = {.volume = recorder_.plan.dataset.volumes[choice.volume].id,
               .kind = group_.is_read_only ? pb::VIEW_KIND_RELEASE : pb::VIEW_KIND_READ_WRITE},
      .options = options,
      .prototype = {.volume = choice.volume, .client = group_.first_client + client.get_index()}};
  CO_TRY(co_await start_operation(access, choice));
  co_return access.data_bytes;
}

Task<Result<>> OperationGenerator::start_operation(RecordedAccess& access,
                                                   const OperationChoice& choice) {
  const InitialVolume& volume = recorder_.plan.dataset.volumes[choice.volume];
  const InitialFile& file = volume.files[choice.file_index];
  const InodeId directory = volume.directories[file.directory_index];
  const uint64_t offset = random_.draw_index(file.size - std::min(file.size, choice.length) + 1);
  switch (choice.operation) {
    case Operation::kStat:
      return access.stat_file(file.inode);
    case Operation::kLookup:
      if (auto changed = changed_names_.extract(choice.volume)) {
        return lookup_shared_name(access, std::move(changed.mapped()));
      }
      return access.lookup_initial_name(directory, get_file_name(choice.file_index), file.inode);
    case Operation::kLookupMissing:
      return access.lookup_initial_name(directory, get_file_name(choice.file_index) + ".missing",
                                        std::nullopt);
    case Operation::kList:
      return access.list_directory(directory);
    case Operation::kRead:
      if (group_.uses_cache) access.options = client::apply_page_read_profile(access.options);
      return access.read_file(file.inode, offset, choice.length);
    case Operation::kWrite:
      return access.write_file(file.inode, offset, choice.length, random_());
    case Operation::kAppend:
      return access.write_file(file.inode, std::nullopt, choice.length, random_());
    case Operation::kSetAttributes:
      return access.set_access_time(file.inode, random_() >> 3);
    default:
      return change_names(access, choice.operation, directory);
  }
}

Task<Result<>> OperationGenerator::change_names(RecordedAccess& access, Operation operation,
                                                InodeId directory) {
  const uint32_t volume = access.prototype.volume;
  CreatedNames& names = get_removable_names(volume);
  std::shared_ptr<CreatedName> source;
  std::shared_ptr<CreatedName> target;
  if (operation != Operation::kCreate) {
    source = std::move(names.front());
    names.pop_front();
  }
  if (operation != Operation::kRemove) {
    target = std::make_shared<CreatedName>(volume, directory, fmt::format("new-{:x}", random_()));
    target->owner =
        source ? source->owner : group_.get_user_id(access.prototype.client - group_.first_client);
  }
  Result<> result = co_await (!source   ? access.create_file(*target)
                              : !target ? access.remove_file(*source)
                                        : access.rename_file(*source, *target));
  if (result) {
    if (target) names.push_back(target);
    changed_names_[volume] = !source || (target && random_() % 2 == 0) ? target : source;
  } else if (source && result.error().code != ErrorCode::kOutcomeUnknown) {
    names.push_back(source);
  }
  co_return result;
}

OperationGenerator::CreatedNames& OperationGenerator::get_removable_names(uint32_t volume) {
  return removable_names_[group_.uses_own_volume ? volume : 0];
}

}  // namespace cellfs::load
