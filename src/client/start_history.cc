#include "client/start_history.h"

#include <cstring>
#include <deque>
#include <span>

#include "client/directory_prefetch.h"
#include "client/disk_cache.h"
#include "client/prefetch.h"
#include "client/stored_listings.h"

namespace cellfs::client {
namespace {

constexpr Duration kTraceEndGap = 1s;
constexpr size_t kMaxTraceLength = 4096;
constexpr size_t kAnchorInterval = 16;
constexpr size_t kMaxSuccessorCount = 500;  // They fit the smallest block of the disk cache.
// For one trace.
constexpr size_t kMaxReplayedEntryCount = 32 * 1024;
constexpr size_t kMaxReplayedBytes = 32 * kMiB;
constexpr size_t kExtraDirectoriesPerCall = 32;
// In the stored form, which is an array of inode numbers.
constexpr uint64_t kDirectoryBit = uint64_t{1} << 63;

std::string make_key(const ClientState& client, uint64_t anchor) {
  return fmt::format("history {} {}", client.user, anchor & ~kDirectoryBit);
}

void store_trace(ClientState& client, const VolumeState& volume, std::span<const InodeId> trace) {
  std::vector<uint64_t> items;
  for (const InodeId id : trace) {
    const CachedInode* inode = volume.cache.peek_inode(id);
    if (inode == nullptr) continue;
    // A directory that was too large or too little used to list is left out.
    if (inode->entries.is_complete()) items.push_back(std::to_underlying(id) | kDirectoryBit);
    if (inode->attributes.type() == pb::FILE_TYPE_REGULAR) items.push_back(std::to_underlying(id));
  }
  for (size_t index = ReadBurst::kMinUseCount; index + kAnchorInterval < items.size();
       index += kAnchorInterval) {
    const size_t count = std::min(kMaxSuccessorCount, items.size() - index - 1);
    client.options.disk_cache->store_metadata(
        volume.view, make_key(client, items[index]),
        {reinterpret_cast<const char*>(&items[index + 1]), count * sizeof(uint64_t)});
  }
}

Task<> finish_trace(ClientState& client, std::shared_ptr<VolumeState> volume) {
  StartHistory& history = volume->history;
  const TimePoint start_time = Clock::now();
  while (!client.is_closed() && Clock::now() < history.use_time + kTraceEndGap)
    co_await sleep_until(client.loop, history.use_time + kTraceEndGap, &client.shutdown);
  if (start_time > client.user_change_time) store_trace(client, *volume, history.trace);
  history.trace = std::vector<InodeId>();
  history.replayed_entry_count = history.replayed_bytes = 0;
}

bool may_replay(const ClientState& client, const VolumeState& volume) {
  return !client.is_closed() && !volume.history.trace.empty() &&
         !is_overloaded(volume, Clock::now());
}

Task<> list_part(ClientState& client, VolumeState& volume, InodeId directory, ListingExtras extras,
                 size_t parallel_count) {
  const auto entry_count =
      co_await prefetch_listings(client, volume, directory, std::move(extras), parallel_count);
  // A removed directory counts as a full call.
  volume.history.replayed_entry_count += entry_count.value_or(kEntriesPerListingCall);
}

// Each round lists at least the first directory of each call. The server omits what does not fit.
Task<> list_directories(ClientState& client, VolumeState& volume, std::deque<InodeId> directories) {
  while (may_replay(client, volume) &&
         volume.history.replayed_entry_count < kMaxReplayedEntryCount) {
    std::erase_if(directories, [&](InodeId id) { return !lacks_listing(volume, id); });
    if (directories.empty()) break;
    const size_t call_count = std::min(get_max_listing_call_count(volume), directories.size());
    std::vector<ListingExtras> extras(call_count);
    for (size_t index = call_count;
         index < std::min(directories.size(), call_count * kExtraDirectoriesPerCall); ++index) {
      if (!has_stored_listing(client, volume, directories[index]))
        extras[index % call_count].directories.push_back(directories[index]);
    }
    std::vector<Task<>> calls;
    for (ListingExtras& part : extras) {
      calls.push_back(list_part(client, volume, directories.front(), std::move(part), call_count));
      directories.pop_front();
    }
    co_await wait_for_all(std::move(calls));
  }
}

Task<> replay_successors(ClientState& client, VolumeState& volume, InodeId anchor) {
  const auto data = co_await client.options.disk_cache->load_metadata(
      volume.view, make_key(client, std::to_underlying(anchor)),
      client.make_background_options(kPrefetchTimeout));
  if (!data) co_return;
  std::vector<uint64_t> items(data->size() / sizeof(uint64_t));
  data->copy(reinterpret_cast<char*>(items.data()), items.size() * sizeof(uint64_t));
  std::deque<InodeId> directories;
  std::vector<InodeId> files;
  for (const uint64_t item : items) {
    const InodeId id{item & ~kDirectoryBit};
    (item & kDirectoryBit) != 0 ? directories.push_back(id) : files.push_back(id);
  }
  co_await list_directories(client, volume, std::move(directories));
  size_t& byte_count = volume.history.replayed_bytes;
  for (std::span rest(files);
       !rest.empty() && may_replay(client, volume) && byte_count < kMaxReplayedBytes;) {
    byte_count += co_await prefetch_next_files(client, volume, rest);
  }
}

Task<> run_replays(ClientState& client, std::shared_ptr<VolumeState> volume) {
  StartHistory& history = volume->history;
  history.is_replaying = true;
  while (history.next_anchor != InodeId{} && may_replay(client, *volume))
    co_await replay_successors(client, *volume, std::exchange(history.next_anchor, {}));
  history.next_anchor = {};
  history.is_replaying = false;
}

}  // namespace

void record_use(ClientState& client, VolumeState& volume, InodeId inode) {
  CachedInode* cached = client.options.prefetches ? volume.cache.peek_inode(inode) : nullptr;
  if (cached == nullptr || std::exchange(cached->was_used, true)) return;
  const TimePoint now = Clock::now();
  client.read_burst.record_first_use(now);
  if (const auto* listing = cached->entries.find_unmerged_listing())
    volume.scan.record_use(listing->size());
  if (!client.options.disk_cache || volume.is_fixed() || client.is_closed()) return;
  StartHistory& history = volume.history;
  history.use_time = now;
  if (history.trace.size() == kMaxTraceLength) return;
  history.trace.push_back(inode);
  if (history.trace.size() == 1)
    client.spawn_background(finish_trace(client, volume.shared_from_this()));
  // One use of a file says little about what follows.
  if (history.trace.size() > ReadBurst::kMinUseCount &&
      client.options.disk_cache->has_metadata(volume.view,
                                              make_key(client, std::to_underlying(inode)))) {
    history.next_anchor = inode;
    if (!history.is_replaying)
      client.spawn_background(run_replays(client, volume.shared_from_this()));
  }
}

}  // namespace cellfs::client
