#include <future>

#include "protocol/fixture.h"

namespace cellfs {
namespace {

class CoherenceTest : public ProtocolTest {
 protected:
  CoherenceTest() { reader_.is_mount = true; }

  // Returns when the reader's lease ends.
  TimePoint cache_file() {
    const TimePoint send_time = Clock::now();
    const auto reply = reader_.call<pb::ReadFile>("inode: {} length: 100", file_);
    EXPECT_TRUE(reply.status().has_callback());
    return send_time + 1ms * reply.header().lease().lease_ms();
  }

  std::string read_file() {
    return owner_.call<pb::ReadFile>("inode: {} length: 100", file_).data();
  }
  bool is_deleted() {
    return owner_.get_error<pb::GetAttributes>("inode: {}", file_) == ErrorCode::kStale;
  }

  static void restart_server() { run_cellfs({"server", "restart", "file-0"}); }

  RawClient& reader_ = owner_elsewhere_;
  const uint64_t file_ = owner_.create_file(kRoot, "file");
};

TEST_F(CoherenceTest, AWriteAndItsDuplicateWaitForTheConfirmation) {
  const TimePoint lease_end = cache_file();
  const auto durable = owner_.call<pb::WriteFile>(
      "inode: {} data: '!' is_append: true header <reply_when_durable: true>", file_);
  EXPECT_FALSE(durable.header().is_acknowledged());
  --owner_.sequence;
  const auto duplicate =
      owner_.start_call<pb::WriteFile>("inode: {} data: '!' is_append: true", file_);
  const auto acknowledgement = owner_.start_call<pb::AwaitAcknowledgement>("inodes: {}", file_);

  EXPECT_EQ(reader_.wait_for_invalidation().inode(), file_);
  run_loop_for(200ms);
  EXPECT_FALSE((duplicate.is_answered() || acknowledgement.is_answered()) &&
               Clock::now() < lease_end);
  reader_.confirm_invalidations();
  EXPECT_OK(acknowledgement.wait_for_reply());
  EXPECT_EQ(get_value(duplicate.wait_for_reply()).offset(), durable.offset());
  EXPECT_EQ(read_file(), "contents!");
}

TEST_F(CoherenceTest, AVanishedClientDelaysWritersOnce) {
  const TimePoint lease_end = cache_file();
  owner_.call<pb::WriteFile>("inode: {} data: 'x'", file_);
  EXPECT_GE(Clock::now(), lease_end);
  EXPECT_FALSE(
      owner_.call<pb::WriteFile>("inode: {} data: 'y'", file_).header().waited_for_lease_expiry());
}

TEST_F(CoherenceTest, ARestartHoldsAcknowledgementsOnlyForOutstandingLeases) {
  const TimePoint lease_end = cache_file();
  crash_server();
  owner_.call<pb::WriteFile>("inode: {} data: 'x'", file_);
  EXPECT_GE(Clock::now(), lease_end);
  crash_server();
  EXPECT_FALSE(
      owner_.call<pb::WriteFile>("inode: {} data: 'y'", file_).header().waited_for_lease_expiry());
}

TEST_F(CoherenceTest, APlannedRestartRecallsCallbacksAndHoldsNoAcknowledgement) {
  cache_file();
  auto restart = std::async(std::launch::async, restart_server);
  EXPECT_EQ(reader_.wait_for_invalidation().inode(), 0);
  EXPECT_FALSE(reader_.call<pb::GetAttributes>("inode: {}", file_).status().has_callback());
  const pb::LeaseState lease = reader_.call<pb::RenewLease>("").lease();
  // The server may exit before it replies.
  reader_.get_error<pb::RenewLease>("callback_epoch: {} confirmed_sequence: {}",
                                    lease.callback_epoch(), lease.invalidation_sequence());
  restart.get();
  connect_clients("file-0");
  EXPECT_FALSE(
      owner_.call<pb::WriteFile>("inode: {} data: 'x'", file_).header().waited_for_lease_expiry());
}

TEST_F(CoherenceTest, APlannedRestartWaitsForAVanishedClient) {
  const TimePoint lease_end = cache_file();
  restart_server();
  EXPECT_GE(Clock::now(), lease_end);
}

TEST_F(CoherenceTest, APlannedRestartKeepsTheHoldOfAnEarlierCrash) {
  const TimePoint lease_end = cache_file();
  crash_server();
  restart_server();
  connect_clients("file-0");
  owner_.call<pb::WriteFile>("inode: {} data: 'x'", file_);
  EXPECT_GE(Clock::now(), lease_end);
}

TEST_F(CoherenceTest, AHandoffWaitsForOutstandingLeases) {
  const TimePoint lease_end = cache_file();
  move_volume();
  owner_.call<pb::WriteFile>("inode: {} data: 'x'", file_);
  EXPECT_GE(Clock::now(), lease_end);
}

TEST_F(CoherenceTest, ADuplicateIsRecognizedAfterARestartAndAMove) {
  const auto append = [&] {
    return owner_
        .call<pb::WriteFile>("inode: {} data: '!' is_append: true header <sequence: 99>", file_)
        .offset();
  };
  EXPECT_EQ(append(), 8);
  crash_server();
  EXPECT_EQ(append(), 8);
  move_volume();
  EXPECT_EQ(append(), 8);
  EXPECT_EQ(read_file(), "contents!");
}

TEST_F(CoherenceTest, AMountCanLinkAnUnnamedFileWhoseCreationItRetriedAfterAMove) {
  const auto create_unnamed_file = [&] {
    return owner_
        .call<pb::CreateFile>(
            "directory: 1 name: 'unnamed' type: 1 mode: CREATE_MODE_UNNAMED "
            "header <sequence: 99 reports_open_files: true>")
        .child()
        .attributes()
        .inode();
  };
  const uint64_t file = create_unnamed_file();
  move_volume();
  ASSERT_EQ(create_unnamed_file(), file);
  EXPECT_EQ(owner_.get_error<pb::LinkFile>("directory: 1 name: 'named' inode: {}", file),
            std::nullopt);
}

TEST_F(CoherenceTest, AFileThatAMountFindsDuringItsRemovalStaysReadable) {
  for (int round = 0; round < 300; ++round) {
    const uint64_t file =
        owner_.create_file(owner_.create_directory(kRoot, std::to_string(round)), "file");
    const uint64_t directory =
        owner_.call<pb::GetAttributes>("inode: {}", file).status().attributes().parent();
    const auto removal = owner_.start_call<pb::RemoveFile>(
        "directory: {} name: 'file' header <reply_when_durable: true>", directory);
    run_loop_for(1us * round);
    const bool is_found = !reader_.get_error<pb::GetAttributes>("inode: {}", file);
    ASSERT_OK(removal.wait_for_reply());
    if (is_found) ASSERT_TRUE(reader_.can_read(file));
  }
}

// A mount of 0.4.1 sends these fields after it has copied a file to a trash in another volume.
TEST_F(CoherenceTest, ARemovalWithAnExpectedVersionIsRefused) {
  for (const std::string_view field : {"expected_version", "expected_data_version"}) {
    EXPECT_EQ(owner_.get_error<pb::RemoveFile>("directory: 1 name: 'file' {}: 1", field),
              ErrorCode::kCrossVolume);
  }
  EXPECT_EQ(read_file(), "contents");
}

TEST_F(CoherenceTest, AnOrphanLastsUntilItIsClosed) {
  owner_.is_mount = true;
  owner_.call<pb::RemoveFile>("directory: 1 name: 'file'");
  owner_.call<pb::RenewHolds>("open_orphans: {} answered_sequence: {}", file_,
                              owner_.wait_for_query().sequence());
  owner_.call<pb::WriteFile>("inode: {} data: 'C'", file_);
  EXPECT_EQ(read_file(), "Contents");
  owner_.call<pb::RenewHolds>("closed_orphans: {}", file_);
  wait_until([&] { return is_deleted(); });
  EXPECT_EQ(owner_.call<pb::GetVolumeInfo>("").used_bytes(), 0);
}

TEST_F(CoherenceTest, AnotherMountKeepsAFileThatItHasOpen) {
  cache_file();
  owner_.call<pb::RemoveFile>("directory: 1 name: 'file' header <reply_when_durable: true>");
  EXPECT_TRUE(reader_.wait_for_invalidation().is_orphan());
  reader_.confirm_invalidations();
  reader_.call<pb::RenewHolds>("open_orphans: {} answered_sequence: {}", file_,
                               reader_.wait_for_query().sequence());
  run_loop_for(3s);
  EXPECT_EQ(read_file(), "contents");
  reader_.call<pb::RenewHolds>("closed_orphans: {}", file_);
  wait_until([&] { return is_deleted(); });
}

TEST_F(CoherenceTest, RepliesReportTheRemainingQuota) {
  const uint64_t quota_bytes = owner_.call<pb::GetVolumeInfo>("").settings().quota_bytes();
  const auto reply =
      owner_.call<pb::WriteFile>("inode: {} data: '{}'", file_, std::string(quota_bytes - 10, 'x'));
  EXPECT_EQ(reply.header().available_bytes(), 10);
  EXPECT_EQ(owner_.get_error<pb::WriteFile>("inode: {} is_append: true data: '{:11}'", file_, ""),
            ErrorCode::kQuotaExceeded);
  EXPECT_EQ(owner_.call<pb::RemoveFile>("directory: 1 name: 'file'").header().available_bytes(),
            quota_bytes);
}

// The server searches a volume for orphans shortly after its first mutation.
TEST_F(CoherenceTest, FilesThatAreNamedDuringTheSearchForOrphansCountAgainstTheQuota) {
  const auto get_available_bytes = [&] {
    return owner_.call<pb::SetAttributes>("inode: {}", file_).header().available_bytes();
  };
  const uint64_t initial_bytes = get_available_bytes();
  std::deque<PendingCall<pb::CreateFile>> creations;
  std::vector<PendingCall<pb::LinkFile>> links;
  for (const TimePoint end_time = Clock::now() + 600ms; Clock::now() < end_time;) {
    creations.push_back(owner_.start_call<pb::CreateFile>(
        "directory: 1 name: 'unnamed' type: 1 mode: CREATE_MODE_UNNAMED data: 'data'"));
    if (creations.size() < 16) continue;
    links.push_back(owner_.start_call<pb::LinkFile>(
        "directory: 1 name: 'named' inode: {} publishes_unnamed: true",
        get_value(creations.front().wait_for_reply()).child().attributes().inode()));
    creations.pop_front();
  }
  for (const auto& creation : creations) get_value(creation.wait_for_reply());
  for (const auto& link : links) get_value(link.wait_for_reply());

  const uint64_t file_count = creations.size() + 1;
  EXPECT_EQ(get_available_bytes(), initial_bytes - 4 * file_count);
}

TEST_F(CoherenceTest, CompoundCallsReturnOrReplaceSmallFiles) {
  const auto opened =
      owner_.call<pb::CreateFile>("directory: 1 name: 'file' type: 1 mode: CREATE_MODE_OPEN");
  EXPECT_TRUE(opened.is_existing());
  EXPECT_EQ(opened.child().attributes().inode(), file_);
  owner_.call<pb::CreateFile>(
      "directory: 1 name: 'file' type: 1 mode: CREATE_MODE_REPLACE data: 'new'");
  EXPECT_TRUE(is_deleted());
  EXPECT_EQ(owner_.call<pb::Lookup>("directory: 1 name: 'file' max_data_bytes: 3").child().data(),
            "new");
  EXPECT_FALSE(
      owner_.call<pb::Lookup>("directory: 1 name: 'file' max_data_bytes: 2").child().has_data());
  const auto listing =
      owner_.call<pb::ListDirectory>("directory: 1 includes_status: true max_data_bytes: 3");
  EXPECT_EQ(listing.entries(0).status().data(), "new");
}

TEST_F(CoherenceTest, InvalidRequestsChangeNothing) {
  const uint64_t version = owner_.call<pb::GetVolumeInfo>("").volume_version();
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "a/b", "a\\000b", std::string(256, 'n')}) {
    EXPECT_TRUE(owner_.get_error<pb::CreateFile>("directory: 1 name: '{}' type: 1", name)) << name;
  }
  EXPECT_TRUE(owner_.get_error<pb::CreateFile>("directory: 1 name: 'a' type: 99"));
  EXPECT_TRUE(owner_.get_error<pb::CreateFile>(
      "directory: 1 name: 'a' type: FILE_TYPE_DIRECTORY data: 'x'"));
  EXPECT_TRUE(owner_.get_error<pb::CreateFile>("directory: {} name: 'a' type: 1", file_));
  EXPECT_TRUE(owner_.get_error<pb::RenameFile>(
      "source_directory: 1 source_name: 'file' target_directory: 1 target_name: 'a' mode: 99"));
  EXPECT_TRUE(owner_.get_error<pb::LinkFile>("inode: 1 directory: 1 name: 'a'"));
  EXPECT_TRUE(
      owner_.get_error<pb::WriteFile>("inode: {} offset: {} data: 'xy'", file_, UINT64_MAX));
  EXPECT_TRUE(owner_.get_error<pb::WriteFile>("inode: 1 data: 'x'"));
  EXPECT_TRUE(
      owner_.get_error<pb::SetAttributes>("inode: {} changes <size: {}>", file_, UINT64_MAX));
  EXPECT_TRUE(owner_.get_error<pb::SetAcl>("directory: {}", file_));
  EXPECT_TRUE(
      owner_.get_error<pb::SetAcl>("directory: 1 changes <entries <principal: 5 rights: 512>>"));
  EXPECT_TRUE(
      owner_.get_error<pb::SetExtendedAttribute>("inode: 1 name: 'cellfs.links' value: 'x'"));
  EXPECT_TRUE(owner_.get_error<pb::ReadFile>("inode: {} length: {}", file_, UINT32_MAX));
  for (const uint64_t inode : {uint64_t{0}, UINT64_MAX}) {
    EXPECT_EQ(owner_.get_error<pb::GetAttributes>("inode: {}", inode), ErrorCode::kStale);
  }
  EXPECT_EQ(owner_.call<pb::ReadFile>("inode: {} offset: {} length: 9", file_, UINT64_MAX).data(),
            "");
  EXPECT_EQ(owner_.call<pb::GetVolumeInfo>("").volume_version(), version);
}

}  // namespace
}  // namespace cellfs
