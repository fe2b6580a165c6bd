#include "storage/harness.h"

#include <thread>

namespace cellfs::volume::bench {
namespace {

constexpr size_t kFilesPerCommit = 200;

Result<> create_files(Transaction& transaction, const Options& options, size_t volume_index,
                      size_t first) {
  if (first == 0) TRY(transaction.create_root({}, {}));
  for (size_t index = first; index < std::min(first + kFilesPerCommit, options.files_per_volume);
       ++index) {
    TRY_ASSIGN(const InodeId file, transaction.create_inode(kRootInode, std::to_string(index), {}));
    TRY(transaction.write_file(file, 0, get_initial_data(options, volume_index, index)));
  }
  return {};
}

}  // namespace

std::string_view draw_data(load::Random& random, size_t size) {
  static const std::string pool = load::generate_content(1, 2 * kMiB);
  return std::string_view(pool).substr(random.draw_index(kMiB), size);
}

std::string_view get_initial_data(const Options& options, size_t volume_index, size_t file_index) {
  load::Random random(load::derive_seed(volume_index, file_index));
  const load::Distribution sizes{1, kMiB, static_cast<double>(options.median_file_bytes), 1.4};
  return draw_data(random, sizes.draw_value(random));
}

Result<Volumes> fill_volumes(Partition& partition, const Options& options) {
  Volumes volumes;
  MutationGroup commits(8);
  for (size_t index = 0; index < options.volume_count; ++index) {
    pb::VolumeDescriptor descriptor;
    descriptor.set_id(index + 1);
    volumes.push_back(partition.create_volume(descriptor));
    for (size_t first = 0; first < options.files_per_volume; first += kFilesPerCommit) {
      commits.submit(*volumes.back(), [&options, index, first](Transaction& transaction) {
        return create_files(transaction, options, index, first);
      });
    }
  }
  TRY(commits.wait_for_all());
  return volumes;
}

Result<> snapshot_volumes(const Volumes& volumes, const std::string& label) {
  MutationGroup commits(volumes.size());
  for (const VolumePtr& volume : volumes) {
    commits.submit(*volume, [&label](Transaction& transaction) -> Result<> {
      TRY_ASSIGN(const SnapshotPin snapshot, transaction.create_snapshot());
      return transaction.set_label(label, SnapshotId{snapshot->id()});
    });
  }
  return commits.wait_for_all();
}

SnapshotId get_labelled_snapshot(const Volume& volume, std::string_view label) {
  const VolumeInfo info = volume.get_info();
  const pb::Snapshot* snapshot = find_snapshot(*info.metadata, label);
  return SnapshotId{snapshot == nullptr ? 0 : snapshot->id()};
}

void commit_small_writes(const std::stop_token& stop_token, const Volume& volume,
                         std::string_view name, Duration interval) {
  Latencies latencies;
  load::Random random(1);
  while (!stop_token.stop_requested()) {
    const TimePoint start = Clock::now();
    CHECK(volume.mutate_and_wait([&](Transaction& transaction) {
      return transaction.write_file(get_file_inode(0), 0, draw_data(random, 4 * kKiB));
    }));
    latencies.add_since(start);
    std::this_thread::sleep_for(interval);
  }
  latencies.print(name);
}

void print_figure(std::string_view name, double value) {
  fmt::print("{} {:.3f}\n", name, value);
  std::fflush(stdout);
}

double get_elapsed_s(TimePoint start) { return to_seconds(Clock::now() - start); }

double get_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void Latencies::add_since(TimePoint start) {
  const std::lock_guard lock(mutex_);
  load::add_sample(histogram_, Clock::now() - start);
}

void Latencies::print(std::string_view name) {
  const std::lock_guard lock(mutex_);
  for (const int percent : {50, 99, 100}) {
    print_figure(fmt::format("{}_p{}_ms", name, percent),
                 load::get_percentile_ms(histogram_, percent));
  }
}

}  // namespace cellfs::volume::bench
