// What the limits of a volume count.
#include "unit/volume/volume_fixture.h"
#include "volume/extent.h"

namespace cellfs::volume {
namespace {

using LimitsTest = VolumeFixture;

TEST_F(LimitsTest, HolesBetweenManyRecordsAreFree) {
  const InodeId file = create_file("file");
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < 64; ++index) write_file(file, index * 2 * kKiB, "record");
  }
  EXPECT_EQ(volume_->get_info().usage.used_bytes, 64 * 6);
}

TEST_F(LimitsTest, SmallHolesAreFilledToBoundTheExtents) {
  const InodeId file = create_file("file");
  for (int index = 0; index < 200; ++index) write_file(file, index * 2, "x");
  EXPECT_LE(get_extents(get_value(get_reader().get_inode(file)).get()).size(), 17);
}

TEST_F(LimitsTest, ReservedAttributesLeaveTheUsersLimitsAlone) {
  const InodeId file = create_file("file");
  EXPECT_OK(volume_->mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(transaction.set_extended_attribute(file, "cellfs.links", std::string(500 * kKiB, 'x')));
    for (int index = 0; index < kMaxExtendedAttributeCount; ++index)
      TRY(transaction.set_extended_attribute(file, fmt::format("user.{}", index), "value"));
    return {};
  }));
}

TEST_F(LimitsTest, RenameMovesNoDirectoryBelowTheMaximumDepth) {
  create_directory("inner", create_directory("moved"));
  std::vector<InodeId> chain{kRootInode};
  mutate([&](Transaction& transaction) -> Result<> {
    while (chain.size() < kMaxDirectoryDepth) {
      TRY_ASSIGN(const InodeId directory,
                 transaction.create_inode(chain.back(), "d", {.type = pb::FILE_TYPE_DIRECTORY}));
      chain.push_back(directory);
    }
    return {};
  });
  const auto move_into = [&](InodeId directory) {
    return volume_->mutate_and_wait([&](Transaction& transaction) {
      return transaction.rename_entry({kRootInode, "moved", directory, "moved"});
    });
  };
  EXPECT_EQ(get_error_code(move_into(chain[kMaxDirectoryDepth - 1])), ErrorCode::kNameTooLong);
  EXPECT_OK(move_into(chain[kMaxDirectoryDepth - 2]));
}

}  // namespace
}  // namespace cellfs::volume
