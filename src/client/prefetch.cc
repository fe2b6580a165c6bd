#include "client/prefetch.h"

#include <algorithm>
#include <span>

#include "client/disk_cache.h"
#include "client/reads.h"

namespace cellfs::client {
namespace {

constexpr size_t kMaxReadAheadBytes = 16 * kMiB;
// A slower chunk halves the read-ahead, because the reads of other files queue behind it.
constexpr Duration kMaxReadAheadDelay = 1s;
// A longer sequential read reuses the memory of the blocks that it has passed, because the first
// access to new memory costs more than the copy into it. That applies if the kernel caches those
// blocks, or if the file does not fit the cache anyway.
constexpr size_t kMaxRetainedSequentialBytes = 6 * kMiB;
constexpr size_t kMaxWholeFileWindows = 4;
constexpr size_t kMaxRevalidatedInodes = 64 * 1024;
constexpr size_t kMaxSiblingScanCount = 4096;
constexpr uint32_t kFullScanInterval = 64;  // In misses.

uint64_t get_chunk_offset(uint64_t offset) { return offset - offset % kMaxIoBytes; }

bool is_on_disk(const ClientState& client, const VolumeState& volume, const CachedInode& file,
                uint64_t offset) {
  const auto& disk_cache = client.options.disk_cache;
  return disk_cache && disk_cache->has_block(volume.view, file.attributes, offset);
}

// Loads the blocks from `offset` to the end of its chunk.
Task<> load_chunk(ClientState& client, VolumeState& volume, pb::Attributes attributes,
                  uint64_t offset) {
  const View view = volume.view;
  const size_t length = get_chunk_offset(offset) + kMaxIoBytes - offset;
  const auto data = std::make_shared<const std::string>(
      co_await client.options.disk_cache->load_data(view, attributes, offset, length));
  if (volume.view.incarnation == view.incarnation) {
    client.cache.store_data(volume.cache, attributes, offset, *data, data);
  }
}

Task<> fetch_chunk(ClientState& client, VolumeState& volume, InodeId inode, uint64_t offset,
                   bool requires_callback) {
  pb::ReadFile::Request request;
  request.set_inode(std::to_underlying(inode));
  request.set_offset(offset);
  request.set_length(get_chunk_offset(offset) + kMaxIoBytes - offset);
  pb::ReadFile::Reply reply;
  const TimePoint start_time = Clock::now();
  // A reply without a callback would end the reader's, which would then fetch the chunk again.
  CallOptions options = client.make_background_options(kPrefetchTimeout);
  options.requires_callback = requires_callback;
  const auto origin =
      co_await send_read<pb::ReadFile>(client, volume, volume.view, request, reply, options);
  if (!origin) co_return;
  const auto data = std::make_shared<const std::string>(std::move(*reply.mutable_data()));
  store_file_data(client, volume, *origin, reply.status(), offset, *data, data);
  const size_t limit = std::min(volume.max_read_ahead_bytes, kMaxReadAheadBytes);
  volume.max_read_ahead_bytes = Clock::now() - start_time > kMaxReadAheadDelay
                                    ? std::max(limit / 2, kMaxIoBytes)
                                    : limit + kMaxIoBytes;
}

// Starts to get the rest of the chunk that contains `offset`, from its first missing block.
void start_chunk(ClientState& client, VolumeState& volume, InodeId inode, uint64_t offset,
                 const CallOptions& options, bool uses_network) {
  const CachedInode* file = volume.cache.peek_inode(inode);
  const PrefetchKey key{inode, get_chunk_offset(offset)};
  if (file == nullptr || volume.prefetches.contains(key)) return;
  offset -= offset % kBlockBytes;
  while (file->data.has_range(offset, kBlockBytes)) {
    offset += kBlockBytes;
    if (offset % kMaxIoBytes == 0) return;
  }
  if (is_on_disk(client, volume, *file, offset)) {
    client.spawn_background(
        run_prefetch(volume, {key}, load_chunk(client, volume, file->attributes, offset)));
  } else if (uses_network) {
    client.spawn_background(run_prefetch(
        volume, {key}, fetch_chunk(client, volume, inode, offset, options.requires_callback)));
  }
}

bool is_in_burst(const ClientState& client, const VolumeState& volume) {
  const TimePoint now = Clock::now();
  return client.read_burst.is_active(now) && !is_overloaded(volume, now);
}

size_t get_max_small_file_bytes(const ClientState& client, const VolumeState& volume) {
  return is_in_burst(client, volume) ? std::max(volume.prefetch_window.get_bytes() / 2, kBlockBytes)
                                     : kBlockBytes;
}

bool is_missing_file(const ClientState& client, const VolumeState& volume, InodeId inode,
                     size_t max_bytes) {
  const CachedInode* file = volume.cache.peek_inode(inode);
  return file != nullptr && file->attributes.type() == pb::FILE_TYPE_REGULAR &&
         file->attributes.size() <= max_bytes && file->has_callback() &&
         !file->data.has_range(0, kBlockBytes) && !volume.prefetches.contains({inode, 0}) &&
         !is_on_disk(client, volume, *file, 0);
}

// Searches `scan_count` entries, cyclically from `first_index`.
std::optional<size_t> find_entry_index(std::span<const DirectoryEntry> listing, InodeId inode,
                                       size_t first_index, size_t scan_count) {
  for (size_t step = 0; step < scan_count; ++step) {
    const size_t index = (first_index + step) % listing.size();
    if (listing[index].inode == inode) return index;
  }
  return std::nullopt;
}

Task<> fetch_files(ClientState& client, VolumeState& volume, std::vector<InodeId> files,
                   size_t byte_count, bool follows_read) {
  if (follows_read) co_await sleep_until(client.loop, Clock::now(), &client.shutdown);
  const TimePoint start_time = Clock::now();
  co_await fetch_statuses(client, volume, std::move(files), kMaxIoBytes);
  volume.prefetch_window.record_prefetch(byte_count, Clock::now() - start_time);
}

Task<> prefetch_files(ClientState& client, VolumeState& volume, std::vector<InodeId> files,
                      size_t byte_count, bool follows_read) {
  std::vector<PrefetchKey> keys;
  keys.reserve(files.size());
  for (const InodeId file : files) keys.emplace_back(file, 0);
  return run_prefetch(volume, std::move(keys),
                      fetch_files(client, volume, std::move(files), byte_count, follows_read));
}

// From the second miss in a directory, or in a burst the first, fetches other small files there, as
// far as the budget allows.
void start_sibling_prefetch(ClientState& client, VolumeState& volume, const CachedInode& file) {
  const InodeId file_id{file.attributes.inode()};
  CachedInode* directory = volume.cache.peek_inode(InodeId{file.attributes.parent()});
  const size_t max_file_bytes = get_max_small_file_bytes(client, volume);
  if (directory == nullptr || !is_missing_file(client, volume, file_id, max_file_bytes)) return;
  const uint32_t miss_count = ++directory->child_read_miss_count;
  const auto* listing = directory->entries.find_unmerged_listing();
  if (listing == nullptr || (miss_count < 2 && !is_in_burst(client, volume))) return;
  // In a large directory, only a reader that continues near the last batch benefits from another.
  const size_t scan_count = std::min(listing->size(), kMaxSiblingScanCount);
  const std::optional<size_t> file_index =
      find_entry_index(*listing, file_id, directory->next_child_index,
                       miss_count % kFullScanInterval == 2 ? listing->size() : scan_count);
  if (!file_index) return;

  const size_t max_bytes =
      std::min({client.prefetch_budget.get_available_bytes(), volume.prefetch_window.get_bytes(),
                miss_count == 2 && !is_in_burst(client, volume) ? kMaxIoBytes / 4 : kMaxIoBytes});
  std::vector<InodeId> files;
  size_t byte_count = 0;
  for (size_t step = 1; step < scan_count && files.size() + 1 < kInodesPerCall; ++step) {
    directory->next_child_index = (*file_index + step) % listing->size();
    const InodeId sibling = (*listing)[directory->next_child_index].inode;
    if (sibling == file_id ||
        !is_missing_file(client, volume, sibling, std::min(max_file_bytes, max_bytes))) {
      continue;
    }
    CachedInode& cached_sibling = *volume.cache.peek_inode(sibling);
    const size_t cost = PrefetchBudget::compute_cost(cached_sibling.attributes.size());
    if (byte_count + cost > max_bytes) break;
    byte_count += cost;
    cached_sibling.has_unread_prefetch = true;
    files.push_back(sibling);
  }
  if (files.empty()) return;
  client.prefetch_budget.record_prefetch(byte_count);
  // The reader must not wait for a large batch, so it then makes its own call first.
  const bool follows_read = byte_count + file.attributes.size() > kBlockBytes;
  if (!follows_read) files.insert(files.begin(), file_id);
  client.spawn_background(
      prefetch_files(client, volume, std::move(files), byte_count, follows_read));
}

Task<> fetch_rest(ClientState& client, std::shared_ptr<VolumeState> volume, InodeId inode,
                  uint64_t offset, uint64_t size, bool requires_callback) {
  co_await sleep_until(client.loop, Clock::now(), &client.shutdown);  // The reader goes first.
  for (; offset < size && !client.is_closed(); offset = get_chunk_offset(offset) + kMaxIoBytes) {
    start_chunk(client, *volume, inode, offset, {.requires_callback = requires_callback},
                /*uses_network=*/true);
  }
}

// A program that loads a library reads its header, and then pages all over it.
void start_whole_file_prefetch(ClientState& client, VolumeState& volume, InodeId inode,
                               size_t read_length, const CallOptions& options) {
  CachedInode* file = volume.cache.peek_inode(inode);
  if (file == nullptr || file->data.get_byte_count() > 0 || !is_in_burst(client, volume)) return;
  const uint64_t offset = (read_length + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
  const uint64_t size = file->attributes.size();
  if (offset >= size || size > kMaxWholeFileWindows * volume.prefetch_window.get_bytes() ||
      !client.prefetch_budget.try_borrow(size - offset)) {
    return;
  }
  file->has_unread_rest = true;
  client.spawn_background(fetch_rest(client, volume.shared_from_this(), inode, offset, size,
                                     options.requires_callback));
}

}  // namespace

bool is_overloaded(const VolumeState& volume, TimePoint now) {
  const ServerState* server = volume.last_read_server;
  return server != nullptr && (server->health.load.is_congested(now) || server->is_busy(now));
}

Task<> run_prefetch(VolumeState& volume, std::vector<PrefetchKey> keys, Task<> fetch) {
  const SharedResult result;
  const auto pin = volume.shared_from_this();
  for (const PrefetchKey& key : keys) volume.prefetches.emplace(key, result);
  co_await fetch;
  for (const PrefetchKey& key : keys) volume.prefetches.erase(key);
  result.set_result({});
}

Task<> await_prefetch(ClientState& client, const VolumeState& volume, PrefetchKey key,
                      const CallOptions& options) {
  if (const auto prefetch = volume.prefetches.find(key); prefetch != volume.prefetches.end()) {
    if (options.trace != nullptr) options.trace->has_awaited_background_call = true;
    std::ignore = co_await await_result(client, volume, prefetch->second, options);
  }
}

Task<> fetch_statuses(ClientState& client, VolumeState& volume, std::vector<InodeId> inodes,
                      size_t max_data_bytes) {
  const View view = volume.view;
  for (size_t first = 0; first < inodes.size(); first += kInodesPerCall) {
    pb::GetManyAttributes::Request request;
    request.set_max_data_bytes(max_data_bytes);
    const size_t count = std::min(kInodesPerCall, inodes.size() - first);
    for (const InodeId inode : std::span(inodes).subspan(first, count)) {
      request.add_inodes(std::to_underlying(inode));
    }
    pb::GetManyAttributes::Reply reply;
    const auto origin = co_await send_read<pb::GetManyAttributes>(
        client, volume, view, request, reply, client.make_background_options(kPrefetchTimeout));
    if (!origin) co_return;
    for (const auto& status : reply.statuses()) store_status(client, volume, *origin, status);
  }
}

Task<size_t> prefetch_next_files(ClientState& client, VolumeState& volume,
                                 std::span<InodeId>& files) {
  const size_t max_bytes = volume.prefetch_window.get_bytes();
  std::vector<InodeId> batch;
  size_t byte_count = 0;
  for (; !files.empty() && batch.size() < kInodesPerCall; files = files.subspan(1)) {
    if (!is_missing_file(client, volume, files.front(), max_bytes)) continue;
    const size_t size = volume.cache.peek_inode(files.front())->attributes.size();
    if (byte_count + size > max_bytes) break;
    byte_count += size;
    batch.push_back(files.front());
  }
  if (!batch.empty())
    co_await prefetch_files(client, volume, std::move(batch), byte_count, /*follows_read=*/false);
  co_return byte_count;
}

void start_revalidation(ClientState& client, VolumeState& volume) {
  const TimePoint invalidation_time = volume.cache.invalidation_time;
  if (std::exchange(volume.revalidation_time, invalidation_time) == invalidation_time) return;
  std::vector<InodeId> inodes;
  for (const auto& [id, inode] : volume.cache.inodes) {
    if (inodes.size() == kMaxRevalidatedInodes) break;
    if (!inode->has_callback() && inode->is_probably_current()) inodes.push_back(id);
  }
  std::ranges::sort(inodes);
  client.spawn_background(fetch_statuses(client, volume, std::move(inodes), 0));
}

void start_read_ahead(ClientState& client, VolumeState& volume, InodeId inode, uint64_t offset,
                      size_t length, const CallOptions& options) {
  CachedInode* file = client.options.prefetches ? volume.cache.peek_inode(inode) : nullptr;
  if (file == nullptr || file->attributes.size() <= kBlockBytes || !file->has_callback()) return;
  if (offset + length > kBlockBytes && std::exchange(file->has_unread_rest, false))
    client.prefetch_budget.record_use(file->attributes.size());
  // The kernel's concurrent reads arrive slightly out of order.
  const uint64_t distance =
      std::max(offset, file->next_read_offset) - std::min(offset, file->next_read_offset);
  const uint64_t end = offset + length;
  file->next_read_offset = end;
  if (distance > 2 * length) {
    file->sequential_bytes = file->read_ahead_offset = 0;
    return;
  }
  file->sequential_bytes += length;
  // Two consecutive reads may come from one page fault.
  if (file->sequential_bytes < 2 * kBlockBytes || (file->sequential_bytes == length && offset > 0))
    return;
  const bool is_retained =
      !volume.cache.is_immutable && file->attributes.size() < client.cache.get_max_file_bytes();
  if (const uint64_t passed_bytes = std::min(end, file->sequential_bytes);
      !is_retained && passed_bytes > kMaxRetainedSequentialBytes) {
    client.cache.evict_data(*file, end - passed_bytes, end - kMaxRetainedSequentialBytes);
  }
  const uint64_t window = std::min({4 * file->sequential_bytes, kMaxReadAheadBytes,
                                    volume.max_read_ahead_bytes, client.options.cache_bytes / 16});
  // A chunk has one prefetch at a time, so that of `end` must cover this read too.
  const uint64_t first = std::max(offset, file->read_ahead_offset);
  const uint64_t limit = std::min(end + window, file->attributes.size());
  if (first >= limit) return;
  file->read_ahead_offset = get_chunk_offset(limit - 1) + kMaxIoBytes;
  for (uint64_t next = first; next < limit; next = get_chunk_offset(next) + kMaxIoBytes) {
    start_chunk(client, volume, inode, next, options, /*uses_network=*/true);
  }
}

bool record_small_file_read(ClientState& client, const VolumeState& volume, InodeId inode) {
  CachedInode* file = client.options.prefetches ? volume.cache.peek_inode(inode) : nullptr;
  if (file == nullptr) return false;
  const bool was_requested = std::exchange(file->has_unread_prefetch, false);
  const bool is_missing =
      !file->data.has_range(0, kBlockBytes) &&
      is_missing_file(client, volume, inode, get_max_small_file_bytes(client, volume));
  if (!was_requested && !is_missing) return false;
  const TimePoint now = Clock::now();
  client.prefetch_budget.record_read_start(
      now, PrefetchBudget::compute_cost(file->attributes.size()), !is_missing,
      is_overloaded(volume, now), client.read_burst.is_active(now));
  return true;
}

Task<> prefetch_data(ClientState& client, VolumeState& volume, InodeId inode, uint64_t offset,
                     size_t length, const CallOptions& options) {
  const CachedInode* file = find_valid_inode(client, volume, inode);
  if (file == nullptr || file->attributes.type() != pb::FILE_TYPE_REGULAR) co_return;
  if (client.options.prefetches) start_sibling_prefetch(client, volume, *file);
  for (uint64_t next = offset; next < offset + length;
       next = get_chunk_offset(next) + kMaxIoBytes) {
    start_chunk(client, volume, inode, next, options, /*uses_network=*/false);
    co_await await_prefetch(client, volume, {inode, get_chunk_offset(next)}, options);
  }
  if (client.options.prefetches && offset == 0)
    start_whole_file_prefetch(client, volume, inode, length, options);
}

}  // namespace cellfs::client
