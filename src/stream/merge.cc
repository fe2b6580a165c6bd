#include "stream/merge.h"

#include <algorithm>
#include <span>

namespace cellfs::stream {
namespace {

using OptionalRecord = std::optional<pb::StreamRecord>;

constexpr uint64_t kNone = UINT64_MAX;

// A source with one record of lookahead. At the end, the record is empty.
class Cursor {
 public:
  explicit Cursor(std::unique_ptr<RecordSource> source) : source_(std::move(source)) {}

  const pb::StreamRecord* operator->() const { return &record_; }

  Result<pb::StreamRecord> take_record() {
    TRY_ASSIGN(OptionalRecord next, source_->read_record());
    return std::exchange(record_, std::move(next).value_or(pb::StreamRecord()));
  }

  // Skips the entries and ranges of the current inode.
  Result<> skip_contents() {
    while (record_.has_entry() || record_.has_range()) TRY(take_record());
    return {};
  }

  uint64_t get_inode() const {
    if (record_.has_inode()) return record_.inode().attributes().inode();
    return record_.has_removed_inode() ? record_.removed_inode() : kNone;
  }

  uint64_t get_range_start() const {
    return record_.has_range() ? record_.range().offset() : kNone;
  }
  uint64_t get_range_end() const {
    return record_.has_range() ? get_range_start() + get_range_length(record_.range()) : kNone;
  }

 private:
  std::unique_ptr<RecordSource> source_;
  pb::StreamRecord record_;
};

pb::StreamRecord slice_range(const pb::StreamRange& range, uint64_t start, uint64_t end) {
  pb::StreamRecord record;
  pb::StreamRange& slice = *record.mutable_range();
  slice.set_offset(start);
  if (range.has_data()) {
    slice.set_data(range.data().substr(start - range.offset(), end - start));
  } else if (range.has_damaged_length()) {
    slice.set_damaged_length(end - start);
  } else {
    slice.set_hole_length(end - start);
  }
  return record;
}

bool is_removal(const pb::StreamRecord& record) {
  return record.has_removed_inode() || (record.has_entry() && record.entry().inode() == 0) ||
         record.range().has_hole_length();
}

class MergedSource : public RecordSource {
 public:
  MergedSource(std::unique_ptr<RecordSource> older, std::unique_ptr<RecordSource> newer)
      : older_(std::move(older)), newer_(std::move(newer)) {}

  Result<OptionalRecord> read_record() override {
    if (!std::exchange(has_started_, true)) return merge_headers();
    while (true) {
      TRY_ASSIGN(OptionalRecord record, read_entry());
      if (!record) {
        TRY_ASSIGN(record, read_range());
      }
      if (!record) {
        TRY_ASSIGN(record, read_inode());
      }
      if (!record || !is_full_ || !is_removal(*record)) return record;
    }
  }

 private:
  Result<OptionalRecord> merge_headers() {
    TRY(older_.take_record());
    TRY(newer_.take_record());
    TRY_ASSIGN(const pb::StreamRecord first, older_.take_record());
    TRY_ASSIGN(pb::StreamRecord second, newer_.take_record());
    if (second.header().base_snapshot_id() != first.header().snapshot().id()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a stream that starts at snapshot {} cannot follow one that ends at {}",
                        second.header().base_snapshot_id(), first.header().snapshot().id());
    }
    second.mutable_header()->set_base_snapshot_id(first.header().base_snapshot_id());
    is_full_ = first.header().base_snapshot_id() == 0;
    return second;
  }

  Result<OptionalRecord> read_inode() {
    offset_ = 0;
    truncated_size_ = size_ = kNone;
    if (older_.get_inode() < newer_.get_inode()) return older_.take_record();
    if (newer_.get_inode() == kNone) return std::nullopt;
    if (older_.get_inode() == newer_.get_inode()) {
      const pb::Attributes& attributes = newer_->inode().attributes();
      if (attributes.type() == pb::FILE_TYPE_REGULAR) {
        truncated_size_ = older_->inode().attributes().size();
        size_ = attributes.size();
      }
      const bool has_same_type = older_->inode().attributes().type() == attributes.type();
      TRY(older_.take_record());
      if (!has_same_type) TRY(older_.skip_contents());
    }
    return newer_.take_record();
  }

  Result<OptionalRecord> read_entry() {
    if (!older_->has_entry() && !newer_->has_entry()) return std::nullopt;
    if (!newer_->has_entry()) return older_.take_record();
    if (older_->has_entry()) {
      if (older_->entry().name() < newer_->entry().name()) return older_.take_record();
      if (older_->entry().name() == newer_->entry().name()) TRY(older_.take_record());
    }
    return newer_.take_record();
  }

  // Three layers, from the top: the newer ranges, the older ranges, and a hole from the older size
  // on, where the older stream dropped the base's data.
  Result<OptionalRecord> read_range() {
    while (older_->has_range() &&
           std::min(older_.get_range_end(), size_) <= std::max(older_.get_range_start(), offset_)) {
      TRY(older_.take_record());
    }
    const uint64_t start = std::max(offset_, std::min(older_.get_range_start(), truncated_size_));
    if (newer_->has_range() && newer_.get_range_start() <= start) {
      offset_ = newer_.get_range_end();
      return newer_.take_record();
    }
    if (start >= size_) return std::nullopt;
    offset_ = std::min({older_.get_range_end(), newer_.get_range_start(), size_});
    if (start == older_.get_range_start() && offset_ == older_.get_range_end())
      return older_.take_record();
    return slice_range(older_->range(), start, offset_);
  }

  Cursor older_;
  Cursor newer_;
  bool has_started_ = false;
  bool is_full_ = false;
  // Of the current file. The sizes are kNone unless both streams have it.
  uint64_t offset_ = 0;  // Everything below has been returned.
  uint64_t truncated_size_ = kNone;
  uint64_t size_ = kNone;
};

// Merging is associative, so a balanced tree passes each record through log(n) merges.
std::unique_ptr<RecordSource> merge_span(std::span<std::unique_ptr<RecordSource>> sources) {
  if (sources.size() == 1) return std::move(sources.front());
  const size_t middle = sources.size() / 2;
  return std::make_unique<MergedSource>(merge_span(sources.first(middle)),
                                        merge_span(sources.subspan(middle)));
}

}  // namespace

std::unique_ptr<RecordSource> merge_streams(std::vector<std::unique_ptr<RecordSource>> sources) {
  CHECK(!sources.empty());
  return merge_span(sources);
}

}  // namespace cellfs::stream
