#include "protocol/fixture.h"

namespace cellfs {
namespace {

using ReceiptTest = ProtocolTest;

// Leaves the disk as it was at `saved_disk`, and removes the runtime file that would expose that.
void roll_back_disk(const Path& runtime_directory, const Path& saved_disk, const Path& disk) {
  remove_all(disk);
  rename(saved_disk, disk);
  for (const auto& entry : std::filesystem::directory_iterator(runtime_directory)) {
    if (entry.path().filename().string().starts_with("position-")) remove(entry.path());
  }
}

TEST_F(ReceiptTest, OnlyAnAuthenticReceiptExposesARollback) {
  const Path runtime_directory =
      std::ranges::find(get_cell().get_nodes(), "file-0", &NodeConfig::name)->runtime_directory;
  const Path disk = runtime_directory.parent_path() / "data";
  const Path saved_disk = runtime_directory.parent_path() / "saved";
  // Otherwise the server would register its progress.
  ASSERT_OK(get_cell().kill_node("location-0"));
  ASSERT_OK(get_cell().kill_node("file-0"));
  copy(disk, saved_disk, std::filesystem::copy_options::recursive);
  ASSERT_OK(get_cell().start_node("file-0"));
  wait_until([&] { return !owner_.get_error<pb::GetAttributes>("inode: 1"); });
  const pb::Receipt receipt =
      owner_.call<pb::CreateFile>("directory: 1 name: 'lost' type: 1").header().receipt();

  ASSERT_OK(get_cell().kill_node("file-0"));
  roll_back_disk(runtime_directory, saved_disk, disk);
  ASSERT_OK(get_cell().start_all(60s));
  connect_clients("file-0");
  pb::Receipt altered = receipt;
  altered.set_position(receipt.position() + 1);
  owner_.call<pb::PresentReceipts>("receipts <{}>", altered.ShortDebugString());
  EXPECT_FALSE(owner_.call<pb::Lookup>("directory: 1 name: 'lost'").has_child());
  owner_.call<pb::PresentReceipts>("receipts <{}>", receipt.ShortDebugString());
  EXPECT_EQ(owner_.get_error<pb::Lookup>("directory: 1 name: 'lost'"), ErrorCode::kOffline);
}

}  // namespace
}  // namespace cellfs
