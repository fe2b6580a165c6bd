#include "stream/stream.h"

#include <map>
#include <random>

#include "stream/merge.h"
#include "support/testing.h"

namespace cellfs::stream {
namespace {

using Records = std::vector<pb::StreamRecord>;

constexpr char kHole = '.';
constexpr char kDamage = '!';

std::string encode_records(const Records& records) {
  Encoder encoder;
  for (const pb::StreamRecord& record : records) encoder.add_record(record);
  encoder.add_trailer();
  return encoder.take_bytes();
}

// Delivers `bytes` seven at a time.
std::unique_ptr<RecordSource> open_bytes(std::string bytes) {
  return decode_chunks([bytes, offset = size_t{0}]() mutable -> Result<std::optional<std::string>> {
    if (offset >= bytes.size()) return std::nullopt;
    return bytes.substr(std::exchange(offset, offset + 7), 7);
  });
}

Result<Records> read_records(RecordSource& source) {
  Records records;
  TRY(visit_records(source, [&](pb::StreamRecord& record) {
    records.push_back(record);
    return Result<>();
  }));
  return records;
}

struct ModelInode {
  std::string data;
  std::map<std::string, uint64_t> entries;
  bool operator==(const ModelInode&) const = default;
};

using Model = std::map<uint64_t, ModelInode>;

void apply_records(const Records& records, Model& model) {
  ModelInode* inode = nullptr;
  for (const pb::StreamRecord& record : records) {
    const pb::StreamRange& range = record.range();
    if (record.has_removed_inode()) {
      model.erase(record.removed_inode());
    } else if (record.has_inode()) {
      inode = &model[record.inode().attributes().inode()];
      inode->data.resize(record.inode().attributes().size(), kHole);
    } else if (record.has_entry()) {
      inode->entries[record.entry().name()] = record.entry().inode();
      if (record.entry().inode() == 0) inode->entries.erase(record.entry().name());
    } else if (record.has_range()) {
      const std::string fill(get_range_length(range), range.has_hole_length() ? kHole : kDamage);
      inode->data.replace(range.offset(), fill.size(), range.has_data() ? range.data() : fill);
    }
  }
}

// Changes inodes 1 to 8, of which the odd ones are directories. A removed inode never returns.
Records generate_stream(uint64_t base_id, std::set<uint64_t>& removed_inodes,
                        std::mt19937& random) {
  Records records(1);
  records[0].mutable_header()->set_base_snapshot_id(base_id);
  records[0].mutable_header()->mutable_snapshot()->set_id(base_id + 1);
  for (uint64_t inode = 1; inode <= 8; ++inode) {
    if (removed_inodes.contains(inode) || random() % 3 == 0) continue;
    if (random() % 12 == 0) {
      removed_inodes.insert(inode);
      records.emplace_back().set_removed_inode(inode);
      continue;
    }
    const bool is_directory = inode % 2 == 1;
    const uint64_t size = is_directory ? 0 : random() % 40;
    pb::Attributes& attributes = *records.emplace_back().mutable_inode()->mutable_attributes();
    attributes.set_inode(inode);
    attributes.set_type(is_directory ? pb::FILE_TYPE_DIRECTORY : pb::FILE_TYPE_REGULAR);
    attributes.set_size(size);
    for (const char* name : {"a", "b", "c", "d"}) {
      if (!is_directory || random() % 2 == 0) continue;
      pb::StreamEntry& entry = *records.emplace_back().mutable_entry();
      entry.set_name(name);
      entry.set_inode(random() % 3);
    }
    for (uint64_t offset = random() % 12; offset < size; offset += random() % 12) {
      const uint64_t length = 1 + random() % std::min<uint64_t>(size - offset, 15);
      pb::StreamRange& range = *records.emplace_back().mutable_range();
      range.set_offset(std::exchange(offset, offset + length));
      std::generate_n(std::back_inserter(*range.mutable_data()), length,
                      [&] { return 'a' + random() % 26; });
      if (random() % 5 == 0) range.set_hole_length(length);
      if (random() % 9 == 0) range.set_damaged_length(length);
    }
  }
  return records;
}

std::string generate_stream_bytes() {
  std::mt19937 random(1);
  std::set<uint64_t> removed_inodes;
  return encode_records(generate_stream(0, removed_inodes, random));
}

TEST(MergeTest, MergedStreamHasTheEffectOfItsParts) {
  for (int seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    std::set<uint64_t> removed_inodes;
    const uint64_t first_merged_id = random() % 3;
    const uint64_t stream_count = first_merged_id + 1 + random() % 6;
    Model expected;
    Model actual;
    std::vector<std::unique_ptr<RecordSource>> sources;
    for (uint64_t base_id = 0; base_id < stream_count; ++base_id) {
      const Records records = generate_stream(base_id, removed_inodes, random);
      apply_records(records, expected);
      if (base_id < first_merged_id) {
        actual = expected;
      } else {
        sources.push_back(open_bytes(encode_records(records)));
      }
    }
    const Records merged = get_value(read_records(*merge_streams(std::move(sources))));
    ASSERT_OK(read_records(*open_bytes(encode_records(merged)))) << "seed " << seed;
    apply_records(merged, actual);
    ASSERT_EQ(actual, expected) << "seed " << seed;
  }
}

TEST(MergeTest, RejectsStreamsThatAreNotConsecutive) {
  std::vector<std::unique_ptr<RecordSource>> sources;
  sources.push_back(open_bytes(generate_stream_bytes()));
  sources.push_back(open_bytes(generate_stream_bytes()));
  EXPECT_EQ(get_error_code(read_records(*merge_streams(std::move(sources)))),
            ErrorCode::kInvalidArgument);
}

TEST(DecoderTest, DetectsEveryFlippedByteAndEveryTruncation) {
  const std::string bytes = generate_stream_bytes();
  ASSERT_OK(read_records(*open_bytes(bytes)));
  EXPECT_FALSE(read_records(*open_bytes(bytes + "x")));
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 4;
    EXPECT_FALSE(read_records(*open_bytes(damaged))) << offset;
    EXPECT_FALSE(read_records(*open_bytes(bytes.substr(0, offset)))) << offset;
  }
}

TEST(DecoderTest, RefusesUnknownVersion) {
  std::string bytes = generate_stream_bytes();
  bytes[8] = 9;
  EXPECT_EQ(get_error_code(read_records(*open_bytes(bytes))), ErrorCode::kUnsupportedVersion);
}

TEST(DecoderTest, RejectsEntryNamesThatLeaveTheirDirectory) {
  Records records(3);
  records[0].mutable_header();
  records[1].mutable_inode()->mutable_attributes()->set_inode(1);
  records[1].mutable_inode()->mutable_attributes()->set_type(pb::FILE_TYPE_DIRECTORY);
  for (const std::string name : {"valid", "..", "a/b", ""}) {
    records[2].mutable_entry()->set_name(name);
    EXPECT_EQ(read_records(*open_bytes(encode_records(records))).has_value(), name == "valid");
  }
}

}  // namespace
}  // namespace cellfs::stream
