#include <future>

#include "unit/volume/volume_fixture.h"

namespace cellfs::volume {
namespace {

using ::testing::ElementsAre;

// Each ACL of these tests has one entry, whose principal identifies it.
pb::Acl make_acl(int principal) {
  pb::Acl acl;
  pb::AclEntry& entry = *acl.add_entries();
  entry.set_principal(principal);
  entry.set_rights(auth::kAllRights);
  return acl;
}

std::vector<int> list_principals(const AclPath& path) {
  std::vector<int> principals;
  for (const DirectoryAccess& access : path)
    principals.push_back(std::to_underlying(access.acl.at(0).principal));
  return principals;
}

class AclPathTest : public VolumeFixture {
 protected:
  AclPathTest() {
    set_acl(kRootInode, 1);
    parent_ = create_directory("parent");
    child_ = create_directory("child", parent_);
  }

  void set_acl(InodeId directory, int principal) {
    mutate([&](Transaction& transaction) {
      return transaction.set_acl(directory, make_acl(principal));
    });
  }

  // Only readers that do not block use the cache.
  std::vector<int> read_child_path(SnapshotId snapshot = kLiveView) const {
    get_value(get_reader(snapshot).get_acl_path(child_));  // Loads the nodes.
    return list_principals(
        get_value(volume_->get_reader(ReadMode::kMemoryOnly, snapshot).get_acl_path(child_)));
  }

  InodeId parent_{};
  InodeId child_{};
};

TEST_F(AclPathTest, ShowsAnAncestorsNewAclExceptInSnapshots) {
  const SnapshotId snapshot = create_snapshot("before");
  EXPECT_THAT(read_child_path(), ElementsAre(1));
  set_acl(parent_, 2);
  EXPECT_THAT(read_child_path(), ElementsAre(1, 2, 1));
  EXPECT_THAT(read_child_path(snapshot), ElementsAre(1));
}

TEST_F(AclPathTest, FollowsAnAncestorThatMoves) {
  const InodeId target = create_directory("target");
  set_acl(target, 3);
  EXPECT_THAT(read_child_path(), ElementsAre(1));
  mutate([&](Transaction& transaction) {
    return transaction.rename_entry({kRootInode, "parent", target, "parent"});
  });
  EXPECT_THAT(read_child_path(), ElementsAre(1, 3, 1));
}

TEST_F(AclPathTest, RemovedDirectoryIsStale) {
  EXPECT_THAT(read_child_path(), ElementsAre(1));
  mutate([&](Transaction& transaction) {
    return transaction.remove_entry(parent_, "child", /*is_directory=*/true,
                                    /*keeps_orphan=*/false);
  });
  EXPECT_EQ(get_error_code(volume_->get_reader(ReadMode::kMemoryOnly).get_acl_path(child_)),
            ErrorCode::kStale);
}

TEST_F(AclPathTest, TransactionsSeeChangesThatAreNotDurable) {
  std::vector<std::vector<int>> paths;
  const auto record_path = [&](Transaction& transaction) -> Result<std::string> {
    TRY_ASSIGN(const AclPath path, transaction.get_acl_path(child_));
    paths.push_back(list_principals(path));
    return {};
  };
  const auto change_acl = [&](Transaction& transaction) -> Result<std::string> {
    TRY(record_path(transaction));
    TRY(transaction.set_acl(parent_, make_acl(2)));
    return record_path(transaction);
  };
  std::promise<void> completion;
  const std::future<void> is_complete = completion.get_future();
  // A completion runs on the log's thread, so nothing becomes durable until it returns.
  volume_->mutate(
      {.body = [](Transaction& transaction) -> Result<std::string> {
         TRY(transaction.create_inode(kRootInode, "file", {}));
         return {};
       },
       .on_done =
           [&](const Result<Commit>&) {
             volume_->mutate({.body = change_acl, .on_done = [](const Result<Commit>&) {}});
             volume_->mutate(
                 {.body = record_path,
                  .on_done = [completion = std::move(completion)](const Result<Commit>&) mutable {
                    completion.set_value();
                  }});
           }});
  is_complete.wait();
  EXPECT_THAT(paths, ElementsAre(ElementsAre(1), ElementsAre(1, 2, 1), ElementsAre(1, 2, 1)));
}

}  // namespace
}  // namespace cellfs::volume
