// The state behind a Client, shared by the files that implement it:
//   calls.cc       routing, retries and hedging
//   coherence.cc   leases and invalidations
//   views.cc       views, and the switch to a new release
//   reads.cc       cached reads          prefetch.cc    background reads
//   mutations.cc   mutations             open_files.cc  holds and locks
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <tuple>

#include "client/client.h"
#include "client/inode_cache.h"
#include "client/lease.h"
#include "client/prefetch_budget.h"
#include "client/prefetch_window.h"
#include "client/read_burst.h"
#include "client/replica_choice.h"
#include "client/tree_scan.h"
#include "client/waiter.h"

namespace cellfs::client {

// The session with one file server.
struct ServerState {
  ServerState(ClientState& client, const Endpoint& server);

  bool is_busy(TimePoint now) const { return now < busy_time + 2s; }

  Endpoint endpoint;

  // Orders this client's choice among copies. It is the same for all volumes, so that a client
  // needs few connections and leases, and differs between clients, so that the load spreads.
  uint64_t preference;
  size_t pending_call_count = 0;
  bool is_worth_polling = false;  // The last reply came within ClientOptions::reply_poll_duration.
  TimePoint busy_time;            // Of the last busy reply.
  TimePoint success_time;         // Of the last user call to a read-write volume or snapshot.
  TimePoint failover_time;        // When a call last left it for a volume's standby.

  ServerHealth health;
  // The last read that the server left unserved. Probes repeat it.
  const pb::MethodDeclaration* probe_method = nullptr;
  std::unique_ptr<rpc::Message> probe_request;

  Lease lease;
  bool is_polling_epoch = false;
  bool is_renewing = false;

  std::map<uint64_t, pb::Receipt> receipts;  // By store ID.

  rpc::Channel channel;  // Last, because its handlers use the other members.
};

// What the view of a volume's current release knows about newer ones.
struct ReleaseWatch {
  bool has_callback = false;
  TimePoint invalidation_time;
  TimePoint next_check_time;  // Limits the checks while there is no callback or lease.
  std::optional<SharedResult> check;
  bool is_disconnected = false;  // The last check failed or was slow, so reads do not wait for one.
  bool is_loading_switch = false;  // A copy has reported a newer release. The observer comes next.
  bool has_shown_release = false;  // Of any incarnation.
  std::optional<ReleaseSwitch> pending_switch;
  SharedResult switch_result;
  std::string refused_name;                 // A copy has said that this is not the volume's name.
  std::optional<uint64_t> identity_digest;  // Under which the cached rights were granted.
  TimePoint identity_digest_time;           // The start of the call that brought it.
};

// See start_history.h.
struct StartHistory {
  std::vector<InodeId> trace;
  TimePoint use_time;
  InodeId next_anchor{};
  bool is_replaying = false;
  size_t replayed_entry_count = 0;
  size_t replayed_bytes = 0;
};

// One view of a volume.
struct VolumeState : std::enable_shared_from_this<VolumeState> {
  // A snapshot, or a release that is no longer the current one.
  bool is_fixed() const { return view.kind != pb::VIEW_KIND_READ_WRITE && !release_watch; }

  View view;  // Exact, except that the current release is 0 until it is known.
  const VolumeLocation* location = nullptr;
  uint64_t cell_incarnation = 0;
  ServerState* primary_server = nullptr;        // Memoizes location->server.
  ServerState* callback_server = nullptr;       // Granted the callbacks in `cache`.
  ServerState* last_read_server = nullptr;      // Its load decides on prefetches.
  std::unique_ptr<ReleaseWatch> release_watch;  // Only for the current release.
  // Memoize location->replicas. The servers are in the order of preference.
  std::vector<Endpoint> replica_endpoints;
  std::vector<ServerState*> replica_servers;
  // Copies that lacked the volume or its release, and until when they are asked last.
  std::map<const ServerState*, TimePoint> declining_servers;
  CachedVolume cache;
  // No copy of the release has confirmed the cached rights, so they stay in use until then.
  TimePoint next_rights_check_time;
  std::optional<uint64_t> available_bytes;
  TimePoint next_wait_log_time;
  std::set<uint64_t> pending_sequences;  // Of mutations.
  uint64_t abandoned_sequence = 0;       // The highest one whose outcome is unknown.

  // The server has confirmed this name, under the callback on the whole volume.
  std::string confirmed_name;
  TimePoint name_callback_time;  // As in CachedInode.

  // Background reads in flight, by inode and by the offset of a chunk of kMaxIoBytes.
  std::map<std::pair<InodeId, uint64_t>, SharedResult> prefetches;
  // For SharedMiss. No operation may wait for one that can wait for a login longer than itself.
  using MissKey = std::tuple<InodeId, uint64_t, LoginWait>;
  std::map<MissKey, SharedResult> shared_misses;
  const ServerState* busy_server = nullptr;  // Refused a call last. Only with a cache.
  size_t max_read_ahead_bytes = SIZE_MAX;    // Adapts to the link.
  TimePoint revalidation_time;
  PrefetchWindow prefetch_window;
  TreeScan scan;
  StartHistory history;

  std::map<InodeId, OpenInode*> open_files;
  std::vector<InodeId> closed_orphans;
  TimePoint hold_renewal_time;
};

// Servers are never removed, so pointers to them stay valid. A fixed view is erased, in a separate
// turn of the loop, once it has no cached inode, prefetch, open file or other owner.
struct ClientState : std::enable_shared_from_this<ClientState> {
  ClientState(EventLoop& loop, rpc::Credentials credentials,
              std::shared_ptr<LocationCache> locations, ClientOptions options);

  bool has_cache() const { return options.cache_bytes > 0; }
  // Sets what a ReadHeader or a MutationHeader says about this client.
  void fill_session_options(auto& header) const {
    header.set_tracks_names(options.observer != nullptr);
    header.set_reports_open_files(has_cache());
    header.set_abandoned_sequence(abandoned_sequence);
  }
  bool is_closed() const { return shutdown.is_cancelled(); }
  ServerState& get_server(const Endpoint& endpoint);
  void set_default_deadline(CallOptions& call_options) const;
  bool is_logged_out() const { return user == 0 && user_change_time != TimePoint{}; }
  bool has_expired_token() const { return !refused_token.empty() && is_refused_token_expired; }
  bool needs_login(const Error& error, LoginWait wait) const;
  // Adopts a new token in options.token_file, and returns whether there was one.
  bool reload_token();
  // The same, at most once a second.
  void poll_token_file(TimePoint now);
  // Whether a token that is newer than the attempt at `send_time` might avoid its `error`.
  bool has_new_token(const Error& error, TimePoint send_time);
  // Continues anonymously if `error` says that the token has expired or was logged out, so
  // that public files can still be read. Returns whether it did.
  bool withdraw_refused_token(const Error& error);
  // Fails from then, or from a logout, until the next login.
  Result<> check_login();
  void present_token(const std::string& token);

  // Keeps this state alive until `task` ends. Its waits must use make_background_options.
  void spawn_background(Task<> task);
  CallOptions make_background_options(Duration timeout);

  EventLoop& loop;
  rpc::Credentials credentials;
  std::shared_ptr<LocationCache> locations;
  ClientOptions options;
  SessionId session;
  std::minstd_rand random;
  Cancellation shutdown;
  TimePoint next_token_check_time;
  TimePoint token_change_time;
  int32_t user;  // Of the token. 0 without one.
  TimePoint user_change_time;
  std::string refused_token;              // Still in options.token_file, but refused by a server.
  bool is_refused_token_expired = false;  // Otherwise a logout has revoked it.
  size_t sent_mutation_count = 0;         // Those that await their reply.

  std::vector<std::unique_ptr<ServerState>> servers;
  HedgeBudget hedge_budget;
  LinkLatency link_latency;
  size_t pending_replica_call_count = 0;

  InodeCache cache;
  PrefetchBudget prefetch_budget;
  ReadBurst read_burst;
  // By volume, kind and number. The current release has number 0.
  boost::unordered_flat_map<std::tuple<VolumeId, pb::ViewKind, uint64_t>,
                            std::shared_ptr<VolumeState>>
      volumes;
  static constexpr size_t kMinSweepSize = 64;
  size_t next_sweep_size = kMinSweepSize;  // Of `volumes`.

  uint64_t last_sequence = 0;
  uint64_t abandoned_sequence = 0;

  std::shared_ptr<class WriteBehind> write_behind;  // Null unless it is enabled.

  std::set<VolumeState*> held_volumes;  // Those with open files or closed orphans.
  bool is_renewing_holds = false;
};

}  // namespace cellfs::client
