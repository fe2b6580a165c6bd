// One sequential stream, beside another volume's small commits.
#include <thread>

#include "storage/harness.h"

namespace cellfs::volume::bench {
namespace {

constexpr size_t kWindowMib = 16;

std::string_view get_block(size_t index) {
  load::Random random(index);
  return draw_data(random, kMiB);
}

void print_throughput(std::string_view name, const Options& options, TimePoint start,
                      double start_cpu_s) {
  const auto mib = static_cast<double>(options.stream_mib);
  print_figure(fmt::format("{}_mib_per_s", name), mib / get_elapsed_s(start));
  print_figure(fmt::format("{}_cpu_s_per_gib", name), (get_cpu_s() - start_cpu_s) * 1024 / mib);
}

Result<> write_stream(const Options& options, const Volumes& volumes) {
  std::jthread small_writer(commit_small_writes, std::cref(*volumes[1]), "lone_commit", 0s);
  std::this_thread::sleep_for(1s);
  small_writer = std::jthread(commit_small_writes, std::cref(*volumes[1]), "small_commit", 0s);
  const TimePoint start = Clock::now();
  const double start_cpu_s = get_cpu_s();
  MutationGroup commits(kWindowMib);
  for (size_t index = 0; index < options.stream_mib; ++index) {
    commits.submit(*volumes[0], [index](Transaction& transaction) {
      return transaction.write_file(get_file_inode(0), index * kMiB, get_block(index));
    });
  }
  TRY(commits.wait_for_all());
  print_throughput("write", options, start, start_cpu_s);
  return {};
}

void read_stream(std::string_view name, const Options& options, const Volume& volume) {
  const TimePoint start = Clock::now();
  const double start_cpu_s = get_cpu_s();
  std::atomic<size_t> next_index = 0;
  const auto read_blocks = [&] {
    std::string data;
    for (size_t index = next_index++; index < options.stream_mib; index = next_index++) {
      CHECK(volume.get_reader(ReadMode::kBlocking)
                .read_file(get_file_inode(0), index * kMiB, kMiB, data));
      CHECK(data == get_block(index));
    }
  };
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(read_blocks);
  threads.clear();
  print_throughput(name, options, start, start_cpu_s);
}

}  // namespace

Result<> run_stream(const Options& options) {
  TRY_ASSIGN(const auto partition, Partition::open(options.partition));
  TRY_ASSIGN(const Volumes volumes,
             fill_volumes(*partition, {.volume_count = 2, .files_per_volume = 1}));
  TRY(write_stream(options, volumes));
  read_stream("first_read", options, *volumes[0]);
  read_stream("second_read", options, *volumes[0]);
  const TimePoint start = Clock::now();
  TRY(volumes[0]->mutate_and_wait([](Transaction& transaction) {
    return transaction.remove_entry(kRootInode, "0", /*is_directory=*/false);
  }));
  print_figure("remove_ms", get_elapsed_s(start) * 1000);
  return {};
}

}  // namespace cellfs::volume::bench
