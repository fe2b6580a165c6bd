// A full and an incremental dump, a restore, and the space that remains after removals. One thread.
#include "storage/harness.h"
#include "volume/check.h"
#include "volume/receiver.h"

namespace cellfs::volume::bench {
namespace {

// Returns the size of the stream's records.
Result<size_t> read_stream(const Volume& volume, std::string_view base, std::string_view label,
                           Receiver* receiver) {
  TRY_ASSIGN(const auto source, volume.open_difference(get_labelled_snapshot(volume, base),
                                                       get_labelled_snapshot(volume, label)));
  for (size_t size = 0;;) {
    TRY_ASSIGN(auto record, source->read_record());
    if (!record) return size;
    size += record->ByteSizeLong();
    if (receiver != nullptr) TRY(receiver->add_record(*std::move(record)));
  }
}

// `process` returns the bytes that it handled.
Result<> measure_pass(std::string_view name, const Volumes& volumes,
                      const std::function<Result<size_t>(const Volume&)>& process) {
  const TimePoint start = Clock::now();
  double megabytes = 0;
  for (const VolumePtr& volume : volumes) {
    TRY_ASSIGN(const size_t size, process(*volume));
    megabytes += static_cast<double>(size) / 1e6;
  }
  print_figure(fmt::format("{}_s", name), get_elapsed_s(start));
  print_figure(fmt::format("{}_mb", name), megabytes);
  return {};
}

Result<> change_files(const Options& options, const Volumes& volumes, uint64_t percent,
                      auto change) {
  load::Random random(percent);
  MutationGroup commits(256);
  for (const VolumePtr& volume : volumes) {
    for (size_t index = 0; index < options.files_per_volume; ++index) {
      if (random.draw_index(100) < percent)
        commits.submit(*volume,
                       [=](Transaction& transaction) { return change(transaction, index); });
    }
  }
  return commits.wait_for_all();
}

Result<size_t> restore_and_remove(Partition& partition, const Volume& volume) {
  const VolumePtr copy = partition.create_volume({});
  Receiver receiver(copy);
  TRY_ASSIGN(const size_t size, read_stream(volume, {}, "second", &receiver));
  TRY(receiver.seal());
  TRY(publish_staged(*copy, [&](Transaction& transaction) -> Result<> {
    CHECK(transaction.get_usage() == volume.get_info().usage);
    transaction.remove_volume(volume);
    return {};
  }));
  return size;
}

Result<> measure_space(const Options& options, Partition& partition) {
  const Volumes volumes = partition.list_volumes();
  TRY(change_files(options, volumes, 50, [](Transaction& transaction, size_t index) {
    return transaction.remove_entry(kRootInode, std::to_string(index), /*is_directory=*/false);
  }));
  const TimePoint start = Clock::now();
  TRY(partition.reclaim_space());
  print_figure("reclaim_s", get_elapsed_s(start));
  uint64_t disk_bytes = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(options.partition.directory)) {
    std::error_code error;
    const uint64_t size = entry.file_size(error);
    if (!error) disk_bytes += size;
  }
  uint64_t used_bytes = 0;
  for (const VolumePtr& volume : volumes) used_bytes += volume->get_info().usage.used_bytes;
  print_figure("disk_bytes_per_live_byte",
               static_cast<double>(disk_bytes) / static_cast<double>(used_bytes));
  return measure_pass("scrub", volumes, [](const Volume& volume) -> Result<size_t> {
    TRY_ASSIGN(const pb::CheckResult result, check_volume(volume, /*scrubs_data=*/true));
    CHECK(result.structure_problems().empty() && result.damaged_ranges().empty());
    return result.scrubbed_bytes();
  });
}

}  // namespace

Result<> run_night(const Options& options) {
  TRY_ASSIGN(auto partition, Partition::open(options.partition));
  TRY(fill_volumes(*partition, options));
  partition.reset();  // Empties the caches.
  TRY_ASSIGN(partition, Partition::open(options.partition));
  const Volumes volumes = partition->list_volumes();
  TRY(snapshot_volumes(volumes, "first"));
  TRY(measure_pass("full_dump", volumes,
                   [](const Volume& volume) { return read_stream(volume, {}, "first", nullptr); }));
  TRY(change_files(options, volumes, 1, [&](Transaction& transaction, size_t index) {
    return transaction.write_file(get_file_inode(index), 0,
                                  get_initial_data(options, SIZE_MAX, index));
  }));
  TRY(snapshot_volumes(volumes, "second"));
  TRY(measure_pass("incremental_dump", volumes, [](const Volume& volume) {
    return read_stream(volume, "first", "second", nullptr);
  }));
  TRY(measure_pass("restore", volumes, std::bind_front(restore_and_remove, std::ref(*partition))));
  return measure_space(options, *partition);
}

}  // namespace cellfs::volume::bench
