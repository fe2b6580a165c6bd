#include "volume/check/copy_repair.h"

#include "unit/volume/volume_fixture.h"
#include "volume/change_set.h"

namespace cellfs::volume {
namespace {

using ::testing::IsEmpty;
using Files = std::map<std::string, std::string>;  // The readable ones, by path.

class CopyRepairTest : public VolumeFixture {
 protected:
  // Long names split the directories into several nodes.
  std::string make_name() { return fmt::format("{:0180}", random_()); }

  void create_tree() {
    for (int index = 0; index < 400; ++index) {
      const InodeId parent = directories_[random_() % directories_.size() / 2];
      const std::string name = make_name();
      if (index % 32 == 0) {
        directories_.push_back(create_directory(name, parent));
        continue;
      }
      const InodeId file = create_file(name, make_random_data(10), parent);
      write_file(file, random_() % kMiB, "data");
      files_.push_back({file, parent, name});
    }
  }

  void save_copy() {
    const SnapshotId snapshot = create_snapshot("copy");
    records_ = read_difference(*volume_, {}, snapshot);
    copy_.set_volume_version(volume_->get_info().usage.version);
    *copy_.add_snapshots() = *find_snapshot(*volume_->get_info().metadata, snapshot);
  }

  void change_files() {
    for (const File& file : files_) {
      const uint64_t choice = random_() % 8;
      if (choice == 0) write_file(file.inode, 0, make_random_data(10));
      if (choice != 1) continue;
      mutate([&](Transaction& transaction) {
        return transaction.remove_entry(file.directory, file.name, /*is_directory=*/false);
      });
      if (random_() % 2 == 0) create_file(file.name, "replacement", file.directory);
    }
  }

  // Like a damaged table, it leaves no change keys.
  void lose_nodes(const std::function<bool(NodeKey)>& is_lost, bool has_intact_change_keys) {
    auto nodes = get_value(NodeDifferences::open(*volume_, {}, create_snapshot("before")));
    std::vector<NodeKey> keys;
    while (const auto node = get_value(nodes.read_next())) {
      if (is_lost(node->key)) keys.push_back(node->key);
    }
    mutate([&](Transaction& transaction) -> Result<> {
      ChangeSet& changes = transaction.get_change_set();
      changes.edit_metadata().set_has_lost_metadata(true);
      changes.edit_metadata().set_has_intact_change_keys(has_intact_change_keys);
      for (const NodeKey key : keys) TRY(changes.replace_live_version(key, nullptr));
      return {};
    });
  }

  void lose_random_nodes(bool has_intact_change_keys) {
    lose_nodes([this](NodeKey) { return random_() % 8 == 0; }, has_intact_change_keys);
  }

  void repair_from_copy(bool is_prefix) {
    CopyRepair repair(*volume_, {});
    ASSERT_OK(repair.find_losses(copy_, is_prefix));
    for (pb::StreamRecord record : records_) ASSERT_OK(repair.add_record(record));
    ASSERT_OK(repair.finish_stream());
    ASSERT_OK(repair_structure(*volume_, {}, get_value(repair.restore_names())));
    EXPECT_THAT(get_value(check_volume(*volume_, false)).structure_problems(), IsEmpty());
  }

  // The contents are abbreviated to their hash.
  Files read_files(InodeId directory = kRootInode, const std::string& path = "") {
    Files files;
    for (const Entry& entry : list_whole_directory(get_reader(), directory)) {
      if (entry.type == pb::FILE_TYPE_DIRECTORY) {
        if (entry.name != "lost+found")
          files.merge(read_files(entry.inode, path + entry.name + "/"));
      } else if (const auto data = read_whole_file(get_reader(), entry.inode);
                 data && !data->empty()) {
        files[path + entry.name] = std::to_string(std::hash<std::string>()(*data));
      }
    }
    return files;
  }

  struct File {
    InodeId inode;
    InodeId directory;
    std::string name;
  };

  std::vector<InodeId> directories_{kRootInode};
  std::vector<File> files_;
  pb::StoredCopyInfo copy_;
  Records records_;
};

TEST_F(CopyRepairTest, CurrentCopySuppliesEverything) {
  create_tree();
  save_copy();
  const Files expected = read_files();
  lose_random_nodes(/*has_intact_change_keys=*/false);
  repair_from_copy(/*is_prefix=*/true);
  EXPECT_TRUE(read_files() == expected);
  EXPECT_EQ(resolve_path("lost+found"), InodeId{});
}

class OlderCopyTest : public CopyRepairTest,
                      public ::testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(OlderCopyTest, SuppliesOnlyWhatHasNotChanged) {
  const auto [is_prefix, has_intact_change_keys] = GetParam();
  create_tree();
  save_copy();
  const Files copied = read_files();
  change_files();
  const Files expected = read_files();
  lose_random_nodes(has_intact_change_keys);
  repair_from_copy(is_prefix);
  const Files files = read_files();
  EXPECT_TRUE(std::ranges::includes(expected, files));
  if (!has_intact_change_keys) return;
  // A directory with a changed entry may go to /lost+found, but those of the root keep their names.
  for (const auto& [path, contents] : copied) {
    if (!path.contains('/') && expected.contains(path) && expected.at(path) == contents)
      EXPECT_TRUE(files.contains(path)) << path;
  }
}

INSTANTIATE_TEST_SUITE_P(All, OlderCopyTest,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool()));

TEST_F(CopyRepairTest, InterruptedFileNeverReadsAsAHole) {
  const InodeId file = create_file("file");
  for (uint64_t index = 0; index < 5; ++index)
    write_file(file, index * kMiB, make_random_data(kMiB));
  save_copy();
  lose_nodes([&](NodeKey key) { return key.inode == file; }, /*has_intact_change_keys=*/true);
  {
    CopyRepair repair(*volume_, {});
    ASSERT_OK(repair.find_losses(copy_, /*is_prefix=*/true));
    records_.pop_back();
    for (pb::StreamRecord& record : records_) ASSERT_OK(repair.add_record(record));
  }
  ASSERT_EQ(resolve_path("file"), file);
  reopen_partition();
  ASSERT_OK(repair_structure(*volume_));
  EXPECT_EQ(resolve_path("file"), InodeId{});
}

}  // namespace
}  // namespace cellfs::volume
