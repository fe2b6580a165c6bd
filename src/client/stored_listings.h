// The pages of releases' listings, with their statuses, in the disk cache.
//
// A page is stored under its release, its user and the identity_digest of its reply. It is used
// only while a copy has confirmed all three, so it equals what that copy would answer.
#pragma once

#include "client/reads.h"

namespace cellfs::client {

// Whether the first page is probably stored.
bool has_stored_listing(const ClientState& client, const VolumeState& volume, InodeId directory);
// Empty if the page of the volume's current view is not stored.
Task<std::optional<ReadOrigin>> load_listing_page(ClientState& client, VolumeState& volume,
                                                  InodeId directory, std::string after_name,
                                                  pb::ListDirectory::Reply& page,
                                                  const CallOptions& options);
// `page` has statuses, and no header or extra listings.
void store_listing_page(ClientState& client, const ReadOrigin& origin, uint64_t identity_digest,
                        std::string_view after_name, const pb::ListDirectory::Reply& page);

}  // namespace cellfs::client
