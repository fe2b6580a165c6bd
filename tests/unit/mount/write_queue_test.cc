#include "mount/write_queue.h"

#include <gtest/gtest.h>

#include <random>

#include "base/limits.h"

namespace cellfs::mount {
namespace {

void apply_extent(std::string& file, size_t offset, const std::string& data) {
  file.resize(std::max(file.size(), offset + data.size()));
  file.replace(offset, data.size(), data);
}

void apply_write(std::string& file, const pb::WriteFile::Request& write) {
  apply_extent(file, write.is_append() ? file.size() : write.offset(), write.data());
  for (const auto& extent : write.more_extents())
    apply_extent(file, extent.offset(), extent.data());
}

TEST(WriteQueue, FillsCallsWithScatteredWrites) {
  constexpr size_t kCount = WriteQueue::kMaxExtentCountPerCall;
  WriteQueue queue;
  for (size_t index = 0; index <= kCount; ++index) queue.add_write(10 * index, "ab");
  EXPECT_EQ(queue.get_extent_count(), kCount + 1);
  const WriteQueue::Call call = queue.take_next_call().value();
  EXPECT_EQ(call.request->more_extents_size(), kCount - 1);
  EXPECT_FALSE(queue.take_next_call());
  queue.finish_call(call.sequence);
  EXPECT_EQ(queue.get_extent_count(), 1);
  EXPECT_EQ(queue.get_byte_count(), 2);
}

TEST(WriteQueue, AddsNoExtentThatTheServerWouldMishandle) {
  for (const WriteMode mode : {WriteMode{.forbids_overwrite = true}, {.may_add_extent = false}}) {
    WriteQueue queue;
    queue.add_write(0, "ab", mode);
    queue.add_write(10, "cd", mode);
    EXPECT_EQ(queue.get_call_count(), 2);
  }
}

TEST(WriteQueue, SendsOrderedWritesOneAtATime) {
  for (const bool is_ordered : {false, true}) {
    WriteQueue queue;
    queue.add_write(0, "a", {.handle_id = 1, .is_ordered = is_ordered});
    queue.add_write(10, "b", {.handle_id = 2, .is_ordered = is_ordered});
    queue.seal_writes();
    const WriteQueue::Call call = queue.take_next_call().value();
    EXPECT_EQ(queue.take_next_call().has_value(), !is_ordered);
    queue.finish_call(call.sequence);
    EXPECT_EQ(queue.take_next_call().has_value(), is_ordered);
  }
}

TEST(WriteQueue, ReturnsEachExtentOfFailedWritesInOrder) {
  WriteQueue queue;
  queue.add_write(20, "a");
  queue.add_write(10, "b");
  queue.seal_writes();
  const uint64_t sequence = queue.take_next_call().value().sequence;
  queue.add_write(20, "c");
  queue.add_write(0, "d");
  queue.add_write(1, "e");
  WriteRequests requests = queue.take_unsent_writes();
  requests.merge(queue.split_call(sequence));
  std::vector<std::pair<uint64_t, std::string>> extents;
  for (const auto& [key, request] : requests)
    extents.emplace_back(request.offset(), request.data());
  EXPECT_EQ(extents, decltype(extents)({{20, "a"}, {10, "b"}, {20, "c"}, {0, "de"}}));
}

TEST(WriteQueue, GivesAMergedCallTheTimeOfItsLastWrite) {
  WriteQueue queue;
  queue.add_write(0, "ab", {}, 100);
  queue.add_write(2, "cd", {}, 200);
  queue.seal_writes();
  EXPECT_EQ(queue.take_next_call().value().request->call_time_ns(), 200);
}

TEST(WriteQueue, ReleasesTheWriteBacksOfOnePurgeAsOneCall) {
  WriteQueue queue;
  queue.add_write(8192, "sent", {.is_write_back = true});
  queue.seal_writes();
  const uint64_t sent_sequence = queue.take_next_call().value().sequence;
  for (const uint64_t offset : {0, 4096, 8192})
    queue.add_write(offset, "page", {.is_write_back = true});
  EXPECT_FALSE(queue.take_next_call());
  queue.seal_writes();
  EXPECT_FALSE(queue.take_next_call());
  queue.finish_call(sent_sequence);
  EXPECT_EQ(queue.take_next_call().value().request->more_extents_size(), 2);
  EXPECT_FALSE(queue.take_next_call());
}

TEST(WriteQueue, ForbidsAnOverwriteOnlyForTheWriteThatAsks) {
  WriteQueue queue;
  queue.add_write(0, "ab");
  queue.add_write(2, "cd", {.forbids_overwrite = true});
  queue.seal_writes();
  EXPECT_FALSE(queue.take_next_call().value().request->forbids_overwrite());
  EXPECT_TRUE(queue.take_next_call().value().request->forbids_overwrite());
}

TEST(WriteQueue, MergesConsecutiveWritesAndAttributeChanges) {
  WriteQueue queue;
  queue.add_write(10, "ab");
  queue.add_write(12, "cd");
  EXPECT_FALSE(queue.take_next_call());
  pb::AttributeChanges changes;
  changes.set_mode(0600);
  EXPECT_TRUE(queue.attach_changes(changes));
  queue.seal_writes();
  const pb::WriteFile::Request request = *queue.take_next_call().value().request;
  EXPECT_EQ(request.offset(), 10);
  EXPECT_EQ(request.data(), "abcd");
  EXPECT_EQ(request.attributes().mode(), 0600);
  EXPECT_FALSE(queue.attach_changes(changes));
}

TEST(WriteQueue, NeverSplitsAnAppend) {
  WriteQueue queue;
  queue.add_write(std::nullopt, std::string(kMaxIoBytes - 1, 'a'));
  queue.add_write(std::nullopt, "bb");
  queue.seal_writes();
  const uint64_t first_sequence = queue.take_next_call().value().sequence;
  EXPECT_FALSE(queue.take_next_call());
  queue.finish_call(first_sequence);
  EXPECT_EQ(queue.take_next_call().value().request->data(), "bb");
}

TEST(WriteQueue, AnyExecutionOrderGivesTheSameFile) {
  std::mt19937 random(1);
  WriteQueue queue;
  std::vector<WriteQueue::Call> calls;
  std::string expected;
  std::string stored;
  for (int step = 0; step < 20000 || !queue.is_empty(); ++step) {
    if (step < 20000 && random() % 3 == 0) {
      const auto offset = random() % 10 == 0 ? std::nullopt : std::optional(random() % 200);
      const std::string data(1 + random() % 30, static_cast<char>('a' + step % 26));
      apply_write(expected, make_write_request(offset, data));
      queue.add_write(offset, data);
    } else if (!calls.empty() && random() % 4 != 0) {
      const auto call = calls.begin() + random() % calls.size();
      apply_write(stored, *call->request);
      queue.finish_call(call->sequence);
      calls.erase(call);
    } else if (random() % 4 == 0) {
      queue.seal_writes();
    }
    while (auto call = queue.take_next_call()) calls.push_back(*std::move(call));
    if (queue.has_appends() || stored.size() < 50) continue;
    std::string range = stored.substr(50, 170);
    queue.make_overlay(50, 170).apply_to(range);
    ASSERT_EQ(range, expected.substr(50, 170)) << "step " << step;
  }
  EXPECT_EQ(stored, expected);
  EXPECT_EQ(queue.get_byte_count(), 0);
}

}  // namespace
}  // namespace cellfs::mount
