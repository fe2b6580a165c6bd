#include "maintenance/promotion.h"

#include "base/limits.h"
#include "base/log.h"

namespace cellfs::maintenance {
namespace {

constexpr uint64_t kMaxPatchBytes = kGiB;  // They are held in memory.

// The damaged ranges of one stream, with the data that identical streams have for them. Each method
// takes all records of a stream in order.
class StreamPatches {
 public:
  void add_damage(const pb::StreamRecord& record) {
    track_inode(record);
    const pb::StreamRange& range = record.range();
    damaged_bytes_ += range.damaged_length();
    if (range.has_damaged_length() && damaged_bytes_ <= kMaxPatchBytes)
      patches_[{inode_, range.offset() + range.damaged_length()}].offset = range.offset();
  }

  void add_data(const pb::StreamRecord& record) {
    track_inode(record);
    const pb::StreamRange& range = record.range();
    for (auto entry = patches_.upper_bound({inode_, range.offset()});
         entry != patches_.end() && entry->first.first == inode_; ++entry) {
      const uint64_t begin = std::max(entry->second.offset, range.offset());
      const uint64_t end = std::min(entry->first.second, range.offset() + range.data().size());
      if (begin >= end) break;
      std::string& part = entry->second.parts[begin];
      if (part.size() < end - begin)
        part = range.data().substr(begin - range.offset(), end - begin);
    }
  }

  // Returns the number of bytes that stay damaged.
  uint64_t encode_record(const pb::StreamRecord& record, stream::Encoder& encoder) {
    track_inode(record);
    uint64_t offset = record.range().offset();
    const uint64_t end = offset + record.range().damaged_length();
    const auto patch = patches_.find({inode_, end});
    if (offset == end || patch == patches_.end()) {
      encoder.add_record(record);
      return end - offset;
    }
    uint64_t damaged_bytes = 0;
    const auto encode_damage = [&](uint64_t damage_end) {
      if (damage_end <= offset) return;
      pb::StreamRecord damage = make_range_record(offset);
      damage.mutable_range()->set_damaged_length(damage_end - offset);
      encoder.add_record(damage);
      damaged_bytes += damage_end - std::exchange(offset, damage_end);
    };
    for (const auto& [part_offset, part] : patch->second.parts) {
      if (part_offset + part.size() <= offset) continue;
      encode_damage(part_offset);
      pb::StreamRecord data = make_range_record(offset);
      data.mutable_range()->set_data(part.substr(offset - part_offset));
      encoder.add_record(data);
      offset = part_offset + part.size();
    }
    encode_damage(end);
    return damaged_bytes;
  }

  uint64_t get_damaged_bytes() const { return damaged_bytes_; }

 private:
  struct Patch {
    uint64_t offset = 0;
    std::map<uint64_t, std::string> parts;  // By offset. They may overlap.
  };

  static pb::StreamRecord make_range_record(uint64_t offset) {
    pb::StreamRecord record;
    record.mutable_range()->set_offset(offset);
    return record;
  }

  void track_inode(const pb::StreamRecord& record) {
    if (record.has_inode()) inode_ = record.inode().attributes().inode();
  }

  std::map<std::pair<uint64_t, uint64_t>, Patch> patches_;  // By inode and end offset.
  uint64_t inode_ = 0;
  uint64_t damaged_bytes_ = 0;
};

class Promotion {
 public:
  Promotion(Tool& tool, pb::OpenDump::Request request)
      : tool_(tool), request_(std::move(request)) {}

  // Selects the copy with the least damage, and collects the rest from the others.
  Task<> select_source(const std::vector<std::string>& servers) {
    source_ = servers.front();
    if (servers.size() == 1) co_return;
    uint64_t min_damaged_bytes = UINT64_MAX;
    for (const std::string& server : servers) {
      StreamPatches patches;
      const bool is_readable = co_await scan_copy(server, patches, &StreamPatches::add_damage);
      if (!is_readable || patches.get_damaged_bytes() >= min_damaged_bytes) continue;
      min_damaged_bytes = patches.get_damaged_bytes();
      source_ = server;
      patches_ = std::move(patches);
      if (min_damaged_bytes == 0) co_return;
    }
    for (const std::string& server : servers) {
      if (server != source_) co_await scan_copy(server, patches_, &StreamPatches::add_data);
    }
  }

  Task<Result<>> produce_chunks(ChunkSink sink) {
    CO_TRY(co_await tool_.fetch_dump(source_, request_, [&](std::string chunk) {
      decoder_.add_bytes(chunk);
      return forward_records(sink);
    }));
    CO_TRY(decoder_.check_complete());
    encoder_.add_trailer();
    co_return co_await sink(encoder_.take_bytes());
  }

  uint64_t get_damaged_bytes() const { return damaged_bytes_; }

 private:
  // Returns whether the copy has sent its whole stream.
  Task<bool> scan_copy(std::string server, StreamPatches& patches,
                       void (StreamPatches::*add_record)(const pb::StreamRecord&)) {
    stream::Decoder decoder;
    const Result<> result = co_await tool_.read_dump(server, request_, [&](std::string_view chunk) {
      return decoder.visit_chunk(chunk, [&](pb::StreamRecord& record) -> Result<> {
        (patches.*add_record)(record);
        return {};
      });
    });
    if (!result) log_warning("cannot read the copy on {}: {}", server, result.error().message);
    co_return result.has_value();
  }

  Task<Result<>> forward_records(const ChunkSink& sink) {
    while (true) {
      CO_TRY_ASSIGN(const auto record, decoder_.read_record());
      if (!record) co_return {};
      damaged_bytes_ += patches_.encode_record(*record, encoder_);
      if (encoder_.get_buffered_size() >= kMiB) CO_TRY(co_await sink(encoder_.take_bytes()));
    }
  }

  Tool& tool_;
  const pb::OpenDump::Request request_;
  std::string source_;
  StreamPatches patches_;
  stream::Decoder decoder_;
  stream::Encoder encoder_;
  uint64_t damaged_bytes_ = 0;
};

}  // namespace

Task<Result<RestoreReport>> promote_volume(Tool& tool, pb::VolumeEntry entry, std::string server,
                                           std::vector<std::string> source_servers,
                                           pb::OpenDump::Request request,
                                           std::optional<ServerCopy> standby) {
  Promotion promotion(tool, std::move(request));
  co_await promotion.select_source(source_servers);
  CO_TRY_ASSIGN(const auto started, co_await start_restore_job(tool, entry, server));
  const auto produce_chunks = std::bind_front(&Promotion::produce_chunks, &promotion);
  const RestoreTarget target{.requires_lost = true, .standby = std::move(standby)};
  CO_TRY_ASSIGN(RestoreReport report,
                co_await run_restore_job(tool, started, target, produce_chunks));
  report.damaged_bytes = promotion.get_damaged_bytes();
  co_return report;
}

}  // namespace cellfs::maintenance
