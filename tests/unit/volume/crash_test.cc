// SIGKILL at random moments of commits, checkpoints, snapshot deletion, purges and cleaning.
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

  // Its directory's changes are logged as patches, and its purge takes several steps.
  void create_and_remove_volume() {
    const VolumePtr original = std::exchange(volume_, create_volume(kVolumeId + 1));
    for (int group = 0; group < 8; ++group) {
      mutate([&](Transaction& transaction) -> Result<> {
        for (int index = 0; index < 100; ++index) {
          TRY_ASSIGN(const InodeId file,
                     transaction.create_inode(kRootInode, std::to_string(group * 100 + index), {}));
          TRY(transaction.write_file(file, 0, "x"));
        }
        return {};
      });
    }
    remove_volume(std::exchange(volume_, original));
  }

  static void remove_volume(const VolumePtr& volume) {
    ASSERT_OK(volume->mutate_and_wait([&](Transaction& transaction) -> Result<> {
      transaction.remove_volume(*volume);
      return {};
    }));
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
      if (random_() % 4 == 0) create_and_remove_volume();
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
    for (const VolumePtr& volume : partition_->list_volumes()) {
      if (volume == volume_) continue;
      if (volume->get_info().usage.file_count > 0) expect_healthy(*volume);
      remove_volume(volume);
    }
  }
  // A resumed purge has released each blob exactly once.
  remove_volume(volume_);
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_EQ(partition_->get_space_usage().live_bytes, 0);
  EXPECT_LT(partition_->get_space_usage().segment_bytes, 2 * kMiB);
}

}  // namespace
}  // namespace cellfs::volume
