// Getting one call answered: routing, retries and hedging.
#pragma once

#include "client/state.h"

namespace cellfs::client {

inline constexpr Duration kLoginPollInterval = 1s;

struct Call {
  const pb::MethodDeclaration& method;
  const rpc::Message& request;
  rpc::Message& reply;
  bool is_mutation = false;
  uint64_t sequence = 0;  // Of a mutation.
  // The server cannot have dropped the release that the request names, so kStale is about an inode.
  bool accepts_newer_release = false;
  // The caller can switch to a newer release. It gets kReleaseMissing instead of a kStale that may
  // only mean that the copies that answer have dropped this one.
  bool follows_releases = false;
  // Has reported the release during this operation, so its kStale is about an inode. A callback
  // proves less: within one lease, a server can restart with an empty disk and refill it.
  const ServerState* server_with_release = nullptr;
  // The only copy that retains an open file's release may be slow or restarting, so kStale needs
  // the answers of all.
  bool is_for_open_file = false;
};

// The attempt that was answered.
struct Attempt {
  ServerState* server = nullptr;
  TimePoint send_time;
  bool may_be_duplicate = false;  // An earlier attempt of this mutation went unanswered.
};

// What an error says about repeating the call.
enum class ErrorKind {
  kFinal,        // The answer to the call.
  kBusy,         // The server is overloaded.
  kUnreachable,  // The server did not answer, or cannot serve yet.
  kMisrouted,    // The server does not serve this volume or release now.
};

ErrorKind classify_error(const Error& error);
// Adds the name of `server` to an error of its disk.
Error attribute_disk_error(const ServerState& server, Error error);

// options.deadline, extended for the activity of the volume's servers.
TimePoint get_deadline(const ClientState& client, const VolumeState& volume,
                       const CallOptions& options);
// SharedResult::wait until that deadline.
Task<Result<>> await_result(ClientState& client, const VolumeState& volume, SharedResult result,
                            CallOptions options);

// Counts an operation against ClientOptions::max_pending_calls while it lives.
class PendingCall {
 public:
  explicit PendingCall(size_t& pending_count) : pending_count_(++pending_count) {}
  PendingCall(const PendingCall&) = delete;
  ~PendingCall() { --pending_count_; }

  Result<> check_limit(const ClientState& client) const;

 private:
  size_t& pending_count_;
};

// With ClientOptions::waits_for_offline_volumes, waits until a PendingCall would be within the
// limit, or `options` end the operation.
Task<> await_call_capacity(ClientState& client, const VolumeState& volume,
                           const size_t& pending_count, const CallOptions& options);

// The reaction to failed attempts that calls to a volume's server and to its copies share.
class RetrySchedule {
 public:
  RetrySchedule(ClientState& client, VolumeState& volume, const CallOptions& options)
      : client_(client),
        volume_(volume),
        options_(options),
        incarnation_(volume.view.incarnation) {}

  // Fails once the operation must end: cancelled, past its deadline, or for an old incarnation.
  Result<> check_progress(TimePoint now);
  const CallOptions& get_options() const { return options_; }
  // Learns what it can from `error`, and returns when `server` may be asked again. A call that
  // `has_other_copy` to try does not look the volume up, since thousands of readers would at once.
  TimePoint record_error(ServerState& server, Error error, TimePoint now,
                         bool has_other_copy = false);
  // Tells a mount's user, now and then, why the operation has been waiting for long.
  void log_wait(const Error& error, TimePoint now);

 private:
  // True if the call can go to a new destination at once.
  bool update_route(const ServerState& server, const Error& error);

  ClientState& client_;
  VolumeState& volume_;
  CallOptions options_;
  uint64_t incarnation_;
  Backoff backoff_;
  std::optional<Error> last_error_;
  std::optional<TimePoint> first_error_time_;
  std::optional<TimePoint> first_offline_time_;  // Of an uninterrupted series.
};

// Passes one attempt to the server's channel.
void start_attempt(ClientState& client, ServerState& server, const pb::MethodDeclaration& method,
                   const rpc::Message& request, const CallOptions& options,
                   rpc::Channel::ReplyCallback on_reply,
                   TimePoint execution_deadline = TimePoint::max());
// Channel::reserve_credit, for an attempt that was refused for lack of credit.
void reserve_credit(ServerState& server, const Call& call, const CallOptions& options,
                    rpc::Channel::ReplyCallback on_credit);
Result<> parse_reply(Result<std::string_view> payload, rpc::Message& reply);

// Makes one attempt. See Channel::start_call for `execution_deadline`.
Task<Result<>> call_server(ClientState& client, ServerState& server, const Call& call,
                           const CallOptions& options,
                           TimePoint execution_deadline = TimePoint::max());

// Calls the server of the read-write volume and its snapshots. kStale if the volume's incarnation
// changes meanwhile.
Task<Result<Attempt>> call_primary(ClientState& client, VolumeState& volume, const Call& call,
                                   const CallOptions& options);
// The same for the read-only copies.
Task<Result<Attempt>> call_replicas(ClientState& client, VolumeState& volume, const Call& call,
                                    const CallOptions& options);

// Adopts what a reply of `server` says about its load and about the volume's copies.
void apply_routing_hints(ClientState& client, VolumeState& volume, ServerState& server,
                         const pb::ReadReplyHeader& header);

// Makes one attempt on every server that can hold the volume's releases, without awaiting them.
void send_to_all_copies(ClientState& client, const VolumeState& volume,
                        const pb::MethodDeclaration& method, const rpc::Message& request,
                        TimePoint deadline);

}  // namespace cellfs::client
