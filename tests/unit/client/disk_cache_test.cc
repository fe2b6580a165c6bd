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
    cache_->store_data(kView, file_, 0, data_, nullptr);
    reopen_cache();
  }

  void reopen_cache(std::string_view cell = "cell") {
    cache_.reset();
    cache_ = get_value(open_disk_cache(loop_, directory_.get_path(), kCacheBytes, cell));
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
  pb::Attributes file_;
};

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
  overwrite_byte(".data", kBlockBytes + 5, 'x');
  EXPECT_TRUE(load_file() == data_.substr(0, kBlockBytes));
  cache_->store_data(kView, file_, 0, data_, nullptr);
  reopen_cache();
  EXPECT_TRUE(load_file() == data_);
}

TEST_F(DiskCacheTest, DamagedIndexNeverGivesWrongData) {
  const std::string index = get_value(read_file(list_files(".index").at(0)));
  for (size_t offset = 0; offset < index.size(); ++offset) {
    overwrite_byte(".index", offset, static_cast<char>(index[offset] ^ 1));
    reopen_cache();
    const std::string data = load_file();
    EXPECT_TRUE(data.size() < data_.size() && data_.starts_with(data)) << offset;
    overwrite_byte(".index", offset, index[offset]);
  }
}

TEST_F(DiskCacheTest, EvictsTheOldestDataToStayWithinItsSize) {
  for (uint64_t inode = 3; inode < 100; ++inode) {
    file_.set_inode(inode);
    cache_->store_data(kView, file_, 0, data_, nullptr);
  }
  reopen_cache();
  uint64_t total_bytes = 0;
  for (const Path& path : list_files(".data")) total_bytes += std::filesystem::file_size(path);
  EXPECT_LE(total_bytes, kCacheBytes);
  EXPECT_TRUE(load_file() == data_);
  file_.set_inode(2);
  EXPECT_EQ(load_file(), "");
}

TEST_F(DiskCacheTest, MinimumReleaseSurvivesARestartAndNeverFalls) {
  ASSERT_TRUE(run_to_completion(loop_, cache_->save_minimum_release(kView)));
  ASSERT_TRUE(
      run_to_completion(loop_, cache_->save_minimum_release({kView.volume, kView.kind, 2, 1})));
  reopen_cache();
  EXPECT_EQ(cache_->get_minimum_release(kView), 3U);
  EXPECT_EQ(cache_->get_minimum_release({kView.volume, kView.kind, 0, 2}), 0U);
}

TEST_F(DiskCacheTest, ReportsAMinimumReleaseThatItCannotSave) {
  const Path format_directory = directory_.get_path() / "cellfs-cache-v1";
  std::filesystem::remove_all(format_directory);
  ASSERT_TRUE(write_file_atomically(format_directory, "not a directory"));
  EXPECT_FALSE(run_to_completion(loop_, cache_->save_minimum_release(kView)));
  EXPECT_EQ(cache_->get_minimum_release(kView), 0U);
}

TEST_F(DiskCacheTest, RefusesASecondUser) {
  EXPECT_EQ(get_error_code(open_disk_cache(loop_, directory_.get_path(), kCacheBytes, "cell")),
            ErrorCode::kLocked);
}

}  // namespace
}  // namespace cellfs::client
