// File access for one user. See docs/internals/client.md.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/limits.h"
#include "client/cache_observer.h"
#include "client/location_cache.h"
#include "client/types.h"
#include "rpc/client/channel.h"

namespace cellfs::client {

class DiskCache;
class SharedResult;
struct ClientState;
struct LostChanges;

struct ClientOptions {
  // Of an operation without a deadline, retries included. It restarts while a transfer progresses.
  Duration timeout = 60s;
  // The memory cache's budget. 0: no cache and no callbacks, so every operation is a call.
  size_t cache_bytes = 256 * kMiB;
  // Calls in progress to one server, or to all read-only copies, those waiting to retry included.
  // More fail with kBusy, or wait if waits_for_offline_volumes is set.
  size_t max_pending_calls = 16384;
  // Whether operations also wait for a volume that is offline, needs repair or cannot be located,
  // restart their timeout at each busy reply, and may be resent for kLongRequestRetention.
  bool waits_for_offline_volumes = false;
  // Read-ahead, and the attributes and small files of directories that are in use.
  bool prefetches = false;
  // How long the loop polls for the reply to a file call before it sleeps.
  Duration reply_poll_duration{};
  // Keeps data and the minimum releases across restarts (client/disk_cache.h).
  std::shared_ptr<DiskCache> disk_cache;
  // Once the token in token_file has expired, or a logout has revoked it, reads continue
  // anonymously and mutations fail.
  bool reads_anonymously_after_expiry = false;
  Path token_file;                    // If it is set, a new token in this file is adopted.
  CacheObserver* observer = nullptr;  // Must outlive the Client.
  // Enables write-behind, and gets the changes that will never reach the server. It is off by
  // default, because a crash of the client loses changes that have returned. It makes serial
  // changes independent of the round trip: see journal/write-behind.md.
  std::function<Task<>(LostChanges)> save_lost_changes;
  // Replaces channel.start_call for file calls, so that a load generator can time or misbehave.
  std::function<void(rpc::Channel& channel, const pb::MethodDeclaration& method,
                     const rpc::Message& request, TimePoint deadline,
                     rpc::Channel::ReplyCallback on_reply)>
      call_interceptor;
};

// While a copy exists, the client keeps the inode's release or backup snapshot on the servers; or,
// in a read-write volume, its lease, its locks and the inode itself if it loses its last name.
using OpenFile = std::shared_ptr<struct OpenInode>;

// Of all the session's locks on one file.
struct LockGrant {
  uint64_t token = 0;         // 0 without a lock.
  TimePoint expiry;           // The server keeps the locks at least until then.
  pb::Attributes attributes;  // The file's, when the last lock was granted.
};

// One session, used only on its loop's thread. It has no thread, and no timer while it is idle.
//
// Operations wait out busy replies, restarts, moves and outages until their deadline. A mutation
// executes at most once, and was not executed if it fails with any code but kOutcomeUnknown. Every
// operation must end before the Client is destroyed, in an earlier callback of the loop.
class Client {
 public:
  Client(EventLoop& loop, rpc::Credentials credentials, std::shared_ptr<LocationCache> locations,
         ClientOptions options = {});
  ~Client();

  // The current view of NAME, NAME.readonly or NAME.backup. A caller that knows the volume's ID can
  // write View{id} or View{id, pb::VIEW_KIND_RELEASE} instead. A file server confirms the name;
  // for a release, only if a copy answers.
  Task<Result<View>> resolve_volume(std::string name, CallOptions options = {});
  // LocationCache::get_database_id, after a lookup of `volume`.
  Task<Result<uint64_t>> fetch_database_id(VolumeId volume, CallOptions options = {});
  // The current view that a mount point with `target` ("#NAME" or "%NAME") leads to. "#" prefers
  // the release, unless the mount point is itself in a read-write volume that has releases.
  Task<Result<View>> resolve_mount_point(View parent, std::string target, CallOptions options = {});
  // The same from a location entry alone, which may be out of date.
  Task<Result<View>> locate_mount_point(View parent, std::string target, CallOptions options = {});
  // Until this time, CacheObserver hears of it before the mount point stops leading to `view`.
  TimePoint get_mount_point_expiry(const View& parent, std::string_view target, const View& view);

  // Cached reads.
  Task<Result<Status>> get_status(View view, InodeId inode, CallOptions options = {});
  Task<Result<LookupResult>> lookup_name(View view, InodeId directory, std::string name,
                                         CallOptions options = {});
  Task<Result<Listing>> list_directory(View view, InodeId directory, CallOptions options = {},
                                       ListingPart part = {});
  // Atomic. `length` is at most kMaxIoBytes.
  Task<Result<ReadResult>> read_file(View view, InodeId inode, uint64_t offset, size_t length,
                                     CallOptions options = {});

  // Caches the statuses in few calls. Failures are ignored.
  Task<> prefetch_statuses(View view, std::vector<InodeId> inodes);

  // Caches the parts of a listing that the caller has joined, if they are still the directory.
  void store_listing(const Listing& listing);

  // What the cache holds now, without waiting.
  std::optional<Status> find_status(const View& view, InodeId inode);
  TimePoint get_cache_expiry(const View& view, InodeId inode);
  TimePoint get_lease_expiry(VolumeId volume) const;  // With the server of the read-write volume.
  // What the quota allowed at the last mutation or GetVolumeInfo: UINT64_MAX without a quota, and
  // empty before the first such call.
  std::optional<uint64_t> find_available_bytes(VolumeId volume) const;

  // Any read of proto/file.proto, past the cache. The client fills in the header.
  template <typename Method>
  Task<Result<typename Method::Reply>> read(View view, Method::Request request,
                                            CallOptions options = {});

  // Any mutation of proto/file.proto but SetLock. The client fills in the header, apart from
  // reply_when_durable, and updates its cache from the reply.
  template <typename Method>
  Task<Result<typename Method::Reply>> mutate(View view, Method::Request request,
                                              CallOptions options = {}) {
    co_return co_await mutate_in_place<Method>(view, request, options);
  }
  // The same, for a caller that keeps `request`. Only its header is modified.
  template <typename Method>
  Task<Result<typename Method::Reply>> mutate_in_place(View view, Method::Request& request,
                                                       CallOptions options = {});
  // Completes mutations of `inodes` whose replies lacked is_acknowledged.
  Task<Result<>> await_acknowledgement(View view, std::vector<InodeId> inodes,
                                       CallOptions options = {});

  // See client/write_behind/write_behind.h. Null unless ClientOptions::save_lost_changes is set.
  class WriteBehind* get_write_behind() const;

  // Waits for background operations on `view` as long as an operation with `options` would.
  Task<Result<>> await_result(View view, SharedResult result, CallOptions options);
  // Whether `error` is due to an expired token or a logout, so that a login would end it.
  bool needs_login(const Error& error, LoginWait wait = LoginWait::kAfterExpiryOrLogout) const;
  // Whether a server has refused the token in options.token_file as expired or logged out.
  bool has_refused_token();

  // `view` is exact. Makes no call and checks nothing.
  OpenFile open_file(const View& view, InodeId inode);
  // The same, adopting the lock that CreateFile acquired and the hold on a file without a name.
  OpenFile open_created_file(const View& view, const pb::CreateFile::Reply& reply);
  // Locks, converts or unlocks. A conflict is kLocked, unless `waits`: then the wait has no
  // deadline and ends only by cancellation. A failed request leaves no new lock behind. After the
  // server has freed the file's locks, its reads and mutations fail with kLockLost until it is
  // closed, or until forget_locks.
  Task<Result<>> set_lock(OpenFile file, pb::FileLock lock, bool waits, CallOptions options = {});
  // Like set_lock without `waits`. Returns whether the server has also delegated the file's locks.
  Task<Result<bool>> request_lock_delegation(OpenFile file, pb::FileLock lock, CallOptions options);
  // Ends a delegation with `locks`, of which the last unlocks the lease. Like an unlock, it is
  // repeated in the background after a failure, and precedes the file's later locks.
  Task<Result<>> return_lock_delegation(OpenFile file, std::vector<pb::FileLock> locks,
                                        CallOptions options);
  static bool is_lock_lost(const OpenFile& file);
  static const LockGrant& get_lock_grant(const OpenFile& file);
  // `handler` runs at each pb::RecallLease of the file. See client/exclusive_lease.h.
  static void set_recall_handler(const OpenFile& file,
                                 std::function<void(bool is_in_cycle)> handler);
  // `handler` runs when the server has freed the file's locks. If it returns true, operations
  // continue without them instead of failing.
  static void set_lock_loss_handler(const OpenFile& file, std::function<bool()> handler);
  // Stops renewing the file's locks, so that they lapse, and ends the effect of a lost lock.
  static void forget_locks(const OpenFile& file);

  // Ends every callback, so that no writer waits for this client. Call it before unmounting or
  // suspending. The client stays usable.
  Task<> surrender_leases();

  // The channels to the file servers used so far.
  std::vector<rpc::Channel*> list_channels() const;
  size_t get_view_count() const;  // Of the views for which it keeps state.
  LocationCache& get_locations() const;
  EventLoop& get_loop() const;

 private:
  std::shared_ptr<ClientState> state_;
};

}  // namespace cellfs::client
