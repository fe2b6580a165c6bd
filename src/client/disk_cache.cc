#include "client/disk_cache.h"

#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <cstring>
#include <future>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/log.h"
#include "base/random.h"
#include "client/cache_cipher.h"
#include "client/cached_contents.h"
#include "client/waiter.h"

namespace cellfs::client {
namespace {

constexpr std::string_view kFormatDirectory = "cellfs-cache-v1";
constexpr std::string_view kLockFile = "lock";
constexpr std::string_view kKeyFile = "wrapped-key";
constexpr uint64_t kSegmentCount = 16;
constexpr uint64_t kMinCacheBytes = kMiB;
constexpr uint64_t kMaxSegmentBytes = 256 * kMiB;
constexpr size_t kMaxQueuedBytes = 128 * kMiB;
// A smaller block is charged this much, which bounds the index at 2% of the cache's size.
constexpr size_t kMinBlockCharge = 4 * kKiB;

// The low half finds a block. The high half seeds its checksum, so that neither a collision nor a
// damaged index can return another block's data.
using BlockKey = XXH128_hash_t;
using Checksum = uint64_t;  // It follows its block's data, and is encrypted with it.
using CipherPointer = std::shared_ptr<const CacheCipher>;  // Null for public blocks.

struct IndexRecord {
  uint64_t key;
  uint32_t offset;
  uint32_t length;
};

// Releases before 0.5.0 wrote these to an ".index" instead of ".keys", and encrypted nothing.
struct LegacyIndexRecord {
  uint64_t key;
  Checksum checksum;
  uint32_t offset;
  uint32_t length;
};

struct BlockLocation {
  uint64_t segment;
  IndexRecord record;
};

struct StoredBlock {
  BlockKey key;
  CipherPointer cipher;
  BlockLocation location;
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
  for (const char* extension : {".data", ".keys", ".index"})
    std::filesystem::remove(Path(data_path).replace_extension(extension), ignored_error);
}

bool has_index(Path data_path, const char* extension) {
  std::error_code ignored_error;
  return std::filesystem::exists(data_path.replace_extension(extension), ignored_error);
}

// Such a segment is unusable, and may be plaintext.
bool remove_unindexed_segment(const Path& data_path) {
  if (has_index(data_path, ".keys") || has_index(data_path, ".index")) return false;
  remove_segment(data_path);
  return true;
}

// This and transform_block use only the low half of a BlockKey, as a LegacyIndexRecord has no more.
uint64_t make_private_key(uint64_t public_key, const CacheCipher& cipher) {
  return compute_checksum(as_bytes(public_key), cipher.get_key_id());
}

void transform_block(const CipherPointer& cipher, uint64_t key, std::span<char> block) {
  const std::array<uint64_t, 2> nonce = {key, 0};
  if (cipher) cipher->transform_data(std::bit_cast<CacheCipher::Bytes>(nonce), block);
}

// Encrypts the blocks `legacy_records` of `source_path` into a new segment with the index
// `records`.
Result<> encrypt_segment(const Path& source_path, std::span<const LegacyIndexRecord> legacy_records,
                         Path target_path, std::span<const IndexRecord> records,
                         const CipherPointer& cipher) {
  TRY_ASSIGN(const File source, File::open(source_path, O_RDONLY));
  TRY_ASSIGN(const File target, File::open(target_path, O_WRONLY | O_CREAT | O_TRUNC));
  std::string block;
  for (size_t index = 0; index < records.size(); ++index) {
    // A truncated or damaged block still fails its checksum afterwards.
    block.resize(records[index].length);
    TRY(source.read_at(legacy_records[index].offset, block));
    block.append(as_bytes(legacy_records[index].checksum));
    transform_block(cipher, records[index].key, block);
    TRY(target.write_at(records[index].offset, block));
  }
  TRY(target.sync_data());
  return write_file_atomically(
      target_path.replace_extension(".keys"),
      {reinterpret_cast<const char*>(records.data()), records.size_bytes()});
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
        records_(directory_, authority_pem) {
    read_file(directory_ / kKeyFile)
        .value_or("")
        .copy(reinterpret_cast<char*>(wrapped_key_.data()), wrapped_key_.size());
    cipher_ = std::make_shared<const CacheCipher>(wrapped_key_, "");
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
      load_file(entry.path());
    }
    // An earlier run may have torn its last segment, so that one is never appended to.
    start_segment();
    evict_segments();
  }

  CacheRecords& get_records() override { return records_; }

  void set_login(int32_t user, std::string_view token) override {
    // A reply that arrives after a logout must not get a key that needs no token.
    if (token.empty()) return;
    if (std::exchange(user_, user) != user) {
      cipher_ = std::make_shared<const CacheCipher>(wrapped_key_, token);
      for (const uint64_t number : std::exchange(legacy_segments_, {})) start_conversion(number);
      return;
    }
    wrapped_key_ = cipher_->wrap_key(token);
    // Without this file, the next mount only misses the private blocks.
    writer_.post([path = directory_ / kKeyFile, key = wrapped_key_] {
      std::ignore = write_file_atomically(path, as_bytes(key));
    });
  }

  bool has_block(const View& view, const pb::Attributes& file, uint64_t offset) const override {
    return find_block(view, file, offset).has_value();
  }

  Task<std::string> load_data(View view, pb::Attributes file, uint64_t offset,
                              size_t length) override {
    std::vector<StoredBlock> blocks;
    std::vector<std::shared_future<void>> conversions;
    const uint64_t end = std::min(offset + length, file.size());
    for (uint64_t next = offset; next < end; next += kBlockBytes) {
      std::optional<StoredBlock> block = find_block(view, file, next);
      if (!block) break;
      if (const auto& conversion = segments_[block->location.segment].conversion;
          conversion.valid())
        conversions.push_back(conversion);
      blocks.push_back(*std::move(block));
    }
    std::string data = co_await run_on_pool(loop_, readers_, [&] {
      for (const auto& conversion : conversions) conversion.wait();
      return read_blocks(blocks);
    });
    const size_t verified_count = (data.size() + kBlockBytes - 1) / kBlockBytes;
    if (verified_count < blocks.size()) blocks_.erase(blocks[verified_count].key.low64);
    // Rewrites blocks that are about to be evicted.
    if (!data.empty()) store_blocks(view, file, blocks.front().cipher, offset, data, nullptr);
    co_return data;
  }

  void store_data(const View& view, const pb::FileStatus& file, uint64_t offset,
                  std::string_view data, SharedBuffer buffer) override {
    store_blocks(view, file.attributes(), file.is_public() ? nullptr : cipher_, offset, data,
                 std::move(buffer));
  }

  bool has_metadata(const View& view, std::string_view name) const override {
    return blocks_.contains(make_metadata_key(view, name).low64);
  }

  Task<std::optional<std::string>> load_metadata(View view, std::string name,
                                                 CallOptions options) override {
    const BlockKey key = make_metadata_key(view, name);
    const auto known = blocks_.find(key.low64);
    if (known == blocks_.end()) co_return std::nullopt;
    const CipherPointer cipher = cipher_;
    const auto buffer = std::make_shared<std::string>();
    SharedResult done;
    readers_.post([this, buffer, done, block = StoredBlock{key, nullptr, known->second}]() mutable {
      *buffer = read_blocks({block});
      loop_.post([done = std::move(done)] { done.set_result({}); });
    });
    if (!co_await done.wait(loop_, options)) co_return std::nullopt;
    std::string& data = *buffer;
    CacheCipher::Bytes nonce;
    if (data.size() < nonce.size()) {
      blocks_.erase(key.low64);
      co_return std::nullopt;
    }
    if (needs_block(key)) store_metadata_block(key, data);
    std::memcpy(nonce.data(), data.data(), nonce.size());
    data.erase(0, nonce.size());
    cipher->transform_data(nonce, data);
    co_return std::move(data);
  }

  // A name gets several values, so each has a random nonce. The checksum is that of the ciphertext.
  void store_metadata(const View& view, std::string_view name, std::string_view value) override {
    const std::array nonce = {generate_random_id(), generate_random_id()};
    std::string data = std::string(as_bytes(nonce)).append(value);
    cipher_->transform_data(std::bit_cast<CacheCipher::Bytes>(nonce),
                            std::span(data).subspan(sizeof(nonce)));
    store_metadata_block(make_metadata_key(view, name), std::move(data));
  }

 private:
  struct Segment {
    uint64_t charged_bytes = 0;
    std::vector<uint64_t> keys;
    std::shared_future<void> conversion;  // Of a legacy segment. The first waiter runs it.
  };

  // Consecutive blocks of one buffer and of the current segment, which are written together.
  struct Batch {
    std::vector<StoredBlock> blocks;
    SharedSlice data;
  };

  Path get_path(uint64_t number, std::string_view extension) const {
    return directory_ / fmt::format("{:016x}{}", number, extension);
  }

  BlockKey make_block_key(const View& view, const pb::Attributes& file, uint64_t offset,
                          const CipherPointer& cipher) const {
    const std::array fields = {std::to_underlying(view.volume), get_stored_incarnation(view),
                               file.inode(), file.data_version(), offset / kBlockBytes};
    BlockKey key = XXH3_128bits_withSeed(fields.data(), sizeof(fields), records_.get_cell_seed());
    if (cipher) key.low64 = make_private_key(key.low64, *cipher);
    return key;
  }

  BlockKey make_metadata_key(const View& view, std::string_view name) const {
    const std::array fields = {std::to_underlying(view.volume), get_stored_incarnation(view),
                               static_cast<uint64_t>(view.kind), cipher_->get_key_id()};
    const std::string text = std::string(as_bytes(fields)).append(name);
    return XXH3_128bits_withSeed(text.data(), text.size(), records_.get_cell_seed());
  }

  void store_metadata_block(BlockKey key, std::string data) {
    if (data.size() > kBlockBytes || queued_bytes_ > kMaxQueuedBytes) return;
    store_block(key, nullptr, make_shared_slice(std::move(data)));
    submit_batch();
    evict_segments();
  }

  std::optional<StoredBlock> find_block(const View& view, const pb::Attributes& file,
                                        uint64_t offset) const {
    for (const CipherPointer& cipher : {cipher_, CipherPointer()}) {
      const BlockKey key = make_block_key(view, file, offset, cipher);
      if (const auto block = blocks_.find(key.low64); block != blocks_.end())
        return StoredBlock{key, cipher, block->second};
    }
    return std::nullopt;
  }

  void store_blocks(const View& view, const pb::Attributes& file, const CipherPointer& cipher,
                    uint64_t offset, std::string_view data, SharedBuffer buffer) {
    if (offset % kBlockBytes != 0 || queued_bytes_ > kMaxQueuedBytes) return;
    // A sequential read of such a file would evict most of the cache.
    if (file.size() > max_bytes_ / 2 && data.size() == kMaxIoBytes) return;
    for (size_t start = 0; start < data.size(); start += kBlockBytes) {
      const std::string_view block = data.substr(start, kBlockBytes);
      const BlockKey key = make_block_key(view, file, offset + start, cipher);
      const bool is_whole = block.size() == kBlockBytes || offset + data.size() == file.size();
      if (!is_whole || !needs_block(key)) {
        submit_batch();
        continue;
      }
      if (!buffer) buffer = std::make_shared<const std::string>(data);
      store_block(key, cipher, {buffer, std::string_view(*buffer).substr(start, kBlockBytes)});
    }
    submit_batch();
    evict_segments();
  }

  void load_file(const Path& path) {
    const std::string stem = path.stem();
    uint64_t number = 0;
    if (path.extension() != ".data" ||
        std::from_chars(stem.data(), stem.data() + stem.size(), number, 16).ec != std::errc{} ||
        remove_unindexed_segment(path)) {
      return;
    }
    if (has_index(path, ".index")) legacy_segments_.insert(number);
    for (const IndexRecord& record : read_records<IndexRecord>(get_path(number, ".keys"))) {
      if (record.length <= kBlockBytes) add_block({number, record});
    }
    // Data that lost its index records still takes space.
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(path, error);
    const uint64_t charged_bytes = segments_[number].charged_bytes;
    if (!error && size > charged_bytes) charge_segment(number, size - charged_bytes);
  }

  // Replaces a legacy segment with an encrypted one, because any of its blocks may be private.
  // After a crash, either the new segment is complete or the legacy one is converted again.
  void start_conversion(uint64_t legacy_number) {
    const Path source_path = get_path(legacy_number, ".data");
    const auto legacy_segment = segments_.find(legacy_number);
    if (legacy_segment == segments_.end()) return;  // It was evicted before the login.
    auto legacy_records = read_records<LegacyIndexRecord>(get_path(legacy_number, ".index"));
    std::erase_if(legacy_records, [](const auto& record) { return record.length > kBlockBytes; });
    if (append_offset_ > 0) start_segment();
    remove_from_index(legacy_segment);
    std::vector<IndexRecord> records;
    for (const LegacyIndexRecord& record : legacy_records) {
      records.push_back({make_private_key(record.key, *cipher_), append_offset_, record.length});
      append_offset_ += record.length + sizeof(Checksum);
      add_block({current_segment_, records.back()});
    }
    const auto conversion =
        std::async(std::launch::deferred, [source_path,
                                           target_path = get_path(current_segment_, ".data"),
                                           cipher = cipher_,
                                           legacy_records = std::move(legacy_records),
                                           records = std::move(records)] {
          const Result<> result =
              encrypt_segment(source_path, legacy_records, target_path, records, cipher);
          remove_segment(source_path);
          if (result) return;
          log_warning("cannot convert a cache segment: {}", result.error().message);
          remove_segment(target_path);
        }).share();
    segments_[current_segment_].conversion = conversion;
    writer_.post([conversion] { conversion.wait(); });
    start_segment();
  }

  void charge_segment(uint64_t number, uint64_t byte_count) {
    segments_[number].charged_bytes += byte_count;
    charged_bytes_ += byte_count;
  }

  void add_block(const BlockLocation& location) {
    BlockLocation& known = blocks_[location.record.key];
    if (location.segment >= known.segment) known = location;
    segments_[location.segment].keys.push_back(location.record.key);
    charge_segment(
        location.segment,
        std::max(location.record.length + sizeof(Checksum) + sizeof(IndexRecord), kMinBlockCharge));
  }

  void start_segment() {
    current_segment_ = segments_.empty() ? 0 : segments_.rbegin()->first + 1;
    segments_[current_segment_] = {};
    append_offset_ = 0;
  }

  void remove_from_index(std::map<uint64_t, Segment>::iterator segment) {
    for (const uint64_t key : segment->second.keys) {
      const auto block = blocks_.find(key);
      if (block != blocks_.end() && block->second.segment == segment->first) blocks_.erase(block);
    }
    charged_bytes_ -= segment->second.charged_bytes;
    segments_.erase(segment);
  }

  void evict_segments() {
    while (charged_bytes_ > max_bytes_) {
      const uint64_t number = segments_.begin()->first;
      remove_from_index(segments_.begin());
      writer_.post([this, number] { remove_segment(get_path(number, ".data")); });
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

  void store_block(BlockKey key, const CipherPointer& cipher, SharedSlice block) {
    const std::string_view data = block.bytes;
    if (segments_[current_segment_].charged_bytes >=
        std::min(max_bytes_ / kSegmentCount, kMaxSegmentBytes)) {
      submit_batch();
      start_segment();
    }
    const BlockLocation location{current_segment_,
                                 {key.low64, append_offset_, static_cast<uint32_t>(data.size())}};
    append_offset_ += data.size() + sizeof(Checksum);
    add_block(location);
    if (batch_.blocks.empty()) batch_.data = std::move(block);
    batch_.data.bytes = {batch_.data.bytes.data(), std::to_address(data.end())};
    batch_.blocks.push_back({key, cipher, location});
  }

  void submit_batch() {
    if (batch_.blocks.empty()) return;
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
  Result<> write_batch(uint64_t segment, const Batch& batch) {
    std::string records;
    std::string_view data = batch.data.bytes;
    write_buffer_.clear();
    for (const auto& [key, cipher, location] : batch.blocks) {
      const std::string_view block = data.substr(0, location.record.length);
      data.remove_prefix(block.size());
      const Checksum checksum = compute_checksum(block, key.high64);
      write_buffer_.append(block).append(as_bytes(checksum));
      transform_block(cipher, key.low64,
                      std::span(write_buffer_).last(block.size() + sizeof(Checksum)));
      records.append(as_bytes(location.record));
    }
    TRY_ASSIGN(const File data_file, File::open(get_path(segment, ".data"), O_WRONLY | O_CREAT));
    TRY(data_file.write_at(batch.blocks.front().location.record.offset, write_buffer_));
    TRY_ASSIGN(const File index_file,
               File::open(get_path(segment, ".keys"), O_WRONLY | O_CREAT | O_APPEND));
    return index_file.write(records);
  }

  // Runs on readers_. Stops at the first block that is unreadable or damaged.
  std::string read_blocks(const std::vector<StoredBlock>& blocks) const {
    size_t size = sizeof(Checksum);
    for (const StoredBlock& block : blocks) size += block.location.record.length;
    std::string data;
    data.reserve(size);
    for (const auto& [key, cipher, location] : blocks) {
      const size_t start = data.size();
      const size_t length = location.record.length;
      data.resize(start + length + sizeof(Checksum));
      const std::span block = std::span(data).subspan(start);
      const Result<File> file = File::open(get_path(location.segment, ".data"), O_RDONLY);
      const bool is_read = file && file->read_at(location.record.offset, block);
      transform_block(cipher, key.low64, block);
      const Checksum checksum = compute_checksum({block.data(), length}, key.high64);
      const bool is_intact = is_read && data.ends_with(as_bytes(checksum));
      data.resize(is_intact ? start + length : start);
      if (!is_intact) break;
    }
    return data;
  }

  EventLoop& loop_;
  const Path directory_;
  const File lock_;
  const uint64_t max_bytes_;
  CacheRecords records_;
  CacheCipher::Bytes wrapped_key_{};
  CipherPointer cipher_;
  std::optional<int32_t> user_;  // Whose login has cipher_.

  boost::unordered_flat_map<uint64_t, BlockLocation> blocks_;
  std::map<uint64_t, Segment> segments_;
  std::set<uint64_t> legacy_segments_;  // They are unused until a login provides a secret key.
  uint64_t charged_bytes_ = 0;
  uint64_t current_segment_ = 0;
  uint32_t append_offset_ = 0;
  Batch batch_;

  std::atomic<size_t> queued_bytes_ = 0;
  bool has_logged_write_error_ = false;  // These two are used on writer_.
  std::string write_buffer_;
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
  auto cache = std::make_shared<SegmentCache>(loop, format_directory, std::move(lock), max_bytes,
                                              authority_pem);
  TRY(cache->get_records().count_gap());
  return cache;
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
      if (path.extension() == ".data" && !remove_unindexed_segment(path))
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
