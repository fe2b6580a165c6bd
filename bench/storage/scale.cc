// Many files: restart after SIGKILL, random reads, cloning, and write stalls while they are created
// and overwritten.
#include <sys/resource.h>
#include <sys/wait.h>

#include <thread>

#include "storage/harness.h"

namespace cellfs::volume::bench {
namespace {

void print_max_memory(std::string_view name) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  print_figure(name, static_cast<double>(usage.ru_maxrss) / 1024);
}

Result<> write_first_file(const Volume& volume) {
  return volume.mutate_and_wait(
      [](Transaction& transaction) { return transaction.write_file(get_file_inode(0), 0, "x"); });
}

// Returns only on failure.
Result<> fill_and_crash(const Options& options) {
  TRY_ASSIGN(const auto partition, Partition::open(options.partition));
  TRY_ASSIGN(const Volumes probed,
             fill_volumes(*partition, {.volume_count = 1, .files_per_volume = 1}));
  Latencies latencies;
  const std::jthread prober([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(1ms)) {
      const TimePoint start = Clock::now();
      CHECK(write_first_file(*probed[0]));
      latencies.add_since(start);
    }
  });
  const TimePoint start = Clock::now();
  TRY(fill_volumes(*partition, options));
  print_figure(
      "created_files_per_s",
      static_cast<double>(options.volume_count * options.files_per_volume) / get_elapsed_s(start));
  latencies.print("commit_during_fill");
  print_max_memory("fill_max_rss_mib");
  CHECK(raise(SIGKILL) == 0);
  std::unreachable();
}

void verify_file(const Options& options, const Volumes& volumes, load::Random& random) {
  const size_t volume_index = random.draw_index(volumes.size());
  const size_t file_index = random.draw_index(options.files_per_volume);
  std::string data;
  CHECK(volumes[volume_index]
            ->get_reader(ReadMode::kBlocking)
            .read_file(get_file_inode(file_index), 0, kMiB, data));
  CHECK(data == get_initial_data(options, volume_index, file_index));
}

void read_random_files(const Options& options, const Volumes& volumes) {
  const TimePoint start = Clock::now();
  std::atomic<size_t> read_count = 0;
  std::vector<std::jthread> threads(options.thread_count);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      for (load::Random random(index + 1); get_elapsed_s(start) < options.duration_s; ++read_count)
        verify_file(options, volumes, random);
    });
  }
  threads.clear();
  print_figure("random_reads_per_s", static_cast<double>(read_count) / get_elapsed_s(start));
}

// Writes a file's initial data again, so that verify_file still applies.
void overwrite_file(const Options& options, const Volumes& volumes, load::Random& random) {
  const size_t volume_index = random.draw_index(volumes.size());
  const size_t file_index = random.draw_index(options.files_per_volume);
  CHECK(volumes[volume_index]->mutate_and_wait([&](Transaction& transaction) {
    return transaction.write_file(get_file_inode(file_index), 0,
                                  get_initial_data(options, volume_index, file_index));
  }));
}

// Uniform writes and a new snapshot every minute keep compaction and both reclaimers at work.
Result<> overwrite_random_files(const Options& options, const Volumes& volumes) {
  const TimePoint start = Clock::now();
  Latencies latencies;
  std::vector<std::jthread> threads(options.thread_count);
  std::atomic<size_t> write_count = 0;
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      for (load::Random random(~index); get_elapsed_s(start) < options.write_duration_s;) {
        const double due_s = static_cast<double>(write_count++) / options.rate;
        std::this_thread::sleep_for((due_s - get_elapsed_s(start)) * 1s);
        const TimePoint write_time = Clock::now();
        overwrite_file(options, volumes, random);
        latencies.add_since(write_time);
      }
    });
  }
  while (get_elapsed_s(start) + 60 < options.write_duration_s) {
    std::this_thread::sleep_for(1min);
    TRY(snapshot_volumes(volumes, "backup"));
  }
  threads.clear();
  print_figure("overwrites_per_s", static_cast<double>(write_count) / get_elapsed_s(start));
  latencies.print("overwrite");
  load::Random random(0);
  for (int count = 0; count < 10'000; ++count) verify_file(options, volumes, random);
  return {};
}

Result<> evict_from_page_cache(const Path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    TRY_ASSIGN(const File file, File::open(entry.path(), O_RDONLY));
    posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return {};
}

}  // namespace

Result<> run_scale(const Options& options) {
  const pid_t child = fork();
  if (child == 0) return fill_and_crash(options);
  int status = 0;
  if (waitpid(child, &status, 0) != child || WTERMSIG(status) != SIGKILL)
    return make_error(ErrorCode::kInternal, "filling the partition failed");
  TRY(evict_from_page_cache(options.partition.directory));

  TimePoint start = Clock::now();
  TRY_ASSIGN(const auto partition, Partition::open(options.partition));
  Volumes volumes = partition->list_volumes();
  volumes.erase(volumes.begin());
  if (volumes.size() != options.volume_count) {
    return make_error(ErrorCode::kInternal,
                      "the fill was killed after {} of {} volumes, perhaps for lack of memory",
                      volumes.size(), options.volume_count);
  }
  load::Random random(0);
  verify_file(options, volumes, random);
  print_figure("restart_to_first_read_s", get_elapsed_s(start));
  print_max_memory("restart_max_rss_mib");
  read_random_files(options, volumes);

  start = Clock::now();
  TRY(snapshot_volumes(volumes, "backup"));
  print_figure("clone_all_ms", get_elapsed_s(start) * 1000);
  start = Clock::now();
  TRY(write_first_file(*volumes[0]));
  print_figure("first_write_after_clone_ms", get_elapsed_s(start) * 1000);
  TRY(overwrite_random_files(options, volumes));
  print_max_memory("max_rss_mib");
  return {};
}

}  // namespace cellfs::volume::bench
