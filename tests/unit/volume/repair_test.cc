#include "proto/file_records.pb.h"
#include "support/file_damage.h"
#include "unit/volume/volume_fixture.h"
#include "volume/change_set.h"
#include "volume/entry_tree.h"
#include "volume/node_differences.h"

namespace cellfs::volume {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class RepairTest : public VolumeFixture {
 protected:
  // Bypasses the rules of Transaction.
  void corrupt(const std::function<Result<>(ChangeSet&)>& change) {
    mutate([&](Transaction& transaction) {
      transaction.get_change_set().raise_version();
      return change(transaction.get_change_set());
    });
  }

  void erase_node(NodeKey key) {
    corrupt([&](ChangeSet& changes) { return changes.erase_node(key); });
  }

  void expect_repair_of(const std::string& problem) {
    EXPECT_THAT(get_value(check_volume(*volume_, false)).structure_problems(),
                Contains(HasSubstr(problem)));
    EXPECT_THAT(get_value(repair_structure(*volume_)), Contains(HasSubstr(problem)));
    EXPECT_THAT(get_value(check_volume(*volume_, false)).structure_problems(), IsEmpty());
    EXPECT_NE(find_snapshot(*volume_->get_info().metadata, "repair"), nullptr);
  }

  // Offers the bytes of `contents` for each damaged range.
  uint32_t replace_from(const std::string& contents) {
    google::protobuf::RepeatedPtrField<pb::ReplacementData> replacements;
    const pb::CheckResult result = get_value(check_volume(*volume_, true));
    for (const pb::DamagedRange& range : result.damaged_ranges()) {
      EXPECT_EQ(range.path(), "/directory/file");
      pb::ReplacementData& replacement = *replacements.Add();
      replacement.set_inode(range.inode());
      replacement.set_offset(range.offset());
      replacement.set_data(contents.substr(range.offset(), range.length()));
    }
    return get_value(replace_damaged_data(*volume_, replacements));
  }

  std::string data_ = make_random_data(700 * kKiB);
  InodeId subdirectory_ = create_directory("directory");
  InodeId file_ = create_file("file", data_, subdirectory_);
};

TEST_F(RepairTest, HealthyVolumeIsNotChanged) {
  const VolumeUsage usage = volume_->get_info().usage;
  EXPECT_THAT(get_value(repair_structure(*volume_)), IsEmpty());
  EXPECT_THAT(get_value(accept_data_loss(*volume_)), IsEmpty());
  EXPECT_EQ(get_value(check_volume(*volume_, true)).scrubbed_bytes(), data_.size());
  EXPECT_EQ(volume_->get_info().usage, usage);
  EXPECT_EQ(find_snapshot(*volume_->get_info().metadata, "repair"), nullptr);
}

TEST_F(RepairTest, LostRootPutsItsSubtreesInLostAndFound) {
  erase_node(NodeKey::for_inode(kRootInode));
  const TransactionHook expired = [](Transaction&) {
    return make_error(ErrorCode::kFenced, "expired");
  };
  EXPECT_EQ(get_error_code(repair_structure(*volume_, expired)), ErrorCode::kFenced);
  expect_repair_of("the root directory is missing");
  EXPECT_EQ(resolve_path("lost+found/inode-2/file"), file_);
}

TEST_F(RepairTest, CorrectsALinkCount) {
  corrupt([&](ChangeSet& changes) -> Result<> {
    TRY_ASSIGN(pb::Node* const node, changes.edit_node(NodeKey::for_inode(file_)));
    node->mutable_attributes()->set_link_count(5);
    return {};
  });
  expect_repair_of("/directory/file: the link count should be 1");
}

TEST_F(RepairTest, RemovesADanglingEntry) {
  erase_node(NodeKey::for_inode(create_file("small", "data")));
  EXPECT_EQ(get_error_code(get_reader().lookup(kRootInode, "small")), ErrorCode::kCorrupt);
  expect_repair_of("entry 'small' is dangling");
  EXPECT_EQ(resolve_path("small"), InodeId{});
}

TEST_F(RepairTest, BreaksADetachedCycle) {
  const InodeId inner = create_directory("inner", subdirectory_);
  corrupt([&](ChangeSet& changes) -> Result<> {
    TRY(erase_entry(changes, kRootInode, "directory"));
    return put_entry(changes, inner, {"loop", subdirectory_, pb::FILE_TYPE_DIRECTORY});
  });
  expect_repair_of("unreachable");
  EXPECT_EQ(resolve_path("lost+found/inode-2/inner"), inner);
}

TEST_F(RepairTest, FileWithSeveralNamesRefersToNoLostDirectory) {
  const InodeId lost = create_directory("lost");
  const InodeId intact = create_directory("intact");
  mutate([&](Transaction& transaction) -> Result<> {
    pb::LinkDirectories directories;
    for (const InodeId directory : {lost, intact}) {
      TRY(transaction.link_inode(file_, directory, "link"));
      (*directories.mutable_link_counts())[std::to_underlying(directory)] = 1;
    }
    return transaction.set_extended_attribute(file_, kLinksAttribute,
                                              directories.SerializeAsString());
  });
  for (const InodeId directory : {subdirectory_, lost}) erase_node(NodeKey::for_inode(directory));
  corrupt([](ChangeSet& changes) -> Result<> {
    changes.edit_metadata().set_has_lost_metadata(true);
    return {};
  });
  expect_repair_of("whose ACL applies");
  EXPECT_EQ(resolve_path("intact/link"), file_);
  const InodePtr file = get_value(get_reader().get_inode(file_));
  EXPECT_EQ(InodeId{file->attributes().parent()}, resolve_path("lost+found"));
  pb::LinkDirectories directories;
  ASSERT_TRUE(directories.ParseFromString(file->extended_attributes(0).value()));
  EXPECT_THAT(directories.link_counts(),
              ::testing::ElementsAre(::testing::Pair(std::to_underlying(intact), 1)));
}

TEST_F(RepairTest, LostPageNeverReadsAsAHole) {
  erase_node(NodeKey::for_page(file_, 1));
  EXPECT_EQ(get_error_code(read_whole_file(get_reader(), file_)), ErrorCode::kCorrupt);
  expect_repair_of("incomplete");
  EXPECT_EQ(get_error_code(read_whole_file(get_reader(), file_)), ErrorCode::kIo);
  EXPECT_FALSE(get_value(accept_data_loss(*volume_)).empty());
  data_.replace(kPageBytes, kPageBytes, kPageBytes, '\0');
  EXPECT_TRUE(get_value(read_whole_file(get_reader(), file_)) == data_);
  expect_healthy(*volume_);
}

TEST_F(RepairTest, ConvergesAfterRandomNodesAreLost) {
  for (int round = 0; round < 5; ++round) {
    mutate([&](Transaction& transaction) -> Result<> {
      std::vector<InodeId> directories{kRootInode};
      for (int index = 0; index < 400; ++index) {
        const auto type = index % 8 == 0 ? pb::FILE_TYPE_DIRECTORY : pb::FILE_TYPE_REGULAR;
        const InodeId parent = directories[random_() % directories.size()];
        TRY_ASSIGN(
            const InodeId inode,
            transaction.create_inode(parent, fmt::format("{:0200}", random_()), {.type = type}));
        if (type == pb::FILE_TYPE_DIRECTORY) {
          directories.push_back(inode);
        } else {
          TRY(transaction.write_file(inode, random_() % kMiB, "data"));
        }
      }
      return {};
    });
    auto nodes = get_value(NodeDifferences::open(*volume_, {}, create_snapshot("before")));
    while (const auto node = get_value(nodes.read_next())) {
      if (random_() % 16 == 0) erase_node(node->key);
    }
    expect_repair_of("unreachable");
  }
}

TEST_F(RepairTest, ReplacesDamagedDataOnlyByIdenticalData) {
  const SnapshotId snapshot = create_snapshot("before");
  const std::string original = data_;
  data_.replace(300'000, 3, "new");
  write_file(file_, 300'000, "new");
  const InodeId other = create_file("other", "intact");
  damage_stored_bytes(options_.directory, data_.substr(310'000, 32));
  EXPECT_EQ(get_error_code(read_whole_file(get_reader(), file_)), ErrorCode::kIo);
  EXPECT_EQ(get_value(read_whole_file(get_reader(), other)), "intact");

  EXPECT_EQ(replace_from(make_random_data(data_.size())), 0);
  EXPECT_EQ(replace_from(data_), 2);
  EXPECT_TRUE(get_value(read_whole_file(get_reader(), file_)) == data_);
  EXPECT_TRUE(get_value(read_whole_file(get_reader(snapshot), file_)) == original);
  expect_healthy(*volume_);
}

TEST_F(RepairTest, TruncatedSegmentIsRepairableAfterCleaning) {
  create_file("garbage", make_random_data(kMiB));
  remove_file("garbage");
  close_partition();
  std::filesystem::resize_file(find_files(options_.directory, ".bulk").front(), 300 * kKiB);
  open_partition();
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_EQ(replace_from(data_), 7);
  EXPECT_TRUE(get_value(read_whole_file(get_reader(), file_)) == data_);
}

TEST_F(RepairTest, CleanerKeepsASegmentWithADamagedFrameHeader) {
  create_file("garbage", make_random_data(kMiB));
  remove_file("garbage");
  flip_bit(find_files(options_.directory, ".bulk").front(), 3);
  ASSERT_OK(partition_->reclaim_space());
  expect_healthy(*volume_);
}

TEST_F(RepairTest, DamageToBothCopiesOfATableCostsOnlyItsVolume) {
  const SnapshotId base = create_snapshot("base");
  mutate([&](Transaction& transaction) -> Result<> {
    for (int index = 0; index < 10'000; ++index)
      TRY(transaction.create_inode(kRootInode, std::to_string(random_()), {}));
    return {};
  });
  create_volume(8);
  close_partition();
  for (const char* suffix : {".sst", ".sst.copy"}) {
    const Path table = std::ranges::max(find_files(options_.directory, suffix), {},
                                        [](const Path& path) { return file_size(path); });
    flip_bit(table, file_size(table) / 2);
  }
  open_partition();
  EXPECT_EQ(get_error_code(check_volume(*volume_, false)), ErrorCode::kCorrupt);
  expect_healthy(*find_volume(8));

  reopen_partition();
  expect_healthy(*find_volume(8));
  EXPECT_EQ(get_error_code(volume_->open_difference({}, base)), ErrorCode::kNeedsRepair);
  expect_repair_of("lost to a damaged table");
  EXPECT_GT(volume_->get_info().usage.file_count, 9'500);
  const SnapshotId next = create_snapshot("next");
  EXPECT_EQ(get_error_code(volume_->open_difference(base, next)), ErrorCode::kStale);
  EXPECT_OK(volume_->open_difference({}, next));
}

}  // namespace
}  // namespace cellfs::volume
