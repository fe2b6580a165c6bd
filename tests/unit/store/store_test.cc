#include <sys/resource.h>

#include <csignal>
#include <future>
#include <latch>

#include "store/checkpoint_file.h"
#include "unit/store/store_fixture.h"

namespace cellfs::store {
namespace {

using StoreTest = StoreFixture;

TEST_F(StoreTest, IndexMatchesMapAcrossCheckpointsAndReopening) {
  std::mt19937_64 random(1);
  Contents expected;
  for (int round = 0; round < 30; ++round) {
    Batch batch;
    for (int index = 0; index < 200; ++index) {
      const std::string key = make_key(random() % 400);
      const bool existed = expected.erase(key) > 0;
      if (random() % 2 == 0) {
        batch.erase(key);
      } else {
        const std::string& value = expected[key] = std::to_string(random());
        existed ? batch.put(key, value) : batch.insert(key, value);
      }
    }
    ASSERT_OK(store_->commit_and_wait(std::move(batch)));
    if (round % 3 == 0) ASSERT_OK(store_->write_checkpoint());
    if (round % 10 == 0) open_store();
    ASSERT_EQ(read_contents(1 + round), expected);
    for (const auto& [key, value] : expected)
      ASSERT_EQ(get_value(store_->get_index().get(key)), value);
  }
}

TEST_F(StoreTest, CheckpointsCoalesceUnreadUpdatesOfKeysOfAnySize) {
  std::mt19937_64 random(1);
  const std::string prefix(1, '\0');
  Contents expected;
  for (int round = 1; round <= 24; ++round) {
    Batch batch;
    for (int index = 0; index < 1000; ++index) {
      std::string key = prefix + std::string(random() % 20, '\0');
      while (random() % 3 != 0) key.push_back(random() % 2 == 0 ? '\0' : '\xfe');
      const bool existed = expected.erase(key) > 0;
      if (random() % 2 == 0) {
        batch.erase(key);
      } else {
        const std::string& value = expected[key] = fmt::format("{:200}", random());
        existed ? batch.put(key, value) : batch.insert(key, value);
      }
    }
    ASSERT_OK(store_->commit_and_wait(std::move(batch)));
    if (round % 3 == 0) ASSERT_OK(store_->write_checkpoint());
    if (round % 3 != 0 && round % 7 != 0) continue;
    Contents contents;
    Cursor cursor(store_->get_index(), {prefix, prefix + "\xff"});
    while (const KeyValue* entry = get_value(cursor.read_next()))
      contents[entry->key] = entry->value;
    ASSERT_EQ(contents, expected);
  }
}

TEST_F(StoreTest, CommitsWithOneOrderingKeyWaitForEarlierBulkBlobs) {
  constexpr int kCount = 40;
  std::vector<int> order;
  std::latch done(kCount);
  for (int index = 0; index < kCount; ++index) {
    Batch batch;
    if (index % 4 == 0) add_blob(batch, Stream::kBulk, std::string(kMiB, 'b'));
    store_->commit(std::move(batch), 5, [&, index](const Result<uint64_t>& position) {
      EXPECT_OK(position);
      order.push_back(index);
      done.count_down();
    });
  }
  done.wait();
  store_.reset();
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST_F(StoreTest, CrashKeepsCommitsBlobsAndPosition) {
  const StoreIdentity identity = store_->get_identity();
  const BlobPointer small = put_blob(1, Stream::kLog, "small");
  ASSERT_OK(store_->write_checkpoint());
  const BlobPointer bulk = put_blob(2, Stream::kBulk, "bulk");
  const uint64_t position = store_->get_durable_position();
  const uint64_t live_bytes = store_->get_space_usage().live_bytes;
  crash_store();
  open_store();
  EXPECT_EQ(read_contents().size(), 2);
  EXPECT_EQ(get_value(read_blob(small)), "small");
  EXPECT_EQ(get_value(read_blob(bulk)), "bulk");
  EXPECT_GE(store_->get_durable_position(), position);
  EXPECT_EQ(store_->get_space_usage().live_bytes, live_bytes);
  EXPECT_EQ(store_->get_identity().id, identity.id);
  EXPECT_FALSE(store_->get_identity().is_rolled_back);
}

TEST_F(StoreTest, SegmentOutlivesTheCallbackOfTheCommitThatReleasesIt) {
  const BlobPointer blob = put_blob(1, Stream::kBulk, "replaced");
  ASSERT_OK(store_->close_segments());
  std::future<Result<>> removal;
  std::promise<bool> is_readable;
  Batch batch;
  batch.release_blob(blob);
  store_->commit(std::move(batch), 0, [&](const Result<uint64_t>&) {
    removal = std::async(std::launch::async, [&] { return store_->remove_segment(blob.segment); });
    removal.wait_for(200ms);
    is_readable.set_value(read_blob(blob).has_value());
  });
  EXPECT_TRUE(is_readable.get_future().get());
  EXPECT_OK(removal.get());
}

TEST_F(StoreTest, TornLastFrameIsDroppedWhole) {
  ASSERT_OK(put_value(1, "kept"));
  const BlobPointer blob = put_blob(2, Stream::kLog, "torn data");
  const Path segment = store_->get_segment_path(blob.segment);
  crash_store();
  std::filesystem::resize_file(segment, (blob.offset / kBlockBytes + 1) * kBlockBytes);
  flip_bit(segment, blob.offset);
  for (int round = 0; round < 2; ++round) {
    store_ = get_value(Store::open(options_));
    EXPECT_EQ(read_contents(), (Contents{{make_key(1), "kept"}}));
    EXPECT_FALSE(store_->get_identity().is_rolled_back);
    ASSERT_OK(put_value(1, "kept"));
    crash_store();
  }
}

TEST_F(StoreTest, DamagedBlobInTheLogCostsOnlyThatBlob) {
  const BlobPointer blob = put_blob(1, Stream::kLog, "damaged data");
  ASSERT_OK(put_value(2, "later"));
  crash_store();
  damage_stored_bytes(options_.directory, "damaged data");
  open_store();
  EXPECT_EQ(read_contents().size(), 2);
  EXPECT_EQ(get_error_code(read_blob(blob)), ErrorCode::kIo);
  EXPECT_FALSE(store_->get_identity().is_rolled_back);
}

TEST_F(StoreTest, DamagedCommitIsReplayedFromItsCopy) {
  for (const char* value : {"first commit", "second commit", "last commit"})
    ASSERT_OK(put_value(value[0], value));
  const Contents expected = read_contents();
  ASSERT_OK(store_->commit_and_wait({}));  // Like the confirmation of an idle log.
  crash_store();
  damage_stored_bytes(options_.directory, "first commit");
  damage_stored_bytes(options_.directory, "last commit");
  open_store();
  EXPECT_EQ(read_contents(), expected);
  EXPECT_FALSE(store_->get_identity().is_rolled_back);
}

TEST_F(StoreTest, DamagedCommitIsARollbackUntilTheIncarnationRises) {
  ASSERT_OK(put_value(1, "first"));
  ASSERT_OK(put_value(2, "second commit"));
  ASSERT_OK(put_value(3, "third"));
  crash_store();
  for (int copy = 0; copy < 2; ++copy) damage_stored_bytes(options_.directory, "second commit");
  for (int round = 0; round < 2; ++round) {
    open_store();
    EXPECT_EQ(read_contents(), (Contents{{make_key(1), "first"}}));
    EXPECT_TRUE(store_->get_identity().is_rolled_back);
  }
  EXPECT_EQ(get_error_code(store_->raise_incarnation(1)), ErrorCode::kInvalidArgument);
  ASSERT_OK(store_->raise_incarnation(2));
  open_store();
  EXPECT_EQ(store_->get_identity().incarnation, 2);
  EXPECT_FALSE(store_->get_identity().is_rolled_back);
}

TEST_F(StoreTest, DamagedLastCommitOfAnIdleLogIsARollback) {
  ASSERT_OK(put_value(1, "only commit"));
  while (store_->get_durable_position() < 2) std::this_thread::sleep_for(10ms);
  crash_store();
  for (int copy = 0; copy < 2; ++copy) damage_stored_bytes(options_.directory, "only commit");
  open_store();
  EXPECT_TRUE(store_->get_identity().is_rolled_back);
}

class FailedWriteTest : public StoreFixture, public ::testing::WithParamInterface<Stream> {};

TEST_P(FailedWriteTest, StopsTheStoreAndHidesTheCommit) {
  ASSERT_OK(put_value(1, "durable"));
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit lowered{.rlim_cur = 8 * kMiB, .rlim_max = original.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &lowered), 0);
  Batch batch;
  add_blob(batch, GetParam(), std::string(9 * kMiB, 'x'));
  batch.put(make_key(2), "failed");
  EXPECT_EQ(get_error_code(store_->commit_and_wait(std::move(batch))), ErrorCode::kOutcomeUnknown);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original), 0);

  EXPECT_EQ(get_error_code(store_->check_health()), ErrorCode::kIo);
  EXPECT_FALSE(put_value(3, "later"));
  EXPECT_EQ(read_contents().size(), 1);
  open_store();
  EXPECT_EQ(read_contents().size(), 1);
  EXPECT_OK(put_value(3, "later"));
}

INSTANTIATE_TEST_SUITE_P(Streams, FailedWriteTest, ::testing::Values(Stream::kLog, Stream::kBulk));

TEST_F(StoreTest, RefusesASecondOpener) {
  EXPECT_EQ(get_error_code(Store::open(options_)), ErrorCode::kLocked);
}

TEST_F(StoreTest, RaisesAnEarlierFormatVersionBeforeItsFirstCommit) {
  store_.reset();
  pb::StoreCheckpoint checkpoint = get_value(read_checkpoint_file(options_.directory)).value();
  checkpoint.set_format_version(1);
  ASSERT_OK(write_checkpoint_file(options_.directory, checkpoint));
  store_ = get_value(Store::open(options_));
  EXPECT_GT(get_value(read_checkpoint_file(options_.directory)).value().format_version(), 1);
}

TEST_F(StoreTest, RefusesAnUnknownFormatVersion) {
  store_.reset();
  pb::StoreCheckpoint checkpoint;
  checkpoint.set_format_version(kFormatVersion + 1);
  ASSERT_OK(write_checkpoint_file(options_.directory, checkpoint));
  EXPECT_EQ(get_error_code(Store::open(options_)), ErrorCode::kUnsupportedVersion);
}

TEST_F(StoreTest, NeedsOneIntactCheckpointFile) {
  ASSERT_OK(put_value(1, "value"));
  store_.reset();
  flip_bit(options_.directory / "checkpoint", 12);
  open_store();
  EXPECT_EQ(read_contents().size(), 1);
  store_.reset();
  for (const char* name : {"checkpoint", "checkpoint.copy"})
    truncate_to_half(options_.directory / name);
  EXPECT_EQ(get_error_code(Store::open(options_)), ErrorCode::kCorrupt);
  for (const char* name : {"checkpoint", "checkpoint.copy"})
    std::filesystem::remove(options_.directory / name);
  EXPECT_EQ(get_error_code(Store::open(options_)), ErrorCode::kCorrupt);
}

TEST(CacheTest, ErasedKeysLeaveNoChargeBehind) {
  Cache<int, int, 1> cache(100, 1);
  for (int step = 0; step < 1000; ++step) {
    cache.insert(step % 3, step, 9);
    ASSERT_EQ(cache.find(step % 3), step);
    cache.erase((step + 1) % 3);
    ASSERT_LE(cache.get_charge(), 100);
  }
  cache.set_capacity(0);
  EXPECT_EQ(cache.get_charge(), 0);
}

TEST(CacheTest, StaysWithinItsCapacityAndKeepsWhatIsUsed) {
  Cache<int, int, 1> cache(100, 1);
  for (int key = 0; key < 1000; ++key) {
    cache.insert(key, key, 9);
    ASSERT_EQ(cache.find(0), 0);
    ASSERT_LE(cache.get_charge(), 100);
  }
  EXPECT_FALSE(cache.find(1));
  cache.erase(0);
  EXPECT_FALSE(cache.find(0));
}

}  // namespace
}  // namespace cellfs::store
