#include "client/disk_cache.h"

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <cstring>
#include <map>
#include <ranges>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/descriptor_limit.h"
#include "base/log.h"
#include "client/cached_contents.h"

namespace cellfs::client {
namespace {

constexpr std::string_view kFormatDirectory = "cellfs-cache-v1";
constexpr std::string_view kLockFile = "lock";
constexpr uint64_t kSegmentCount = 16;
constexpr int kSpareFileCount = 128;  // A volume's first release takes two.
constexpr uint64_t kMinCacheBytes = kMiB;
constexpr uint64_t kMaxSegmentBytes = 256 * kMiB;
constexpr size_t kMaxQueuedBytes = 128 * kMiB;
// A smaller block is charged this much, which bounds the index at 2% of the cache's size.
constexpr size_t kMinBlockCharge = 4 * kKiB;

// The low half finds a block. The high half seeds its checksum, so that neither a collision nor a
// damaged index can return another block's data.
using BlockKey = XXH128_hash_t;

struct IndexRecord {
  uint64_t key;
  uint64_t checksum;
  uint32_t offset;
  uint32_t length;
};

struct BlockLocation {
  uint64_t segment;
  IndexRecord record;
};

// Ignores an unreadable file and a torn last record.
template <typename Record>
std::vector<Record> read_records(const Path& path) {
  const std::string bytes = read_file(path).value_or("");
  std::vector<Record> records(bytes.size() / sizeof(Record));
  bytes.copy(reinterpret_cast<char*>(records.data()), records.size() * sizeof(Record));
  return records;
}

// A segment that cannot be removed costs only space.
void remove_segment(const Path& data_path) {
  std::error_code ignored_error;
  std::filesystem::remove(Path(data_path).replace_extension(".index"), ignored_error);
  std::filesystem::remove(data_path, ignored_error);
}

// Appends blocks to the newest of a series of segments, and deletes the oldest one to make room.
class SegmentCache : public DiskCache {
 public:
  SegmentCache(EventLoop& loop, Path directory, File lock, uint64_t max_bytes,
               std::string_view authority_pem)
      : loop_(loop),
        directory_(std::move(directory)),
        lock_(std::move(lock)),
        max_bytes_(max_bytes),
        authority_seed_(compute_checksum(authority_pem)) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
      load_file(entry.path());
    }
    // An earlier run may have torn its last segment, so that one is never appended to.
    start_segment();
    evict_segments();
    std::ignore = create_spare_files();
  }

  // The first cell inherits what was stored under the authority alone.
  void select_cell(uint64_t database_id) override {
    if (database_id == 0) return;
    if (!first_cell_) {
      first_cell_ = {database_id, authority_seed_};
      // Without this record, the next mount makes the same choice.
      writer_.post([this, path = get_record_path(database_id, authority_seed_, ".cell")] {
        std::ignore = create_record(path, {});
      });
    }
    cell_seed_ = database_id == first_cell_->first ? first_cell_->second : database_id;
  }

  bool has_block(const View& view, const pb::Attributes& file, uint64_t offset) const override {
    return blocks_.contains(make_block_key(view, file, offset).low64);
  }

  Task<std::string> load_data(View view, pb::Attributes file, uint64_t offset,
                              size_t length) override {
    std::vector<std::pair<BlockKey, BlockLocation>> blocks;
    const uint64_t end = std::min(offset + length, file.size());
    for (uint64_t next = offset; next < end; next += kBlockBytes) {
      const BlockKey key = make_block_key(view, file, next);
      const auto block = blocks_.find(key.low64);
      if (block == blocks_.end()) break;
      blocks.emplace_back(key, block->second);
    }
    std::string data = co_await run_on_pool(loop_, readers_, [&] { return read_blocks(blocks); });
    const size_t verified_count = (data.size() + kBlockBytes - 1) / kBlockBytes;
    if (verified_count < blocks.size()) blocks_.erase(blocks[verified_count].first.low64);
    store_data(view, file, offset, data, nullptr);  // Rewrites blocks that are about to be evicted.
    co_return data;
  }

  void store_data(const View& view, const pb::Attributes& file, uint64_t offset,
                  std::string_view data, SharedBuffer buffer) override {
    if (offset % kBlockBytes != 0 || queued_bytes_ > kMaxQueuedBytes) return;
    // A sequential read of such a file would evict most of the cache.
    if (file.size() > max_bytes_ / 2 && data.size() == kMaxIoBytes) return;
    for (size_t start = 0; start < data.size(); start += kBlockBytes) {
      const std::string_view block = data.substr(start, kBlockBytes);
      const BlockKey key = make_block_key(view, file, offset + start);
      const bool is_whole = block.size() == kBlockBytes || offset + data.size() == file.size();
      if (!is_whole || !needs_block(key)) {
        submit_batch();
        continue;
      }
      if (!buffer) buffer = std::make_shared<const std::string>(data);
      store_block(key, {buffer, std::string_view(*buffer).substr(start, kBlockBytes)});
    }
    submit_batch();
    evict_segments();
  }

  uint64_t get_minimum_release(const View& view) const override {
    const auto release = minimum_releases_.find(make_volume_key(view));
    return release == minimum_releases_.end() ? 0 : release->second;
  }

  Task<Result<>> save_minimum_release(View view) override {
    const uint64_t previous = get_minimum_release(view);
    if (view.number <= previous) co_return {};
    const uint64_t key = make_volume_key(view);
    CO_TRY(co_await run_on_pool(loop_, readers_, [&] {
      return create_record(get_record_path(key, view.number, ".release"),
                           get_record_path(key, previous, ".release"));
    }));
    minimum_releases_[key] = view.number;
    co_return {};
  }

 private:
  struct Segment {
    uint64_t charged_bytes = 0;
    std::vector<uint64_t> keys;
  };

  // Consecutive blocks of one buffer and of the current segment, which are written together.
  struct Batch {
    std::vector<IndexRecord> records;
    SharedSlice data;
  };

  Path get_path(uint64_t number, std::string_view extension) const {
    return directory_ / fmt::format("{:016x}{}", number, extension);
  }

  // A record is the name of an empty file.
  Path get_record_path(uint64_t key, uint64_t value, std::string_view extension) const {
    return get_path(key, fmt::format("-{:016x}{}", value, extension));
  }

  Path get_spare_path(int index) const { return get_record_path(index, 0, ".reserve"); }

  Result<> create_spare_files() const {
    for (int index = 0; index < kSpareFileCount; ++index)
      TRY(File::open(get_spare_path(index), O_WRONLY | O_CREAT));
    return {};
  }

  // A full disk may refuse even an empty file, so this prefers to rename one. Blocks.
  Result<> create_record(const Path& path, const Path& replaced_path) const {
    const auto try_rename = [&](const Path& source) {
      return std::rename(source.c_str(), path.c_str()) == 0;
    };
    TRY(retry_at_descriptor_limit([&] { return make_directories(directory_); }));
    if (!try_rename(replaced_path)) {
      const Result<> created = retry_at_descriptor_limit([&]() -> Result<> {
        TRY(File::open(path, O_WRONLY | O_CREAT));
        return {};
      });
      if (!created && std::ranges::none_of(std::views::iota(0, kSpareFileCount), [&](int index) {
            return try_rename(get_spare_path(index));
          })) {
        return created;
      }
    }
    return retry_at_descriptor_limit([&] { return sync_directory(directory_); });
  }

  uint64_t make_volume_key(const View& view) const {
    const std::array fields = {std::to_underlying(view.volume), get_stored_incarnation(view)};
    return compute_checksum(as_bytes(fields), cell_seed_);
  }

  BlockKey make_block_key(const View& view, const pb::Attributes& file, uint64_t offset) const {
    const std::array fields = {std::to_underlying(view.volume), get_stored_incarnation(view),
                               file.inode(), file.data_version(), offset / kBlockBytes};
    return XXH3_128bits_withSeed(fields.data(), sizeof(fields), cell_seed_);
  }

  void load_file(const Path& path) {
    const std::string stem = path.stem();
    uint64_t number = 0;
    if (std::from_chars(stem.data(), stem.data() + stem.size(), number, 16).ec != std::errc{})
      return;
    const uint64_t value = std::strtoull(&stem[stem.find('-') + 1], nullptr, 16);
    if (path.extension() == ".release" && stem.contains('-')) {
      minimum_releases_[number] = std::max(minimum_releases_[number], value);
    } else if (path.extension() == ".cell") {
      first_cell_ = {number, value};
    } else if (path.extension() == ".data") {
      for (const IndexRecord& record : read_records<IndexRecord>(get_path(number, ".index"))) {
        if (record.length <= kBlockBytes) add_block({number, record});
      }
      // Data that lost its index still takes space.
      std::error_code error;
      const uint64_t size = std::filesystem::file_size(path, error);
      const uint64_t charged_bytes = segments_[number].charged_bytes;
      if (!error && size > charged_bytes) charge_segment(number, size - charged_bytes);
    }
  }

  void charge_segment(uint64_t number, uint64_t byte_count) {
    segments_[number].charged_bytes += byte_count;
    charged_bytes_ += byte_count;
  }

  void add_block(const BlockLocation& location) {
    BlockLocation& known = blocks_[location.record.key];
    if (location.segment >= known.segment) known = location;
    segments_[location.segment].keys.push_back(location.record.key);
    charge_segment(location.segment,
                   std::max(location.record.length + sizeof(IndexRecord), kMinBlockCharge));
  }

  void start_segment() {
    current_segment_ = segments_.empty() ? 0 : segments_.rbegin()->first + 1;
    segments_[current_segment_] = {};
    append_offset_ = 0;
  }

  void evict_segments() {
    while (charged_bytes_ > max_bytes_) {
      const auto segment = segments_.extract(segments_.begin());
      for (const uint64_t key : segment.mapped().keys) {
        const auto block = blocks_.find(key);
        if (block != blocks_.end() && block->second.segment == segment.key()) blocks_.erase(block);
      }
      charged_bytes_ -= segment.mapped().charged_bytes;
      writer_.post([this, number = segment.key()] { remove_segment(get_path(number, ".data")); });
    }
  }

  bool is_near_eviction(uint64_t segment) const {
    return charged_bytes_ > max_bytes_ / 4 * 3 &&
           segment < segments_.begin()->first + segments_.size() / 4;
  }

  bool needs_block(BlockKey key) const {
    const auto known = blocks_.find(key.low64);
    return known == blocks_.end() || is_near_eviction(known->second.segment);
  }

  void store_block(BlockKey key, SharedSlice block) {
    const std::string_view data = block.bytes;
    if (segments_[current_segment_].charged_bytes >=
        std::min(max_bytes_ / kSegmentCount, kMaxSegmentBytes)) {
      submit_batch();
      start_segment();
    }
    const IndexRecord record{key.low64, compute_checksum(data, key.high64), append_offset_,
                             static_cast<uint32_t>(data.size())};
    append_offset_ += data.size();
    add_block({current_segment_, record});
    if (batch_.records.empty()) batch_.data = std::move(block);
    batch_.data.bytes = {batch_.data.bytes.data(), std::to_address(data.end())};
    batch_.records.push_back(record);
  }

  void submit_batch() {
    if (batch_.records.empty()) return;
    queued_bytes_ += batch_.data.buffer->size();
    writer_.post([this, segment = current_segment_, batch = std::exchange(batch_, {})] {
      const Result<> result = write_batch(segment, batch);
      if (!result && !std::exchange(has_logged_write_error_, true)) {
        log_warning("cannot write to the disk cache: {}", result.error().message);
      }
      queued_bytes_ -= batch.data.buffer->size();
    });
  }

  // Runs on writer_.
  Result<> write_batch(uint64_t segment, const Batch& batch) const {
    TRY_ASSIGN(const File data_file, File::open(get_path(segment, ".data"), O_WRONLY | O_CREAT));
    TRY(data_file.write_at(batch.records.front().offset, batch.data.bytes));
    TRY_ASSIGN(const File index_file,
               File::open(get_path(segment, ".index"), O_WRONLY | O_CREAT | O_APPEND));
    return index_file.write({reinterpret_cast<const char*>(batch.records.data()),
                             std::span(batch.records).size_bytes()});
  }

  // Runs on readers_. Stops at the first block that is unreadable or damaged.
  std::string read_blocks(const std::vector<std::pair<BlockKey, BlockLocation>>& blocks) const {
    size_t size = 0;
    for (const auto& [key, location] : blocks) size += location.record.length;
    std::string data;
    data.reserve(size);
    for (const auto& [key, location] : blocks) {
      const size_t start = data.size();
      data.resize(start + location.record.length);
      const Result<File> file = File::open(get_path(location.segment, ".data"), O_RDONLY);
      if (!file || !file->read_at(location.record.offset, std::span(data).subspan(start)) ||
          compute_checksum(std::string_view(data).substr(start), key.high64) !=
              location.record.checksum) {
        data.resize(start);
        break;
      }
    }
    return data;
  }

  EventLoop& loop_;
  const Path directory_;
  const File lock_;
  const uint64_t max_bytes_;
  const uint64_t authority_seed_;
  uint64_t cell_seed_ = authority_seed_;
  std::optional<std::pair<uint64_t, uint64_t>> first_cell_;  // Its database ID and seed.

  boost::unordered_flat_map<uint64_t, BlockLocation> blocks_;
  std::map<uint64_t, Segment> segments_;
  uint64_t charged_bytes_ = 0;
  uint64_t current_segment_ = 0;
  uint32_t append_offset_ = 0;
  Batch batch_;
  std::map<uint64_t, uint64_t> minimum_releases_;

  std::atomic<size_t> queued_bytes_ = 0;
  bool has_logged_write_error_ = false;  // Used on writer_.
  // Last, so that their work ends before the other members are destroyed.
  ThreadPool writer_{"cache-writer", 1};
  ThreadPool readers_{"cache-reader", 4};
};

}  // namespace

Result<std::shared_ptr<DiskCache>> open_disk_cache(EventLoop& loop, const Path& directory,
                                                   uint64_t max_bytes,
                                                   std::string_view authority_pem) {
  if (max_bytes < kMinCacheBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a disk cache of {} bytes is below the minimum of {}", max_bytes,
                      kMinCacheBytes);
  }
  const Path format_directory = directory / kFormatDirectory;
  TRY(make_directories(format_directory));
  TRY_ASSIGN(File lock, File::open(format_directory / kLockFile, O_RDWR | O_CREAT));
  TRY(lock.try_lock());
  return std::make_shared<SegmentCache>(loop, format_directory, std::move(lock), max_bytes,
                                        authority_pem);
}

// Takes no lock, because that would fail a mount that is starting. Such a mount only gets misses.
void prune_unused_caches(const Path& root, const Path& excluded_directory, uint64_t max_bytes) {
  namespace fs = std::filesystem;
  std::error_code error;
  std::multimap<fs::file_time_type, Path, std::greater<>> segments_by_time;
  for (const Path& directory : fs::directory_iterator(root, error)) {
    const Result<File> lock = File::open(directory / kFormatDirectory / kLockFile, O_RDONLY);
    if (directory == excluded_directory || !lock || lock->is_locked()) continue;
    for (const Path& path : fs::directory_iterator(directory / kFormatDirectory, error)) {
      if (path.extension() == ".data")
        segments_by_time.emplace(fs::last_write_time(path, error), path);
    }
  }
  uint64_t byte_count = 0;
  for (const auto& [time, path] : segments_by_time) {
    if (const uint64_t size = fs::file_size(path, error); !error) byte_count += size;
    if (byte_count > max_bytes) remove_segment(path);
  }
}

}  // namespace cellfs::client
