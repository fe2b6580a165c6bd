#include "client/directory_prefetch.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <span>

#include "auth/acl.h"
#include "client/prefetch.h"
#include "client/stored_listings.h"

namespace cellfs::client {
namespace {

constexpr size_t kMaxPrefetchedEntries = 1024;
constexpr size_t kEntriesPerLookupMiss = 64;
constexpr size_t kLookupsPerBatchCost = 8;  // They take as long as a call for kInodesPerCall.
constexpr size_t kMaxListingCallCount = 8;
// For dividing unlisted directories among calls.
constexpr size_t kTypicalEntryCount = 16;
constexpr size_t kListingsPerSearch = 16;
constexpr size_t kMaxSearchDepth = 256;

Task<> fetch_directory(ClientState& client, VolumeState& volume, InodeId directory,
                       size_t max_entries, ListingExtras extras) {
  std::ignore =
      co_await fetch_listing(client, volume, volume.view, directory, {.max_count = max_entries},
                             client.make_background_options(kPrefetchTimeout), extras);
}

// Outside a burst, one miss is a path that passes through. Doubling the threshold bounds the waste
// on a directory that is huge or keeps changing. Returns whether the lookup should wait.
bool start_listing_prefetch(ClientState& client, VolumeState& volume, CachedInode& directory) {
  const InodeId id{directory.attributes.inode()};
  const TimePoint now = Clock::now();
  const uint32_t miss_count = directory.lookup_miss_count;
  const bool is_in_burst = client.read_burst.is_active(now) && !is_overloaded(volume, now);
  const uint32_t min_miss_count = is_overloaded(volume, now) ? 16 : 2;
  const bool is_due = std::exchange(directory.needs_new_listing, false) ||
                      (miss_count >= min_miss_count && std::has_single_bit(miss_count)) ||
                      (miss_count == 1 && has_stored_listing(client, volume, id));
  if (!is_due && !(miss_count == 1 && is_in_burst)) return false;
  const size_t max_entries =
      is_due ? std::max(kMaxPrefetchedEntries, miss_count * kEntriesPerLookupMiss)
             : kEntriesPerListingCall;
  if (max_entries * sizeof(DirectoryEntry) > client.options.cache_bytes) return false;
  // In a read-write volume, each unused status would be a callback that delays a writer.
  ListingExtras extras{.includes_descendants = is_in_burst && volume.cache.is_immutable};
  client.spawn_background(run_prefetch(
      volume, {{id, 0}}, fetch_directory(client, volume, id, max_entries, std::move(extras))));
  return is_due;
}

// A large listing lacks statuses, and du and rm look its names up in an order of their own. Once
// single lookups have cost as much as fetching every status would, each miss fetches the batch
// around `name`, until there were enough batches for the whole directory. Then the cycle repeats,
// so lookups that never hit take at most twice as long.
void start_status_prefetch(ClientState& client, VolumeState& volume, const CachedInode& directory,
                           std::string_view name) {
  const std::span listing(*directory.entries.find_unmerged_listing());
  if (listing.size() <= kMaxPrefetchedEntries) return;
  const size_t batch_count = listing.size() / kInodesPerCall + 1;
  if (directory.lookup_miss_count / batch_count % (kLookupsPerBatchCost + 1) <
      kLookupsPerBatchCost) {
    return;
  }
  const size_t index =
      std::ranges::lower_bound(listing, name, {}, &DirectoryEntry::name) - listing.begin();
  std::vector<InodeId> inodes;
  for (const DirectoryEntry& entry :
       listing.subspan(index - index % kInodesPerCall) | std::views::take(kInodesPerCall)) {
    const CachedInode* child = volume.cache.peek_inode(entry.inode);
    if (child == nullptr || !child->has_callback()) inodes.push_back(entry.inode);
  }
  client.spawn_background(run_prefetch(volume, {{InodeId{directory.attributes.inode()}, 0}},
                                       fetch_statuses(client, volume, std::move(inodes), 0)));
}

// Finds the unlisted directories that a depth-first scan will reach next.
class TreeSearch {
 public:
  TreeSearch(const ClientState& client, const VolumeState& volume)
      : client_(client), volume_(volume) {}

  std::vector<CachedInode*> find_directories() && {
    const CachedInode* directory = volume_.cache.peek_inode(volume_.scan.position);
    if (directory != nullptr) visit_entries(*directory, InodeId{}, 0);
    for (size_t depth = 0; directory != nullptr && depth < kMaxSearchDepth; ++depth) {
      const CachedInode* parent = volume_.cache.peek_inode(InodeId{directory->attributes.parent()});
      if (parent == nullptr || parent == directory ||
          parent->listing_time < volume_.scan.start_time) {
        break;
      }
      visit_entries(*parent, InodeId{directory->attributes.inode()}, 0);
      directory = parent;
    }
    return std::move(directories_);
  }

 private:
  // Starts after `previous`, and wraps around, because programs also sort entries in other ways.
  void visit_entries(const CachedInode& directory, InodeId previous, size_t depth) {
    const auto* listing = directory.entries.find_unmerged_listing();
    if (listing == nullptr || depth == kMaxSearchDepth || remaining_count_ == 0) return;
    const size_t first =
        previous == InodeId{}
            ? 0
            : std::ranges::find(*listing, previous, &DirectoryEntry::inode) - listing->begin() + 1;
    for (size_t step = 0; step < listing->size() && remaining_count_ > 0; ++step) {
      --remaining_count_;
      const DirectoryEntry& entry = (*listing)[(first + step) % listing->size()];
      if (entry.type != pb::FILE_TYPE_DIRECTORY) continue;
      CachedInode* child = volume_.cache.peek_inode(entry.inode);
      if (child == nullptr || child->listing_time >= volume_.scan.start_time) continue;
      if (!lacks_listing(volume_, entry.inode)) {
        visit_entries(*child, InodeId{}, depth + 1);
      } else if (child->prefetch_time < volume_.scan.start_time &&
                 (child->rights & auth::kLookupRight) != 0 &&
                 !has_stored_listing(client_, volume_, entry.inode)) {
        directories_.push_back(child);
      }
    }
  }

  const ClientState& client_;
  const VolumeState& volume_;
  size_t remaining_count_ = TreeScan::kMaxCredit;
  std::vector<CachedInode*> directories_;
};

bool has_unlisted_subdirectory(const VolumeState& volume, const CachedInode& directory) {
  return std::ranges::any_of(*directory.entries.find_unmerged_listing(), [&](const auto& entry) {
    return entry.type == pb::FILE_TYPE_DIRECTORY && lacks_listing(volume, entry.inode);
  });
}

void start_tree_calls(ClientState& client, VolumeState& volume);

Task<> run_tree_call(ClientState& client, std::shared_ptr<VolumeState> volume, InodeId directory,
                     ListingExtras extras) {
  TreeScan& scan = volume->scan;
  // The reader's own call goes first.
  co_await sleep_until(client.loop, Clock::now(), &client.shutdown);
  const auto entry_count =
      co_await prefetch_listings(client, *volume, directory, extras, scan.call_count);
  --scan.call_count;
  if (!entry_count) co_return;
  scan.credit += static_cast<int64_t>(kEntriesPerListingCall) - static_cast<int64_t>(*entry_count);
  for (const InodeId id : extras.directories) {
    if (CachedInode* inode = volume->cache.peek_inode(id); inode && !inode->entries.is_complete())
      inode->prefetch_time = {};  // It did not fit.
  }
  start_tree_calls(client, *volume);
}

void start_tree_calls(ClientState& client, VolumeState& volume) {
  TreeScan& scan = volume.scan;
  const TimePoint now = Clock::now();
  const auto may_call = [&] {
    return scan.call_count < get_max_listing_call_count(volume) && scan.credit > 0;
  };
  if (client.is_closed() || !scan.is_active(now) || is_overloaded(volume, now) || !may_call())
    return;
  const std::vector<CachedInode*> directories = TreeSearch(client, volume).find_directories();
  for (auto next = directories.begin(); next != directories.end() && may_call();) {
    std::vector<InodeId> batch;
    for (size_t count = 0; next != directories.end() && count < kEntriesPerListingCall; ++next) {
      const uint32_t subdirectory_count = std::max((*next)->attributes.link_count(), 2U) - 2;
      count += kTypicalEntryCount * (1 + 2 * size_t{subdirectory_count});
      (*next)->prefetch_time = now;
      batch.push_back(InodeId{(*next)->attributes.inode()});
    }
    ++scan.call_count;
    scan.credit -= kEntriesPerListingCall;
    client.spawn_background(run_tree_call(
        client, volume.shared_from_this(), batch.front(),
        {.directories = {batch.begin() + 1, batch.end()}, .includes_descendants = true}));
  }
}

}  // namespace

Task<> prefetch_for_lookup(ClientState& client, VolumeState& volume, InodeId directory,
                           std::string_view name, const CallOptions& options) {
  const PrefetchKey key{directory, 0};
  if (CachedInode* cached = find_valid_inode(client, volume, directory);
      cached != nullptr && (cached->rights & auth::kLookupRight) != 0 &&
      !volume.prefetches.contains(key)) {
    ++cached->lookup_miss_count;
    if (cached->entries.is_complete()) {
      start_status_prefetch(client, volume, *cached, name);
    } else if (!start_listing_prefetch(client, volume, *cached)) {
      co_return;
    }
  }
  co_await await_prefetch(client, volume, key, options);
}

bool start_tree_prefetch(ClientState& client, VolumeState& volume, InodeId directory) {
  CachedInode* cached = client.options.prefetches ? volume.cache.peek_inode(directory) : nullptr;
  if (cached == nullptr) return false;
  TreeScan& scan = volume.scan;
  const TimePoint now = Clock::now();
  const CachedInode* parent = volume.cache.peek_inode(InodeId{cached->attributes.parent()});
  if (parent != nullptr && parent != cached)
    scan.record_descent(
        InodeId{parent->attributes.inode()}, parent->listing_time, now,
        volume.cache.is_immutable ? TreeScan::kMaxCredit / 2 : TreeScan::kInitialCredit);
  scan.record_listing(directory, now);
  cached->listing_time = now;
  if (!scan.is_active(now) || is_overloaded(volume, now)) return false;
  const bool is_miss = lacks_listing(volume, directory);
  if (is_miss) scan.record_use(kTypicalEntryCount);
  if (is_miss || ++scan.hit_count % kListingsPerSearch == 1 ||
      has_unlisted_subdirectory(volume, *cached)) {
    start_tree_calls(client, volume);
  }
  return scan.credit > 0;
}

void record_fetched_listing(ClientState& client, VolumeState& volume, const ListingExtras& extras) {
  volume.scan.credit -= static_cast<int64_t>(extras.received_entry_count);
  volume.scan.listing_time = Clock::now();
  start_tree_calls(client, volume);
}

bool lacks_listing(const VolumeState& volume, InodeId directory) {
  const CachedInode* cached = volume.cache.peek_inode(directory);
  return cached == nullptr || !cached->entries.is_complete() || !cached->is_probably_current();
}

size_t get_max_listing_call_count(const VolumeState& volume) {
  return std::min(volume.prefetch_window.get_bytes() / kBytesPerListingCall, kMaxListingCallCount);
}

Task<Result<size_t>> prefetch_listings(ClientState& client, VolumeState& volume, InodeId directory,
                                       ListingExtras extras, size_t parallel_count) {
  const TimePoint start_time = Clock::now();
  CO_TRY_ASSIGN(const Listing listing,
                co_await fetch_listing(client, volume, volume.view, directory,
                                       {.max_count = kMaxPrefetchedEntries},
                                       client.make_background_options(kPrefetchTimeout), extras));
  const size_t entry_count = listing.entries->size() + extras.received_entry_count;
  if (extras.call_count == 1) {
    volume.prefetch_window.record_prefetch(
        parallel_count * kBytesPerListingCall * entry_count / kEntriesPerListingCall,
        Clock::now() - start_time);
  }
  co_return entry_count;
}

}  // namespace cellfs::client
