#include <future>
#include <thread>

#include "unit/volume/volume_fixture.h"

namespace cellfs::volume {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class TransactionTest : public VolumeFixture {
 protected:
  std::optional<ErrorCode> try_write(InodeId file, uint64_t offset, size_t size) {
    return get_error_code(volume_->mutate_and_wait([&](Transaction& transaction) {
      return transaction.write_file(file, offset, std::string(size, 'x'));
    }));
  }

  static Result<Commit> try_create(const Volume& volume, std::string_view name,
                                   std::optional<RequestId> request = {}) {
    std::promise<Result<Commit>> promise;
    auto commit = promise.get_future();
    volume.mutate(
        {.request = request,
         .body = [name](Transaction& transaction) -> Result<std::string> {
           TRY(transaction.create_inode(kRootInode, name, {}));
           return std::string(name);
         },
         .on_done = [promise = std::move(promise)](
                        Result<Commit> result) mutable { promise.set_value(std::move(result)); }});
    return commit.get();
  }
};

TEST_F(TransactionTest, FailedBodyChangesNothing) {
  const InodeId file = create_file("file", "old");
  const VolumeUsage usage = volume_->get_info().usage;
  const Result<> result = volume_->mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(transaction.write_file(file, 0, "new data"));
    TRY(transaction.create_inode(kRootInode, "other", {}));
    return make_error(ErrorCode::kFenced, "fenced");
  });
  EXPECT_EQ(get_error_code(result), ErrorCode::kFenced);
  EXPECT_EQ(get_value(read_whole_file(get_reader(), file)), "old");
  EXPECT_EQ(resolve_path("other"), InodeId{});
  EXPECT_EQ(volume_->get_info().usage, usage);
}

TEST_F(TransactionTest, MemoryOnlyReadReportsAMiss) {
  const InodeId file = create_file("file", "data");
  reopen_partition();
  const Reader reader = volume_->get_reader(ReadMode::kMemoryOnly);
  EXPECT_EQ(get_error_code(read_whole_file(reader, file)), ErrorCode::kWouldBlock);
  EXPECT_OK(read_whole_file(get_reader(), file));
  EXPECT_EQ(get_value(read_whole_file(reader, file)), "data");
}

TEST_F(TransactionTest, DuplicateGetsTheFirstResultUntilTheWatermarkPasses) {
  const RequestId request{SessionId{9}, 5, 5};
  EXPECT_FALSE(get_value(try_create(*volume_, "first", request)).is_duplicate);
  reopen_partition();
  const Commit duplicate = get_value(try_create(*volume_, "second", request));
  EXPECT_TRUE(duplicate.is_duplicate);
  EXPECT_EQ(duplicate.result, "first");

  EXPECT_OK(try_create(*volume_, "third", RequestId{SessionId{9}, 6, 6}));
  reopen_partition();
  EXPECT_EQ(get_value(volume_->export_records()).requests_size(), 1);
  EXPECT_EQ(get_error_code(try_create(*volume_, "second", request)), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(resolve_path("second"), InodeId{});
}

TEST_F(TransactionTest, AnInodeIsOnlyInTheSnapshotsAfterItsCreation) {
  const SnapshotId earlier = create_snapshot("earlier");
  const InodeId file = create_file("file");
  const auto expect_presence = [&](SnapshotId snapshot, bool expected) {
    mutate([&](Transaction& transaction) -> Result<> {
      TRY_ASSIGN(const bool is_present, transaction.may_be_in_snapshot(file, snapshot));
      EXPECT_EQ(is_present, expected);
      return {};
    });
  };
  expect_presence(earlier, false);
  const SnapshotId later = create_snapshot("later");
  expect_presence(later, true);
  reopen_partition();
  expect_presence(earlier, false);
  expect_presence(later, true);
}

TEST_F(TransactionTest, RecordsAndRequestsMoveToAnotherPartition) {
  const RequestId request{SessionId{9}, 1, 0};
  ASSERT_OK(try_create(*volume_, "file", request));
  const uint64_t inode = std::to_underlying(resolve_path("file"));
  const uint64_t version = volume_->get_info().usage.version;
  mutate([&](Transaction& transaction) {
    return transaction.set_record(RecordTable::kLocks, inode, "lock");
  });
  EXPECT_EQ(volume_->get_info().usage.version, version);
  const pb::VolumeRecords records = get_value(volume_->export_records());
  remove_file("file");
  EXPECT_EQ(get_value(get_reader().get_record(RecordTable::kLocks, inode)), "");

  options_.directory = directory_.get_path() / "target";
  reopen_partition();
  volume_ = create_volume(kVolumeId);
  mutate([&](Transaction& transaction) { return transaction.import_records(records); });
  reopen_partition();
  EXPECT_EQ(get_value(get_reader().get_record(RecordTable::kLocks, inode)), "lock");
  EXPECT_TRUE(get_value(try_create(*volume_, "file", request)).is_duplicate);
}

TEST_F(TransactionTest, OrphanSurvivesARestart) {
  const InodeId file = create_file("file", "data");
  mutate([](Transaction& transaction) {
    return transaction.remove_entry(kRootInode, "file", /*is_directory=*/false,
                                    /*keeps_orphan=*/true);
  });
  reopen_partition();
  EXPECT_THAT(get_value(volume_->list_orphans()), ElementsAre(file));
  EXPECT_EQ(get_value(read_whole_file(get_reader(), file)), "data");
  mutate([&](Transaction& transaction) { return transaction.delete_orphan(file); });
  EXPECT_THAT(get_value(volume_->list_orphans()), IsEmpty());
  EXPECT_EQ(volume_->get_info().usage.used_bytes, 0);
}

TEST_F(TransactionTest, QuotasCountAllocatedBytesAndFiles) {
  const InodeId file = create_file("file");
  mutate([](Transaction& transaction) -> Result<> {
    pb::VolumeSettings settings;
    settings.set_quota_bytes(100);
    settings.set_quota_files(2);
    transaction.set_settings(settings);
    return {};
  });
  EXPECT_EQ(try_write(file, kGiB, 100), std::nullopt);
  EXPECT_EQ(try_write(file, kGiB, 100), std::nullopt);
  EXPECT_EQ(try_write(file, kGiB, 101), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(try_write(file, 0, 1), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(get_error_code(try_create(*volume_, "other")), ErrorCode::kQuotaExceeded);
  create_snapshot("outside the quota");
  remove_file("file");
  EXPECT_EQ(try_write(create_file("other"), 0, 100), std::nullopt);
}

TEST_F(TransactionTest, ByteQuotaBoundsAttributesTargetsAndEmptyFiles) {
  const InodeId file = create_file("file");
  mutate([&](Transaction& transaction) -> Result<> {
    pb::VolumeSettings settings;
    settings.set_quota_bytes(10);
    transaction.set_settings(settings);
    return transaction.set_extended_attribute(file, "user.a", "1234");
  });
  const TransactionHook refused_bodies[] = {
      [&](Transaction& transaction) {
        return transaction.set_extended_attribute(file, "user.a", "12345");
      },
      [](Transaction& transaction) -> Result<> {
        TRY(transaction.create_inode(kRootInode, "link",
                                     {.type = pb::FILE_TYPE_SYMLINK, .target = "x"}));
        return {};
      },
      [](Transaction& transaction) -> Result<> {
        for (int index = 0; index < 100'000; ++index) {
          TRY(transaction.create_inode(kRootInode, std::to_string(index), {}));
        }
        return {};
      }};
  for (const TransactionHook& body : refused_bodies) {
    EXPECT_EQ(get_error_code(volume_->mutate_and_wait(body)), ErrorCode::kQuotaExceeded);
  }
  remove_file("file");
  EXPECT_EQ(volume_->get_info().usage.used_bytes, 0);
}

TEST_F(TransactionTest, ByteQuotaBoundsHardLinksAndLongAcls) {
  const InodeId file = create_file("file");
  mutate([](Transaction& transaction) -> Result<> {
    pb::VolumeSettings settings;
    settings.set_quota_bytes(256);
    transaction.set_settings(settings);
    return {};
  });
  const auto try_link = [&](std::string_view name) {
    return get_error_code(volume_->mutate_and_wait([&](Transaction& transaction) {
      return transaction.link_inode(file, kRootInode, name, /*accepts_orphan=*/false);
    }));
  };
  const auto try_set_acl = [&](int entry_count) {
    pb::Acl acl;
    for (int index = 1; index <= entry_count; ++index) {
      pb::AclEntry& entry = *acl.add_entries();
      entry.set_principal(index);
      entry.set_rights(1);  // An entry without rights is not inherited.
    }
    return get_error_code(volume_->mutate_and_wait(
        [&](Transaction& transaction) { return transaction.set_acl(kRootInode, acl); }));
  };
  EXPECT_EQ(try_link("second"), std::nullopt);
  EXPECT_EQ(try_link("third"), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(try_set_acl(16), std::nullopt);
  EXPECT_EQ(try_set_acl(17), ErrorCode::kQuotaExceeded);
  remove_file("second");
  EXPECT_EQ(try_set_acl(32), std::nullopt);
  const Result<> inherited = volume_->mutate_and_wait([](Transaction& transaction) -> Result<> {
    TRY(transaction.create_inode(kRootInode, "directory", {.type = pb::FILE_TYPE_DIRECTORY}));
    return {};
  });
  EXPECT_EQ(get_error_code(inherited), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(try_set_acl(1), std::nullopt);
  EXPECT_EQ(volume_->get_info().usage.used_bytes, 0);
}

TEST_F(TransactionTest, RefusesInputBeyondTheLimits) {
  using namespace std::string_view_literals;
  for (const std::string_view name : {""sv, "."sv, ".."sv, "a/b"sv, "a\0b"sv}) {
    EXPECT_EQ(get_error_code(try_create(*volume_, name)), ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(get_error_code(try_create(*volume_, std::string(256, 'n'))), ErrorCode::kNameTooLong);
  const InodeId file = create_file(std::string(255, '\xff'));
  EXPECT_EQ(try_write(file, UINT64_MAX, 2), ErrorCode::kTooLarge);
  EXPECT_EQ(try_write(file, kMaxFileBytes, 1), ErrorCode::kTooLarge);
  EXPECT_EQ(try_write(file, 0, kMaxIoBytes + 1), ErrorCode::kTooLarge);
}

TEST_F(TransactionTest, SeeksInAndRemovesTheLargestSparseFile) {
  const InodeId file = create_file("file", make_random_data(kMiB + 5));
  write_file(file, kMaxFileBytes - 3, "end");
  const auto seek = [&](uint64_t offset, bool seeks_hole) {
    return get_value(get_reader().seek_file(file, offset, seeks_hole));
  };
  EXPECT_EQ(seek(7, false), 7);
  EXPECT_EQ(seek(7, true), kMiB + 5);
  EXPECT_EQ(seek(kMiB + 5, false), kMaxFileBytes - 3);
  EXPECT_EQ(seek(kGiB + 1, true), kGiB + 1);
  EXPECT_EQ(seek(kMaxFileBytes - 1, true), kMaxFileBytes);
  EXPECT_EQ(seek(kMaxFileBytes, true), std::nullopt);
  mutate([&](Transaction& transaction) { return transaction.punch_hole(file, 10, UINT64_MAX); });
  EXPECT_EQ(seek(10, false), std::nullopt);
  EXPECT_EQ(volume_->get_info().usage.used_bytes, 10);
  remove_file("file");
  expect_healthy(*volume_);
}

TEST_F(TransactionTest, ScatteredBytesKeepTheInodeSmall) {
  const InodeId file = create_file("file");
  std::string expected;
  mutate([&](Transaction& transaction) -> Result<> {
    for (int index = 0; index < 1000; ++index) {
      expected += {'\0', 'x'};
      TRY(transaction.write_file(file, expected.size() - 1, "x"));
    }
    return {};
  });
  EXPECT_EQ(get_value(read_whole_file(get_reader(), file)), expected);
  EXPECT_LT(get_value(get_reader().get_inode(file))->ByteSizeLong(), kKiB);
}

TEST_F(TransactionTest, LargeDirectoryGrowsAndShrinksInRandomOrder) {
  std::vector<std::string> names;
  while (names.size() < 30'000) names.push_back(fmt::format("{:030}", names.size()));
  const auto for_each_name = [&](auto change) {
    std::ranges::shuffle(names, random_);
    mutate([&](Transaction& transaction) -> Result<> {
      for (const std::string& name : names) TRY(change(transaction, name));
      return {};
    });
    expect_healthy(*volume_);
  };
  for_each_name([](Transaction& transaction, auto& name) {
    return transaction.create_inode(kRootInode, name, {});
  });
  const SnapshotId snapshot = create_snapshot("full");
  for_each_name([](Transaction& transaction, auto& name) {
    return transaction.remove_entry(kRootInode, name, false);
  });
  EXPECT_THAT(list_whole_directory(get_reader(), kRootInode), IsEmpty());
  std::ranges::sort(names);
  EXPECT_TRUE(std::ranges::equal(list_whole_directory(get_reader(snapshot), kRootInode), names, {},
                                 &Entry::name));
}

TEST_F(TransactionTest, ConcurrentReadsAreAtomicAndCurrent) {
  constexpr size_t kSize = 600 * kKiB;  // Three pages.
  options_.cache_bytes = 0;
  reopen_partition();
  const InodeId file = create_file("file", std::string(kSize, '\0'));
  std::atomic<char> acknowledged = 0;
  const auto read_repeatedly = [&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const char minimum = acknowledged;
      const std::string data = get_value(read_whole_file(get_reader(), file));
      ASSERT_TRUE(data == std::string(kSize, data[0]));
      ASSERT_GE(data[0], minimum);
    }
  };
  const std::array readers{std::jthread(read_repeatedly), std::jthread(read_repeatedly)};
  const std::jthread reclaimer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) ASSERT_OK(partition_->reclaim_space());
  });
  for (char value = 1; value < 100; ++value) {
    write_file(file, 0, std::string(kSize, value));
    acknowledged = value;
    if (value % 3 == 0) expect_healthy(*volume_);
  }
}

}  // namespace
}  // namespace cellfs::volume
