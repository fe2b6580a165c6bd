// The operations of night_capacity.toml at a fixed rate, without the network.
#include <thread>

#include "storage/harness.h"
#include "volume/check.h"

namespace cellfs::volume::bench {
namespace {

constexpr Duration kTickInterval = 250us;
constexpr Duration kMaintenancePeriod = 4s;  // Of a clone, dump and structure check of all volumes.
constexpr load::Distribution kIoSizes{1, 256 * kKiB, 4096, 1.0};

class MixClient {
 public:
  MixClient(const Options& options, const Volumes& volumes, Latencies& latencies, size_t index)
      : options_(options),
        volumes_(volumes),
        latencies_(latencies),
        index_(index),
        random_(index) {}

  void run() {
    const TimePoint start = Clock::now();
    const double rate = options_.rate / static_cast<double>(options_.thread_count);
    for (double count = 0; count < options_.duration_s * rate; ++count) {
      while (count >= allowed_count_) {
        std::this_thread::sleep_for(kTickInterval);
        allowed_count_ = get_elapsed_s(start) * rate;
      }
      run_operation();
    }
  }

 private:
  void run_operation() {
    const size_t volume_index = ranks_.draw_rank(random_, volumes_.size());
    const Volume& volume = *volumes_[volume_index];
    // A session uses one volume, so its watermark never passes a mutation that has yet to run.
    session_ = SessionId{load::derive_seed(index_, volume_index)};
    const size_t file_index = ranks_.draw_rank(random_, options_.files_per_volume);
    const InodeId file = get_file_inode(file_index);
    const Reader reader = volume.get_reader(ReadMode::kBlocking);
    const uint64_t percentile = random_.draw_index(100);
    if (percentile < 16)
      return CHECK(reader.lookup(kRootInode, std::to_string(file_index)).value().child);
    if (percentile < 21) return CHECK(!reader.lookup(kRootInode, "missing").value().child);
    if (percentile < 23)
      return CHECK(!reader.list_directory(kRootInode, {}, 20).value().entries.empty());
    if (percentile < 29) return create_or_remove(volume);
    const uint64_t file_size = reader.get_inode(file).value()->attributes().size();
    if (percentile < 67) return;

    const uint64_t size = kIoSizes.draw_value(random_);
    const uint64_t offset =
        percentile < 69 ? file_size : random_.draw_index(file_size - std::min(size, file_size) + 1);
    if (percentile >= 76)
      return CHECK(reader.read_file(file, offset, size, buffer_) && !buffer_.empty());
    submit(volume, [=, data = draw_data(random_, size)](Transaction& transaction) {
      return transaction.write_file(file, offset, data);
    });
  }

  void create_or_remove(const Volume& volume) {
    submit(volume,
           [name = fmt::format("new-{}", random_.draw_index(8))](
               Transaction& transaction) -> Result<> {
             TRY_ASSIGN(const LookupResult existing, transaction.lookup(kRootInode, name));
             if (existing.child)
               return transaction.remove_entry(kRootInode, name, /*is_directory=*/false);
             TRY(transaction.create_inode(kRootInode, name, {}));
             return {};
           });
  }

  void submit(const Volume& volume, auto body) {
    constexpr size_t kReplyBytes = 90;
    ++sequence_;
    volume.mutate(
        {.request = RequestId{session_, sequence_, sequence_},
         .body = [body = std::move(body)](Transaction& transaction) -> Result<std::string> {
           TRY(body(transaction));
           return std::string(kReplyBytes, 'r');
         },
         .on_done =
             [&latencies = latencies_, start = Clock::now()](const Result<Commit>& commit) {
               CHECK(commit);
               latencies.add_since(start);
             }});
  }

  const Options& options_;
  const Volumes& volumes_;
  Latencies& latencies_;
  size_t index_;
  load::Random random_;
  load::RankSampler ranks_{0.9, std::max(options_.volume_count, options_.files_per_volume)};
  double allowed_count_ = 0;
  SessionId session_{};
  uint64_t sequence_ = 0;
  std::string buffer_;
};

Result<> maintain_volume(const Volume& volume, SnapshotId base) {
  TRY_ASSIGN(const auto source,
             volume.open_difference(base, get_labelled_snapshot(volume, "backup")));
  for (bool has_record = true; has_record;) {
    TRY_ASSIGN(const auto record, source->read_record());
    has_record = record.has_value();
  }
  TRY_ASSIGN(const pb::CheckResult result, check_volume(volume, /*scrubs_data=*/false));
  CHECK(result.structure_problems().empty());
  return {};
}

void run_maintenance(const std::stop_token& stop_token, const Volumes& volumes) {
  size_t count = 0;
  while (!stop_token.stop_requested()) {
    const TimePoint start = Clock::now();
    std::vector<SnapshotPin> bases;
    for (const VolumePtr& volume : volumes)
      bases.push_back(volume->pin_snapshot(get_labelled_snapshot(*volume, "backup")).value());
    CHECK(snapshot_volumes(volumes, "backup"));
    print_figure("clone_all_s", get_elapsed_s(start));
    for (size_t index = 0; index < volumes.size() && !stop_token.stop_requested();
         ++index, ++count) {
      CHECK(maintain_volume(*volumes[index], SnapshotId{bases[index]->id()}));
      bases[index].reset();
    }
    while (Clock::now() < start + kMaintenancePeriod && !stop_token.stop_requested())
      std::this_thread::sleep_for(10ms);
  }
  print_figure("maintained_volume_count", static_cast<double>(count));
}

}  // namespace

Result<> run_mix(const Options& options) {
  Latencies latencies;
  TRY_ASSIGN(const auto partition, Partition::open(options.partition));
  TRY_ASSIGN(const Volumes volumes, fill_volumes(*partition, options));
  TRY(snapshot_volumes(volumes, "backup"));
  const double start_cpu_s = get_cpu_s();
  const uint64_t start_position = partition->get_durable_position();
  {
    std::jthread maintenance;
    if (options.runs_maintenance) maintenance = std::jthread(run_maintenance, std::cref(volumes));
    std::vector<std::jthread> threads(options.thread_count);
    for (size_t index = 0; index < threads.size(); ++index) {
      threads[index] =
          std::jthread([&, index] { MixClient(options, volumes, latencies, index).run(); });
    }
  }
  print_figure(
      "syncs_per_s",
      static_cast<double>(partition->get_durable_position() - start_position) / options.duration_s);
  latencies.print("mutation");
  print_figure("cpu_us_per_operation",
               (get_cpu_s() - start_cpu_s) * 1e6 / (options.rate * options.duration_s));
  return {};
}

}  // namespace cellfs::volume::bench
