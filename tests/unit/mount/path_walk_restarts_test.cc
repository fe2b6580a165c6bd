#include "mount/path_walk_restarts.h"

#include <gtest/gtest.h>

namespace cellfs::mount {
namespace {

constexpr VolumeId kVolume{7};
constexpr TimePoint kNow{1h};
constexpr char kRemovedName[] = "v1";

// The root has the symlink `current` to the directory kRemovedName, which a switch removes.
class PathWalkRestartsTest : public ::testing::Test {
 protected:
  NodePointer add_node(uint64_t inode, mode_t type, std::string name) {
    const NodePointer node = nodes_.add_lookup({kVolume, pb::VIEW_KIND_RELEASE, InodeId{inode}});
    node->view = {kVolume, pb::VIEW_KIND_RELEASE};
    node->inode = InodeId{inode};
    node->attributes.st_mode = type;
    node->name = std::move(name);
    node->parent_inode_number =
        nodes_.get_inode_number({kVolume, pb::VIEW_KIND_RELEASE, InodeId{1}});
    return node;
  }

  void look_up_node(const Node& node, pid_t thread_id, TimePoint time = kNow) {
    restarts_.record_lookup(node, thread_id, restarts_.get_switch_count(), time);
  }

  void look_up_symlink(pid_t thread_id, TimePoint time = kNow) {
    look_up_node(*symlink_, thread_id, time);
  }

  void switch_release() { restarts_.record_switch({root_->view, root_->view, {}}, nodes_, kNow); }

  bool is_lookup_stale(pid_t thread_id) { return is_lookup_stale(thread_id, *root_); }

  bool is_lookup_stale(pid_t thread_id, const Node& directory) {
    const bool is_stale = restarts_.should_restart(directory, kRemovedName, thread_id, kNow);
    if (is_stale) restarts_.record_restart(thread_id, kNow);
    return is_stale;
  }

  NodeTable nodes_{"#root"};
  PathWalkRestarts restarts_{[](const Node& node) { return node.lookup_count > 0; }};
  NodePointer root_ = add_node(1, S_IFDIR, "");
  NodePointer symlink_ = add_node(2, S_IFLNK, "current");
  NodePointer directory_ = add_node(3, S_IFDIR, kRemovedName);
};

TEST_F(PathWalkRestartsTest, EveryThreadThatRevalidatesTheOldTargetRestarts) {
  for (const pid_t thread_id : {10, 11}) look_up_symlink(thread_id);
  switch_release();
  // The kernel ignores the result of a revalidation.
  for (const pid_t thread_id : {10, 11}) std::ignore = is_lookup_stale(thread_id);
  for (const pid_t thread_id : {10, 11}) EXPECT_TRUE(is_lookup_stale(thread_id));
}

TEST_F(PathWalkRestartsTest, RevalidationOfAnotherHardLinkLeavesTheRestart) {
  nodes_.forget_lookups(directory_->id, 1);
  const NodePointer file = add_node(4, S_IFREG, "alias");
  file->hard_link_names.emplace(file->parent_inode_number, kRemovedName);
  look_up_symlink(10);
  switch_release();
  std::ignore = is_lookup_stale(10);
  EXPECT_TRUE(is_lookup_stale(10));
}

TEST_F(PathWalkRestartsTest, RepeatedWalkOfADanglingSymlinkFindsTheNameMissing) {
  look_up_symlink(10);
  switch_release();
  ASSERT_TRUE(is_lookup_stale(10));
  look_up_symlink(10);
  EXPECT_FALSE(is_lookup_stale(10));
}

TEST_F(PathWalkRestartsTest, EarlierCallOnTheSymlinkCausesNoSecondRestart) {
  look_up_symlink(10, kNow - 2s);
  switch_release();
  ASSERT_FALSE(is_lookup_stale(11));
  ASSERT_TRUE(is_lookup_stale(10));
  EXPECT_FALSE(is_lookup_stale(10));
}

TEST_F(PathWalkRestartsTest, NameWithoutAKernelEntryCausesOneRestart) {
  look_up_symlink(10);
  switch_release();
  nodes_.forget_lookups(directory_->id, 1);
  ASSERT_TRUE(is_lookup_stale(10));
  EXPECT_FALSE(is_lookup_stale(10));
}

TEST_F(PathWalkRestartsTest, SwitchWithoutChangesKeepsTheEarlierOneRecent) {
  look_up_symlink(10);
  switch_release();
  restarts_.record_switch({root_->view, root_->view, std::vector<InodeId>()}, nodes_, kNow);
  EXPECT_TRUE(restarts_.has_recent_switch(*root_, kNow));
  std::ignore = is_lookup_stale(10);
  EXPECT_TRUE(is_lookup_stale(10));
}

TEST_F(PathWalkRestartsTest, RepeatedWalkDelaysTheNextSwitchUntilItEnds) {
  look_up_symlink(10);
  switch_release();
  ASSERT_TRUE(is_lookup_stale(10));
  look_up_symlink(10);
  EXPECT_TRUE(restarts_.has_repeated_walk(kVolume, kNow));
  EXPECT_FALSE(restarts_.has_repeated_walk(VolumeId{8}, kNow));
  EXPECT_FALSE(restarts_.has_repeated_walk(kVolume, kNow + 5s));
  EXPECT_FALSE(restarts_.finish_walk(*symlink_, 10, kNow));  // READLINK.
  EXPECT_TRUE(restarts_.has_repeated_walk(kVolume, kNow));
  EXPECT_FALSE(restarts_.finish_walk(*add_node(4, S_IFREG, "program"), 10, kNow));
  EXPECT_FALSE(restarts_.has_repeated_walk(kVolume, kNow));
}

// The symlink's target is software/versions/v1. Its node stays in the kernel after the switch.
class NestedTargetTest : public PathWalkRestartsTest {
 protected:
  NodePointer add_directory(uint64_t inode, Node& parent, const std::string& name) {
    const NodePointer node = add_node(inode, S_IFDIR, name);
    node->parent_inode_number = parent.inode_number;
    for (Node* directory : {&parent, node.get()}) {
      if (!directory->link) directory->link = std::make_unique<DirectoryLink>();
    }
    set_link(*node, &parent, name);
    return node;
  }

  // Thread 11 sends the first revalidation, so that of thread 10 is not recognizable as one.
  int count_stale_lookups(const Node& directory) {
    std::ignore = is_lookup_stale(11, directory);
    int stale_count = 0;
    while (stale_count < 3 && is_lookup_stale(10, directory)) ++stale_count;
    return stale_count;
  }

  NodePointer software_ = add_directory(4, *root_, "software");
  NodePointer versions_ = add_directory(5, *software_, "versions");
  NodePointer target_ = add_directory(6, *versions_, kRemovedName);
};

TEST_F(NestedTargetTest, RevalidationLeavesTheRestartAfterDirectoriesAroundTheSwitch) {
  look_up_symlink(10);
  look_up_node(*software_, 10);
  switch_release();
  look_up_node(*versions_, 10);
  EXPECT_EQ(count_stale_lookups(*versions_), 2);
}

TEST_F(NestedTargetTest, RevalidationLeavesTheRestartAfterACachedDirectory) {
  look_up_symlink(10);
  look_up_node(*software_, 10);
  switch_release();
  EXPECT_EQ(count_stale_lookups(*versions_), 2);
}

TEST_F(NestedTargetTest, RevalidationLeavesTheRestartAfterASecondSymlink) {
  look_up_symlink(10);
  switch_release();
  look_up_node(*add_node(7, S_IFLNK, "alias"), 10);
  look_up_node(*versions_, 10);
  EXPECT_EQ(count_stale_lookups(*versions_), 2);
}

TEST_F(NestedTargetTest, RepeatedWalkOfADanglingSymlinkFindsTheNameMissing) {
  look_up_symlink(10);
  switch_release();
  look_up_node(*versions_, 10);
  ASSERT_TRUE(is_lookup_stale(10, *versions_));
  look_up_symlink(10);
  look_up_node(*versions_, 10);
  EXPECT_EQ(count_stale_lookups(*versions_), 0);
}

TEST_F(NestedTargetTest, RepeatedWalkWithoutTheSymlinkFindsTheNameMissing) {
  look_up_symlink(10);
  switch_release();
  look_up_node(*versions_, 10);
  ASSERT_TRUE(is_lookup_stale(10, *versions_));
  look_up_node(*versions_, 10);
  EXPECT_EQ(count_stale_lookups(*versions_), 0);
}

TEST_F(NestedTargetTest, CallThatEndedAtTheTargetCausesNoSecondRestart) {
  look_up_symlink(10);
  look_up_node(*target_, 10);
  switch_release();
  EXPECT_EQ(count_stale_lookups(*versions_), 1);
}

TEST_F(NestedTargetTest, CallThatEndedAtAFileCausesNoSecondRestart) {
  look_up_symlink(10);
  look_up_node(*add_node(7, S_IFREG, "program"), 10);
  switch_release();
  look_up_node(*versions_, 10);
  EXPECT_EQ(count_stale_lookups(*versions_), 1);
}

TEST_F(NestedTargetTest, EarlierCallOnTheSymlinkCausesNoSecondRestart) {
  look_up_symlink(10, kNow - 2s);
  switch_release();
  look_up_node(*versions_, 10);
  EXPECT_EQ(count_stale_lookups(*versions_), 1);
}

}  // namespace
}  // namespace cellfs::mount
