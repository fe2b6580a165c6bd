#include "store/segment_set.h"

#include "support/testing.h"

namespace cellfs::store {
namespace {

TEST(SegmentSetTest, CreatesSegmentWhereDirectIoIsUnsupported) {
  const TemporaryDirectory directory;
  const SegmentSet segments(directory.get_path());
  // /dev/null refuses O_DIRECT with EINVAL, as tmpfs does before Linux 6.6.
  std::filesystem::create_symlink("/dev/null", segments.get_path(2));
  ASSERT_FALSE(File::open(segments.get_path(2), O_WRONLY | O_DIRECT));
  EXPECT_OK(segments.create_file(2));
}

}  // namespace
}  // namespace cellfs::store
