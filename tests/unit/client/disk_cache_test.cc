#include "client/disk_cache.h"

#include "client/cached_contents.h"
#include "support/testing.h"

namespace cellfs::client {
namespace {

constexpr View kView{VolumeId{5}, pb::VIEW_KIND_RELEASE, 3, 1};
constexpr uint64_t kCacheBytes = 2 * kMiB;

class DiskCacheTest : public testing::Test {
 protected:
  DiskCacheTest() {
    reopen_cache();
    file_.set_inode(2);
    file_.set_size(data_.size());
    cache_->store_data(kView, status_, 0, data_, nullptr);
    reopen_cache();
  }

  void reopen_cache(std::string_view cell = "cell", std::string_view token = "token") {
    cache_.reset();
    cache_ = get_value(open_disk_cache(loop_, directory_.get_path(), kCacheBytes, cell));
    cache_->set_login(1, token);
  }

  std::string load_file(View view = kView) {
    return run_to_completion(loop_, cache_->load_data(view, file_, 0, kMaxIoBytes));
  }

  std::vector<Path> list_files(std::string_view extension) const {
    std::vector<Path> paths;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_.get_path())) {
      if (entry.path().extension() == extension) paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return paths;
  }

  void overwrite_byte(std::string_view extension, uint64_t offset, char value) {
    const File file = get_value(File::open(list_files(extension).at(0), O_WRONLY));
    ASSERT_OK(file.write_at(offset, {&value, 1}));
  }

  TemporaryDirectory directory_;
  EventLoop loop_;
  std::shared_ptr<DiskCache> cache_;
  const std::string data_ = std::string(kBlockBytes, 'a') + std::string(kBlockBytes, 'b') + "tail";
  pb::FileStatus status_;
  pb::Attributes& file_ = *status_.mutable_attributes();
};

TEST_F(DiskCacheTest, KeepsTheLatestMetadataOnlyForItsLogin) {
  const auto load_metadata = [&](View view, const char* name) {
    return run_to_completion(loop_, cache_->load_metadata(view, name, {}));
  };
  cache_->store_metadata(kView, "name", "first secret");
  cache_->store_metadata(kView, "name", "second secret");
  cache_->store_metadata(kView, "too large", std::string(kBlockBytes, 'x'));
  reopen_cache();
  EXPECT_EQ(load_metadata(kView, "name"), "second secret");
  EXPECT_EQ(load_metadata(kView, "too large"), std::nullopt);
  EXPECT_EQ(load_metadata({kView.volume, kView.kind, kView.number, 2}, "name"), std::nullopt);
  EXPECT_FALSE(get_value(read_file(list_files(".data").back())).contains("secret"));
  reopen_cache("cell", "another token");
  EXPECT_FALSE(cache_->has_metadata(kView, "name"));
  reopen_cache();
  std::filesystem::resize_file(list_files(".data").back(), 60);
  EXPECT_EQ(load_metadata(kView, "name"), std::nullopt);
}

TEST_F(DiskCacheTest, ServesOnlyTheSameCellIncarnationAndVersionAfterARestart) {
  EXPECT_TRUE(load_file() == data_);
  EXPECT_EQ(load_file({kView.volume, kView.kind, kView.number, 2}), "");
  reopen_cache("another cell");
  EXPECT_EQ(load_file(), "");
  reopen_cache();
  file_.set_data_version(1);
  EXPECT_EQ(load_file(), "");
}

TEST_F(DiskCacheTest, DamagedBlockIsAMissAndCanBeStoredAgain) {
  overwrite_byte(".data", kBlockBytes + 100, 'x');
  EXPECT_TRUE(load_file() == data_.substr(0, kBlockBytes));
  cache_->store_data(kView, status_, 0, data_, nullptr);
  reopen_cache();
  EXPECT_TRUE(load_file() == data_);
}

TEST_F(DiskCacheTest, DamagedIndexNeverGivesWrongData) {
  const std::string index = get_value(read_file(list_files(".keys").at(0)));
  for (size_t offset = 0; offset < index.size(); ++offset) {
    overwrite_byte(".keys", offset, static_cast<char>(index[offset] ^ 1));
    reopen_cache();
    const std::string data = load_file();
    EXPECT_TRUE(data.size() < data_.size() && data_.starts_with(data)) << offset;
    overwrite_byte(".keys", offset, index[offset]);
  }
}

TEST_F(DiskCacheTest, EvictsTheOldestDataToStayWithinItsSize) {
  for (uint64_t inode = 3; inode < 100; ++inode) {
    file_.set_inode(inode);
    cache_->store_data(kView, status_, 0, data_, nullptr);
  }
  reopen_cache();
  uint64_t total_bytes = 0;
  for (const Path& path : list_files(".data")) total_bytes += std::filesystem::file_size(path);
  EXPECT_LE(total_bytes, kCacheBytes);
  EXPECT_TRUE(load_file() == data_);
  file_.set_inode(2);
  EXPECT_EQ(load_file(), "");
}

TEST_F(DiskCacheTest, PrivateBlocksNeedTheTokenOrARenewalOfIt) {
  EXPECT_FALSE(get_value(read_file(list_files(".data").at(0))).contains("aaaaaaaa"));
  cache_->set_login(1, "renewed token");
  EXPECT_TRUE(load_file() == data_);
  cache_->set_login(2, "token of another user");
  EXPECT_EQ(load_file(), "");
  for (const char* token : {"", "token of the next login"}) {
    reopen_cache("cell", token);
    EXPECT_EQ(load_file(), "") << token;
  }
  reopen_cache("cell", "renewed token");
  EXPECT_TRUE(load_file() == data_);
}

TEST_F(DiskCacheTest, OnlyPublicBlocksAreReadableAfterALogout) {
  cache_->set_login(0, "");
  for (const bool is_public : {false, true}) {
    status_.set_is_public(is_public);
    file_.set_inode(3);
    cache_->store_data(kView, status_, 0, data_, nullptr);
    reopen_cache("cell", "");
    EXPECT_TRUE(load_file() == (is_public ? data_ : ""));
  }
}

class LegacyDiskCacheTest : public DiskCacheTest {
 protected:
  // Public blocks have the keys and checksums of 0.4.1, so only their index needs rewriting.
  LegacyDiskCacheTest() {
    cache_.reset();
    std::filesystem::remove_all(list_files(".data").at(0).parent_path());
    reopen_cache();
    status_.set_is_public(true);
    cache_->store_data(kView, status_, 0, data_, nullptr);
    cache_.reset();
    data_path_ = list_files(".data").at(0);
    plaintext_ = get_value(read_file(data_path_));
    const Path keys_path = list_files(".keys").at(0);
    const std::string keys = get_value(read_file(keys_path));
    for (size_t index = 0; index < 2; ++index) {  // The tail is in the next segment.
      const size_t block_end = (index + 1) * (kBlockBytes + 8);
      index_ += keys.substr(16 * index, 8) + plaintext_.substr(block_end - 8, 8) +
                keys.substr(16 * index + 8, 8);
    }
    std::filesystem::remove(keys_path);
    write_legacy_segment();
  }

  void write_legacy_segment() {
    ASSERT_OK(write_file_atomically(data_path_, plaintext_));
    ASSERT_OK(write_file_atomically(Path(data_path_).replace_extension(".index"), index_));
  }

  void expect_only_encrypted_data() {
    EXPECT_TRUE(load_file() == data_);
    reopen_cache();
    EXPECT_TRUE(load_file() == data_);
    EXPECT_TRUE(list_files(".index").empty());
    for (const Path& path : list_files(".data"))
      EXPECT_FALSE(get_value(read_file(path)).contains("aaaaaaaa"));
    reopen_cache("cell", "");
    EXPECT_EQ(load_file(), "");
  }

  Path data_path_;
  std::string plaintext_;
  std::string index_;
};

TEST_F(LegacyDiskCacheTest, EncryptsItsSegmentsAtTheFirstLogin) {
  reopen_cache("cell", "");
  reopen_cache("cell", "");
  cache_->set_login(1, "token");
  expect_only_encrypted_data();
}

TEST_F(LegacyDiskCacheTest, RepeatsAConversionThatACrashHasInterrupted) {
  for (const bool has_new_index : {false, true}) {
    reopen_cache();
    cache_.reset();
    if (!has_new_index) std::filesystem::remove(list_files(".keys").back());
    write_legacy_segment();
  }
  reopen_cache();
  expect_only_encrypted_data();
}

TEST_F(LegacyDiskCacheTest, DamagedBlockIsAMissAfterTheConversion) {
  overwrite_byte(".data", kBlockBytes + 100, 'x');
  reopen_cache();
  EXPECT_TRUE(load_file() == data_.substr(0, kBlockBytes));
}

TEST_F(DiskCacheTest, MinimumReleaseSurvivesARestartAndNeverFalls) {
  cache_->get_records().raise_minimum_release(kView);
  cache_->get_records().raise_minimum_release({kView.volume, kView.kind, 2, 1});
  reopen_cache();
  EXPECT_EQ(cache_->get_records().get_minimum_release(kView), 3U);
  EXPECT_EQ(cache_->get_records().get_minimum_release({kView.volume, kView.kind, 0, 2}), 0U);
  EXPECT_FALSE(cache_->get_records().has_gap(kView.volume));
}

TEST_F(DiskCacheTest, FailedRecordStaysInMemoryAndLeavesAGap) {
  const Path format_directory = directory_.get_path() / "cellfs-cache-v1";
  std::filesystem::rename(format_directory, directory_.get_path() / "failed");
  ASSERT_TRUE(write_file_atomically(format_directory, "not a directory"));
  cache_->get_records().raise_minimum_release(kView);
  EXPECT_EQ(cache_->get_records().get_minimum_release(kView), 3U);
  cache_.reset();
  std::filesystem::remove(format_directory);
  std::filesystem::rename(directory_.get_path() / "failed", format_directory);

  reopen_cache();
  EXPECT_TRUE(cache_->get_records().has_gap(kView.volume));
  cache_->get_records().close_gap(kView.volume);
  reopen_cache();
  EXPECT_FALSE(cache_->get_records().has_gap(kView.volume));
  EXPECT_TRUE(cache_->get_records().has_gap(VolumeId{6}));
}

TEST_F(DiskCacheTest, RefusesASecondUser) {
  EXPECT_EQ(get_error_code(open_disk_cache(loop_, directory_.get_path(), kCacheBytes, "cell")),
            ErrorCode::kLocked);
}

}  // namespace
}  // namespace cellfs::client
