// SIGKILL at random moments of commits, checkpoints, snapshot deletion and cleaning.
#include <csignal>
#include <thread>

#include "unit/volume/volume_fixture.h"

namespace cellfs::volume {
namespace {

constexpr char kDirectoryVariable[] = "CELLFS_CRASH_TEST_DIRECTORY";

class CrashTest : public VolumeFixture {
 protected:
  static constexpr std::array kFiles{InodeId{2}, InodeId{3}};

  // Each version of the volume has its own contents. Some of them go to the bulk stream.
  static std::string make_contents(uint64_t version) {
    return std::string(version % 7 * 50 * kKiB, static_cast<char>(version)) +
           std::to_string(version);
  }

  void write_next_version() {
    mutate([](Transaction& transaction) -> Result<> {
      const std::string contents = make_contents(transaction.get_usage().version + 1);
      pb::AttributeChanges changes;
      changes.set_size(contents.size());
      for (const InodeId file : kFiles) {
        TRY(transaction.write_file(file, 0, contents));
        TRY(transaction.set_attributes(file, changes));
      }
      return {};
    });
  }

  // Prints each acknowledged version.
  [[noreturn]] void write_until_killed(const Path& directory) {
    close_partition();
    std::filesystem::remove_all(directory_.get_path());
    options_.directory = directory;
    open_partition();
    const std::jthread reclaimer([this] {
      while (true) CHECK(partition_->reclaim_space());
    });
    write_next_version();
    const std::jthread killer([] {
      std::this_thread::sleep_for(std::random_device()() % 300 * 1ms);
      CHECK(raise(SIGKILL) == 0);
    });
    while (true) {
      fmt::print("version {}\n", volume_->get_info().usage.version);
      std::fflush(stdout);
      if (random_() % 4 == 0) create_snapshot(std::to_string(random_() % 2));
      write_next_version();
    }
  }

  // Runs this test in a child process, and returns the last version that it acknowledged.
  uint64_t run_writer() const {
    const std::string command = fmt::format(
        "{}='{}' exec '{}' --gtest_filter='CrashTest.*'", kDirectoryVariable,
        options_.directory.string(), std::filesystem::read_symlink("/proc/self/exe").string());
    FILE* output = popen(command.c_str(), "r");
    uint64_t version = 0;
    for (std::array<char, 256> line{}; fgets(line.data(), line.size(), output) != nullptr;)
      sscanf(line.data(), "version %lu", &version);
    EXPECT_EQ(WTERMSIG(pclose(output)), SIGKILL);
    return version;
  }
};

TEST_F(CrashTest, KeepsAcknowledgedCommitsWhole) {
  if (const char* directory = std::getenv(kDirectoryVariable)) write_until_killed(directory);
  create_file("first");
  create_file("second");
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    close_partition();
    const uint64_t acknowledged_version = run_writer();
    open_partition();
    const VolumeInfo info = volume_->get_info();
    EXPECT_GE(info.usage.version, acknowledged_version);
    EXPECT_FALSE(partition_->get_identity().is_rolled_back);
    expect_healthy(*volume_);
    for (const InodeId file : kFiles) {
      EXPECT_TRUE(get_value(read_whole_file(get_reader(), file)) ==
                  make_contents(info.usage.version));
      for (const pb::Snapshot& snapshot : info.metadata->snapshots()) {
        if (snapshot.labels().empty()) continue;
        EXPECT_TRUE(get_value(read_whole_file(get_reader(SnapshotId{snapshot.id()}), file)) ==
                    make_contents(snapshot.volume_version()));
      }
    }
  }
}

}  // namespace
}  // namespace cellfs::volume
