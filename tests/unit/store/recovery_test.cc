// Interrupted checkpoints, and errors that must not stop a store or its process.
#include <dirent.h>
#include <dlfcn.h>
#include <sys/resource.h>

#include "store/checkpoint_file.h"
#include "unit/store/store_fixture.h"

namespace {

thread_local int entries_until_error = 0;

}  // namespace

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" dirent* readdir(DIR* directory) {
  static const auto original = reinterpret_cast<decltype(&readdir)>(dlsym(RTLD_NEXT, "readdir"));
  if (--entries_until_error != 0) return original(directory);
  errno = EIO;
  return nullptr;
}

namespace cellfs::store {
namespace {

using RecoveryTest = StoreFixture;

TEST_F(RecoveryTest, ErrorWhileListingSegmentsFailsOnlyThatOpen) {
  ASSERT_OK(put_value(1, "value"));
  store_.reset();
  entries_until_error = 4;  // After ".", ".." and the segment.
  EXPECT_EQ(get_error_code(Store::open(options_)), ErrorCode::kIo);
  open_store();
  EXPECT_EQ(read_contents().size(), 1);
}

TEST_F(RecoveryTest, ReplayThatEndsBeforeTheTablesKeepsTheirState) {
  const auto old_checkpoint = get_value(read_checkpoint_file(options_.directory)).value();
  ASSERT_OK(put_value(1, "old"));
  const BlobPointer first = put_blob(2, Stream::kLog, "data");
  const BlobPointer last = put_blob(3, Stream::kLog, "data");
  ASSERT_OK(put_value(1, "new"));
  ASSERT_OK(store_->write_checkpoint());
  const Contents expected = read_contents();
  const Path segment = store_->get_segment_path(first.segment);
  crash_store();
  ASSERT_OK(write_checkpoint_file(options_.directory, old_checkpoint));
  for (uint64_t block = first.offset / kBlockBytes; block <= last.offset / kBlockBytes; ++block)
    flip_bit(segment, block * kBlockBytes);
  open_store();
  EXPECT_EQ(read_contents(), expected);
  EXPECT_FALSE(store_->get_identity().is_rolled_back);
}

TEST_F(RecoveryTest, CheckpointsResumeAfterADescriptorShortage) {
  options_.checkpoint_interval = 0s;
  open_store();
  ASSERT_OK(put_value(1, "opens the segment"));
  rlimit original{};
  CHECK(getrlimit(RLIMIT_NOFILE, &original) == 0);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = original.rlim_max};
  CHECK(setrlimit(RLIMIT_NOFILE, &exhausted) == 0);
  const Result<> committed = put_value(2, "value");
  std::this_thread::sleep_for(1s);  // Several attempts at a checkpoint.
  CHECK(setrlimit(RLIMIT_NOFILE, &original) == 0);
  ASSERT_OK(committed);
  ASSERT_OK(store_->write_checkpoint());
  EXPECT_EQ(read_contents().size(), 2);
}

}  // namespace
}  // namespace cellfs::store
