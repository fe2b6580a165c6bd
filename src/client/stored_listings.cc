#include "client/stored_listings.h"

#include "client/disk_cache.h"
#include "client/views.h"

namespace cellfs::client {
namespace {

// A hung disk must not keep a listing from being fetched.
constexpr Duration kLoadTimeout = 1s;

std::string make_key(const ClientState& client, const View& view, uint64_t identity_digest,
                     InodeId directory, std::string_view after_name) {
  return fmt::format("listing {} {} {} {} {}", view.number, client.user, identity_digest,
                     std::to_underlying(directory), after_name);
}

std::optional<std::string> make_confirmed_key(const ClientState& client, const VolumeState& volume,
                                              InodeId directory, std::string_view after_name) {
  if (!client.options.disk_cache || !is_release_current(volume, Clock::now())) return std::nullopt;
  const ReleaseWatch& watch = *volume.release_watch;
  if (watch.identity_digest_time <= client.token_change_time) return std::nullopt;
  return make_key(client, volume.view, watch.identity_digest.value_or(0), directory, after_name);
}

}  // namespace

bool has_stored_listing(const ClientState& client, const VolumeState& volume, InodeId directory) {
  const auto key = make_confirmed_key(client, volume, directory, "");
  return key && client.options.disk_cache->has_metadata(volume.view, *key);
}

Task<std::optional<ReadOrigin>> load_listing_page(ClientState& client, VolumeState& volume,
                                                  InodeId directory, std::string after_name,
                                                  pb::ListDirectory::Reply& page,
                                                  const CallOptions& options) {
  const auto key = make_confirmed_key(client, volume, directory, after_name);
  if (!key) co_return std::nullopt;
  const View view = volume.view;
  const TimePoint start_time = Clock::now();
  const auto data = co_await client.options.disk_cache->load_metadata(
      view, *key,
      {.deadline = std::min(options.deadline, start_time + kLoadTimeout),
       .cancellation = options.cancellation});
  if (!data || client.is_closed() || volume.view != view ||
      make_confirmed_key(client, volume, directory, after_name) != key ||
      !page.ParseFromString(*data)) {
    co_return std::nullopt;
  }
  co_return ReadOrigin{view, {start_time, Clock::now()}, /*is_cacheable=*/true};
}

void store_listing_page(ClientState& client, const ReadOrigin& origin, uint64_t identity_digest,
                        std::string_view after_name, const pb::ListDirectory::Reply& page) {
  if (!client.options.disk_cache || origin.view.kind != pb::VIEW_KIND_RELEASE ||
      identity_digest == 0 || origin.interval.start_time <= client.token_change_time) {
    return;
  }
  const InodeId directory{page.directory().attributes().inode()};
  client.options.disk_cache->store_metadata(
      origin.view, make_key(client, origin.view, identity_digest, directory, after_name),
      page.SerializeAsString());
}

}  // namespace cellfs::client
