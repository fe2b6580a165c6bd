// Sending a read, and deciding what of its reply may be cached.
#pragma once

#include "client/calls.h"

namespace cellfs::client {

// Where a reply came from.
struct ReadOrigin {
  View view;  // Exact.
  CallInterval interval;
  bool is_cacheable = false;  // The reply belongs in the VolumeState's cache.
};

struct ReadCall {
  Call call;
  pb::ReadHeader& header;
  const pb::ReadReplyHeader& (*get_reply_header)(const rpc::Message& reply);
};

// `volume` is from prepare_volume(view). Unless `view` names a release, the reply is from the
// client's current release at the time of return.
Task<Result<ReadOrigin>> send_read(ClientState& client, VolumeState& volume, View view,
                                   ReadCall read, const CallOptions& options);

template <typename Method>
Task<Result<ReadOrigin>> send_read(ClientState& client, VolumeState& volume, View view,
                                   typename Method::Request& request, typename Method::Reply& reply,
                                   const CallOptions& options) {
  const auto get_header = [](const rpc::Message& message) -> const pb::ReadReplyHeader& {
    return static_cast<const Method::Reply&>(message).header();
  };
  const Call call{rpc::get_declaration<Method>(), request, reply};
  return send_read(client, volume, view, {call, *request.mutable_header(), get_header}, options);
}

// The inode, if its status may be served now.
CachedInode* find_valid_inode(ClientState& client, const VolumeState& volume, InodeId inode);

// Each stores part of a reply in the memory cache and the disk cache, as far as `origin` allows.
void store_status(ClientState& client, VolumeState& volume, const ReadOrigin& origin,
                  const pb::FileStatus& status);
// `buffer` is null, or equals `data` and saves copies of it.
void store_file_data(ClientState& client, VolumeState& volume, const ReadOrigin& origin,
                     const pb::FileStatus& status, uint64_t offset, std::string_view data,
                     const SharedBuffer& buffer = nullptr);

// Further listings that the first call for a listing may bring. See pb::ListDirectory.
struct ListingExtras {
  std::vector<InodeId> directories = {};
  bool includes_descendants = false;
  // Results.
  size_t received_entry_count = 0;  // Of the further listings, each of which also counts as one.
  size_t call_count = 0;
};

// Gets the listing from the server or the disk cache, and caches it in memory if it is whole.
Task<Result<Listing>> fetch_listing(ClientState& client, VolumeState& volume, View view,
                                    InodeId directory, ListingPart part, CallOptions options,
                                    ListingExtras& extras);

}  // namespace cellfs::client
