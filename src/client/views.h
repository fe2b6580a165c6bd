// Which state of a volume an operation sees: incarnations and releases.
#pragma once

#include "client/calls.h"

namespace cellfs::client {

// LocationCache::get_location with retries.
Task<Result<const VolumeLocation*>> locate_volume(ClientState& client, LocationCache::Key key,
                                                  CallOptions options);

// The state that serves `view` now, or null if there is none yet.
VolumeState* find_volume(const ClientState& client, const View& view);
// The state with exactly this volume, kind and number. The volume's location must be known.
VolumeState& get_volume(ClientState& client, const View& view);
// The state that serves `view`, after any due check for a new release. Sets the default deadline.
Task<Result<std::shared_ptr<VolumeState>>> prepare_volume(ClientState& client, View view,
                                                          CallOptions& options);

// kStale unless `incarnation` is 0 or the volume's.
Result<> check_incarnation(const VolumeState& volume, uint64_t incarnation);
// Forgets everything about the volume's previous incarnation.
void adopt_incarnation(ClientState& client, VolumeState& volume, uint64_t incarnation);
// Adopts a newer incarnation in the volume's location.
void follow_location(ClientState& client, VolumeState& volume);

// Whether a callback says that the volume's callback_server has no newer release.
bool is_release_current(const VolumeState& volume, TimePoint now);
void end_release_callback(VolumeState& volume);
// Looks for a new release in the background, and switches to it.
void start_release_check(ClientState& client, VolumeState& volume);
// The same, until the switch is complete.
Task<Result<>> await_current_release(ClientState& client, VolumeState& volume, CallOptions options);

// A read can do the work of a check, which saves a cache miss one of two calls. It asks for the
// callback if needs_release_check, and gives every reply of a current release to
// apply_release_reply.
bool needs_release_check(const ClientState& client, const View& view);
void apply_release_reply(ClientState& client, VolumeState& volume, TimePoint start_time,
                         const Attempt& attempt, const pb::ReadReplyHeader& header);
// Whether a check is due, and will probably find no new release.
bool can_defer_release_check(const ClientState& client, const View& view,
                             const CallOptions& options);

// Runs `read(options)` without the check. If no reply has replaced the check, it runs it again
// with.
template <typename Read>
std::invoke_result_t<Read, CallOptions> read_before_release_check(ClientState& client, View view,
                                                                  CallOptions options, Read read) {
  client.set_default_deadline(options);
  options.release_check = ReleaseCheck::kDeferred;
  auto result = co_await read(options);
  const bool is_answer = result || classify_error(result.error()) == ErrorKind::kFinal;
  if (!is_answer || !needs_release_check(client, view)) co_return result;
  options.release_check = ReleaseCheck::kFirst;
  co_return co_await read(options);
}

}  // namespace cellfs::client
