#include "fileserver/calls/removed_directories.h"

#include "support/testing.h"
#include "volume/partition.h"

namespace cellfs::fileserver {
namespace {

using volume::Transaction;

Result<> remove_directory(Transaction& transaction, InodeId parent, std::string_view name) {
  TRY_ASSIGN(const volume::LookupResult result, transaction.lookup(parent, name));
  TRY(record_removed_directory(transaction, *result.child));
  return transaction.remove_entry(parent, name, /*is_directory=*/true);
}

TEST(RemovedDirectoriesTest, RecordsAreUsedOnlyAboveAnOrphan) {
  const TemporaryDirectory directory;
  const auto partition =
      get_value(volume::Partition::open({.directory = directory.get_path() / "partition"}));
  const volume::VolumePtr volume = partition->create_volume({});
  InodeId empty_directory{};
  InodeId orphan{};
  EXPECT_OK(volume->mutate_and_wait([&](Transaction& transaction) -> Result<> {
    const volume::NewInode new_directory{.type = pb::FILE_TYPE_DIRECTORY};
    TRY(transaction.create_root(new_directory, {}));
    TRY_ASSIGN(const InodeId outer, transaction.create_inode(kRootInode, "outer", new_directory));
    TRY_ASSIGN(const InodeId inner, transaction.create_inode(outer, "inner", new_directory));
    TRY_ASSIGN(empty_directory, transaction.create_inode(outer, "empty", new_directory));
    TRY_ASSIGN(orphan, transaction.create_inode(inner, "file", {}));
    TRY(transaction.remove_entry(inner, "file", /*is_directory=*/false, /*keeps_orphan=*/true));
    TRY(remove_directory(transaction, outer, "inner"));
    TRY(remove_directory(transaction, outer, "empty"));
    return remove_directory(transaction, kRootInode, "outer");
  }));
  EXPECT_EQ(get_value(list_directory_records(*volume)).unused_directories,
            std::vector{empty_directory});
  EXPECT_EQ(get_value(list_directory_records(*volume)).used_count, 2);

  EXPECT_OK(volume->mutate_and_wait(
      [&](Transaction& transaction) { return transaction.delete_orphan(orphan); }));
  EXPECT_EQ(get_value(list_directory_records(*volume)).unused_directories.size(), 3);
}

}  // namespace
}  // namespace cellfs::fileserver
