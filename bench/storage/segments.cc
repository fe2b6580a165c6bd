// What grows with the number of segments, of which a disk of 6 TB has 100,000. Here each holds one
// small file.
#include <thread>

#include "storage/harness.h"
#include "volume/volume_state.h"

namespace cellfs::volume::bench {
namespace {

constexpr size_t kSegmentBytes = 40 * kKiB;
constexpr size_t kRemovalsPerCommit = 100;
constexpr int kCheckpointCount = 10;

Result<> fill_segments(const Volume& volume, size_t segment_count) {
  load::Random random(1);
  for (size_t index = 0; index < segment_count; ++index) {
    TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
      TRY_ASSIGN(const InodeId file,
                 transaction.create_inode(kRootInode, fmt::format("segment_{}", index), {}));
      return transaction.write_file(file, 0, draw_data(random, kSegmentBytes));
    }));
  }
  return {};
}

Result<> measure_checkpoints(const Volume& volume) {
  store::Store& store = volume.get_state().get_store();
  const TimePoint start = Clock::now();
  const double start_cpu_s = get_cpu_s();
  for (int count = 0; count < kCheckpointCount; ++count) TRY(store.write_checkpoint());
  print_figure("checkpoint_ms", get_elapsed_s(start) * 1000 / kCheckpointCount);
  print_figure("checkpoint_cpu_ms", (get_cpu_s() - start_cpu_s) * 1000 / kCheckpointCount);
  return {};
}

// Removes every other file, and waits until the cleaner has freed half of their segments.
Result<> measure_cleaning(const Partition& partition, const Volume& volume, size_t segment_count) {
  const uint64_t initial_bytes = partition.get_space_usage().segment_bytes;
  for (size_t first = 0; first < segment_count; first += 2 * kRemovalsPerCommit) {
    TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
      const size_t end = std::min(first + 2 * kRemovalsPerCommit, segment_count);
      for (size_t index = first; index < end; index += 2) {
        TRY(transaction.remove_entry(kRootInode, fmt::format("segment_{}", index),
                                     /*is_directory=*/false));
      }
      return {};
    }));
  }
  const TimePoint start = Clock::now();
  while (partition.get_space_usage().segment_bytes > initial_bytes / 4 * 3) {
    TRY(partition.check_health());
    std::this_thread::sleep_for(100ms);
  }
  print_figure("cleaned_segments_per_s",
               static_cast<double>(segment_count) / 4 / get_elapsed_s(start));
  return {};
}

}  // namespace

Result<> run_segments(const Options& options) {
  Options small = options;
  small.partition.segment_bytes = kSegmentBytes;
  small.volume_count = 2;
  TRY_ASSIGN(auto partition, Partition::open(small.partition));
  TRY(fill_volumes(*partition, small));
  TRY(fill_segments(*partition->list_volumes().front(), options.segment_count));
  partition.reset();
  const TimePoint start = Clock::now();
  TRY_ASSIGN(partition, Partition::open(small.partition));
  print_figure("open_s", get_elapsed_s(start));

  const Volumes volumes = partition->list_volumes();
  std::jthread small_writer(commit_small_writes, std::cref(*volumes[1]),
                            "commit_beside_checkpoints", 2ms);
  TRY(measure_checkpoints(*volumes[0]));
  small_writer =
      std::jthread(commit_small_writes, std::cref(*volumes[1]), "commit_beside_cleaning", 2ms);
  return measure_cleaning(*partition, *volumes[0], options.segment_count);
}

}  // namespace cellfs::volume::bench
