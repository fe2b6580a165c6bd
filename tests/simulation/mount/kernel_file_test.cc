// Programs use one open file through the kernel's caches, while another client changes it and its
// callback ends in every possible way.
#include <fmt/format.h>

#include <set>

#include "simulation/mount/daemon_model.h"
#include "support/simulation.h"

namespace cellfs::mount::simulation {
namespace {

constexpr Duration kRunDuration = 30s;
constexpr Duration kDrainTimeout = 60s;
constexpr int kFirstMappedValue = 1'000'000;

enum class KernelVersion { kLinux61, kCurrent };
enum class Event { kServerEviction, kClientEviction, kAclChange, kMove, kRestart, kOutage, kCount };

class Simulation {
 public:
  Simulation(uint64_t seed, KernelVersion kernel_version, Defect defect)
      : scheduler_(seed), daemon_(scheduler_, server_, defect), kernel_version_(kernel_version) {}

  // Returns the first violation, if any.
  std::string run() {
    scheduler_.spawn(start_programs());
    if (!scheduler_.run_tasks(end_time_ + kDrainTimeout))
      report_violation("an operation never ended");
    return violation_;
  }

 private:
  using Operation = Task<> (Simulation::*)();

  Task<> start_programs() {
    co_await daemon_.revalidate_file();
    for (const Operation operation :
         {&Simulation::read_record, &Simulation::read_record, &Simulation::seek_end,
          &Simulation::write_directly, &Simulation::store_under_lock, &Simulation::truncate_file,
          &Simulation::change_remotely, &Simulation::change_remotely}) {
      // Each run has another mix, because a frequent operation can hide the effects of a rare one.
      scheduler_.spawn(repeat_operation(operation, 20ms * (1 << scheduler_.draw_below(11))));
    }
    scheduler_.spawn(run_events());
    while (!is_finished_) {
      scheduler_.spawn(daemon_.check_file());
      scheduler_.spawn(daemon_.client.renew_lease());
      co_await scheduler_.sleep_up_to(100ms);
    }
  }

  Task<> repeat_operation(Operation operation, Duration max_interval) {
    while (true) {
      co_await scheduler_.sleep_up_to(max_interval);
      if (scheduler_.get_time() >= end_time_) break;
      co_await (this->*operation)();
    }
  }

  void report_violation(const std::string& text) {
    if (violation_.empty()) violation_ = text;
  }

  bool has_version_since(uint64_t version, auto predicate) const {
    return std::any_of(server_.history.begin() + version - 1, server_.history.end(), predicate);
  }

  static int get_record(const Records& records, size_t index) {
    return index < records.size() ? records[index] : kEndOfFile;
  }

  Task<> check_record(size_t index, uint64_t version) {
    const std::optional<int> value = co_await kernel_.read_record(index);
    if (!value || *value == last_mapped_value_) co_return;
    // The kernel extends the file for a local write, whatever a concurrent change does to the size.
    const bool may_be_hole = *value == 0 && version < concurrent_version_end_;
    const auto explains_value = [&](const Records& records) {
      return get_record(records, index) == *value || (may_be_hole && index >= records.size());
    };
    if (!has_version_since(version, explains_value)) {
      report_violation(fmt::format("record {} was {} after version {}", index, *value, version));
    }
  }

  Task<> read_record() {
    return check_record(scheduler_.draw_below(kMaxRecordCount), acknowledged_version_);
  }

  // The time from a reply until its thread runs. It can exceed both of KernelFile's delays.
  Task<> wake_thread(pid_t thread) {
    kernel_.progress_by_thread[thread] = ThreadProgress::kPreempted;
    co_await scheduler_.delay();
    if (scheduler_.draw_below(8) == 0) co_await scheduler_.sleep_up_to(450ms);
    kernel_.progress_by_thread[thread] = ThreadProgress::kBlocked;
  }

  void finish_system_call(pid_t thread) {
    kernel_.progress_by_thread[thread] =
        scheduler_.draw_below(2) == 0 ? ThreadProgress::kReturned : ThreadProgress::kSleeping;
    kernel_.is_inode_locked = false;
  }

  Task<> seek_end() {
    co_await scheduler_.acquire_lock(kernel_.is_inode_locked);
    const uint64_t version = acknowledged_version_;
    const uint64_t request_version = kernel_.attribute_version;
    if (const auto size = co_await daemon_.handle_getattr()) {
      co_await wake_thread(kSeekingThread);
      co_await kernel_.offer_size(*size, request_version);
      if (!has_version_since(version, [&](const Records& records) {
            return to_bytes(records.size()) == kernel_.size;
          })) {
        report_violation(fmt::format("lseek gave {} after version {}", kernel_.size, version));
      }
    }
    finish_system_call(kSeekingThread);
  }

  // Direct writes change odd records, and the mapping changes even ones in the same pages.
  Task<> write_directly() {
    const size_t index = 2 * scheduler_.draw_below(kPageCount) + 1;
    const ByteRange range = get_record_range(index);
    co_await scheduler_.acquire_lock(kernel_.is_inode_locked);
    if (kernel_version_ == KernelVersion::kCurrent) co_await kernel_.invalidate_pages(range);
    const int value = ++last_value_;
    if (co_await daemon_.handle_direct_write(index, value)) {
      co_await wake_thread(kWritingThread);
      if (kernel_version_ == KernelVersion::kCurrent) co_await kernel_.invalidate_pages(range);
      kernel_.extend_size(range.end);
      const uint64_t version = server_.get_version();
      while (last_write_version_ < version &&
             get_record(server_.get_records(last_write_version_), index) != value) {
        ++last_write_version_;
      }
      concurrent_version_end_ = version == last_write_version_ ? version : version + 1;
      scheduler_.spawn(check_record(index, last_write_version_));
    }
    finish_system_call(kWritingThread);
  }

  Task<> store_under_lock() {
    co_await scheduler_.acquire_lock(is_file_locked_);
    if (!kernel_.is_size_unstable && co_await daemon_.revalidate_file()) {
      co_await kernel_.store_record(2 * scheduler_.draw_below(kPageCount), ++last_mapped_value_);
      co_await scheduler_.sleep_up_to(200ms);
      co_await daemon_.handle_unlock();
    }
    is_file_locked_ = false;
  }

  Task<> truncate_file() {
    co_await scheduler_.acquire_lock(is_file_locked_);
    co_await scheduler_.acquire_lock(kernel_.is_inode_locked);
    kernel_.is_size_unstable = true;
    const auto size = co_await daemon_.handle_truncation(scheduler_.draw_below(kMaxRecordCount));
    is_file_locked_ = false;
    co_await wake_thread(kTruncatingThread);
    if (size) co_await kernel_.force_size(*size);
    kernel_.is_size_unstable = false;
    finish_system_call(kTruncatingThread);
  }

  Task<> change_remotely() {
    co_await scheduler_.acquire_lock(is_file_locked_);
    Records records = server_.history.back();
    records.resize(scheduler_.draw_below(2) == 0 ? records.size()
                                                 : scheduler_.draw_below(kMaxRecordCount + 1));
    std::ranges::fill(records, ++last_value_);
    co_await commit_version(std::move(records), kInode);
    is_file_locked_ = false;
  }

  Task<> commit_version(Records records, InodeId invalidated_inode) {
    server_.history.push_back(std::move(records));
    const uint64_t version = server_.get_version();
    co_await break_callback(invalidated_inode);
    acknowledged_version_ = std::max(acknowledged_version_, version);
  }

  Task<> break_callback(InodeId inode) {
    daemon_.client.break_callback(inode);
    while (scheduler_.get_time() < server_.recovery_end ||
           (server_.confirmed_sequence < server_.invalidations.size() &&
            scheduler_.get_time() < server_.lease_end)) {
      co_await scheduler_.delay();
    }
  }

  void start_epoch() {
    ++server_.epoch;
    server_.invalidations.clear();
    server_.confirmed_sequence = 0;
    server_.has_callback = false;
  }

  Task<> cause_event() {
    const auto event = static_cast<Event>(scheduler_.draw_below(std::to_underlying(Event::kCount)));
    if (event == Event::kServerEviction) daemon_.client.break_callback(kInode);
    if (event == Event::kClientEviction) daemon_.client.evict_inode();
    if (event == Event::kAclChange) co_await break_callback({});
    if (event == Event::kMove) {
      server_.refuses_callbacks = true;
      co_await break_callback({});
      co_await scheduler_.sleep_up_to(2s);
      start_epoch();
      server_.refuses_callbacks = false;
    } else if (event == Event::kRestart) {
      server_.recovery_end = server_.lease_end;
      start_epoch();
    } else if (event == Event::kOutage) {
      server_.is_reachable = false;
      co_await scheduler_.sleep_up_to(2 * kLeaseDuration);
      server_.is_reachable = true;
    }
  }

  // Values only rise, so a stale page shows as a return to a value that was overwritten.
  void check_no_write_was_undone() {
    for (size_t index = 0; index < kMaxRecordCount; ++index) {
      std::set<int> overwritten_values;
      int value = kEndOfFile;
      for (const Records& records : server_.history) {
        const int old_value = std::exchange(value, get_record(records, index));
        if (old_value != value && old_value > 0) overwritten_values.insert(old_value);
        if (overwritten_values.contains(value)) {
          report_violation(fmt::format("record {} returned to {}", index, value));
        }
      }
    }
  }

  Task<> run_events() {
    co_await repeat_operation(&Simulation::cause_event, 3s);
    server_.is_restored = true;
    co_await commit_version(Records(kMaxRecordCount, ++last_value_), {});
    for (size_t index = 0; index < kMaxRecordCount; ++index)
      co_await check_record(index, acknowledged_version_);
    check_no_write_was_undone();
    is_finished_ = true;
  }

  Scheduler scheduler_;
  ServerModel server_;
  DaemonModel daemon_;
  KernelModel& kernel_ = daemon_.kernel;
  const KernelVersion kernel_version_;
  const TimePoint end_time_ = scheduler_.get_time() + kRunDuration;
  uint64_t acknowledged_version_ = 1;
  uint64_t last_write_version_ = 1;
  uint64_t concurrent_version_end_ = 0;  // Of the changes that overlapped the last local write.
  int last_value_ = 0;
  int last_mapped_value_ = kFirstMappedValue;
  bool is_file_locked_ = false;
  bool is_finished_ = false;
  std::string violation_;
};

TEST(KernelFileSimulationTest, NoReadIsStaleAndNoWriteIsUndone) {
  run_seeds(300, [](uint64_t seed) {
    EXPECT_EQ(Simulation(seed, KernelVersion::kLinux61, Defect::kNone).run(), "");
    EXPECT_EQ(Simulation(seed, KernelVersion::kCurrent, Defect::kNone).run(), "");
  });
}

TEST(KernelFileSimulationTest, FindsEachPlantedDefect) {
  constexpr uint64_t kMaxSeedCount = 2000;
  for (int defect = 1; defect < std::to_underlying(Defect::kCount); ++defect) {
    uint64_t seed = 0;
    while (seed < kMaxSeedCount &&
           Simulation(seed, KernelVersion::kLinux61, static_cast<Defect>(defect)).run().empty()) {
      ++seed;
    }
    EXPECT_LT(seed, kMaxSeedCount) << "defect " << defect;
    RecordProperty(fmt::format("first_seed_of_defect_{}", defect), static_cast<int>(seed));
  }
}

}  // namespace
}  // namespace cellfs::mount::simulation
