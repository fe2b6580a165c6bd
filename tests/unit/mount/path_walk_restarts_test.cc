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
    node->parent_inode_number = compute_inode_number({kVolume, pb::VIEW_KIND_RELEASE, InodeId{1}});
    return node;
  }

  void look_up_symlink(pid_t thread_id, TimePoint time = kNow) {
    restarts_.record_lookup(*symlink_, thread_id, restarts_.get_switch_count(), time);
  }

  void switch_release() { restarts_.record_switch({root_->view, root_->view, {}}, nodes_, kNow); }

  bool is_lookup_stale(pid_t thread_id) {
    const bool is_stale = restarts_.should_restart(*root_, kRemovedName, thread_id, kNow);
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

}  // namespace
}  // namespace cellfs::mount
