#include "proto/access.pb.h"
#include "protocol/fixture.h"

namespace cellfs {
namespace {

constexpr ErrorCode kDenied = ErrorCode::kAccessDenied;

class AccessTest : public ProtocolTest {
 protected:
  // `member` may write in /team and /public, and `outsider` may read /public.
  AccessTest() {
    set_rights("/", "system:authuser", "l");
    set_rights("/team", "member", "write");
    set_rights("/public", "member", "write");
    set_rights("/public", "outsider", "read");
  }

  static std::optional<ErrorCode> move_name(RawClient& client, std::string_view name,
                                            uint64_t source, uint64_t target) {
    return client.get_error<pb::RenameFile>(
        "source_directory: {0} source_name: '{1}' target_directory: {2} target_name: '{1}'", source,
        name, target);
  }

  const uint64_t private_ = owner_.create_directory(kRoot, "private");
  const uint64_t team_ = owner_.create_directory(kRoot, "team");
  const uint64_t public_ = owner_.create_directory(kRoot, "public");
};

void expect_no_mutation(RawClient& client, uint64_t directory, uint64_t file,
                        bool may_set_acl = false) {
  EXPECT_EQ(client.get_error<pb::CreateFile>("directory: {} name: 'new' type: 1", directory),
            kDenied);
  EXPECT_EQ(
      client.get_error<pb::CreateFile>("directory: {} name: 'file' type: 1 mode: 2", directory),
      kDenied);
  EXPECT_EQ(client.get_error<pb::RemoveFile>("directory: {} name: 'file'", directory), kDenied);
  EXPECT_EQ(
      client.get_error<pb::RenameFile>(
          "source_directory: {0} source_name: 'file' target_directory: {0} target_name: 'new'",
          directory),
      kDenied);
  EXPECT_EQ(client.get_error<pb::LinkFile>("inode: {} directory: {} name: 'new'", file, directory),
            kDenied);
  if (!may_set_acl) EXPECT_EQ(client.get_error<pb::SetAcl>("directory: {}", directory), kDenied);
  EXPECT_EQ(client.get_error<pb::WriteFile>("inode: {} data: 'x'", file), kDenied);
  EXPECT_EQ(client.get_error<pb::SetAttributes>("inode: {} changes <size: 0>", file), kDenied);
  EXPECT_EQ(client.get_error<pb::PunchHole>("inode: {} length: 1", file), kDenied);
  EXPECT_EQ(client.get_error<pb::SetExtendedAttribute>("inode: {} name: 'user.a' value: ''", file),
            kDenied);
  EXPECT_EQ(client.get_error<pb::SetLock>("inode: {} lock <mode: LOCK_MODE_EXCLUSIVE>", file),
            kDenied);
}

TEST_F(ProtocolTest, ANewVolumeRefusesEveryCallOfOtherUsers) {
  const uint64_t file = owner_.create_file(kRoot, "file");
  RawClient anonymous("", view_);
  for (RawClient* client : {&outsider_, &anonymous}) {
    client->is_mount = true;
    EXPECT_EQ(client->get_error<pb::GetAttributes>("inode: 1"), kDenied);
    EXPECT_EQ(client->get_error<pb::GetAttributes>("inode: 999"), kDenied);
    EXPECT_EQ(client->get_error<pb::GetAttributes>("inode: {}", file), kDenied);
    EXPECT_EQ(client->get_error<pb::Lookup>("directory: 1 name: 'missing'"), kDenied);
    EXPECT_EQ(client->get_error<pb::ListDirectory>("directory: 1"), kDenied);
    EXPECT_EQ(client->get_error<pb::GetAcl>("directory: 1"), kDenied);
    EXPECT_EQ(client->get_error<pb::GetExtendedAttributes>("inode: {}", file), kDenied);
    EXPECT_EQ(client->get_error<pb::SeekFile>("inode: {}", file), kDenied);
    EXPECT_EQ(client->get_error<pb::TestLock>("inode: {}", file), kDenied);
    EXPECT_EQ(client->get_error<pb::ListChanges>(""), kDenied);
    EXPECT_EQ(client->get_error<pb::RenewHolds>(""), kDenied);
    EXPECT_FALSE(client->can_read(file));
    EXPECT_FALSE(
        client->call<pb::GetManyAttributes>("inodes: {}", file).statuses(0).has_attributes());
    EXPECT_EQ(client->call<pb::GetVolumeInfo>("").file_count(), 0);
    expect_no_mutation(*client, kRoot, file);
  }
  // The refused calls left no callback that could delay the owner.
  EXPECT_TRUE(owner_.call<pb::SetAcl>("directory: 1 header <reply_when_durable: true>")
                  .header()
                  .is_acknowledged());
}

TEST_F(AccessTest, TheRightToReadAllowsOnlyReadsAndSharedLocks) {
  const uint64_t file = owner_.create_file(public_, "file");
  EXPECT_TRUE(outsider_.can_read(file));
  outsider_.call<pb::SetLock>("inode: {} lock <mode: LOCK_MODE_SHARED>", file);
  expect_no_mutation(outsider_, public_, file);
}

TEST_F(AccessTest, AnInodeNumberDoesNotBypassAnAncestor) {
  const uint64_t file = owner_.create_file(owner_.create_directory(public_, "inner"), "file");
  EXPECT_TRUE(outsider_.can_read(file));
  set_rights("/public", "outsider", "none");
  EXPECT_FALSE(outsider_.can_read(file));
}

TEST_F(AccessTest, APrivateModeExcludesEveryoneButTheFilesOwner) {
  const uint64_t file = member_.create_file(public_, "file", 0600);
  EXPECT_TRUE(member_.can_read(file));
  EXPECT_FALSE(owner_.can_read(file));
  EXPECT_FALSE(owner_.call<pb::Lookup>("directory: {} name: 'file' max_data_bytes: 99", public_)
                   .child()
                   .has_data());
  EXPECT_EQ(owner_.get_error<pb::SetAttributes>("inode: {} changes <mode: 0644>", file), kDenied);
  EXPECT_EQ(member_.get_error<pb::SetAttributes>("inode: {} changes <owner: 1>", file),
            ErrorCode::kNotPermitted);
}

TEST_F(AccessTest, ADropBoxShowsEachUserOnlyTheirOwnData) {
  set_rights("/private", "system:authuser", "li");
  const uint64_t file = member_.create_file(private_, "file");
  member_.call<pb::WriteFile>("inode: {} data: 'x'", file);
  EXPECT_TRUE(owner_.can_read(file));
  EXPECT_FALSE(outsider_.can_read(file));
}

TEST_F(AccessTest, APrivateDirectoryClosesItsTreeInCachesAndSnapshots) {
  const uint64_t directory = member_.create_directory(public_, "directory");
  const uint64_t inner = member_.create_directory(directory, "inner");
  const uint64_t file = member_.create_file(inner, "file");
  owner_elsewhere_.view = take_snapshot();
  outsider_.is_mount = true;
  ASSERT_TRUE(outsider_.can_read(file));
  EXPECT_EQ(owner_.get_error<pb::SetAttributes>("inode: {} changes <mode: 0700>", directory),
            ErrorCode::kNotPermitted);

  const auto chmod =
      member_.start_call<pb::SetAttributes>("inode: {} changes <mode: 0700>", directory);
  while (outsider_.wait_for_invalidation().inode() != 0) {
  }
  outsider_.confirm_invalidations();
  EXPECT_OK(chmod.wait_for_reply());
  outsider_.is_mount = false;
  for (RawClient* client : {&outsider_, &owner_, &owner_elsewhere_}) {
    EXPECT_FALSE(client->can_read(file));
    EXPECT_EQ(client->get_error<pb::ListDirectory>("directory: {}", directory), kDenied);
  }
  expect_no_mutation(outsider_, inner, file);
  expect_no_mutation(owner_, inner, file, /*may_set_acl=*/true);
  EXPECT_TRUE(member_.can_read(file));

  member_.call<pb::RemoveFile>("directory: {} name: 'file'", inner);
  member_.call<pb::RemoveFile>("directory: {} name: 'inner' is_directory: true", directory);
  member_.call<pb::RemoveFile>("directory: {} name: 'directory' is_directory: true", public_);
  EXPECT_FALSE(owner_elsewhere_.can_read(file));
}

TEST_F(AccessTest, TheRightToTraverseRevealsNothingByInodeNumber) {
  const uint64_t shared = owner_.create_directory(private_, "shared");
  const uint64_t closed = owner_.create_directory(private_, "closed");
  const uint64_t file = owner_.create_file(private_, "file");
  set_rights("/private", "outsider", "rwidt");
  set_rights("/private/shared", "outsider", "read");
  EXPECT_TRUE(outsider_.can_read(owner_.create_file(shared, "file")));
  for (const uint64_t inode : {closed, file})
    EXPECT_EQ(outsider_.get_error<pb::GetAttributes>("inode: {}", inode), kDenied);
  EXPECT_EQ(outsider_.get_error<pb::ListDirectory>("directory: {}", private_), kDenied);
  EXPECT_EQ(outsider_.get_error<pb::ListSubdirectories>("directory: {}", private_), kDenied);
  expect_no_mutation(outsider_, private_, file);

  outsider_.is_mount = true;
  for (const char* name : {"closed", "file", "missing"}) {
    const auto reply = outsider_.call<pb::Lookup>("directory: {} name: '{}'", private_, name);
    EXPECT_FALSE(reply.has_child() || reply.has_directory());
  }
  outsider_.call<pb::Lookup>("directory: {} name: 'shared'", private_);
  const auto creation =
      owner_.start_call<pb::CreateFile>("directory: {} name: 'secret' type: 1", private_);
  EXPECT_EQ(outsider_.wait_for_invalidation().names_size(), 0);
  outsider_.confirm_invalidations();
  EXPECT_OK(creation.wait_for_reply());
}

TEST_F(AccessTest, TheVolumesOwnerControlsAPrivateDirectoryWithoutSeeingIntoIt) {
  const uint64_t directory = member_.create_directory(public_, "directory");
  const uint64_t inner = member_.create_directory(directory, "inner");
  const uint64_t file = member_.create_file(inner, "file");
  member_.call<pb::SetAttributes>("inode: {} changes <mode: 0700>", directory);
  EXPECT_EQ(owner_.call<pb::ListSubdirectories>("directory: {}", directory).inodes(0), inner);
  EXPECT_EQ(owner_.get_error<pb::ListSubdirectories>("directory: {} cursor: 'inner'", directory),
            ErrorCode::kConflict);
  EXPECT_FALSE(owner_.call<pb::SetAcl>("directory: {}", inner).has_status());
  EXPECT_FALSE(owner_.can_read(file));

  const auto start_removal = [&](RawClient& client) {
    return client.start_call<pb::RemoveFile>(
        "directory: {} name: 'directory' is_directory: true removes_descendant: true", public_);
  };
  EXPECT_EQ(get_error_code(start_removal(member_).wait_for_reply()), kDenied);
  for (const bool has_descendant : {true, true, false}) {
    const auto reply = get_value(start_removal(owner_).wait_for_reply());
    EXPECT_EQ(reply.has_removed_descendant(), has_descendant);
    EXPECT_EQ(reply.has_child(), !has_descendant);
  }
}

TEST_F(AccessTest, APrivateSubmissionIsOpenToThoseWhoAdministerTheDropBox) {
  const uint64_t moved = member_.create_file(team_, "moved", 0600);
  const uint64_t unsubmitted = member_.create_file(team_, "unsubmitted", 0600);
  set_rights("/private", "member", "li");
  set_rights("/private", "outsider", "read");
  const uint64_t directory = member_.create_directory(private_, "directory");
  member_.call<pb::SetAttributes>("inode: {} changes <mode: 0700>", directory);
  EXPECT_EQ(move_name(member_, "moved", team_, private_), std::nullopt);
  for (const uint64_t file : {moved, member_.create_file(directory, "file", 0600)}) {
    EXPECT_TRUE(owner_.can_read(file));
    EXPECT_FALSE(outsider_.can_read(file));
  }
  set_rights("/team", "member", "li");
  EXPECT_FALSE(owner_.can_read(unsubmitted));
}

TEST_F(AccessTest, AnonymousClientsCannotReadTheirSubmissions) {
  set_rights("/", "system:anyuser", "li");
  RawClient anonymous("", view_);
  const uint64_t file = anonymous.create_file(kRoot, "file", 0600);
  anonymous.call<pb::WriteFile>("inode: {} data: 'x'", file);
  EXPECT_FALSE(anonymous.can_read(file));
  EXPECT_TRUE(owner_.can_read(file));
}

TEST_F(AccessTest, AnonymousClientsChangeOnlyTheirOwnSubmissions) {
  set_rights("/", "system:anyuser", "li");
  RawClient author("", view_);
  RawClient other("", view_);
  const uint64_t file = author.create_file(kRoot, "file");
  EXPECT_EQ(other.get_error<pb::WriteFile>("inode: {} data: 'x'", file), kDenied);
  EXPECT_EQ(other.get_error<pb::SetAttributes>("inode: {} changes <size: 0>", file), kDenied);
  author.call<pb::WriteFile>("inode: {} data: 'x'", file);
  set_rights("/", "system:anyuser", "liw");
  other.call<pb::WriteFile>("inode: {} data: 'x'", file);
}

TEST_F(AccessTest, AnOverflowOfTheAccessHistoryReopensNoSnapshot) {
  const uint64_t restricted = member_.create_file(public_, "restricted");
  // The history keeps 32 changes for the inodes whose numbers are equal modulo 256.
  std::vector<uint64_t> later_files;
  std::string last_name;
  for (int index = 0; later_files.size() < 33; ++index) {
    last_name = std::to_string(index);
    const uint64_t file = member_.create_file(public_, last_name);
    if (file % 256 == restricted % 256) later_files.push_back(file);
  }
  const uint64_t unrestricted = later_files.back();
  later_files.pop_back();
  const pb::VolumeView snapshot = take_snapshot();
  member_.call<pb::SetAttributes>("inode: {} changes <mode: 0600>", restricted);
  member_.call<pb::RemoveFile>("directory: {} name: 'restricted'", public_);
  member_.call<pb::RemoveFile>("directory: {} name: '{}'", public_, last_name);
  outsider_.view = snapshot;
  EXPECT_TRUE(outsider_.can_read(unrestricted));
  for (const uint64_t file : later_files) {
    member_.call<pb::SetAttributes>("inode: {} changes <mode: 0600>", file);
  }
  member_.view = snapshot;
  for (const uint64_t file : {restricted, unrestricted}) {
    EXPECT_FALSE(outsider_.can_read(file));
    EXPECT_TRUE(member_.can_read(file));
  }
}

TEST_F(AccessTest, DeletingARestrictedFileDoesNotReopenItsSnapshots) {
  const uint64_t restricted = member_.create_file(public_, "restricted");
  const uint64_t moved = member_.create_file(public_, "moved");
  const uint64_t unrestricted = member_.create_file(public_, "unrestricted");
  const pb::VolumeView snapshot = take_snapshot();
  member_.call<pb::SetAttributes>("inode: {} changes <mode: 0600>", restricted);
  EXPECT_EQ(move_name(member_, "moved", public_, team_), std::nullopt);
  member_.call<pb::RemoveFile>("directory: {} name: 'restricted'", public_);
  member_.call<pb::RemoveFile>("directory: {} name: 'unrestricted'", public_);
  member_.call<pb::RemoveFile>("directory: {} name: 'moved'", team_);
  move_volume();
  owner_.view = member_.view = outsider_.view = snapshot;
  EXPECT_TRUE(outsider_.can_read(unrestricted));
  EXPECT_FALSE(outsider_.can_read(restricted));
  EXPECT_FALSE(outsider_.can_read(moved));
  EXPECT_FALSE(owner_.can_read(restricted));
  EXPECT_TRUE(owner_.can_read(moved));
  EXPECT_TRUE(member_.can_read(restricted));
}

TEST_F(AccessTest, OnlyTheOwnerMovesOrLinksToAWiderDirectory) {
  const uint64_t file = owner_.create_file(team_, "file");
  const uint64_t inner = owner_.create_directory(team_, "inner");
  EXPECT_EQ(move_name(member_, "file", team_, public_), kDenied);
  EXPECT_EQ(move_name(member_, "inner", team_, public_), kDenied);
  EXPECT_EQ(member_.get_error<pb::LinkFile>("inode: {} directory: {} name: 'link'", file, public_),
            kDenied);
  member_.create_file(public_, "decoy");
  EXPECT_EQ(member_.get_error<pb::RenameFile>(
                "source_directory: {} source_name: 'decoy' target_directory: {} target_name: "
                "'file' mode: RENAME_MODE_EXCHANGE",
                public_, team_),
            kDenied);

  EXPECT_EQ(move_name(member_, "file", team_, inner), std::nullopt);
  EXPECT_FALSE(outsider_.can_read(file));
  EXPECT_EQ(move_name(owner_, "file", inner, public_), std::nullopt);
  EXPECT_TRUE(outsider_.can_read(file));
  EXPECT_EQ(move_name(member_, "file", public_, team_), std::nullopt);
}

TEST_F(AccessTest, AHardLinkTakesOverWhenTheFirstNameIsRemoved) {
  const uint64_t file = owner_.create_file(private_, "file");
  owner_.call<pb::LinkFile>("inode: {} directory: {} name: 'link'", file, public_);
  EXPECT_TRUE(outsider_.can_read(file));
  EXPECT_EQ(member_.get_error<pb::WriteFile>("inode: {} data: 'x'", file), kDenied);
  EXPECT_TRUE(owner_.call<pb::GetExtendedAttributes>("inode: {}", file).attributes().empty());

  EXPECT_EQ(move_name(owner_, "link", public_, team_), std::nullopt);
  EXPECT_FALSE(outsider_.can_read(file));
  owner_.call<pb::RemoveFile>("directory: {} name: 'file'", private_);
  owner_.call<pb::RemoveFile>("directory: 1 name: 'private' is_directory: true");
  EXPECT_TRUE(member_.can_read(file));
  EXPECT_FALSE(outsider_.can_read(file));
}

TEST_F(AccessTest, AHardLinkToAnotherUsersFileSharesNothing) {
  const uint64_t file = member_.create_file(team_, "file");
  owner_.call<pb::LinkFile>("inode: {} directory: {} name: 'link'", file, public_);
  EXPECT_FALSE(outsider_.can_read(file));
}

TEST_F(AccessTest, RevocationsReachSnapshots) {
  const uint64_t kept = owner_.create_file(public_, "kept");
  const uint64_t removed = owner_.create_file(public_, "removed");
  const uint64_t moved = owner_.create_file(public_, "moved");
  const uint64_t restricted = owner_.create_file(public_, "restricted");
  const uint64_t directory = owner_.create_directory(public_, "directory");
  const uint64_t nested = owner_.create_file(directory, "nested");
  owner_elsewhere_.view = outsider_.view = take_snapshot();
  owner_.call<pb::RemoveFile>("directory: {} name: 'removed'", public_);
  owner_.call<pb::SetAttributes>("inode: {} changes <mode: 0600>", restricted);
  owner_.call<pb::RemoveFile>("directory: {} name: 'nested'", directory);
  owner_.call<pb::RemoveFile>("directory: {} name: 'directory' is_directory: true", public_);
  EXPECT_EQ(move_name(owner_, "moved", public_, private_), std::nullopt);
  for (const uint64_t file : {kept, removed}) EXPECT_TRUE(outsider_.can_read(file));
  for (const uint64_t file : {moved, restricted, nested}) EXPECT_FALSE(outsider_.can_read(file));

  owner_.call<pb::SetAcl>("directory: {} replaces_all: true", public_);
  for (const uint64_t file : {kept, removed, moved, restricted, nested}) {
    EXPECT_FALSE(outsider_.can_read(file));
    EXPECT_TRUE(owner_elsewhere_.can_read(file));
  }
  EXPECT_EQ(owner_elsewhere_.get_error<pb::WriteFile>("inode: {} data: 'x'", kept),
            ErrorCode::kReadOnly);
}

TEST_F(AccessTest, MovingADirectoryInvalidatesRightsOnlyIfAncestorsDiffer) {
  const uint64_t outer = owner_.create_directory(public_, "outer");
  const uint64_t file = owner_.create_file(owner_.create_directory(public_, "inner"), "file");
  outsider_.is_mount = true;
  ASSERT_TRUE(outsider_.can_read(file));
  EXPECT_EQ(move_name(owner_, "inner", public_, outer), std::nullopt);
  EXPECT_TRUE(outsider_.call<pb::RenewLease>("").invalidations().empty());

  const auto rename = owner_.start_call<pb::RenameFile>(
      "source_directory: {} source_name: 'inner' target_directory: {} target_name: 'inner'", outer,
      private_);
  EXPECT_EQ(outsider_.wait_for_invalidation().inode(), 0);
  outsider_.confirm_invalidations();
  EXPECT_OK(rename.wait_for_reply());
  EXPECT_FALSE(outsider_.can_read(file));
}

TEST_F(AccessTest, LeavingAGroupInvalidatesEverything) {
  run_cellfs({"user", "create", "visitor"});
  run_cellfs({"group", "create", "visitors"});
  run_cellfs({"group", "add", "visitors", "visitor"});
  set_rights("/team", "visitors", "read");
  const uint64_t file = owner_.create_file(team_, "file");
  RawClient visitor(issue_token("visitor"), view_);
  visitor.is_mount = true;
  wait_until([&] { return !visitor.get_error<pb::ReadFile>("inode: {}", file); });
  visitor.confirm_invalidations();

  run_cellfs({"group", "remove", "visitors", "visitor"});
  wait_until([&] { return !visitor.call<pb::RenewLease>("").invalidations().empty(); });
  EXPECT_EQ(visitor.call<pb::RenewLease>("").invalidations(0).volume_id(), 0);
  EXPECT_FALSE(visitor.can_read(file));
}

}  // namespace
}  // namespace cellfs
