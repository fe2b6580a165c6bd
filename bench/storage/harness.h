// What the scenarios of cellfs-storage-bench share. Each prints its figures as "name value" lines,
// and fails on a wrong result.
#pragma once

#include <mutex>
#include <stop_token>

#include "load/report/statistics.h"
#include "load/workload/sampling.h"
#include "volume/mutation_group.h"
#include "volume/partition.h"

namespace cellfs::volume::bench {

struct Options {
  PartitionOptions partition;
  size_t volume_count = 5000;
  size_t files_per_volume = 40;
  size_t median_file_bytes = 3000;
  size_t segment_count = 100'000;
  size_t stream_mib = 1024;
  double duration_s = 10;
  double write_duration_s = 10;
  double rate = 150'000;
  size_t thread_count = 2;
  bool runs_maintenance = false;
};

using Volumes = std::vector<VolumePtr>;

Result<> run_mix(const Options& options);
Result<> run_stream(const Options& options);
Result<> run_scale(const Options& options);
Result<> run_night(const Options& options);
Result<> run_segments(const Options& options);

// File `index` of a volume is named by its index, in the root directory.
inline InodeId get_file_inode(size_t index) { return InodeId{index + 2}; }
std::string_view get_initial_data(const Options& options, size_t volume_index, size_t file_index);
std::string_view draw_data(load::Random& random, size_t size);  // Incompressible; at most 1 MiB.
Result<Volumes> fill_volumes(Partition& partition, const Options& options);

Result<> snapshot_volumes(const Volumes& volumes, const std::string& label);
SnapshotId get_labelled_snapshot(const Volume& volume, std::string_view label);  // 0 if none.

// Overwrites the volume's first file until it is stopped, and then prints the latencies.
void commit_small_writes(const std::stop_token& stop_token, const Volume& volume,
                         std::string_view name, Duration interval);

void print_figure(std::string_view name, double value);
double get_elapsed_s(TimePoint start);
double get_cpu_s();

// Thread-safe.
class Latencies {
 public:
  void add_since(TimePoint start);
  void print(std::string_view name);

 private:
  std::mutex mutex_;
  load::Histogram histogram_;
};

}  // namespace cellfs::volume::bench
