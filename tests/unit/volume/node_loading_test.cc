#include <thread>
#include <vector>

#include "unit/volume/volume_fixture.h"

namespace cellfs::volume {
namespace {

using NodeLoadingTest = VolumeFixture;

TEST_F(NodeLoadingTest, AMissLoadsTheLiveVersionsOfAdjacentInodes) {
  const InodeId first = create_file("first");
  const InodeId second = create_file("second", "old");
  create_snapshot("before");
  write_file(second, 0, "newer");
  reopen_partition();
  const Reader reader = volume_->get_reader(ReadMode::kMemoryOnly);
  ASSERT_EQ(get_error_code(reader.get_inode(second)), ErrorCode::kWouldBlock);
  ASSERT_OK(get_reader().get_inode(first));
  EXPECT_EQ(get_value(reader.get_inode(second))->attributes().size(), 5);
}

TEST_F(NodeLoadingTest, AdjacentInodesNeverReplaceAConcurrentWrite) {
  std::vector<InodeId> files(256);
  for (size_t index = 0; index < files.size(); ++index)
    files[index] = create_file(std::to_string(index));
  reopen_partition();
  for (size_t index = 0; index < files.size(); index += 32) {
    {
      const std::jthread reader([&] { EXPECT_OK(get_reader().get_inode(files[index])); });
      write_file(files[index + 20], 0, "data");
    }
    EXPECT_EQ(get_value(read_whole_file(get_reader(), files[index + 20])), "data");
  }
}

}  // namespace
}  // namespace cellfs::volume
