// Prefetching of listings and statuses. See prefetch.h.
#pragma once

#include "client/reads.h"

namespace cellfs::client {

// What a server returns in one call, and about how many bytes that is.
inline constexpr size_t kEntriesPerListingCall = 256;
inline constexpr size_t kBytesPerListingCall = 32 * kKiB;

// After a lookup missed the cache: lists the directory, or fetches the statuses that its listing
// lacks.
Task<> prefetch_for_lookup(ClientState& client, VolumeState& volume, InodeId directory,
                           std::string_view name, const CallOptions& options);

// Before a listing is read from its start: keeps calls in flight ahead of a scan of the tree.
// Returns whether the directory's own call should bring its descendants too.
bool start_tree_prefetch(ClientState& client, VolumeState& volume, InodeId directory);
// After that call.
void record_fetched_listing(ClientState& client, VolumeState& volume, const ListingExtras& extras);

// Whether a call or the disk cache would have to provide the listing.
bool lacks_listing(const VolumeState& volume, InodeId directory);
size_t get_max_listing_call_count(const VolumeState& volume);
// One background call, for `directory` and as many of `extras` as fit. Returns the number of
// entries. `parallel_count` includes this call.
Task<Result<size_t>> prefetch_listings(ClientState& client, VolumeState& volume, InodeId directory,
                                       ListingExtras extras, size_t parallel_count);

}  // namespace cellfs::client
