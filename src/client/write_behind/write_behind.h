// A client's operations on read-write volumes, when it executes mutations locally and sends them
// later. Client dispatches to it. See docs/internals/write-behind.md.
#pragma once

#include <map>

#include "client/state.h"
#include "proto/write_behind.pb.h"

namespace cellfs::client {

class Backlog;

class WriteBehind {
 public:
  WriteBehind(Client& client, ClientState& state);
  ~WriteBehind();

  // These are as in Client, and show the local changes.
  Task<Result<Status>> get_status(View view, InodeId inode, CallOptions options);
  Task<Result<LookupResult>> lookup_name(View view, InodeId directory, std::string name,
                                         CallOptions options);
  Task<Result<Listing>> list_directory(View view, InodeId directory, CallOptions options,
                                       ListingPart part);
  Task<Result<ReadResult>> read_file(View view, InodeId inode, uint64_t offset, size_t length,
                                     CallOptions options);
  template <typename Method>
  Task<Result<typename Method::Reply>> mutate(View view, Method::Request& request,
                                              CallOptions options);
  template <typename Method>
  Task<Result<typename Method::Reply>> read(View view, Method::Request request,
                                            CallOptions options);

  // Whether local changes hide the cached inode. Only then does find_status apply.
  bool has_local_changes(const View& view, InodeId inode) const;
  std::optional<Status> find_status(const View& view, InodeId inode) const;

  // Returns whether a write to `file` would return at once. A caller that then waits for the write
  // keeps the order of all changes.
  Task<Result<bool>> prepare_write(View view, InodeId file, CallOptions options);
  // For fsync and unlock: waits until the changes so far, in all volumes, are acknowledged.
  Task<Result<>> flush_changes(CallOptions options);
  // Of the backlogs that were refused, in all volumes.
  uint64_t count_losses() const;
  // Fails if changes of `file` were lost, until it is closed.
  Result<> check_open_file(const View& view, InodeId file);
  // Falls with each stored change, and is 0 without a backlog.
  size_t get_backlog_size() const;
  // Stores all changes, and returns the leases. A cancellation makes the rest count as lost. Call
  // it before the Client is destroyed.
  Task<> shut_down(Cancellation& cancellation);

  void handle_recall(VolumeId volume);
  // The volume's callbacks have ended, so rights may have changed.
  void surrender_lease(VolumeId volume);

 private:
  Backlog* find_backlog(const View& view) const;
  Backlog& get_backlog(VolumeState& volume);
  // Prepares `options` for the operation on the stored state.
  Task<Result<>> await_current_overlay(View view, CallOptions& options);
  // Precedes a read past the cache. Returns a status instead if the inode exists only locally and
  // `accepts_new_inode`.
  Task<Result<std::optional<Status>>> store_inode(View view, InodeId inode, bool accepts_new_inode,
                                                  CallOptions options);
  Result<Status> get_local_status(const View& view, InodeId inode) const;

  Client& client_;
  ClientState& state_;
  std::map<VolumeId, std::unique_ptr<Backlog>> backlogs_;
};

template <typename Method>
Task<Result<typename Method::Reply>> WriteBehind::read(View view, Method::Request request,
                                                       CallOptions options) {
  options.bypasses_backlog = true;
  constexpr bool kListsAttributes = std::same_as<Method, pb::GetExtendedAttributes>;
  if constexpr (requires { request.inode(); }) {
    CO_TRY_ASSIGN([[maybe_unused]] const std::optional<Status> status,
                  co_await store_inode(view, InodeId{request.inode()}, kListsAttributes, options));
    if constexpr (kListsAttributes) {
      if (status) {
        typename Method::Reply reply;
        *reply.mutable_status()->mutable_attributes() = status->attributes;
        reply.mutable_status()->set_rights(status->rights);
        co_return reply;
      }
    }
  }
  co_return co_await client_.read<Method>(view, std::move(request), options);
}

template <typename Method>
constexpr bool kIsVolumeLeaseCall =
    std::same_as<Method, pb::AcquireVolumeLease> || std::same_as<Method, pb::ApplyChanges> ||
    std::same_as<Method, pb::ReleaseVolumeLease>;

// Whether an operation of Client must be passed to ClientState::write_behind.
inline bool uses_write_behind(const ClientState& client, const View& view,
                              const CallOptions& options = {}) {
  return client.write_behind && view.kind == pb::VIEW_KIND_READ_WRITE && !options.bypasses_backlog;
}

}  // namespace cellfs::client
