#include "location/storage/data_directory.h"

#include <fstream>
#include <thread>

#include "support/proto_text.h"
#include "support/testing.h"

namespace cellfs::location {
namespace {

using raft::DiskState;

// Starts with a directory that holds two entries.
class DataDirectoryTest : public testing::Test {
 protected:
  DataDirectoryTest() {
    CHECK(open_directory().initialize({}));
    get_value(load());
    append_entry(2, "first");
    first_log_ = get_value(read_file(log_path_));
    append_entry(3, "second");
  }

  DataDirectory& open_directory() {
    return directory_.emplace(root_.get_path() / "data", root_.get_path() / "run");
  }

  Result<StoredState> load() { return open_directory().load(); }
  void lose_proof() const { std::filesystem::remove_all(root_.get_path() / "run"); }

  void append_entry(uint64_t index, const std::string& command) {
    const auto text =
        fmt::format("first_index: {} entries {{term: 2 command: '{}'}}", index, command);
    CHECK(directory_->write_log(parse_text<pb::LogWrite>(text), /*is_current=*/true));
  }

  static void replace_text(const Path& path, std::string_view old_text, std::string_view new_text) {
    std::string data = get_value(read_file(path));
    std::ofstream(path) << data.replace(data.find(old_text), old_text.size(), new_text);
  }

  TemporaryDirectory root_;
  Path log_path_ = root_.get_path() / "data/log";
  std::optional<DataDirectory> directory_;
  std::string first_log_;
};

TEST_F(DataDirectoryTest, IsCurrentOnlyWithItsProof) {
  EXPECT_EQ(get_value(load()).disk_state, DiskState::kCurrent);
  lose_proof();
  const StoredState state = get_value(load());
  EXPECT_EQ(state.disk_state, DiskState::kUnproven);
  EXPECT_EQ(state.log.entries_size(), 2);
}

TEST_F(DataDirectoryTest, ProofExposesARollbackAtEveryStart) {
  std::ofstream(log_path_) << first_log_;
  EXPECT_EQ(get_value(load()).disk_state, DiskState::kStale);
  EXPECT_EQ(get_value(load()).disk_state, DiskState::kStale);
}

TEST_F(DataDirectoryTest, ProofDoesNotCoverALogThatWasRestoredWithIt) {
  const std::string log = get_value(read_file(log_path_));
  std::this_thread::sleep_for(20ms);  // The resolution of a ctime.
  std::ofstream(log_path_) << log;
  EXPECT_EQ(get_value(load()).disk_state, DiskState::kUnproven);
}

TEST_F(DataDirectoryTest, ProofOfARefilledMountPointExposesTheOlderDisk) {
  const Path data_path = root_.get_path() / "data";
  std::filesystem::rename(data_path, root_.get_path() / "disk");
  lose_proof();
  get_value(load());
  append_entry(1, "refilled");
  std::filesystem::remove_all(data_path);
  std::filesystem::rename(root_.get_path() / "disk", data_path);
  EXPECT_EQ(get_value(load()).disk_state, DiskState::kStale);
}

TEST_F(DataDirectoryTest, LastWriteTornAtAnyByteIsDroppedAndOverwritten) {
  const std::string log = get_value(read_file(log_path_));
  for (size_t size = first_log_.size(); size < log.size(); ++size) {
    std::ofstream(log_path_) << log.substr(0, size) << std::string(size % 2 * 100, '\0');
    lose_proof();
    ASSERT_EQ(get_value(load()).log.entries_size(), 1);
    append_entry(3, "third");
    ASSERT_EQ(get_value(load()).log.entries(1).command(), "third");
  }
}

TEST_F(DataDirectoryTest, DamageBeforeTheLastWriteMakesItStaleAndKeepsTheFile) {
  replace_text(log_path_, "first", "fir5t");
  lose_proof();
  EXPECT_EQ(get_value(load()).disk_state, DiskState::kStale);
  EXPECT_TRUE(std::filesystem::exists(log_path_.string() + ".damaged"));
}

TEST_F(DataDirectoryTest, DamagedSnapshotMakesItStale) {
  replace_text(root_.get_path() / "data/snapshot", "admin", "adm1n");
  EXPECT_EQ(get_value(load()).disk_state, DiskState::kStale);
}

TEST_F(DataDirectoryTest, UnknownVersionAndSecondInitializationAreRefused) {
  replace_text(log_path_, "log 1", "log 2");
  EXPECT_EQ(get_error_code(load()), ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(get_error_code(open_directory().initialize({})), ErrorCode::kExists);
}

}  // namespace
}  // namespace cellfs::location
